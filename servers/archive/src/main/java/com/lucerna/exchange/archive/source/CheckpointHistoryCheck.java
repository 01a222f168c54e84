package com.lucerna.exchange.archive.source;

import com.lucerna.exchange.archive.log.ArchivedLog;
import com.lucerna.exchange.archive.log.LogCursor;
import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.settlement.Registry;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A restore keeps every registered checkpoint, so an entry with a checkpoint's output hash precedes all replaced ones. */
final class CheckpointHistoryCheck implements HistoryCheck {
    private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointHistoryCheck.class);
    private static final int PAGE_LENGTH = 1_000;
    private static final Executor DELAYED_EXECUTOR = CompletableFuture.delayedExecutor(
            200, TimeUnit.MILLISECONDS, task -> Thread.ofVirtual().start(task));

    private final ArchivedLog log;
    private final Registry registry;
    private final LongSupplier historyIdSupplier;
    private final Path file;
    private String followedHistoryId;

    /** By {@code maxPosition}, because the merger and the filler may poll alternately. */
    private final Map<Long, CompletableFuture<Long>> searches = new HashMap<>();

    CheckpointHistoryCheck(ArchivedLog log, Registry registry, LongSupplier historyIdSupplier) {
        this.log = log;
        this.registry = registry;
        this.historyIdSupplier = historyIdSupplier;
        file = log.getDirectory().resolve("history-id");
        followedHistoryId = DurableFiles.readStateText(file).orElse("0");
    }

    @Override
    public boolean isReplaced() {
        return !followedHistoryId.equals(Long.toString(historyIdSupplier.getAsLong()));
    }

    @Override
    public void markFollowed() {
        followedHistoryId = Long.toString(historyIdSupplier.getAsLong());
        DurableFiles.replaceFile(file, followedHistoryId, DurableFiles.Access.PUBLIC);
    }

    @Override
    public OptionalLong pollConfirmedPosition(long maxPosition) {
        CompletableFuture<Long> search = searches.computeIfAbsent(
                maxPosition,
                _ -> CompletableFuture.supplyAsync(() -> findConfirmedPosition(maxPosition), DELAYED_EXECUTOR));
        if (!search.isDone()) {
            return OptionalLong.empty();
        }
        searches.clear();
        if (search.isCompletedExceptionally()) {
            LOGGER.debug("cannot compare the archive with the registry", search.exceptionNow());
            return OptionalLong.empty();
        }
        return OptionalLong.of(search.resultNow());
    }

    private long findConfirmedPosition(long maxPosition) {
        List<Checkpoint> checkpoints = new ArrayList<>();
        List<CheckpointCertificate> page;
        do {
            page = registry.getCheckpoints(
                    checkpoints.isEmpty() ? 0 : checkpoints.getLast().epoch(), PAGE_LENGTH);
            page.forEach(certificate -> checkpoints.add(certificate.checkpoint()));
        } while (!page.isEmpty() && checkpoints.getLast().inputPosition() < maxPosition);
        try (var cursor = new LogCursor(log)) {
            return checkpoints.reversed().stream()
                    .filter(checkpoint -> checkpoint.inputPosition() <= maxPosition && hasEntry(cursor, checkpoint))
                    .mapToLong(Checkpoint::inputPosition)
                    .findFirst()
                    .orElse(0);
        }
    }

    private static boolean hasEntry(LogCursor cursor, Checkpoint checkpoint) {
        LogEntry entry = cursor.readIntactEntry(checkpoint.inputPosition());
        return entry != null && entry.getExpectedHashPrefix() == LogEntry.getHashPrefix(checkpoint.outputHash());
    }
}
