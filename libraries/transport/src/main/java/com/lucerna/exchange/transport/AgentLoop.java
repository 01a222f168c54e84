package com.lucerna.exchange.transport;

import java.lang.invoke.VarHandle;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.AgentTerminationException;
import org.jspecify.annotations.Nullable;

/**
 * Runs one agent on its own thread. When {@code doWork} returns 0 the thread blocks until {@link #wake()}, an event of
 * its network, or a timeout. While its {@link PollingPolicy} allows it, it polls instead.
 */
public final class AgentLoop implements AutoCloseable {
    /** The exit code of a process that an agent's exception stopped. */
    public static final int FAILURE_EXIT_CODE = 70;

    /** The loop calls {@code doWork} again before it blocks, so a producer has nothing to do. */
    private static final int NOTIFIED = 0;
    /** The loop blocks after the current {@code doWork} unless a producer changes the state. */
    private static final int CHECKING = 1;

    private static final int BLOCKED = 2;

    /** A wake-up each millisecond costs about 6% of a virtual CPU, so a long idle loop blocks for longer. */
    private static final long MAX_IDLE_BLOCK_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final int IDLE_TIME_DIVISOR = 8;

    private final String name;
    private final Consumer<Throwable> errorHandler;
    private final boolean isDaemon;
    private final AtomicInteger state = new AtomicInteger(NOTIFIED);

    @SuppressWarnings("UnnecessaryLambda") // A method reference would be allocated at each use.
    private final BooleanSupplier isBlocked = () -> state.get() == BLOCKED;

    private volatile boolean isClosed;
    private volatile @Nullable Thread thread;
    private @Nullable EpollNetwork network;
    private long maxBlockNs = TimeUnit.MILLISECONDS.toNanos(1);
    /** The timeouts of the blocking calls since the last work, in total. */
    private long idleNs;

    private @Nullable PollingPolicy pollingPolicy;

    /** Creates a server's loop: an exception of its agent stops the process at once. */
    public AgentLoop(String name) {
        this(name, error -> haltProcess(name, error), /* isDaemon= */ false);
    }

    /** Creates a library's loop on a daemon thread: an exception ends the loop and goes to {@code errorHandler}. */
    public AgentLoop(String name, Consumer<Throwable> errorHandler) {
        this(name, errorHandler, /* isDaemon= */ true);
    }

    private AgentLoop(String name, Consumer<Throwable> errorHandler, boolean isDaemon) {
        this.name = name;
        this.errorHandler = errorHandler;
        this.isDaemon = isDaemon;
    }

    /** Creates the only network of this loop, which the agent must poll in every duty cycle. The loop closes it. */
    public Network createNetwork(TlsCredentials credentials) {
        checkNotStarted();
        if (network != null) {
            throw new IllegalStateException("loop=" + name + " already has a network");
        }
        network = new EpollNetwork(credentials);
        return network;
    }

    /**
     * Sets the longest time between two calls of an agent that has had work recently. The default is 1 ms. An idle
     * agent is called after an eighth of its idle time if that is longer, and at least every 10 ms.
     */
    public AgentLoop setMaxBlockNs(long maxBlockNs) {
        checkNotStarted();
        this.maxBlockNs = maxBlockNs;
        return this;
    }

    /** Lets the thread poll whenever {@code policy} allows it. That saves a wake-up for each message. */
    public AgentLoop setPollingPolicy(PollingPolicy policy) {
        checkNotStarted();
        pollingPolicy = policy;
        return this;
    }

    /** Starts the thread. The agent may end it by throwing {@link AgentTerminationException}. */
    public void start(Agent agent) {
        checkNotStarted();
        Thread newThread = Thread.ofPlatform().name(name).daemon(isDaemon).unstarted(() -> runAgent(agent));
        thread = newThread;
        newThread.start();
    }

    /** Guarantees a call of {@code doWork} that sees the caller's earlier writes. Any thread may call it. */
    public void wake() {
        // Orders the caller's release store to its ring before the load of the state.
        VarHandle.fullFence();
        if (state.get() != NOTIFIED && state.getAndSet(NOTIFIED) == BLOCKED) {
            if (network != null) {
                network.wake();
            } else {
                LockSupport.unpark(thread);
            }
        }
    }

    /** Stops the loop after the current duty cycle and waits for its thread. */
    @Override
    public void close() {
        isClosed = true;
        wake();
        Thread runningThread = thread;
        if (runningThread == null) {
            closeNetwork();
        } else if (!runningThread.equals(Thread.currentThread())) {
            try {
                runningThread.join();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private void runAgent(Agent agent) {
        try {
            if (pollingPolicy != null) {
                pollingPolicy.registerThread();
            }
            agent.onStart();
            runUntilClosed(agent);
            agent.onClose();
        } catch (Throwable error) {
            errorHandler.accept(error);
        } finally {
            closeNetwork();
        }
    }

    private void runUntilClosed(Agent agent) throws Exception {
        try {
            while (!isClosed) {
                if (pollingPolicy != null && pollingPolicy.isPollingAllowed()) {
                    pollWhileAllowed(agent, pollingPolicy);
                }
                state.set(CHECKING);
                if (runDutyCycle(agent) == 0 && !isClosed && state.compareAndSet(CHECKING, BLOCKED)) {
                    block(computeTimeoutNs(agent));
                }
            }
        } catch (AgentTerminationException e) {
            isClosed = true;
        }
    }

    private long computeTimeoutNs(Agent agent) {
        long timeoutNs = Math.max(maxBlockNs, Math.min(idleNs / IDLE_TIME_DIVISOR, MAX_IDLE_BLOCK_NS));
        if (agent instanceof TimedAgent timed) {
            timeoutNs = Math.min(timeoutNs, timed.getDelayToNextTimerNs());
        }
        idleNs += timeoutNs;
        return timeoutNs;
    }

    @SuppressWarnings("ThreadPriorityCheck")
    private void pollWhileAllowed(Agent agent, PollingPolicy policy) throws Exception {
        state.set(NOTIFIED);
        while (!isClosed && policy.isPollingAllowed()) {
            if (runDutyCycle(agent) == 0 && !ConnectionThreads.tryRunHandshakeStep()) {
                // Kernel workers of this CPU run at once, and a hypervisor does not exit as it does on PAUSE.
                Thread.yield();
            }
        }
    }

    private int runDutyCycle(Agent agent) throws Exception {
        int workCount = agent.doWork();
        if (workCount > 0) {
            idleNs = 0;
        }
        if (pollingPolicy != null) {
            pollingPolicy.addWork(workCount);
        }
        return workCount;
    }

    private void block(long timeoutNs) {
        if (network != null) {
            network.awaitEvents(timeoutNs, isBlocked);
        } else {
            LockSupport.parkNanos(timeoutNs);
        }
    }

    private void closeNetwork() {
        if (network != null) {
            network.close();
        }
    }

    private void checkNotStarted() {
        if (thread != null) {
            throw new IllegalStateException("loop=" + name + " is already started");
        }
    }

    /** Writes directly, because halting discards queued log lines; shutdown hooks could wait for the failed agent. */
    @SuppressWarnings("SystemOut")
    private static void haltProcess(String name, Throwable error) {
        try {
            System.err.println(
                    "time=" + Instant.now() + " level=FATAL thread=" + name + " message=\"stopping the process\"");
            error.printStackTrace();
        } finally {
            Runtime.getRuntime().halt(FAILURE_EXIT_CODE);
        }
    }
}
