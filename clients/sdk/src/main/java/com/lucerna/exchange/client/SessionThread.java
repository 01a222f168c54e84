package com.lucerna.exchange.client;

import com.lucerna.exchange.transport.AgentLoop;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.transport.TlsCredentials;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.SystemEpochClock;
import org.agrona.concurrent.SystemNanoClock;
import org.jspecify.annotations.Nullable;

/** A thread that runs a {@link SessionGroup} on real sockets, and tasks from other threads. */
public final class SessionThread implements AutoCloseable {
    private static final int MAX_QUEUED_TASKS = 1 << 16;
    private static final long TIMER_RESOLUTION_NS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final System.Logger LOGGER = System.getLogger(SessionThread.class.getName());

    private final BlockingQueue<CompletableFuture<SessionGroup>> tasks = new ArrayBlockingQueue<>(MAX_QUEUED_TASKS);
    private final AgentLoop loop;
    private final SessionGroup group;
    private volatile boolean isClosed;
    private volatile @Nullable Thread agentThread;

    /** Starts the thread. Gateways must present a certificate signed by the authority in {@code authorityFile}. */
    public SessionThread(String name, Path authorityFile) {
        this(name, loop -> loop.createNetwork(TlsCredentials.loadAuthority(authorityFile)));
    }

    SessionThread(String name, Function<AgentLoop, Network> networkFactory) {
        loop = new AgentLoop(name, this::handleFailure).setMaxBlockNs(TIMER_RESOLUTION_NS);
        group = new SessionGroup(
                networkFactory.apply(loop),
                SystemNanoClock.INSTANCE,
                SystemEpochClock.INSTANCE,
                new SplittableRandom());
        loop.start(new TaskAgent());
    }

    /** Runs {@code task} on the thread, and returns a future that follows the one that it returns. */
    public <T> CompletableFuture<T> submitTask(Function<SessionGroup, CompletableFuture<T>> task) {
        var started = new CompletableFuture<SessionGroup>();
        CompletableFuture<T> result = started.thenCompose(task);
        if (!offerTask(started)) {
            refuseTask(started);
        }
        loop.wake();
        return result;
    }

    private synchronized boolean offerTask(CompletableFuture<SessionGroup> task) {
        return !isClosed && tasks.offer(task);
    }

    private void refuseTask(CompletableFuture<SessionGroup> task) {
        task.completeExceptionally(
                new ExchangeException.Refused(isClosed ? Refusal.NOT_CONNECTED : Refusal.QUEUE_FULL, 0));
    }

    private synchronized void stopAcceptingTasks() {
        isClosed = true;
    }

    /** Runs on the thread, as its last action. */
    private void handleFailure(Throwable error) {
        stopAcceptingTasks();
        for (CompletableFuture<SessionGroup> task; (task = tasks.poll()) != null; ) {
            refuseTask(task);
        }
        group.failSessions("the session thread has stopped: " + error, SessionThread::logListenerFailure);
        LOGGER.log(Level.ERROR, "the session thread has stopped", error);
    }

    private static void logListenerFailure(Throwable failure) {
        LOGGER.log(Level.ERROR, "a session listener failed", failure);
    }

    boolean isCurrentThread() {
        return Thread.currentThread().equals(agentThread);
    }

    public boolean isClosed() {
        return isClosed;
    }

    /** Stops the thread. Called from another thread, it first waits for the logouts of the sessions that were closed. */
    @Override
    public void close() {
        if (!isCurrentThread()) {
            submitTask(SessionGroup::getLogoutCompletion)
                    .exceptionally(_ -> null)
                    .join();
        }
        stopAcceptingTasks();
        loop.close();
    }

    private final class TaskAgent implements Agent {
        @Override
        public void onStart() {
            agentThread = Thread.currentThread();
        }

        @Override
        public int doWork() {
            int workCount = runTasks();
            try {
                return workCount + group.doWork();
            } catch (RuntimeException exception) {
                logListenerFailure(exception);
                return 1;
            }
        }

        private int runTasks() {
            int taskCount = 0;
            for (CompletableFuture<SessionGroup> task;
                    taskCount < MAX_QUEUED_TASKS && (task = tasks.poll()) != null;
                    taskCount++) {
                task.complete(group);
            }
            return taskCount;
        }

        @Override
        public void onClose() {
            runTasks();
            group.failSessions("the session thread was closed", SessionThread::logListenerFailure);
        }

        @Override
        public String roleName() {
            return group.roleName();
        }
    }
}
