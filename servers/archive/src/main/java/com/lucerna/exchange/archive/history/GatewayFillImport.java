package com.lucerna.exchange.archive.history;

import com.lucerna.exchange.archive.index.IndexStore;
import com.lucerna.exchange.archive.index.IndexView;
import com.lucerna.exchange.archive.index.Row;
import com.lucerna.exchange.archive.index.RowBatch;
import com.lucerna.exchange.archive.index.RowKey;
import com.lucerna.exchange.archive.index.Table;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.LedgerKind;
import com.lucerna.exchange.protocol.sbe.LedgerRowDecoder;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Adds the fills that a gateway of release 0.1.0 saved, from before the archive's start, to the index. The file holds,
 * big-endian: the format version, an input position, the fill count, each {@code FillEvent}, and a CRC-32C.
 */
public final class GatewayFillImport {
    private static final int FORMAT_VERSION = 1;
    private static final int EVENT_BYTES = 100;
    private static final int ROWS_PER_BATCH = 100_000;
    private static final RowKey KEY = new RowKey(Table.FILL_IMPORT, 0, 0, 0, 0);

    private final Path file;
    private final IndexStore store;
    private volatile @Nullable String alarm;

    public GatewayFillImport(Path file, IndexStore store) {
        this.file = file;
        this.store = store;
    }

    /** Returns the part of a row of {@link Table#GAPS} whose fills are missing. */
    static Row narrowGap(IndexView view, Row gap) {
        return view.findRow(KEY)
                .filter(start -> gap.number() == 0 && start.number() < gap.key().major())
                .map(start -> new Row(gap.key().withOrder(start.number(), 0), 0))
                .orElse(gap);
    }

    public Optional<String> findAlarm() {
        return Optional.ofNullable(alarm);
    }

    /** Imports the file once for each index that starts after the exchange did. */
    public void importIfDue() {
        try (IndexView view = store.openView()) {
            Optional<Row> firstGap = view.findNearestRow(new RowKey(Table.GAPS, RowKey.PUBLIC, 0, 0, 0), false)
                    .filter(gap -> gap.number() == 0);
            if (firstGap.isPresent() && view.findRow(KEY).isEmpty() && Files.exists(file)) {
                importFills(
                        view, firstGap.get().key().major(), firstGap.get().key().minor());
            }
            alarm = null;
        } catch (IOException | IllegalStateException e) {
            alarm = "The fills of file=" + file + " cannot be imported: " + e;
        }
    }

    private void importFills(IndexView view, long startTimeMs, long startPosition) throws IOException {
        var times = new LongSummaryStatistics();
        long completePosition =
                readFills(event -> times.accept(decodeFill(event).timeMs()));
        List<Row> rows = new ArrayList<>();
        readFills(event -> {
            FillEventDecoder fill = decodeFill(event);
            if (fill.timeMs() < startTimeMs
                    || (fill.timeMs() == startTimeMs
                            && fill.sequence() <= readOpeningSequence(view, fill.accountId(), startTimeMs))) {
                rows.addAll(CashClass.IMPORTED_FILL.createRows(
                        fill.accountId(),
                        fill.marketId(),
                        Math.min(fill.timeMs(), startTimeMs - 1),
                        fill.sequence(),
                        event));
                rows.add(new Row(
                        new RowKey(Table.ORDER_FILLS, fill.accountId(), 0, fill.orderId(), fill.sequence()), 0, event));
            }
            if (rows.size() >= ROWS_PER_BATCH) {
                store.writeRows(new RowBatch(rows));
                rows.clear();
            }
        });
        rows.add(new Row(KEY, completePosition >= startPosition ? times.getMin() : Long.MAX_VALUE));
        store.writeRows(new RowBatch(rows));
    }

    private static long readOpeningSequence(IndexView view, int accountId, long startTimeMs) {
        return view.findNearestRow(
                        new RowKey(Table.CASH_CHANGES, accountId, CashClass.OTHER.getPartition(0), startTimeMs, 0),
                        false)
                .map(row -> Messages.wrapDecoder(new LedgerRowDecoder(), row.bytes(), 0))
                .filter(row -> row.kind() == LedgerKind.OPENING_BALANCE)
                .map(LedgerRowDecoder::sequence)
                .orElse(0L);
    }

    private static FillEventDecoder decodeFill(DirectBuffer event) {
        return Messages.wrapDecoder(new FillEventDecoder(), event, 0);
    }

    /** Returns the input position up to which the file has every fill from its first on. */
    private long readFills(Consumer<DirectBuffer> consumer) throws IOException {
        var checksum = new CRC32C();
        try (var input = new DataInputStream(
                new CheckedInputStream(new BufferedInputStream(Files.newInputStream(file)), checksum))) {
            int formatVersion = input.readInt();
            if (formatVersion != FORMAT_VERSION) {
                throw new IOException("formatVersion=" + formatVersion + " is not supported");
            }
            long completePosition = input.readLong();
            for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
                byte[] event = new byte[EVENT_BYTES];
                input.readFully(event);
                consumer.accept(new UnsafeBuffer(event));
            }
            if (checksum.getValue() != input.readLong()) {
                throw new IOException("the checksum differs");
            }
            return completePosition;
        }
    }
}
