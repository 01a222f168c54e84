package com.lucerna.exchange.simulator.cluster;

import com.lucerna.exchange.simulator.runtime.Host;
import com.lucerna.exchange.simulator.runtime.PowerLossError;
import com.lucerna.exchange.simulator.runtime.Scheduler;
import com.lucerna.exchange.simulator.runtime.SimulatedProcess;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A host with one server program, and a supervisor that starts it again whenever no fault keeps it down. */
public abstract class Server {
    private static final long MAX_RESTART_DELAY_MS = 300;

    final Environment environment;
    final Scheduler scheduler;
    final Host host;
    private @Nullable SimulatedProcess process;
    private int holdCount;
    private int pauseCount;
    private int stallCount;
    private long meanCpuWaitMs;

    Server(Environment environment, String name, String ip) {
        this.environment = environment;
        this.scheduler = environment.scheduler();
        this.host = environment.fabric().createHost(name, ip);
    }

    /** Builds the program's agents in {@code newProcess}. */
    abstract void assembleProgram(SimulatedProcess newProcess);

    /** Frees what the ended process held outside the heap. */
    abstract void releaseProgram();

    /** Returns whether a fault that was injected entitles the program to stop with {@code failure}. */
    abstract boolean isFailureExpected(Throwable failure);

    public final Host getHost() {
        return host;
    }

    public final boolean isRunning() {
        return process != null && process.isAlive() && !process.isPaused();
    }

    /** Starts the program, unless it is running or held down. */
    public final void start() {
        if (holdCount > 0 || (process != null && process.isAlive())) {
            return;
        }
        scheduler.writeTrace(host + " starts");
        var newProcess = new SimulatedProcess(scheduler, environment.fabric(), host, this::onFailure);
        process = newProcess;
        newProcess.setPaused(pauseCount > 0);
        newProcess.setMeanCpuWaitMs(meanCpuWaitMs);
        newProcess.runAtStart(() -> assembleProgram(newProcess));
    }

    private void onFailure(Throwable failure) {
        releaseProgram();
        if (isFailureExpected(failure) || failure instanceof PowerLossError) {
            scheduler.writeTrace(host + " stopped: " + failure);
            scheduler.scheduleAfterMs(1 + scheduler.getRandom().nextLong(MAX_RESTART_DELAY_MS), this::start);
        } else {
            environment.checks().verdict.reportFailure(host.getName(), failure);
        }
    }

    /** Kills the process, and keeps it down until the returned action runs. */
    public final Runnable kill() {
        return stopProcess(SimulatedProcess::kill);
    }

    /** Cuts the host's power until the returned action runs. */
    public final Runnable cutPower() {
        return stopProcess(SimulatedProcess::cutPower);
    }

    private Runnable stopProcess(Consumer<SimulatedProcess> action) {
        holdCount++;
        if (process != null) {
            action.accept(process);
            releaseProgram();
        }
        return () -> {
            holdCount--;
            start();
        };
    }

    /** Freezes the process until the returned action runs. */
    public final Runnable pause() {
        addPauses(1);
        return () -> addPauses(-1);
    }

    /** Lets the process run for {@code runMs} in every {@code periodMs}, as a CPU quota does, until the returned action runs. */
    public final Runnable throttleCpu(long runMs, long periodMs) {
        var isEnded = new AtomicBoolean();
        scheduleThrottling(runMs, periodMs, isEnded);
        return () -> isEnded.set(true);
    }

    private void scheduleThrottling(long runMs, long periodMs, AtomicBoolean isEnded) {
        if (!isEnded.get()) {
            scheduler.scheduleAfterMs(periodMs - runMs, pause());
            scheduler.scheduleAfterMs(periodMs, () -> scheduleThrottling(runMs, periodMs, isEnded));
        }
    }

    /** Caps what the host sends until the returned action runs. */
    public final Runnable capLink(long bytesPerSecond) {
        host.setMaxBytesPerSecond(bytesPerSecond);
        return () -> host.setMaxBytesPerSecond(0);
    }

    /** Stalls one thread for {@code durationMs}, or until the returned action runs. */
    public final Runnable stallRandomThread(long durationMs) {
        if (process != null) {
            process.stallRandomThread(durationMs);
        }
        return beginStall();
    }

    /** Makes every thread wait for a CPU again and again, until the returned action runs. */
    public final Runnable starveCpus(long meanWaitMs) {
        addCpuWait(meanWaitMs);
        Runnable endStall = beginStall();
        return () -> {
            addCpuWait(-meanWaitMs);
            endStall.run();
        };
    }

    private void addCpuWait(long waitMs) {
        meanCpuWaitMs += waitMs;
        if (process != null) {
            process.setMeanCpuWaitMs(meanCpuWaitMs);
        }
    }

    /** Returns the action that ends a fault which delays threads. They resume at once unless another such fault lasts. */
    final Runnable beginStall() {
        stallCount++;
        return () -> {
            if (--stallCount == 0 && process != null) {
                process.resumeThreads();
            }
        };
    }

    private void addPauses(int count) {
        pauseCount += count;
        if (process != null) {
            process.setPaused(pauseCount > 0);
        }
    }

    @Override
    public final String toString() {
        return host.getName();
    }
}
