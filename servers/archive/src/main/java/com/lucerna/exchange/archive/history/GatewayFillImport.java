package com.lucerna.exchange.archive.history;

import com.lucerna.exchange.archive.index.IndexStore;
import com.lucerna.exchange.archive.index.IndexView;
import com.lucerna.exchange.archive.index.Row;
import com.lucerna.exchange.archive.index.RowBatch;
import com.lucerna.exchange.archive.index.RowKey;
import com.lucerna.exchange.archive.index.Table;
import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.agrona.DirectBuffer;

/** Adds the fills of each {@link GatewayFillFile} in the archive's directory to the index, where that has a gap. */
public final class GatewayFillImport {
    /** In one millisecond, imported fills follow the rows from before a gap, and precede those from after it. */
    static final long ORDINAL_LIMIT = 1L << 48;

    private static final long FIRST_ORDINAL = ORDINAL_LIMIT / 2;
    private static final int ROWS_PER_BATCH = 100_000;

    private final Path directory;
    private final List<Path> gatewayDirectories;
    private final IndexStore store;

    /** The files in {@code gatewayDirectories}, which need not exist on this host, are copied to {@code directory}. */
    public GatewayFillImport(Path directory, List<Path> gatewayDirectories, IndexStore store) {
        this.gatewayDirectories = gatewayDirectories;
        this.directory = directory;
        this.store = store;
    }

    /** Returns the part of a row of {@link Table#GAPS} whose fills are missing. It ends before it starts if none are. */
    static Row narrowGap(IndexView view, Row gap) {
        return view.findRow(createCoverageKey(gap))
                .map(coverage -> new Row(gap.key().withOrder(coverage.number(), 0), gap.number()))
                .orElse(gap);
    }

    private static RowKey createCoverageKey(Row gap) {
        return new RowKey(Table.FILL_IMPORT, 0, 0, gap.key().minor(), 0);
    }

    /** Imports each file once for each gap. A damaged file throws after the others are imported. */
    public void importFiles() throws IOException {
        List<Path> files = new ArrayList<>();
        gatewayDirectories.stream()
                .map(each -> each.resolve(GatewayFillFile.NAME))
                .filter(Files::exists)
                .forEach(files::add);
        try (DirectoryStream<Path> ownFiles = Files.newDirectoryStream(directory, GatewayFillFile.NAME + "*")) {
            ownFiles.forEach(files::add);
        }
        IOException failure = null;
        for (Path file : files) {
            try {
                importFile(directory.equals(file.getParent()) ? file : copyFile(file));
            } catch (IOException e) {
                failure = e;
            }
        }
        if (failure != null) {
            throw failure;
        }
    }

    /** Returns the archive's own copy, which a rebuild needs. */
    private Path copyFile(Path source) throws IOException {
        Path target =
                directory.resolve(GatewayFillFile.NAME + "-" + Long.toHexString(GatewayFillFile.readChecksum(source)));
        if (!Files.exists(target)) {
            GatewayFillFile.readFills(source, _ -> {});
            Path temporaryFile = Files.createTempFile(directory, "copy", "");
            try (FileChannel output = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
                Files.copy(source, Channels.newOutputStream(output));
                output.force(true);
                Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
            } finally {
                DurableFiles.deleteFile(temporaryFile);
            }
        }
        return target;
    }

    private void importFile(Path file) throws IOException {
        try (IndexView view = store.openView()) {
            List<Row> gaps = new ArrayList<>();
            view.scanRows(new RowKey(Table.GAPS, RowKey.PUBLIC, 0, 0, 0), List.of(0), false, gaps::add);
            for (Row gap : gaps) {
                var marker = new Row(
                        new RowKey(Table.IMPORTED_FILES, 0, 0, gap.key().minor(), GatewayFillFile.readChecksum(file)),
                        0);
                if (view.findRow(marker.key()).isEmpty()) {
                    importFills(view, file, gap);
                    store.writeRows(new RowBatch(List.of(marker)));
                }
            }
        }
    }

    private void importFills(IndexView view, Path file, Row gap) throws IOException {
        var times = new LongSummaryStatistics();
        long completePosition = GatewayFillFile.readFills(
                file, event -> times.accept(decodeFill(event).timeMs()));
        List<Row> rows = new ArrayList<>();
        GatewayFillFile.readFills(file, event -> {
            FillEventDecoder fill = decodeFill(event);
            if (isInGap(view, fill, gap)) {
                rows.addAll(CashClass.IMPORTED_FILL.createRows(
                        fill.accountId(), fill.marketId(), fill.timeMs(), FIRST_ORDINAL + fill.sequence(), event));
                rows.add(new Row(
                        new RowKey(Table.ORDER_FILLS, fill.accountId(), 0, fill.orderId(), fill.sequence()), 0, event));
            }
            if (rows.size() >= ROWS_PER_BATCH) {
                store.writeRows(new RowBatch(rows));
                rows.clear();
            }
        });
        if (completePosition >= gap.key().minor()
                && times.getMin() < narrowGap(view, gap).key().major()) {
            rows.add(new Row(createCoverageKey(gap), times.getMin()));
        }
        store.writeRows(new RowBatch(rows));
    }

    /** The first and the last millisecond of a gap can have indexed events too. */
    private static boolean isInGap(IndexView view, FillEventDecoder fill, Row gap) {
        if (fill.timeMs() != gap.number() && fill.timeMs() != gap.key().major()) {
            return fill.timeMs() > gap.number() && fill.timeMs() < gap.key().major();
        }
        return view.findNearestRow(new RowKey(Table.EVENTS, fill.accountId(), 0, fill.sequence(), 0), false)
                .filter(run -> EventRuns.getFirstSequence(run) <= fill.sequence())
                .isEmpty();
    }

    private static FillEventDecoder decodeFill(DirectBuffer event) {
        return Messages.wrapDecoder(new FillEventDecoder(), event, 0);
    }
}
