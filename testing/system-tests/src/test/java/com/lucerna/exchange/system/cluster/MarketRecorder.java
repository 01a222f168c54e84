package com.lucerna.exchange.system.cluster;

import static com.lucerna.exchange.system.cluster.TestExchange.MARKET_ID;
import static com.lucerna.exchange.system.cluster.TestExchange.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.SessionListener;
import com.lucerna.exchange.client.stream.StreamEvents;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.DirectBuffer;

/** Records the bytes of each event of the feed of {@link TestExchange#MARKET_ID}. */
final class MarketRecorder implements SessionListener {
    private final ConcurrentNavigableMap<Long, byte[]> eventsBySequence = new ConcurrentSkipListMap<>();
    private final AtomicInteger unmarkedGapCount = new AtomicInteger();

    @Override
    public void onEvent(FeedKind feed, int templateId, DirectBuffer buffer, int offset, int length) {
        byte[] event = new byte[length];
        buffer.getBytes(offset, event);
        eventsBySequence.put(StreamEvents.getSequence(buffer, offset), event);
    }

    @Override
    public void onStreamGap(FeedKind feed, int marketId, boolean isMarked) {
        unmarkedGapCount.addAndGet(isMarked ? 0 : 1);
    }

    /** Waits until both feeds have passed {@code sequence}, and checks P3 on them. */
    void checkEqualTo(MarketRecorder other, long sequence) {
        Waits.waitUntil(
                "both feeds of marketId=" + MARKET_ID + " have an event in common after sequence=" + sequence,
                TIMEOUT,
                () -> eventsBySequence.tailMap(sequence).keySet().stream()
                        .anyMatch(other.eventsBySequence::containsKey));
        assertThat(unmarkedGapCount.get() + other.unmarkedGapCount.get())
                .as("P3: unmarked gaps")
                .isZero();
        eventsBySequence.forEach(
                (eventSequence, event) -> assertThat(other.eventsBySequence.getOrDefault(eventSequence, event))
                        .as("P3: the event with sequence=%d", eventSequence)
                        .isEqualTo(event));
    }
}
