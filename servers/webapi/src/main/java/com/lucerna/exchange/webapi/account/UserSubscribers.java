package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.call.Subscriber;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.EpochClock;

/**
 * The sockets that receive one API key's user data stream. Their writes share a thread with everyone's calls, so their
 * number is bounded, and the key is charged for each copy of an event beyond the second.
 */
public final class UserSubscribers {
    static final int MAX_SUBSCRIBER_COUNT = 16;

    /** A trading program and its standby, whose events the account's rate limit already bounds. */
    static final int FREE_SUBSCRIBER_COUNT = 2;

    static final int COPIES_PER_MS = 2;
    static final int MAX_COPY_BUDGET = 20_000;

    private final List<Subscriber> subscribers = new ArrayList<>();
    private final EpochClock clock;
    private long copyBudget = MAX_COPY_BUDGET;
    private long refillTimeMs;

    UserSubscribers(EpochClock clock) {
        this.clock = clock;
    }

    /** Throws if the key has all the subscribers that it may have. */
    public void addSubscriber(Subscriber subscriber) {
        if (subscribers.size() >= MAX_SUBSCRIBER_COUNT) {
            throw new ApiException(
                    ApiException.TOO_MANY_REQUESTS,
                    "This API key has " + MAX_SUBSCRIBER_COUNT + " user data streams at this gateway already.");
        }
        if (subscriber.isActive()) {
            subscribers.add(subscriber);
        }
    }

    public void removeSubscriber(Subscriber subscriber) {
        subscribers.remove(subscriber);
    }

    boolean isEmpty() {
        return subscribers.isEmpty();
    }

    /** Sends an event to all, after closing the newest subscribers whose copies the budget does not cover. */
    void publishEvent(byte[] json) {
        if (subscribers.size() > FREE_SUBSCRIBER_COUNT) {
            long nowMs = clock.time();
            copyBudget = Math.min(MAX_COPY_BUDGET, copyBudget + Math.max(0, nowMs - refillTimeMs) * COPIES_PER_MS);
            refillTimeMs = nowMs;
            while (subscribers.size() - FREE_SUBSCRIBER_COUNT > copyBudget) {
                subscribers.removeLast().close("this API key has too many user data streams for its event rate");
            }
            copyBudget -= subscribers.size() - FREE_SUBSCRIBER_COUNT;
        }
        subscribers.forEach(subscriber -> subscriber.send(json));
    }

    /** Sends {@code listenKeyExpired} and closes all streams. */
    void expireAll() {
        for (Subscriber subscriber : subscribers) {
            subscriber.send(Json.toBytes(Json.createObject()
                    .put("e", "listenKeyExpired")
                    .put("E", clock.time())
                    .put("listenKey", subscriber.getStreamName())));
        }
        closeAll("the listenKey has expired or was deleted");
    }

    public void closeAll(String reason) {
        while (!subscribers.isEmpty()) {
            subscribers.removeLast().close(reason);
        }
    }
}
