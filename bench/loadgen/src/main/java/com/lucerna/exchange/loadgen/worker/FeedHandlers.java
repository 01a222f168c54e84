package com.lucerna.exchange.loadgen.worker;

import static java.util.Objects.requireNonNull;

import com.lucerna.exchange.loadgen.feed.FeedLatencyProbe;
import com.lucerna.exchange.loadgen.feed.FullSubscriber;
import com.lucerna.exchange.loadgen.plan.RunPlan;
import com.lucerna.exchange.loadgen.session.ClientSession;
import com.lucerna.exchange.loadgen.session.ClientThread;
import com.lucerna.exchange.loadgen.session.Futures;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.transport.Link;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The full feeds of a worker's makers. As in a trading firm, each has a market data session with the maker's key on a
 * thread that sends no orders. Any thread may call the methods, which run their work on the feed thread.
 */
final class FeedHandlers {
    private record Handler(ClientSession session, FullSubscriber subscriber) {}

    private final ClientThread thread;
    private final FeedLatencyProbe feedLatency;
    private final Map<Integer, Handler> handlersByClientIndex = new HashMap<>();

    FeedHandlers(ClientThread thread, FeedLatencyProbe feedLatency) {
        this.thread = thread;
        this.feedLatency = feedLatency;
    }

    CompletableFuture<Boolean> startHandlers(int[] clientIndexes) {
        RunPlan plan = thread.getContext().plan();
        return thread.submitTask(() -> {
            thread.trackPhases();
            var subscriptions = new TraderSubscriptions(thread);
            return Futures.joinAll(IntStream.of(clientIndexes)
                    .filter(plan.getRoles()::isFullSubscriber)
                    .mapToObj(clientIndex -> {
                        ClientSession session = thread.createSession(
                                plan.getKeyId(clientIndex), Limits.FIRST_MARKET_DATA_SLOT, clientIndex, false);
                        var subscriber = new FullSubscriber(thread, session, feedLatency);
                        handlersByClientIndex.put(clientIndex, new Handler(session, subscriber));
                        subscriptions.subscribeMarkets(
                                clientIndex,
                                subscriber,
                                plan.getWorkload().feed().fullMarketsEach());
                        return session.connect();
                    }));
        });
    }

    /** Drops or restores the client's market data connection, if it has one, together with its trading connection. */
    void setOffline(int clientIndex, boolean isOffline) {
        updateHandler(clientIndex, handler -> {
            if (isOffline) {
                Optional.ofNullable(handler.session.getSession().detachLink()).ifPresent(Link::resetConnection);
            } else {
                handler.session.getSession().connect();
            }
        });
    }

    void throttleReading(int clientIndex, double bytesPerSecond, double durationSeconds, double untimedEndSeconds) {
        updateHandler(clientIndex, handler -> {
            handler.subscriber.excludeFromTimings(untimedEndSeconds);
            handler.session.throttleReading(bytesPerSecond, durationSeconds);
        });
    }

    CompletableFuture<Boolean> endStreams() {
        return thread.submitTask(() -> {
            handlersByClientIndex.values().forEach(handler -> handler.subscriber.endStreams());
            return Futures.createCompleted();
        });
    }

    private void updateHandler(int clientIndex, Consumer<Handler> action) {
        if (thread.getContext().plan().getRoles().isFullSubscriber(clientIndex)) {
            thread.superviseTask(thread.submitTask(() -> {
                action.accept(requireNonNull(handlersByClientIndex.get(clientIndex)));
                return Futures.createCompleted();
            }));
        }
    }
}
