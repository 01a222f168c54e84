package com.lucerna.exchange.archive.index;

import com.lucerna.exchange.archive.history.HistoryReader;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.FillEventEncoder;
import com.lucerna.exchange.protocol.sbe.HistoryKind;
import com.lucerna.exchange.protocol.sbe.HistoryQueryDecoder;
import com.lucerna.exchange.protocol.sbe.HistoryQueryEncoder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;

/** Loads synthetic fills and times pages of 500. The arguments are a directory and a count. */
final class StoreBenchmark {
    private static final int BATCH_ROWS = 100_000;
    private static final long START_MS = 1_800_000_000_000L;
    private static final SplittableRandom RANDOM = new SplittableRandom(1);

    private StoreBenchmark() {}

    private interface BatchWriter {
        void writeRows(List<Row> rows);
    }

    private interface PageReader {
        void readPage(int accountId, int marketId, long fromTimeMs);
    }

    static void main(String[] arguments) throws IOException {
        long fillCount = Long.parseLong(arguments[1]);

        try (var store = new IndexStore(
                Path.of(arguments[0]), new IndexCheckpoints(Path.of(arguments[0], "checkpoints"), 0), 0)) {
            loadFills(fillCount, rows -> store.writeRows(new RowBatch(rows)));
            PageReader reader = (accountId, marketId, fromTimeMs) -> {
                var writer = new MessageWriter();
                writer.begin(new HistoryQueryEncoder())
                        .kind(HistoryKind.FILLS)
                        .marketId(marketId)
                        .maxCount(500)
                        .fromTimeMs(fromTimeMs)
                        .toTimeMs(Long.MAX_VALUE);
                HistoryReader.executeQuery(
                        store, Messages.wrapDecoder(new HistoryQueryDecoder(), writer.getBuffer(), 0), accountId, 0);
            };
            timePages(fillCount, false, reader);
            timePages(fillCount, true, reader);
        }
    }

    private static RowKey createKey(int accountId, int marketId, long timeMs, long ordinal) {
        return new RowKey(Table.CASH_CHANGES, accountId, marketId << 8, timeMs, ordinal);
    }

    /** Half of the fills are those of 300 makers, and half those of 40,000 traders. */
    private static int drawAccount() {
        return RANDOM.nextBoolean() ? drawZipf(300) : 300 + drawZipf(40_000);
    }

    private static int drawZipf(int count) {
        return (int) Math.pow(count + 1, RANDOM.nextDouble());
    }

    private static void loadFills(long fillCount, BatchWriter writer) {
        long writeNs = 0;
        for (long index = 0; index < fillCount; ) {
            List<Row> rows = new ArrayList<>();
            for (; rows.size() < BATCH_ROWS; index++) {
                int accountId = drawAccount();
                int marketId = drawZipf(120);
                var event = new UnsafeBuffer(new byte[Messages.HEADER_BYTES + FillEventEncoder.BLOCK_LENGTH]);
                MessageWriter.beginMessage(new FillEventEncoder(), event, 0)
                        .sequence(index)
                        .accountId(accountId)
                        .marketId(marketId)
                        .tradeId(index)
                        .orderId(8 * index)
                        .priceTicks(60_000 + RANDOM.nextInt(100))
                        .lots(RANDOM.nextInt(500))
                        .fee(RANDOM.nextInt(1 << 20))
                        .positionCost(RANDOM.nextInt())
                        .cash(RANDOM.nextInt())
                        .timeMs(START_MS + index / 10);
                rows.add(new Row(createKey(accountId, marketId, START_MS + index / 10, index % 10), 0, event));
                rows.add(new Row(rows.getLast().key().withPartition(0), 0, event));
            }
            long startNs = System.nanoTime();
            writer.writeRows(rows);
            writeNs += System.nanoTime() - startNs;
            if (index % (fillCount / 5) == 0) {
                System.out.println("fills=" + index + " fills_per_s=" + fillCount / 5 * 1_000_000_000 / writeNs);
                writeNs = 0;
            }
        }
    }

    private static void timePages(long fillCount, boolean hasAllMarkets, PageReader reader) {
        long[] durationsUs = new long[2000];
        for (int index = 0; index < durationsUs.length; index++) {
            long startNs = System.nanoTime();
            reader.readPage(
                    drawAccount(), hasAllMarkets ? 0 : drawZipf(120), START_MS + RANDOM.nextLong(fillCount / 10));
            durationsUs[index] = (System.nanoTime() - startNs) / 1000;
        }
        Arrays.sort(durationsUs);
        System.out.println(
                "all_markets=" + hasAllMarkets + " p50_us=" + durationsUs[1000] + " p99_us=" + durationsUs[1980]);
    }
}
