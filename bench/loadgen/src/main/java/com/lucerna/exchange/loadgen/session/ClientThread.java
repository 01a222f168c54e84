package com.lucerna.exchange.loadgen.session;

import com.lucerna.exchange.affinity.CpuRequest;
import com.lucerna.exchange.affinity.ShortTimeSlice;
import com.lucerna.exchange.checker.HistoryChecker;
import com.lucerna.exchange.client.DeploymentClients;
import com.lucerna.exchange.client.SessionGroup;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.SecretFiles;
import com.lucerna.exchange.loadgen.plan.ArrivalSchedule;
import com.lucerna.exchange.loadgen.plan.RunPlan;
import com.lucerna.exchange.loadgen.result.LoadRecorder;
import com.lucerna.exchange.loadgen.workload.Workload;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.transport.AgentLoop;
import com.lucerna.exchange.transport.TimedAgent;
import com.lucerna.exchange.transport.TlsCredentials;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.agrona.concurrent.ManyToOneConcurrentArrayQueue;
import org.agrona.concurrent.SystemEpochClock;
import org.agrona.concurrent.SystemNanoClock;
import org.jspecify.annotations.Nullable;

/**
 * One thread with its sessions, timers, checker and recorder. Other threads use only {@link #submitTask}, {@link
 * #getFailure}, {@link #getReplyCount} and {@link #close}.
 */
public final class ClientThread implements AutoCloseable {
    private static final int MAX_QUEUED_TASK_COUNT = 1_024;
    private static final long MIN_TIMER_BUDGET_NS = 50_000;
    private static final int TIMER_SHARE_DENOMINATOR = 16;

    private final RunContext context;
    private final AgentLoop loop;
    private final SessionGroup group;
    private final HistoryChecker history;
    private final LoadRecorder recorder;
    private final byte[] masterSecret;
    private final List<List<InetSocketAddress>> gatewayRotations;
    private final CompletableFuture<Void> failure = new CompletableFuture<>();
    private final ManyToOneConcurrentArrayQueue<Runnable> tasks =
            new ManyToOneConcurrentArrayQueue<>(MAX_QUEUED_TASK_COUNT);
    private final PriorityQueue<Timer> timers = new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanoTime));
    private final AtomicLong replyCount = new AtomicLong();
    private @Nullable Sender sender;
    private int phaseIndex;

    private record Timer(long dueNanoTime, Runnable action) {}

    /** The source of the scheduled messages. */
    public interface Sender {
        /** Sends what is due, and returns the number of arrivals. */
        int sendDueMessages();

        /** Prepares arrivals that are due soon, and returns their count. */
        int drawAhead(boolean isIdle);

        /** Returns the time of the next arrival, since time 0. */
        long getNextArrivalNs();
    }

    public ClientThread(String name, RunContext context, boolean isCpuPlacementEnabled) {
        this.context = context;
        Deployment deployment = context.deployment();
        loop = new AgentLoop(name, failure::completeExceptionally);
        loop.setPollingPolicy(isCpuPlacementEnabled ? CpuRequest.forLoad() : new ShortTimeSlice());
        group = new SessionGroup(
                loop.createNetwork(TlsCredentials.loadAuthority(deployment.getAuthorityCertificateFile())),
                SystemNanoClock.INSTANCE,
                SystemEpochClock.INSTANCE,
                new SplittableRandom());
        history = new HistoryChecker(context.plan().getMarkets().size(), context.getViolations());
        recorder = new LoadRecorder(context.getWorkload());
        masterSecret = SecretFiles.readSecret(deployment.getMasterSecretFile(Deployment.ADMINISTRATOR_NAME));
        gatewayRotations = IntStream.range(0, deployment.exchange().gateways().size())
                .mapToObj(firstIndex -> List.copyOf(DeploymentClients.listGateways(deployment, firstIndex)))
                .toList();
        loop.start(new DutyCycle());
    }

    /** Runs {@code task} on this thread, and returns a future that follows the one that it returns. */
    public <T> CompletableFuture<T> submitTask(Supplier<CompletableFuture<T>> task) {
        var started = new CompletableFuture<Boolean>();
        CompletableFuture<T> result = started.thenCompose(_ -> task.get());
        tasks.add(() -> started.complete(true));
        loop.wake();
        return result;
    }

    /** Returns a future that fails when an exception ends the thread, and never completes otherwise. */
    public CompletableFuture<Void> getFailure() {
        return failure;
    }

    /** Returns the number of logins, results and read replies so far, which shows that the exchange responds. */
    public long getReplyCount() {
        return replyCount.get();
    }

    public RunContext getContext() {
        return context;
    }

    public HistoryChecker getHistory() {
        return history;
    }

    public LoadRecorder getRecorder() {
        return recorder;
    }

    /** Returns the index of the present phase. */
    public int getPhaseIndex() {
        return phaseIndex;
    }

    public void startSending(Sender messageSender) {
        sender = messageSender;
        trackPhases();
    }

    /** Keeps {@link #getPhaseIndex()} current. The start of the run must be known. */
    public void trackPhases() {
        for (Workload.Phase phase : context.getWorkload().phases()) {
            scheduleAt(
                    phase.startSeconds(),
                    () -> phaseIndex = context.getWorkload().findPhaseIndex(phase.startSeconds()));
        }
    }

    /** Runs {@code action} at a time of the run, whose start must be known. */
    public void scheduleAt(double runSeconds, Runnable action) {
        scheduleAfter(runSeconds - context.clock().getRunSeconds(), action);
    }

    public void scheduleAfter(double delaySeconds, Runnable action) {
        timers.add(new Timer(System.nanoTime() + (long) (delaySeconds * 1e9), action));
    }

    /** Returns a future that completes on this thread after a delay. */
    public CompletableFuture<Boolean> createDelay(double delaySeconds) {
        var delay = new CompletableFuture<Boolean>();
        scheduleAfter(delaySeconds, () -> delay.complete(true));
        return delay;
    }

    public CompletableFuture<Boolean> createDelayUntil(double runSeconds) {
        return createDelay(runSeconds - context.clock().getRunSeconds());
    }

    /** Ends the run if {@code task}, which nothing else waits for, fails. */
    @SuppressWarnings("FutureReturnValueIgnored")
    public void superviseTask(CompletableFuture<?> task) {
        task.whenComplete((_, error) -> {
            if (error != null) {
                failure.completeExceptionally(error);
            }
        });
    }

    /** Writes what the sessions have submitted. */
    public void flushSessions() {
        group.flush();
    }

    /** Creates the session of a client, at the gateway that its index selects. */
    public ClientSession createClientSession(int clientIndex) {
        RunPlan plan = context.plan();
        return createSession(
                plan.getKeyId(clientIndex), 0, clientIndex, plan.getRoles().hasCancelOnDisconnect(clientIndex));
    }

    /** Creates an offline session that tries the gateway at {@code gatewayIndex}, modulo their count, first. */
    public ClientSession createSession(int keyId, int slot, int gatewayIndex, boolean cancelOnDisconnect) {
        SessionOptions options = SessionOptions.createDefault(
                        gatewayRotations.get(gatewayIndex % gatewayRotations.size()),
                        ApiKey.derive(masterSecret, keyId))
                .withSlot(slot)
                .withCancelOnDisconnect(cancelOnDisconnect);
        return new ClientSession(this, group, options);
    }

    void countReply() {
        replyCount.setRelease(replyCount.getPlain() + 1);
    }

    /** Stops the thread and closes its connections. Its checker and recorder then belong to the caller. */
    @Override
    public void close() {
        loop.close();
    }

    private final class DutyCycle implements TimedAgent {
        private long lastTimerPollNs = System.nanoTime();

        @Override
        public int doWork() {
            int workCount = sender == null ? 0 : sender.sendDueMessages();
            Runnable task = tasks.poll();
            if (task != null) {
                task.run();
                workCount++;
            }
            workCount += runTimers();
            workCount += group.doWork();
            return sender == null ? workCount : workCount + sender.drawAhead(/* isIdle= */ workCount == 0);
        }

        @Override
        public long getDelayToNextTimerNs() {
            long arrivalNs = sender == null ? ArrivalSchedule.END_NS : sender.getNextArrivalNs();
            long arrivalDelayNs = arrivalNs == ArrivalSchedule.END_NS
                    ? Long.MAX_VALUE
                    : arrivalNs - context.clock().getRunNs();
            return Math.max(0, Math.min(arrivalDelayNs, getDelayToTimerNs()));
        }

        /** Many simultaneous timers must not hold back the scheduled messages, nor a long duty cycle the timers. */
        private int runTimers() {
            long nowNs = System.nanoTime();
            long endNs = nowNs + Math.max(MIN_TIMER_BUDGET_NS, (nowNs - lastTimerPollNs) / TIMER_SHARE_DENOMINATOR);
            lastTimerPollNs = nowNs;
            int timerCount = 0;
            for (; getDelayToTimerNs() <= 0 && System.nanoTime() - endNs < 0; timerCount++) {
                timers.remove().action.run();
            }
            return timerCount;
        }

        private long getDelayToTimerNs() {
            Timer next = timers.peek();
            return next == null ? Long.MAX_VALUE : next.dueNanoTime - System.nanoTime();
        }

        @Override
        public String roleName() {
            return "load";
        }
    }
}
