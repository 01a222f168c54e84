package com.lucerna.exchange.operator.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.OutputRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class StreamHistoryTest {
    private static final int CAPACITY_BYTES = 4096;
    private static final int MAX_REPLAY_COUNT = 30;
    private static final int STREAM_COUNT = 6;

    private final StreamHistory history = new StreamHistory(CAPACITY_BYTES, MAX_REPLAY_COUNT);
    private final Random random = new Random(7);

    /** A replay that is reported as complete is exactly the missing records; recent ones must be available. */
    @Test
    void replaysExactlyOrReportsAGap() {
        Stream[] streams = new Stream[STREAM_COUNT];
        Arrays.setAll(streams, _ -> new Stream(0));
        // The element at index i is the position of the record with sequence i + 1.
        List<List<Long>> positions = new ArrayList<>();
        Arrays.stream(streams).forEach(_ -> positions.add(new ArrayList<>()));
        int gapCount = 0;
        for (long position = 1; position <= 5_000; position++) {
            for (int recordCount = random.nextInt(4); recordCount > 0; recordCount--) {
                int index = Math.min(STREAM_COUNT - 1, Integer.numberOfTrailingZeros(random.nextInt()) / 2);
                positions.get(index).add(position);
                appendRecord(
                        history, streams[index], position, positions.get(index).size());
            }
            int index = random.nextInt(STREAM_COUNT);
            long age = random.nextInt(random.nextBoolean() ? 8 : 200);
            long afterPosition = Math.max(1, position - age);
            long heldCount = positions.get(index).stream()
                    .filter(held -> held <= afterPosition)
                    .count();
            long fromSequence = random.nextBoolean() ? heldCount + 1 : 0;

            var addresses = new LongArrayList();
            if (history.collectReplay(streams[index], fromSequence, afterPosition, false, addresses)) {
                assertThat(addresses
                                .longStream()
                                .map(history::getSequence)
                                .boxed()
                                .toList()
                                .reversed())
                        .isEqualTo(LongStream.rangeClosed(
                                        heldCount + 1, positions.get(index).size())
                                .boxed()
                                .toList());
            } else {
                assertThat(age).isGreaterThanOrEqualTo(8);
                gapCount++;
            }
        }
        assertThat(gapCount).isPositive();
    }

    @Test
    void reportsAGapForPositionsThatWereSkipped() {
        history.restartAfter(100);
        assertThat(history.collectReplay(new Stream(0), 0, 99, false, new LongArrayList()))
                .isFalse();
        assertThat(history.collectReplay(new Stream(0), 5, 0, false, new LongArrayList()))
                .isFalse();
        assertThat(history.collectReplay(new Stream(0), 5, 100, false, new LongArrayList()))
                .isTrue();
    }

    @Test
    void replaysEveryRecordThatItHolds() {
        var largeHistory = new StreamHistory(16 * CAPACITY_BYTES, MAX_REPLAY_COUNT);
        var stream = new Stream(0);
        for (long sequence = 1; sequence <= MAX_REPLAY_COUNT + 1; sequence++) {
            appendRecord(largeHistory, stream, sequence, sequence);
        }
        assertThat(largeHistory.collectReplay(stream, 1, 0, false, new LongArrayList()))
                .as("a replay of records that the history holds")
                .isTrue();
    }

    @Test
    void replaysPageByPageUntilItsRecordsAreOverwritten() {
        var largeHistory = new StreamHistory(1 << 20, MAX_REPLAY_COUNT);
        var stream = new Stream(0);
        int chunkSize = StreamHistory.CHUNK_RECORD_COUNT;
        LongStream.rangeClosed(1, 3L * chunkSize)
                .forEach(sequence -> appendRecord(largeHistory, stream, sequence, sequence));

        var first = new LongArrayList();
        assertThat(largeHistory.collectReplay(stream, chunkSize, 0, true, first))
                .isTrue();
        assertThat(first.longStream().map(largeHistory::getSequence).toArray()).containsExactly(chunkSize);
        var second = new LongArrayList();
        assertThat(largeHistory.collectReplay(stream, chunkSize + 1L, 0, true, second))
                .isTrue();
        assertThat(second.size()).isEqualTo(chunkSize);
        assertThat(largeHistory.getSequence(second.getLong(0))).isEqualTo(2L * chunkSize);

        LongStream.rangeClosed(3L * chunkSize + 1, 10L * chunkSize)
                .forEach(sequence -> appendRecord(largeHistory, stream, sequence, sequence));
        assertThat(largeHistory.collectReplay(stream, 2L * chunkSize + 1, 0, true, new LongArrayList()))
                .isFalse();
        assertThat(largeHistory.collectReplay(stream, 1, 0, false, new LongArrayList()))
                .isFalse();
    }

    private void appendRecord(StreamHistory target, Stream stream, long position, long sequence) {
        int messageLength = Messages.HEADER_BYTES + Long.BYTES + random.nextInt(40);
        var record = new UnsafeBuffer(new byte[OutputRecord.HEADER_BYTES + messageLength]);
        OutputRecord.putHeader(record, 0, OutputRecord.ROUTE_MARKET, 1, messageLength);
        record.putLong(OutputRecord.HEADER_BYTES + Messages.HEADER_BYTES, sequence);
        target.appendRecord(stream, position, record, 0, record.capacity());
        stream.lastSequence = sequence;
    }
}
