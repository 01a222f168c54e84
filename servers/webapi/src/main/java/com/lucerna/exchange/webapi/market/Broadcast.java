package com.lucerna.exchange.webapi.market;

import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.session.FeedMonitor;
import com.lucerna.exchange.webapi.stream.EventRings;
import com.lucerna.exchange.webapi.stream.RingSubscriber;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;

/**
 * One public stream. An event costs this thread the same for any number of subscribers, which read the ring on their own. Its owner removes
 * it once it has ended.
 */
final class Broadcast {
    private final Set<RingSubscriber> subscribers = new LinkedHashSet<>();
    private final FeedMonitor monitor = new FeedMonitor();
    private final EventRings.Ring ring;

    Broadcast(EventRings rings) {
        ring = rings.createRing();
    }

    /** Completes once the stream runs. */
    CompletableFuture<Void> addSubscriber(RingSubscriber subscriber) {
        subscribers.add(subscriber);
        subscriber.attachCursor(ring.openCursor());
        return monitor.waitForStart();
    }

    void removeSubscriber(RingSubscriber subscriber) {
        subscribers.remove(subscriber);
    }

    boolean isUnused() {
        return subscribers.isEmpty();
    }

    void recordProgress() {
        monitor.recordProgress();
    }

    /** The subscribers of an ended stream may still read, and must get no event from after a gap. */
    void publishEvent(JsonNode event) {
        if (!isUnused()) {
            ring.appendEvent(Json.toBytes(event));
        }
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
