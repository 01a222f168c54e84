package com.lucerna.exchange.replay;

import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.consensus.EntryType;
import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.operator.handoff.WatermarkFile;
import com.lucerna.exchange.replication.snapshot.LogAddress;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.storage.LogSettings;
import com.lucerna.exchange.storage.OfflineLogReader;
import com.lucerna.exchange.storage.SegmentedLog;
import com.lucerna.exchange.telemetry.Metrics;
import com.lucerna.exchange.volume.DirectVolume;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.Agent;
import org.jspecify.annotations.Nullable;

/** Writes a history as the data of an operator with an intact disk, verifying every chunk and entry on the way. */
final class HistoryCopier {
    private static final int MAX_IDLE_CYCLES = 1000;

    interface EntryAppender {
        void appendEntry(long term, EntryType type, DirectBuffer buffer, int offset, int length);
    }

    private HistoryCopier() {}

    /**
     * The log is marked intact last, so an operator on an interrupted copy does not vote.
     *
     * @param maxCertifiedEpoch the last epoch after the snapshot whose certificate is copied. A later one may certify
     *     entries that the log lacks, and would contradict every operator that continues the log.
     * @param addedEntry follows the copied entries, unless it is null
     */
    static void copyHistory(
            RecordedHistory history,
            DataLocation target,
            String ownerId,
            LogSettings settings,
            long maxCertifiedEpoch,
            @Nullable LogEntry addedEntry) {
        history.findStartSnapshot().ifPresent(snapshot -> snapshot.copySnapshot(target.snapshotDirectory()));
        long lastEpoch = Math.max(
                maxCertifiedEpoch,
                history.findStartSnapshot().map(StoredSnapshot::getEpoch).orElse(0L));
        history.getCertificates().stream()
                .filter(certificate -> certificate.checkpoint().epoch() <= lastEpoch)
                .forEach(target.openSnapshotFiles()::writeCertificate);
        // Without it, an operator would serve a replay that changes results after the last checkpoint.
        target.saveOutputMark(history.getOutputMark());
        OfflineLogReader source = history.getLog();
        LogAddress start = history.getCopyAddress();
        writeLog(target, ownerId, settings, start, appender -> {
            for (long index = start.index() + 1; index <= source.getLastIndex() && source.tryRead(index); index++) {
                appender.appendEntry(
                        source.getTerm(), source.getType(), source.getBuffer(), source.getOffset(), source.getLength());
            }
            if (addedEntry != null) {
                appender.appendEntry(
                        Math.max(start.term(), source.findTerm(source.getLastIndex())),
                        EntryType.APPLICATION,
                        addedEntry.getBuffer(),
                        addedEntry.getOffset(),
                        addedEntry.getLength());
            }
        });
        copyArchiveWatermark(history, target);
    }

    /** Released rules log no watermark, and without one an operator that has no archive's file would prune at once. */
    static void copyArchiveWatermark(ReplaySource source, DataLocation target) {
        new WatermarkFile(target.logDirectory()).saveWatermark(source.loadArchiveWatermark());
    }

    /** Creates an intact log that starts after {@code start}. */
    static void writeLog(
            DataLocation target,
            String ownerId,
            LogSettings settings,
            LogAddress start,
            Consumer<EntryAppender> entryWriter) {
        try (SegmentedLog log = SegmentedLog.open(
                new DirectVolume(target.logDirectory(), ownerId),
                settings,
                0,
                new Metrics(),
                () -> {},
                () -> {},
                () -> {})) {
            List<Agent> agents = List.of(log.getBackgroundAgent(), log.getWriterAgent());
            log.reset(start.index(), start.term());
            entryWriter.accept((term, type, buffer, offset, length) ->
                    runUntil(agents, () -> log.tryAppend(term, type, buffer, offset, length)));
            log.saveTermAndVote(log.getTerm(log.getLastIndex()), RaftNode.NO_NODE);
            runUntil(agents, () -> log.getDurableIndex() == log.getLastIndex() && log.isStateDurable());
            log.markIntact();
            runUntil(agents, log::isIntactDurable);
        }
    }

    private static void runUntil(List<Agent> agents, BooleanSupplier condition) {
        for (int idleCount = 0; !condition.getAsBoolean(); ) {
            idleCount = runAgents(agents) > 0 ? 0 : idleCount + 1;
            if (idleCount > MAX_IDLE_CYCLES) {
                throw new UserInputException(
                        "the copy of the log does not fit in its volume or in the log's max_bytes");
            }
        }
    }

    private static int runAgents(List<Agent> agents) {
        int workCount = 0;
        for (Agent agent : agents) {
            try {
                workCount += agent.doWork();
            } catch (Exception e) {
                throw new UserInputException("cannot write the copy of the log: " + e.getMessage(), e);
            }
        }
        return workCount;
    }
}
