package com.lucerna.exchange.simulator.runtime;

import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.transport.PeerIdentity;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;

/**
 * One start of a program: agents that would each have a thread, run here in a random interleaving. Like a production
 * loop, an idle process runs about every millisecond and when a frame arrives.
 */
public final class SimulatedProcess {
    private static final long IDLE_INTERVAL_NS = Scheduler.NANOS_PER_MILLI;
    private static final long MAX_BUSY_INTERVAL_NS = 120_000;
    private static final int SKIPPED_TURN_ODDS = 5;
    private static final int CPU_WAIT_ODDS = 8;

    private static final class AgentThread {
        final Agent agent;
        final LongSupplier delayNs;
        long nextRunNs;
        boolean isStarted;

        AgentThread(Agent agent, LongSupplier delayNs) {
            this.agent = agent;
            this.delayNs = delayNs;
        }
    }

    private final Scheduler scheduler;
    private final NetworkFabric fabric;
    private final Host host;
    private final Consumer<Throwable> failureHandler;
    private final List<AgentThread> threads = new ArrayList<>();
    private final List<SimulatedNetwork> networks = new ArrayList<>();
    private final long clockOriginNs;
    private long nextStepNs = Long.MAX_VALUE;
    private boolean isAlive = true;
    private boolean isPaused;
    private long meanCpuWaitNs;

    /** {@code failureHandler} gets what an agent throws, after the process has ended. */
    public SimulatedProcess(Scheduler scheduler, NetworkFabric fabric, Host host, Consumer<Throwable> failureHandler) {
        this.scheduler = scheduler;
        this.fabric = fabric;
        this.host = host;
        this.failureHandler = failureHandler;
        // CLOCK_MONOTONIC counts from boot, so its origin differs between hosts.
        clockOriginNs = scheduler.drawLogUniform(1_000_000_000L, 10_000_000_000_000_000L);
        host.setPowered(true);
        wake();
    }

    public NanoClock getNanoClock() {
        return () -> clockOriginNs + scheduler.getNowNs();
    }

    public Network createNetwork(PeerIdentity identity) {
        var network = new SimulatedNetwork(fabric, this, identity);
        networks.add(network);
        return network;
    }

    /** Runs {@code action} in the first step, where a failure is handled like that of an agent. */
    public void runAtStart(Runnable action) {
        createExecutor(() -> 0).execute(action);
    }

    public void addAgent(Agent agent) {
        addBlockingAgent(agent, () -> 0);
    }

    /** Adds an agent that blocks on I/O, which is modelled as a wait of {@code delayNs} between its duty cycles. */
    public void addBlockingAgent(Agent agent, LongSupplier delayNs) {
        threads.add(new AgentThread(agent, delayNs));
    }

    /** Returns a single-threaded executor that runs one task every {@code delayNs}. */
    public Executor createExecutor(LongSupplier delayNs) {
        var tasks = new ArrayDeque<Runnable>();
        addBlockingAgent(
                new Agent() {
                    @Override
                    public int doWork() {
                        Runnable task = tasks.poll();
                        if (task == null) {
                            return 0;
                        }
                        task.run();
                        return 1;
                    }

                    @Override
                    public String roleName() {
                        return "executor";
                    }
                },
                delayNs);
        return tasks::add;
    }

    public Host getHost() {
        return host;
    }

    public boolean isAlive() {
        return isAlive;
    }

    public boolean isPaused() {
        return isPaused;
    }

    public void setPaused(boolean newIsPaused) {
        isPaused = newIsPaused;
        wake();
    }

    public void stallRandomThread(long durationMs) {
        threads.get(scheduler.getRandom().nextInt(threads.size())).nextRunNs =
                scheduler.getNowNs() + durationMs * Scheduler.NANOS_PER_MILLI;
    }

    /** Makes each thread wait for a CPU after some of its duty cycles; 0 ends that. */
    public void setMeanCpuWaitMs(long waitMs) {
        meanCpuWaitNs = waitMs * Scheduler.NANOS_PER_MILLI;
    }

    /** Ends every stall and every wait for I/O, so that none outlasts the fault that caused it. */
    public void resumeThreads() {
        threads.forEach(thread -> thread.nextRunNs = 0);
    }

    /** Ends the process; the kernel closes its connections. */
    public void kill() {
        if (isAlive) {
            isAlive = false;
            networks.forEach(SimulatedNetwork::abort);
        }
    }

    /** Ends the process without a packet to its peers. */
    public void cutPower() {
        host.setPowered(false);
        kill();
    }

    /** Makes the next step come soon. */
    public void wake() {
        scheduleStep(scheduler.getNowNs() + 1 + scheduler.getRandom().nextLong(MAX_BUSY_INTERVAL_NS));
    }

    private void scheduleStep(long timeNs) {
        if (timeNs < nextStepNs) {
            nextStepNs = timeNs;
            scheduler.scheduleAtNs(timeNs, () -> {
                if (nextStepNs == timeNs) {
                    nextStepNs = Long.MAX_VALUE;
                    runStep();
                }
            });
        }
    }

    private void runStep() {
        if (!isAlive || isPaused) {
            return;
        }
        if (scheduler.isTracing()) {
            // The log pattern shows the thread's name.
            Thread.currentThread().setName(scheduler.formatTime() + " " + host);
        }
        try {
            if (runAgents()) {
                wake();
            } else {
                scheduleStep(scheduler.getNowNs() + IDLE_INTERVAL_NS);
            }
        } catch (Exception | AssertionError | PowerLossError failure) {
            kill();
            failureHandler.accept(failure);
        }
    }

    /** Returns whether an agent did work. */
    private boolean runAgents() throws Exception {
        boolean isBusy = false;
        long nowNs = scheduler.getNowNs();
        for (int index = 0; index < threads.size() && isAlive; index++) {
            AgentThread thread = threads.get(index);
            if (nowNs < thread.nextRunNs || (isBusy && scheduler.getRandom().nextInt(SKIPPED_TURN_ODDS) == 0)) {
                continue;
            }
            if (!thread.isStarted) {
                thread.isStarted = true;
                thread.agent.onStart();
            }
            isBusy |= thread.agent.doWork() > 0;
            thread.nextRunNs = nowNs + thread.delayNs.getAsLong() + drawCpuWaitNs();
        }
        return isBusy;
    }

    private long drawCpuWaitNs() {
        return meanCpuWaitNs == 0 || scheduler.getRandom().nextInt(CPU_WAIT_ODDS) != 0
                ? 0
                : (long) (meanCpuWaitNs * scheduler.getRandom().nextExponential());
    }
}
