package com.lucerna.exchange.webapi.session;

import com.lucerna.exchange.client.SessionGroup;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.webapi.call.ApiException;
import io.netty.channel.EventLoop;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.agrona.concurrent.SystemEpochClock;
import org.agrona.concurrent.SystemNanoClock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a group of sessions on an event loop, which alone uses them and the state around them. A call from a connection
 * of the same loop changes no thread on its way to the shard and back.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The periodic poll handles its own failures.
public final class SessionExecutor<S> implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SessionExecutor.class);
    private static final long TIMER_RESOLUTION_MS = 10;

    private final EventLoop loop;
    private final AtomicBoolean isPollScheduled = new AtomicBoolean(true);
    private final SessionGroup group;
    private final S state;

    @SuppressWarnings("UnnecessaryLambda") // A method reference would be allocated at each use, on the shard's thread.
    private final Runnable pollTask = this::pollSessions;

    /** {@code networkFactory} gets the action that wakes this executor. */
    public SessionExecutor(
            EventLoop loop,
            Function<Runnable, Network> networkFactory,
            BiFunction<SessionGroup, Network, S> stateFactory) {
        this.loop = loop;
        Network network = networkFactory.apply(this::schedulePoll);
        group = new SessionGroup(network, SystemNanoClock.INSTANCE, SystemEpochClock.INSTANCE, new SplittableRandom());
        state = stateFactory.apply(group, network);
        // Wake-ups are ignored until the first poll, so no other thread sees this object before it is complete.
        loop.scheduleWithFixedDelay(pollTask, 0, TIMER_RESOLUTION_MS, TimeUnit.MILLISECONDS);
    }

    public EventLoop getLoop() {
        return loop;
    }

    /** Returns the state, for wiring. Only tasks may use it. */
    public S getState() {
        return state;
    }

    /** Each task belongs to a pending call or to a connection's end, which bounds the loop's queue. */
    public <T> CompletableFuture<T> submitTask(Function<S, CompletableFuture<T>> task) {
        var started = new CompletableFuture<S>();
        CompletableFuture<T> result = started.thenCompose(task);
        if (loop.inEventLoop()) {
            startTask(started);
        } else if (!tryExecute(() -> startTask(started))) {
            started.completeExceptionally(new ApiException(ApiException.REFUSED, "The gateway is stopping."));
        }
        return result;
    }

    public CompletableFuture<Boolean> runAction(Consumer<S> action) {
        return submitTask(_ -> {
            action.accept(state);
            return CompletableFuture.completedFuture(true);
        });
    }

    /** Runs {@code task} on the loop, or at once if that is stopping. */
    public void executeTask(Runnable task) {
        if (loop.inEventLoop() || !tryExecute(() -> executeTask(task))) {
            task.run();
            schedulePoll();
        }
    }

    private void startTask(CompletableFuture<S> started) {
        started.complete(state);
        schedulePoll();
    }

    private void schedulePoll() {
        if (!isPollScheduled.getAndSet(true)) {
            tryExecute(pollTask);
        }
    }

    private boolean tryExecute(Runnable task) {
        try {
            loop.execute(task);
            return true;
        } catch (RejectedExecutionException _) {
            return false;
        }
    }

    private void pollSessions() {
        isPollScheduled.set(false);
        try {
            group.doWork();
        } catch (RuntimeException | Error failure) {
            LOGGER.error("a session listener failed", failure);
            schedulePoll();
        }
    }

    /** Ends the sessions, which gives each pending call its outcome. */
    @Override
    public void close() {
        loop.submit(() -> group.failSessions(
                        "the gateway is stopping", failure -> LOGGER.error("a session listener failed", failure)))
                .awaitUninterruptibly();
    }
}
