package com.lucerna.exchange.webapi.market;

import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.call.Subscriber;
import com.lucerna.exchange.webapi.session.FeedMonitor;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;

/** The subscribers of one public stream that needs no feed of its own. Its owner removes it once it has ended. */
final class Broadcast {
    private final Set<Subscriber> subscribers = new LinkedHashSet<>();
    private final FeedMonitor monitor = new FeedMonitor();

    /** Completes once the stream runs. */
    CompletableFuture<Void> addSubscriber(Subscriber subscriber) {
        subscribers.add(subscriber);
        return monitor.waitForStart();
    }

    void removeSubscriber(Subscriber subscriber) {
        subscribers.remove(subscriber);
    }

    boolean isUnused() {
        return subscribers.isEmpty();
    }

    void recordProgress() {
        monitor.recordProgress();
    }

    void publishEvent(JsonNode event) {
        byte[] json = Json.toBytes(event);
        subscribers.forEach(subscriber -> subscriber.send(json));
    }

    /** Ends the stream if it has stalled or is unused, and returns whether it has. */
    boolean checkEnd() {
        boolean hasEnded = isUnused() || monitor.checkStall();
        if (hasEnded) {
            endStream("the stream's source has stalled at this gateway");
        }
        return hasEnded;
    }

    void endStream(String reason) {
        if (!monitor.failStart(new ApiException(ApiException.REFUSED, "refused: " + reason))) {
            subscribers.forEach(subscriber -> subscriber.close(reason));
        }
        subscribers.clear();
    }
}
