package com.lucerna.exchange.operator.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.OutputRecord;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class AccountStreamsTest {
    private static final int ACCOUNT_COUNT = 3 * AccountStreams.RETAINED_COUNT;
    private static final int MESSAGE_BYTES = Messages.HEADER_BYTES + Long.BYTES;

    private final StreamHistory history = new StreamHistory(1 << 20, 1_000);
    private final AccountStreams streams = new AccountStreams(history);
    private final UnsafeBuffer record = new UnsafeBuffer(new byte[OutputRecord.HEADER_BYTES + MESSAGE_BYTES]);
    private long position;

    @Test
    void keepsOnlyStreamsWithASubscriberOrARecordBeyondTheRetainedCount() {
        Stream subscribed = appendRecord(1);
        subscribed.subscribers = new FeedLink[1];
        Stream active = appendRecord(2);

        for (int accountId = 3; accountId <= ACCOUNT_COUNT; accountId++) {
            appendRecord(accountId);
            if (accountId % 1_000 == 0) {
                appendRecord(2);
            }
        }

        assertThat(streams.getStreamCount()).isEqualTo(AccountStreams.RETAINED_COUNT + 1);
        assertThat(streams.getStream(1)).isSameAs(subscribed);
        assertThat(streams.getStream(2)).isSameAs(active);
    }

    @Test
    void evictedStreamHasAGapOnlyBeforeTheHistory() {
        for (int accountId = 1; accountId <= ACCOUNT_COUNT; accountId++) {
            appendRecord(accountId);
        }

        Stream evicted = streams.getStream(2);

        assertThat(evicted.lastAddress).isEqualTo(Stream.NO_RECORD);
        assertThat(history.collectReplay(evicted, 1, 0, true, new LongArrayList()))
                .isFalse();
        assertThat(history.collectReplay(evicted, 1, 1, false, new LongArrayList()))
                .isFalse();
        assertThat(history.collectReplay(evicted, 2, position, false, new LongArrayList()))
                .isTrue();
    }

    private Stream appendRecord(int accountId) {
        Stream stream = streams.getStream(accountId);
        OutputRecord.putHeader(record, 0, OutputRecord.ROUTE_ACCOUNT, accountId, MESSAGE_BYTES);
        history.appendRecord(stream, ++position, record, 0, record.capacity());
        return stream;
    }
}
