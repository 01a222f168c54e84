package com.lucerna.exchange.webapi.account;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.webapi.call.Subscriber;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class UserSubscribersTest {
    private long nowMs = 1_000;
    private final UserSubscribers subscribers = new UserSubscribers(() -> nowMs);
    private final List<CountingSubscriber> sockets = new ArrayList<>();

    private static final class CountingSubscriber implements Subscriber {
        int eventCount;
        boolean isClosed;

        @Override
        public String getStreamName() {
            return "listen-key";
        }

        @Override
        public void send(byte[] json) {
            eventCount++;
        }

        @Override
        public void close(String reason) {
            isClosed = true;
        }

        @Override
        public boolean isActive() {
            return !isClosed;
        }
    }

    @BeforeEach
    void addSubscribers() {
        while (sockets.size() < UserSubscribers.MAX_SUBSCRIBER_COUNT) {
            sockets.add(new CountingSubscriber());
            subscribers.addSubscriber(sockets.getLast());
        }
    }

    @Test
    void refusesAFurtherSubscriberUntilOneLeaves() {
        var extra = new CountingSubscriber();
        assertThatThrownBy(() -> subscribers.addSubscriber(extra)).hasMessageContaining("16 user data streams");
        subscribers.removeSubscriber(sockets.getFirst());
        subscribers.addSubscriber(extra);
        publishEvents(1, 0);
        assertThat(List.of(sockets.getFirst().eventCount, extra.eventCount)).containsExactly(0, 1);
    }

    @Test
    void servesAllSubscribersAtAModerateRate() {
        publishEvents(100_000, 10);
        assertThat(sockets).allMatch(socket -> socket.eventCount == 100_000 && !socket.isClosed);
    }

    @Test
    void closesAllButTheOldestTwoInABurst() {
        publishEvents(100_000, 0);
        assertThat(sockets.subList(0, 2)).allMatch(socket -> socket.eventCount == 100_000 && !socket.isClosed);
        List<CountingSubscriber> charged = sockets.subList(2, sockets.size());
        assertThat(charged).allMatch(socket -> socket.isClosed);
        assertThat(charged.stream().mapToInt(socket -> socket.eventCount).sum()).isEqualTo(CopyBudget.MAX_COPY_COUNT);
    }

    @Test
    void theKeysOfAnOwnerShareOneBudget() {
        var budget = new CopyBudget();
        subscribers.shareBudget(budget, () -> 2);
        var otherKey = new UserSubscribers(() -> nowMs);
        otherKey.shareBudget(budget, () -> 0);
        var socket = new CountingSubscriber();
        otherKey.addSubscriber(socket);

        publishEvents(100_000, 0);
        otherKey.publishEvent(new byte[0]);

        assertThat(socket.isClosed).isTrue();
    }

    @Test
    void aKeyWithoutAFreeCopyGetsAShorterBurst() {
        subscribers.shareBudget(new CopyBudget(), () -> 0);

        publishEvents(100_000, 0);

        assertThat(sockets.stream().mapToInt(socket -> socket.eventCount).sum())
                .isEqualTo(CopyBudget.MAX_FORMATTED_COPY_COUNT);
    }

    private void publishEvents(int eventCount, long intervalMs) {
        for (int index = 0; index < eventCount; index++) {
            nowMs += intervalMs;
            subscribers.publishEvent(new byte[0]);
        }
    }
}
