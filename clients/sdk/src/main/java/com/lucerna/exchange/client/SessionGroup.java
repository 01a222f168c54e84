package com.lucerna.exchange.client;

import com.lucerna.exchange.client.connection.ConnectionContext;
import com.lucerna.exchange.transport.Network;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.EpochClock;
import org.agrona.concurrent.NanoClock;

/** Drives any number of sessions on one thread: polls their network, flushes their output and runs their timers. */
public final class SessionGroup implements Agent {
    private static final long TIMER_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /** The longest time that the thread may take to read what has arrived during a stall. */
    private static final long MAX_CATCH_UP_MS = 1_000;

    private static final long NO_SUBMIT_TIME = Long.MIN_VALUE;

    /** The due time of a session whose timers run in every period. */
    static final long ALWAYS_DUE = -Long.MAX_VALUE;

    final ConnectionContext context;
    final EventBacklogs eventBacklogs = new EventBacklogs(this);
    private final Network network;

    private final NanoClock nanoClock;
    private final List<ExchangeSession> sessions = new ArrayList<>();

    /** For each of {@link #sessions}, the time before which its timers have nothing to do. Reading it costs no cache miss. */
    private final LongArrayList timerDueTimesMs = new LongArrayList();

    private final ArrayDeque<ExchangeSession> unflushedSessions = new ArrayDeque<>();
    private final PriorityQueue<DelayedTask> delayedTasks =
            new PriorityQueue<>(Comparator.comparingLong(DelayedTask::dueMs));
    private long nowNs;
    private long submitTimeMs = NO_SUBMIT_TIME;
    private long roundStartMs;
    private long previousRoundStartMs;
    private long polledUntilMs;
    private long stallStartMs;
    private long stallEndMs;
    private long lastTimerNs;
    private long lastLogoutCheckMs;
    private int timerIndex;

    private record DelayedTask(long dueMs, Runnable action) {}

    public SessionGroup(Network network, NanoClock nanoClock, EpochClock epochClock, RandomGenerator random) {
        this.network = network;
        this.nanoClock = nanoClock;
        this.context = new ConnectionContext(network, epochClock, random);
        this.nowNs = nanoClock.nanoTime();
        this.lastTimerNs = nowNs;
        context.setNowNs(nowNs);
        lastLogoutCheckMs = context.getNowMs();
        roundStartMs = context.getNowMs();
    }

    /** Creates a session, which stays offline until {@link ExchangeSession#connect()}. */
    public ExchangeSession createSession(SessionOptions options, SessionListener listener) {
        var session = new ExchangeSession(this, options, listener);
        session.groupIndex = sessions.size();
        sessions.add(session);
        timerDueTimesMs.addLong(ALWAYS_DUE);
        return session;
    }

    @Override
    public int doWork() {
        long previousCycleMs = getNowMs();
        nowNs = nanoClock.nanoTime();
        context.setNowNs(nowNs);
        recordStall(previousCycleMs);
        if (!network.isInRound()) {
            previousRoundStartMs = roundStartMs;
            roundStartMs = getNowMs();
        }
        int workCount;
        try {
            workCount = flush() + network.poll() + eventBacklogs.deliverFrames();
        } finally {
            // A listener that throws in every duty cycle must not stop the heartbeats.
            runDueWork();
        }
        return workCount + flush();
    }

    private void runDueWork() {
        if (!network.isInRound()) {
            polledUntilMs = previousRoundStartMs;
        }
        runTimers();
        if (getNowMs() - lastLogoutCheckMs >= TimeUnit.NANOSECONDS.toMillis(TIMER_PERIOD_NS)) {
            lastLogoutCheckMs = getNowMs();
            context.logouts.closeExpiredLinks(lastLogoutCheckMs);
        }
        while (!delayedTasks.isEmpty() && delayedTasks.element().dueMs() <= getNowMs()) {
            delayedTasks.remove().action().run();
        }
    }

    /** Keeps the longest recent interval between two duty cycles, for its own duration and at most {@code MAX_CATCH_UP_MS}. */
    private void recordStall(long previousCycleMs) {
        long stallMs = stallEndMs - stallStartMs;
        if (getNowMs() - previousCycleMs >= stallMs || getNowMs() - stallEndMs > Math.min(stallMs, MAX_CATCH_UP_MS)) {
            stallStartMs = previousCycleMs;
            stallEndMs = getNowMs();
        }
    }

    /** Writes what the sessions have submitted, and returns their count. {@link #doWork()} does this too. */
    public int flush() {
        int sessionCount = 0;
        for (ExchangeSession session; (session = unflushedSessions.poll()) != null; sessionCount++) {
            session.flush();
        }
        return sessionCount;
    }

    /** Visits each session whose timers are due once a period, a few at a time, so that a large group causes no pause. */
    private void runTimers() {
        long stepNs = Math.max(1, TIMER_PERIOD_NS / Math.max(1, sessions.size()));
        lastTimerNs = Math.max(lastTimerNs, nowNs - TIMER_PERIOD_NS);
        while (nowNs - lastTimerNs >= stepNs && !sessions.isEmpty()) {
            lastTimerNs += stepNs;
            timerIndex = timerIndex + 1 < sessions.size() ? timerIndex + 1 : 0;
            if (timerDueTimesMs.getLong(timerIndex) > getNowMs()) {
                continue;
            }
            ExchangeSession session = sessions.get(timerIndex);
            if (session.isClosed()) {
                sessions.getLast().groupIndex = timerIndex;
                sessions.set(timerIndex, sessions.getLast());
                sessions.removeLast();
                timerDueTimesMs.fastUnorderedRemove(timerIndex);
            } else {
                session.runTimers();
            }
        }
    }

    /** Runs {@code action} on the group's thread after {@code delayMs}, which must be positive. */
    public void scheduleTask(long delayMs, Runnable action) {
        delayedTasks.add(new DelayedTask(getNowMs() + delayMs, action));
    }

    /**
     * Returns a future that completes when the gateways have answered the logouts sent so far, or these have timed out. Call
     * {@link #doWork()} until then, or cancel-on-disconnect may fire.
     */
    public CompletableFuture<Void> getLogoutCompletion() {
        return context.logouts.getCompletion();
    }

    /** Ends every open session without a logout, and gives each pending request an outcome. */
    public void failSessions(String reason, Consumer<Throwable> errorHandler) {
        for (ExchangeSession session : List.copyOf(sessions)) {
            try {
                if (!session.isClosed()) {
                    session.handleFailure(reason);
                }
            } catch (RuntimeException | Error listenerFailure) {
                errorHandler.accept(listenerFailure);
            }
        }
        context.logouts.closeExpiredLinks(Long.MAX_VALUE);
    }

    void setTimerDueTime(ExchangeSession session, long dueTimeMs) {
        timerDueTimesMs.setLong(session.groupIndex, dueTimeMs);
    }

    void scheduleFlush(ExchangeSession session) {
        unflushedSessions.add(session);
    }

    long getNowMs() {
        return context.getNowMs();
    }

    /**
     * Returns the time before which every arrived frame has been read, so that this thread's backlog is no gateway's silence.
     * It lags by one round of the network, because the first round after a pause may miss what has arrived during it.
     */
    long getPolledUntilMs() {
        return polledUntilMs;
    }

    /** Returns the time since which a frame of this duty cycle may have waited for the thread. */
    long getStallStartMs() {
        return stallStartMs;
    }

    /** Runs {@code action}, and starts the lifetime of each command that it submits now. A pause of the thread within it counts. */
    public <T> T runWithSubmitTime(Supplier<T> action) {
        long outerSubmitTimeMs = submitTimeMs;
        submitTimeMs = readClockMs();
        try {
            return action.get();
        } finally {
            submitTimeMs = outerSubmitTimeMs;
        }
    }

    long readSubmitTimeMs() {
        return submitTimeMs == NO_SUBMIT_TIME ? readClockMs() : submitTimeMs;
    }

    /** Returns the present time, on the clock of {@link #getNowMs()}. */
    long readClockMs() {
        return Math.floorDiv(nanoClock.nanoTime(), TimeUnit.MILLISECONDS.toNanos(1));
    }

    @Override
    public String roleName() {
        return "client";
    }

    Network getNetwork() {
        return network;
    }
}
