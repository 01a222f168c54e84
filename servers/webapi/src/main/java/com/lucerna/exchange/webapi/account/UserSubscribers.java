package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.call.Subscriber;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import org.agrona.concurrent.EpochClock;

/**
 * The sockets that receive one API key's user data stream. Their writes share a thread with everyone's calls, so their
 * number is bounded, and the owner is charged for each copy of an event beyond the free ones of its account.
 */
public final class UserSubscribers {
    static final int MAX_SUBSCRIBER_COUNT = 16;

    private final List<Subscriber> subscribers = new ArrayList<>();
    private final EpochClock clock;
    private CopyBudget copyBudget = new CopyBudget();
    private IntSupplier freeCopyCounter = () -> OwnerBudgets.FREE_COPY_COUNT;

    private Runnable countListener = () -> {};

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
            countListener.run();
        }
    }

    public void removeSubscriber(Subscriber subscriber) {
        if (subscribers.remove(subscriber)) {
            countListener.run();
        }
    }

    private void closeNewest(String reason) {
        subscribers.removeLast().close(reason);
        countListener.run();
    }

    /** {@code listener} runs after each change of {@link #getCount}. */
    void setCountListener(Runnable listener) {
        countListener = listener;
    }

    void shareBudget(CopyBudget ownerBudget, IntSupplier accountFreeCopyCounter) {
        copyBudget = ownerBudget;
        freeCopyCounter = accountFreeCopyCounter;
    }

    int getCount() {
        return subscribers.size();
    }

    boolean isEmpty() {
        return subscribers.isEmpty();
    }

    /** Sends an event to all, after closing the newest subscribers whose copies the budget does not cover. */
    void publishEvent(byte[] json) {
        int freeCount = freeCopyCounter.getAsInt();
        if (subscribers.size() > freeCount) {
            int copyCount = freeCount
                    + copyBudget.acquireCopies(
                            subscribers.size() - freeCount, /* needsFormatting= */ freeCount == 0, clock.time());
            while (subscribers.size() > copyCount) {
                closeNewest("this owner has too many user data streams for its event rate");
            }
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
            closeNewest(reason);
        }
    }
}
