package com.lucerna.exchange.operator.sequencer;

import com.lucerna.exchange.config.ExchangeConfig;
import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.protocol.ExclusionRecord;
import com.lucerna.exchange.protocol.sbe.ExclusionNoticeEncoder;
import com.lucerna.exchange.replication.link.FrameWriter;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.HandoffPhase;
import com.lucerna.exchange.replication.state.LogEntry;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Excludes a silent minority of the gateways from the witnesses through the log, and readmits them (journal/witness-set.md).
 *
 * <p>A recovery does without a gateway if the {@link ExclusionRecord}s of a majority of the gateways name it, and no later
 * record or log entry of an answering server admits it. So a leader names
 * a gateway only after its exclusion is committed, and readmits it only once no such majority can remain. Timeouts only start a
 * change, so safety does not depend on them.
 */
public final class WitnessSet {
    private static final Logger LOG = LoggerFactory.getLogger(WitnessSet.class);

    /** An idle shard sends a frame every second. */
    private static final long SILENCE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    private final ShardTable shards;

    private final RaftNode raft;
    private final Sequencer sequencer;
    private final LogAppender appender;
    private final FrameWriter writer = new FrameWriter();
    private final long[] silencesNs = new long[ExchangeConfig.MAX_GATEWAY_COUNT];
    private final boolean[] wasHeardInTerm = new boolean[ExchangeConfig.MAX_GATEWAY_COUNT];
    private volatile Set<Integer> removableGateways = Set.of();
    private ExclusionRecord sentRecord = ExclusionRecord.NONE;
    private long lastChangeIndex;
    private long lastSampleNs;

    WitnessSet(ShardTable shards, RaftNode raft, Sequencer sequencer, LogAppender appender, long nowNs) {
        this.shards = shards;
        this.raft = raft;
        this.sequencer = sequencer;
        this.appender = appender;

        lastSampleNs = nowNs;
    }

    /** Returns the latest record that any shard has reported. Inherited records have no order, so only the gateways in all of them count. */
    public ExclusionRecord findLatestRecord() {
        return Arrays.stream(shards.getShards())
                .map(shard -> shard.exclusionRecord)
                .filter(record -> !record.equals(ExclusionRecord.NONE))
                .reduce(WitnessSet::mergeRecords)
                .orElse(ExclusionRecord.NONE);
    }

    private static ExclusionRecord mergeRecords(ExclusionRecord first, ExclusionRecord second) {
        int order = Comparator.comparingLong(ExclusionRecord::term)
                .thenComparingLong(ExclusionRecord::logIndex)
                .compare(first, second);
        if (order != 0) {
            return order > 0 ? first : second;
        }
        Set<Integer> common = new TreeSet<>(first.gatewayIndexes());
        common.retainAll(second.gatewayIndexes());
        return new ExclusionRecord(first.generation(), first.term(), first.logIndex(), common);
    }

    /** Returns the shards that have not answered, except those of {@code excludedGateways} whose exclusion the answers prove. */
    public Set<Integer> listMissingShards(Set<Integer> answeredShardIds, Set<Integer> excludedGateways) {
        return Arrays.stream(shards.getShards())
                .filter(shard -> !answeredShardIds.contains(shard.id)
                        && !(excludedGateways.contains(shard.getGatewayIndex())
                                && isExclusionProven(shard.getGatewayIndex(), answeredShardIds)))
                .map(shard -> shard.id)
                .collect(Collectors.toUnmodifiableSet());
    }

    /**
     * On the leader, returns the excluded gateways if every other one has synced the record that names them. The others then cover all that
     * those have released, and hold no older record that could form a majority of a smaller set. Any thread may call it.
     */
    public Set<Integer> getRemovableGateways() {
        return removableGateways;
    }

    void clearRemovableGateways() {
        removableGateways = Set.of();
    }

    /** Returns whether a majority of the gateways name {@code gatewayIndex} in the last replies of all their shards. */
    private boolean isExclusionProven(int gatewayIndex, Set<Integer> answeredShardIds) {
        return isMajorityWithout(shard -> !answeredShardIds.contains(shard.id)
                || !shard.exclusionRecord.gatewayIndexes().contains(gatewayIndex));
    }

    /** Returns whether the gateways that have no shard which {@code isOmitted} are a majority. */
    private boolean isMajorityWithout(Predicate<Shard> isOmitted) {
        return 2 * selectGatewaysWith(isOmitted).count()
                < selectGatewaysWith(_ -> true).count();
    }

    private IntStream selectGatewaysWith(Predicate<Shard> isSelected) {
        return Arrays.stream(shards.getShards())
                .filter(isSelected)
                .mapToInt(Shard::getGatewayIndex)
                .distinct();
    }

    /** {@code wasReading} tells whether this operator has run and read the shards' links since the previous call. */
    void sampleSilences(boolean wasReading, long nowNs) {
        long elapsedNs = wasReading ? nowNs - lastSampleNs : 0;
        selectGatewaysWith(_ -> true).forEach(index -> silencesNs[index] += elapsedNs);
        lastSampleNs = nowNs;
        for (Shard shard : shards.getShards()) {
            if (shard.isHeard) {
                silencesNs[shard.getGatewayIndex()] = 0;
                wasHeardInTerm[shard.getGatewayIndex()] = true;
            }
        }
    }

    /** On the leader, takes the next step of each change. {@code commitIndex} is of the current term, or 0. */
    void advanceChanges(long commitIndex, long nowNs) {
        if (sentRecord.term() != raft.getTerm()) {
            sentRecord = ExclusionRecord.NONE;
            // The silences omit this operator's pauses, so a short one does not show that an excluded gateway is back.
            Arrays.fill(wasHeardInTerm, false);
            lastChangeIndex = raft.getTermStartIndex();
        }
        ClusterState state = appender.getProjectedState();
        if ((selectGatewaysWith(_ -> true).count() <= 2
                        && state.getExcludedGateways().isEmpty())
                || commitIndex < lastChangeIndex
                || !appender.isActiveLeader()
                || state.getPhase() == HandoffPhase.SEALED
                || !ClusterState.logsWitnessSet(state.getRulesVersion())) {
            clearRemovableGateways();
            return;
        }
        Set<Integer> excluded = state.getExcludedGateways();
        Set<Integer> named =
                selectGateways(index -> excluded.contains(index) && (isSilent(index) || !wasHeardInTerm[index]));
        if (sentRecord.equals(ExclusionRecord.NONE) || !named.equals(sentRecord.gatewayIndexes())) {
            clearRemovableGateways();
            // The log index orders the records of a term.
            if (commitIndex == sentRecord.logIndex()) {
                sequencer.requestBatch();
                return;
            }
            sentRecord = new ExclusionRecord(state.getGeneration(), raft.getTerm(), commitIndex, named);
        }
        sendRecord();
        boolean isRecordEverywhere = Arrays.stream(shards.getShards())
                .allMatch(shard -> named.contains(shard.getGatewayIndex())
                        ? shard.lease.isExpired()
                        : shard.exclusionRecord.equals(sentRecord));
        removableGateways = isRecordEverywhere ? named : Set.of();
        Set<Integer> retained = selectGateways(index -> excluded.contains(index) && !canReadmit(index));
        Set<Integer> extended = selectGateways(index -> retained.contains(index) || isSilent(index));
        Set<Integer> next = canExclude(extended) ? extended : retained;
        if (!next.equals(excluded) && appender.hasCapacity() && !sequencer.isLogStalled(nowNs)) {
            appendChange(next, state.getTimeMs());
        }
    }

    private boolean isSilent(int gatewayIndex) {
        return silencesNs[gatewayIndex] >= SILENCE_TIMEOUT_NS;
    }

    /**
     * Returns whether a majority of the gateways remains that answers now and has stored {@code sentRecord}, which gateways of earlier
     * releases cannot. Otherwise the exclusion would help no recovery, and no gateway might confirm the readmission.
     */
    private boolean canExclude(Set<Integer> gatewayIndexes) {
        return isMajorityWithout(shard -> gatewayIndexes.contains(shard.getGatewayIndex())
                || !shard.isHeard
                || !shard.exclusionRecord.equals(sentRecord));
    }

    /** The shards of a gateway share one record, so the reply of any shows that the gateway has replaced an earlier one. */
    private boolean canReadmit(int gatewayIndex) {
        return !sentRecord.gatewayIndexes().contains(gatewayIndex)
                && !isMajorityWithout(
                        shard -> shard.getGatewayIndex() == gatewayIndex || shard.exclusionRecord.equals(sentRecord));
    }

    private Set<Integer> selectGateways(IntPredicate isSelected) {
        return selectGatewaysWith(_ -> true).filter(isSelected).boxed().collect(Collectors.toCollection(TreeSet::new));
    }

    private void sendRecord() {
        ExclusionNoticeEncoder notice = writer.begin(new ExclusionNoticeEncoder())
                .generation(sentRecord.generation())
                .term(sentRecord.term())
                .logIndex(sentRecord.logIndex())
                .putExcludedMask(
                        ExclusionRecord.encodeMask(sentRecord.gatewayIndexes()), 0, ExclusionRecord.MASK_BYTES);
        for (Shard shard : shards.getShards()) {
            if (shard.link != null && !shard.exclusionRecord.equals(sentRecord)) {
                writer.send(shard.link, notice);
            }
        }
    }

    private void appendChange(Set<Integer> excluded, long timeMs) {
        var entry = new UnsafeBuffer(new byte[LogEntry.HEADER_BYTES + ExclusionRecord.MASK_BYTES]);
        entry.putBytes(LogEntry.HEADER_BYTES, ExclusionRecord.encodeMask(excluded));
        if (appender.appendEntry(EntryKind.WITNESS_SET, timeMs, entry, 0, entry.capacity())) {
            lastChangeIndex = appender.getLastAppendedIndex();
            LOG.info("Changing the witness set at logIndex={} to excludedGateways={}", lastChangeIndex, excluded);
        }
    }
}
