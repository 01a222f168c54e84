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
import java.util.function.Function;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.SystemEpochClock;
import org.agrona.concurrent.SystemNanoClock;

/** A thread that runs a {@link SessionGroup} on real sockets, and tasks from other threads. */
public final class SessionThread implements AutoCloseable {
    private static final int MAX_QUEUED_TASKS = 1 << 16;
    private static final System.Logger LOGGER = System.getLogger(SessionThread.class.getName());

    private final BlockingQueue<Runnable> tasks = new ArrayBlockingQueue<>(MAX_QUEUED_TASKS);
    private final AgentLoop loop = new AgentLoop("client", this::reportFailure);
    private final SessionGroup group;
    private volatile boolean isClosed;

    /** Starts the thread. Gateways must present a certificate signed by the authority in {@code authorityFile}. */
    public SessionThread(Path authorityFile) {
        Network network = loop.createNetwork(TlsCredentials.loadAuthority(authorityFile));
        group = new SessionGroup(network, SystemNanoClock.INSTANCE, SystemEpochClock.INSTANCE, new SplittableRandom());
        loop.start(new TaskAgent());
    }

    /** Runs {@code task} on the thread, and returns a future that follows the one that it returns. */
    public synchronized <T> CompletableFuture<T> submitTask(Function<SessionGroup, CompletableFuture<T>> task) {
        var started = new CompletableFuture<SessionGroup>();
        CompletableFuture<T> result = started.thenCompose(task);
        if (isClosed || !tasks.offer(() -> started.complete(group))) {
            started.completeExceptionally(
                    new ExchangeException.Refused(isClosed ? Refusal.NOT_CONNECTED : Refusal.OVERLOADED, 0));
        }
        loop.wake();
        return result;
    }

    private void reportFailure(Throwable error) {
        isClosed = true;
        LOGGER.log(Level.ERROR, "the session thread has stopped", error);
    }

    public boolean isClosed() {
        return isClosed;
    }

    @Override
    public void close() {
        synchronized (this) {
            isClosed = true;
        }
        loop.close();
    }

    private final class TaskAgent implements Agent {
        @Override
        public int doWork() {
            int workCount = runTasks();
            try {
                return workCount + group.doWork();
            } catch (RuntimeException exception) {
                LOGGER.log(Level.ERROR, "a session listener failed", exception);
                return 1;
            }
        }

        private int runTasks() {
            int taskCount = 0;
            for (Runnable task; taskCount < MAX_QUEUED_TASKS && (task = tasks.poll()) != null; taskCount++) {
                task.run();
            }
            return taskCount;
        }

        @Override
        public void onClose() {
            runTasks();
        }

        @Override
        public String roleName() {
            return group.roleName();
        }
    }
}
