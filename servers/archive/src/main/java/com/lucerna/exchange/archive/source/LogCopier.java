package com.lucerna.exchange.archive.source;

import com.lucerna.exchange.archive.ArchiveSettings;
import com.lucerna.exchange.archive.log.ArchivedLog;
import com.lucerna.exchange.archive.log.EntryRun;
import com.lucerna.exchange.archive.log.LogCursor;
import com.lucerna.exchange.archive.log.LogRange;
import com.lucerna.exchange.archive.log.LogWriter;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.ClusterDescription;
import com.lucerna.exchange.checkpoint.ClusterMember;
import com.lucerna.exchange.protocol.Frame;
import com.lucerna.exchange.protocol.MalformedFrameException;
import com.lucerna.exchange.protocol.sbe.ExportedEntriesDecoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.replication.link.SourceRotation;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.transport.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/** Copies verified entries from one operator, preferably a follower, and tells every operator what is durable. */
public final class LogCopier implements Agent {
    private static final long SYNC_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long STALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

    /** An empty archive has no history to keep whole, and retired clusters never answer. */
    private static final long FIRST_START_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

    /** Well above the interval of the operators' status frames. */
    private static final long MAX_SOURCE_LAG_NS = TimeUnit.MILLISECONDS.toNanos(300);

    static final int WINDOW_BYTES = 4 << 20;

    private record SourceKey(int generation, ClusterMember member) {}

    private final ArchivedLog log;
    private final LogWriter writer;
    private final ClusterFinder clusters;
    private final Network network;
    private final NanoClock clock;
    private final long holeTimeoutNs;
    private final ExpiredPrefix expiredPrefix;
    private final Runnable wakeReader;
    private final EntryMerger merger;
    private final HoleFiller filler;
    private final Map<SourceKey, LogSource> sources = new LinkedHashMap<>();
    private final SourceRotation<LogSource> rotation = new SourceRotation<>();
    private final ExportedEntriesDecoder entriesDecoder = new ExportedEntriesDecoder();
    private final EntryRun entries = new EntryRun();
    private volatile @Nullable LogSource source;
    private volatile long comparedPosition;
    private volatile boolean isLogCompared;
    private long firstEntryPosition;
    private int firstGeneration;
    private int lastGeneration;
    private long streamId;
    private long nextPosition;
    private long receivedBytes;
    private long grantedBytes;
    private long lastProgressNs;
    private long lastCurrentNs;
    private long lastSourceNs;
    private long nextSyncNs;

    /** Whether the wait for unreachable operators has timed out since the last merged entry. A search takes several steps. */
    private boolean isHoleTimeoutExpired;

    /** The highest position that any operator had verified at {@link #lastCurrentNs}. */
    private long expectedPosition;

    public LogCopier(
            ArchivedLog log,
            LogWriter writer,
            LongConsumer snapshotRemover,
            ClusterFinder clusters,
            Network network,
            NanoClock clock,
            ArchiveSettings settings,
            LongSupplier expiryTimeSupplier,
            Runnable wakeReader) {
        this(
                log,
                writer,
                snapshotRemover,
                clusters,
                network,
                clock,
                settings,
                expiryTimeSupplier,
                wakeReader,
                new CheckpointHistoryCheck(log, clusters.getRegistry(), clusters::getHistoryId));
    }

    LogCopier(
            ArchivedLog log,
            LogWriter writer,
            LongConsumer snapshotRemover,
            ClusterFinder clusters,
            Network network,
            NanoClock clock,
            ArchiveSettings settings,
            LongSupplier expiryTimeSupplier,
            Runnable wakeReader,
            HistoryCheck history) {
        expiredPrefix = new ExpiredPrefix(log.getDirectory(), expiryTimeSupplier);
        this.log = log;
        this.writer = writer;
        this.clusters = clusters;
        this.network = network;
        this.clock = clock;
        this.wakeReader = wakeReader;
        holeTimeoutNs = TimeUnit.MILLISECONDS.toNanos(settings.holeTimeoutMs());
        filler = new HoleFiller(log, expiredPrefix, history, network, clock);
        merger = new EntryMerger(log, writer, snapshotRemover.andThen(_ -> filler.cancelTransfer()), history);
        try (var cursor = new LogCursor(log)) {
            LogEntry last = cursor.readEntry(log.getLastPosition());
            lastGeneration = last == null ? 0 : last.getGeneration();
        }
        nextSyncNs = clock.nanoTime();
        lastSourceNs = nextSyncNs;
    }

    /** Returns the name of the operator that exports now. Any thread may call it. */
    public Optional<String> findSourceName() {
        return Optional.ofNullable(source).map(LogSource::toString);
    }

    /** Returns the last position that is known to belong to the cluster's history, or 0. Any thread may call it. */
    public long getComparedPosition() {
        return comparedPosition;
    }

    /**
     * Returns whether an operator that is still connected has confirmed the last entry. A rollback restarts the operators, so
     * no earlier comparison counts, and none relies on a clock. Any thread may call it.
     */
    public boolean isLogCompared() {
        return isLogCompared;
    }

    @Override
    public int doWork() throws IOException {
        int workCount = network.poll();
        long nowNs = clock.nanoTime();
        if (nowNs - nextSyncNs >= 0) {
            nextSyncNs = nowNs + SYNC_INTERVAL_NS;
            writer.startSync();
            maintainSources(nowNs);
            comparedPosition = isLastEntryVerified() ? merger.getArchivedPosition() : merger.getComparedPosition();
            if (comparedPosition > 0) {
                filler.fillHoles(sources.values(), clusters.listOtherArchives());
            }
        }
        LogSource current = source;
        if (current == null ? merger.prepareStream() : !isUsable(current, nowNs)) {
            switchSource(current, nowNs);
        }
        boolean hasStreamReachedEnd = source != null && receivedBytes > 0 && nextPosition > log.getLastPosition();
        isLogCompared = !merger.mayHaveFork() && (hasStreamReachedEnd || isLastEntryVerified());
        return workCount;
    }

    /** The cluster before the present one is told too, because it raises an alarm until its last entry is archived. */
    private void maintainSources(long nowNs) {
        List<LogRange> ranges = log.listRanges();
        // Any earlier cluster may be the one that keeps the entries of an unreleased hole.
        boolean hasUnreleasedHole = ranges.size() > 1 && ranges.getLast().firstPosition() > getOwedPosition();
        Set<SourceKey> keys = new LinkedHashSet<>();
        for (ClusterDescription cluster :
                clusters.listClustersFrom(hasUnreleasedHole ? 0 : clusters.getSourceGeneration(lastGeneration))) {
            cluster.members().forEach(member -> keys.add(new SourceKey(cluster.generation(), member)));
        }
        keys.forEach(key -> sources.computeIfAbsent(
                key, _ -> new LogSource(key.generation(), key.member(), clock, this::onEntries)));
        sources.entrySet().removeIf(entry -> {
            boolean isObsolete = !keys.contains(entry.getKey()) && entry.getValue().verifiedPosition == 0;
            if (isObsolete) {
                entry.getValue().closeLink();
            }
            return isObsolete;
        });
        long firstPosition = ranges.isEmpty() ? 0 : expiredPrefix.getOwedStart(ranges.getFirst());
        long continuousPosition = ranges.isEmpty() ? 0 : expiredPrefix.getOwedStart(ranges.getLast());
        updateFirstGeneration(firstPosition > 1 ? firstPosition : 0);
        for (LogSource each : sources.values()) {
            each.maintainLink(network, nowNs);
            boolean hasOtherHistory =
                    each.verifiedTimeMs > log.getLastTimeMs() && each.verifiedPosition <= log.getLastPosition();
            each.sendReport(
                    each.verifiedPosition == 0 || hasOtherHistory ? 0 : merger.getArchivedPosition(),
                    firstPosition,
                    continuousPosition,
                    log.getLastTimeMs(),
                    firstGeneration);
        }
    }

    /** A full log may never export another entry to compare. */
    private boolean isLastEntryVerified() {
        return sources.values().stream()
                .anyMatch(each ->
                        each.verifiedPosition == log.getLastPosition() && each.verifiedTimeMs == log.getLastTimeMs());
    }

    /** Returns the first position that the operators keep for the archives. */
    private long getOwedPosition() {
        return sources.values().stream()
                .filter(each -> each.verifiedPosition > 0)
                .mapToLong(each -> each.owedPosition)
                .max()
                .orElse(0);
    }

    private void updateFirstGeneration(long position) {
        if (position != firstEntryPosition) {
            firstEntryPosition = position;
            try (var cursor = new LogCursor(log)) {
                LogEntry first = cursor.readIntactEntry(position);
                firstGeneration = first == null ? 0 : first.getGeneration();
            }
        }
    }

    private boolean isUsable(LogSource current, long nowNs) {
        lastSourceNs = nowNs;
        long highestPosition = 0;
        boolean hasCurrentFollower = false;
        for (LogSource each : sources.values()) {
            if (each.prunedPosition < nextPosition - 1 || each.equals(current)) {
                highestPosition = Math.max(highestPosition, each.verifiedPosition);
                hasCurrentFollower |= !each.isLeader
                        && !rotation.isTried(each)
                        && hasNewEntries(each)
                        && each.verifiedPosition >= current.verifiedPosition;
            }
        }
        if (current.verifiedPosition >= expectedPosition) {
            expectedPosition = highestPosition;
            lastCurrentNs = nowNs;
        }
        if (highestPosition < nextPosition) {
            lastProgressNs = nowNs;
        }
        return current.verifiedPosition > 0
                && nowNs - lastCurrentNs < rotation.scaleTimeoutNs(MAX_SOURCE_LAG_NS)
                && nowNs - lastProgressNs < rotation.scaleTimeoutNs(STALL_TIMEOUT_NS)
                && !(current.isLeader && hasCurrentFollower);
    }

    /** A later time at a position that the archive holds means that the cluster has replaced entries. */
    private boolean hasNewEntries(LogSource candidate) {
        return candidate.verifiedPosition > 0
                && (candidate.verifiedTimeMs > log.getLastTimeMs()
                        || (candidate.verifiedTimeMs == log.getLastTimeMs()
                                && candidate.verifiedPosition > log.getLastPosition()));
    }

    private void switchSource(@Nullable LogSource previous, long nowNs) {
        stopStream();
        List<LogSource> candidates =
                sources.values().stream().filter(this::hasNewEntries).toList();
        if (candidates.isEmpty()) {
            lastSourceNs = nowNs;
            isHoleTimeoutExpired = false;
            return;
        }
        LogSource best = selectSource(
                candidates, each -> each.prunedPosition < merger.getStartPosition(each.verifiedPosition), previous);
        if (best != null) {
            merger.startStream();
            startStream(best, merger.getStartPosition(best.verifiedPosition), nowNs);
            return;
        }
        OptionalLong confirmedStart = merger.pollConfirmedStart();
        long startPosition = confirmedStart.orElse(0);
        best = selectSource(
                candidates,
                each -> each.prunedPosition < startPosition && startPosition <= each.verifiedPosition,
                previous);
        if (best != null) {
            merger.startConfirmedStream();
            startStream(best, startPosition, nowNs);
            return;
        }
        isHoleTimeoutExpired |=
                nowNs - lastSourceNs > (log.getLastPosition() == 0 ? FIRST_START_TIMEOUT_NS : holeTimeoutNs);
        boolean isEveryOperatorReachable = sources.values().stream()
                .allMatch(each -> each.verifiedPosition > 0 || each.getGeneration() < lastGeneration);
        if (isHoleTimeoutExpired || (isEveryOperatorReachable && confirmedStart.isPresent())) {
            CheckpointCertificate certificate = clusters.getLatestCertificate();
            merger.skipPrunedPosition(
                    merger.getStartPosition(candidates.getFirst().verifiedPosition),
                    certificate == null ? 0 : certificate.checkpoint().inputPosition(),
                    getOwedPosition());
        }
    }

    private @Nullable LogSource selectSource(
            List<LogSource> candidates, Predicate<LogSource> hasStartEntry, @Nullable LogSource previous) {
        return rotation.selectSource(
                candidates.stream().filter(hasStartEntry).toList(),
                Comparator.<LogSource, Boolean>comparing(each -> each.equals(previous))
                        .thenComparing(each -> each.isLeader)
                        .thenComparingInt(LogSource::getGeneration)
                        .thenComparingLong(each -> -each.verifiedPosition));
    }

    private void startStream(LogSource selected, long startPosition, long nowNs) {
        source = selected;
        nextPosition = startPosition;
        receivedBytes = 0;
        // Any positive limit brings one entry. The window opens once an entry is merged.
        grantedBytes = merger.isProbing() ? 1 : WINDOW_BYTES;
        expectedPosition = 0;
        lastProgressNs = nowNs;
        selected.sendRequest(++streamId, nextPosition, grantedBytes);
    }

    private void stopStream() {
        LogSource current = source;
        if (current != null) {
            current.sendRequest(++streamId, 0, 0);
            source = null;
        }
    }

    private void onEntries(LogSource sender, Frame frame) {
        ExportedEntriesDecoder decoder = frame.decode(entriesDecoder);
        if (!sender.equals(source) || decoder.streamId() != streamId) {
            return;
        }
        decodeEntries(frame, nextPosition, nextPosition, entries);
        long previousPosition = log.getLastPosition();
        boolean isMerged = mergeEntries();
        // Each stream starts with an entry that the archive holds, which even a stalled source delivers.
        if (!isMerged || (!entries.isEmpty() && nextPosition - 1 > previousPosition)) {
            rotation.recordProgress();
        }
        if (!isMerged) {
            stopStream();
        } else if (decoder.isPruned() == Flag.YES) {
            sender.prunedPosition = nextPosition;
            merger.checkPrunedEntry(nextPosition, decoder.termStartPosition(), decoder.minTimeMs());
            stopStream();
        } else if (grantedBytes - receivedBytes < WINDOW_BYTES * 3L / 4) {
            grantedBytes = receivedBytes + WINDOW_BYTES;
            sender.sendRequest(streamId, nextPosition, grantedBytes);
        }
        lastProgressNs = clock.nanoTime();
        wakeReader.run();
    }

    /** Reads {@code ExportedEntries} into {@code target}, and checks that they start from {@code minPosition} to {@code maxPosition}. */
    static void decodeEntries(Frame frame, long minPosition, long maxPosition, EntryRun target) {
        try {
            target.setEntries(
                    frame.getBuffer(), frame.getDataOffset(Integer.BYTES), frame.getDataLength(Integer.BYTES));
        } catch (IllegalArgumentException e) {
            throw new MalformedFrameException("exported entries are invalid: " + e.getMessage());
        }
        if (!target.isEmpty() && (target.getFirstPosition() < minPosition || target.getFirstPosition() > maxPosition)) {
            throw new MalformedFrameException(
                    "exported position=" + target.getFirstPosition() + " is not the expected position=" + minPosition);
        }
    }

    private boolean mergeEntries() {
        try {
            for (int index = 0; index < entries.getCount(); index++) {
                LogEntry entry = entries.getEntry(index);
                if (!merger.mergeEntry(entry)) {
                    return false;
                }
                isHoleTimeoutExpired = false;
                lastGeneration = entry.getGeneration();
                receivedBytes += entry.getLength();
                nextPosition++;
            }
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot archive position=" + nextPosition, e);
        }
    }

    @Override
    public String roleName() {
        return "log-copier";
    }
}
