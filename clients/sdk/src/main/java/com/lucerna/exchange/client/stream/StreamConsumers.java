package com.lucerna.exchange.client.stream;

import com.lucerna.exchange.protocol.sbe.FeedKind;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.ObjIntConsumer;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/** The consumers of a session's streams. Each notification goes to the stream's own listeners, and then to the session's. */
public final class StreamConsumers implements StreamListener {
    /** Each call of {@code subscribe} that is neither closed nor rejected. */
    private final Int2ObjectHashMap<Set<Object>> callsByKey = new Int2ObjectHashMap<>();

    /** A listener outlasts a rejection, and may precede the subscription. */
    private final Int2ObjectHashMap<List<StreamListener>> listenersByKey = new Int2ObjectHashMap<>();

    private final StreamListener sessionListener;
    private final ObjIntConsumer<FeedKind> unsubscriber;

    public StreamConsumers(StreamListener sessionListener, ObjIntConsumer<FeedKind> unsubscriber) {
        this.sessionListener = sessionListener;
        this.unsubscriber = unsubscriber;
    }

    /** Records one use of the stream by the session's listener. */
    public Subscription addCall(FeedKind feed, int marketId) {
        var call = new Object();
        int key = Subscriptions.computeKey(feed, marketId);
        callsByKey.computeIfAbsent(key, (int _) -> new HashSet<>()).add(call);
        return () -> removeConsumer(callsByKey, feed, marketId, call);
    }

    public Subscription addListener(FeedKind feed, int marketId, StreamListener listener) {
        int key = Subscriptions.computeKey(feed, marketId);
        listenersByKey
                .computeIfAbsent(key, (int _) -> new CopyOnWriteArrayList<>())
                .add(listener);
        return () -> removeConsumer(listenersByKey, feed, marketId, listener);
    }

    private void removeConsumer(
            Int2ObjectHashMap<? extends Collection<?>> consumersByKey, FeedKind feed, int marketId, Object consumer) {
        int key = Subscriptions.computeKey(feed, marketId);
        var consumers = consumersByKey.get(key);
        if (consumers != null && consumers.remove(consumer) && consumers.isEmpty()) {
            consumersByKey.remove(key);
            if (!callsByKey.containsKey(key) && !listenersByKey.containsKey(key)) {
                unsubscriber.accept(feed, marketId);
            }
        }
    }

    /** Ends every use of the stream. */
    public void removeAll(FeedKind feed, int marketId) {
        List<StreamListener> listeners = getListeners(feed, marketId);
        callsByKey.remove(Subscriptions.computeKey(feed, marketId));
        listenersByKey.remove(Subscriptions.computeKey(feed, marketId));
        listeners.forEach(listener -> listener.onUnsubscribe(feed, marketId));
        unsubscriber.accept(feed, marketId);
    }

    public boolean hasListeners() {
        return !listenersByKey.isEmpty();
    }

    private List<StreamListener> getListeners(FeedKind feed, int marketId) {
        return listenersByKey.getOrDefault(Subscriptions.computeKey(feed, marketId), List.of());
    }

    @Override
    public void onSubscription(FeedKind feed, int marketId, boolean isAccepted) {
        if (!isAccepted) {
            callsByKey.remove(Subscriptions.computeKey(feed, marketId));
        }
        getListeners(feed, marketId).forEach(listener -> listener.onSubscription(feed, marketId, isAccepted));
        sessionListener.onSubscription(feed, marketId, isAccepted);
    }

    @Override
    public void onFillsProgress(long position) {
        sessionListener.onFillsProgress(position);
    }

    @Override
    public void onStreamHeartbeat(FeedKind feed, int marketId) {
        sessionListener.onStreamHeartbeat(feed, marketId);
    }

    @Override
    public void onEvent(FeedKind feed, int templateId, DirectBuffer buffer, int offset, int length) {
        if (hasListeners()) {
            for (StreamListener listener : getListeners(feed, StreamEvents.getMarketId(buffer, offset))) {
                listener.onEvent(feed, templateId, buffer, offset, length);
            }
        }
        sessionListener.onEvent(feed, templateId, buffer, offset, length);
    }

    @Override
    public void onStreamGap(FeedKind feed, int marketId, boolean isMarked) {
        getListeners(feed, marketId).forEach(listener -> listener.onStreamGap(feed, marketId, isMarked));
        sessionListener.onStreamGap(feed, marketId, isMarked);
    }
}
