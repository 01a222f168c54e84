package com.lucerna.exchange.operator;

import com.lucerna.exchange.consensus.RecoveryState;
import com.lucerna.exchange.operator.service.SnapshotStatus;
import com.lucerna.exchange.protocol.sbe.Admission;
import com.lucerna.exchange.protocol.sbe.OperatorRole;
import com.lucerna.exchange.replication.state.ArchiveProgress;
import com.lucerna.exchange.replication.state.HandoffPhase;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * The status of one operator, which {@code /status} serves as JSON.
 *
 * @param maxRulesVersion the newest rules of this operator's build; 0 in a report of release 2dc7f208, like {@code schemaVersion}
 * @param role as gateways see it
 * @param isActiveCluster whether this operator's cluster is the one that takes orders
 * @param epoch the epoch in progress
 * @param archives the replication slots, and how far the log is released
 * @param alarms conditions that need attention, as sentences
 * @param awaitedServers the operators and gateways that its recovery waits for
 */
public record OperatorReport(
        int formatVersion,
        int generation,
        int operatorId,
        int maxRulesVersion,
        int schemaVersion,
        OperatorRole role,
        boolean isActiveCluster,
        long term,
        long epoch,
        long verifiedPosition,
        Admission admission,
        int connectedShardCount,
        long clockOffsetMs,
        Service service,
        Log log,
        Execution execution,
        SnapshotStatus snapshots,
        Handoff handoff,
        ArchiveProgress archives,
        List<String> alarms,
        List<String> awaitedServers) {
    public static final int FORMAT_VERSION = 1;

    // One release reads the reports of the next during an upgrade.
    private static final class Json {
        static final JsonMapper MAPPER = JsonMapper.builder()
                .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
                .build();
    }

    /**
     * How well this operator can serve clients. A command can meet a report of the first release, which has none.
     *
     * @param isConnected false if it has lost the majority, or reaches no gateway although another operator does
     * @param reachedShardCount the gateway shards that answer its probes
     * @param delayUs what its links and its wait for a CPU add to a request, if it leads
     * @param leaderChangeReason why the previous leadership ended, as far as this operator knows
     * @param hasMajorityOfPeers whether the others could serve orders without it; absent in a report of an earlier release
     * @param isLeadershipRequested whether {@code cluster transfer-leader} chose it
     */
    public record Service(
            boolean isConnected,
            int reachedShardCount,
            long delayUs,
            String leaderChangeReason,
            @Nullable Boolean hasMajorityOfPeers,
            boolean isLeadershipRequested) {}

    /**
     * Raft's state, in log indexes.
     *
     * @param leaderId -1 if none is known
     * @param recovery the operator votes only when {@code RECOVERED}
     */
    public record Log(
            int leaderId,
            RecoveryState recovery,
            long electionCount,
            long electionTimeoutMs,
            long baseIndex,
            long lastIndex,
            long durableIndex,
            long commitIndex,
            long executedIndex,
            long verifiedIndex,
            long freeBytes) {}

    /**
     * The replicated state.
     *
     * @param isLoaded false while a snapshot is being restored
     * @param stalledPosition the first input position that a stalled engine has not finished; otherwise 0
     * @param requestCount client requests executed by this process, live or replayed
     * @param divergenceCount how often this operator abandoned its state over an output hash or a state digest
     * @param disagreeingOperatorIds on the leader, the operators whose output hash differs from its own
     */
    public record Execution(
            boolean isLoaded,
            int rulesVersion,
            long position,
            long timeMs,
            long stalledPosition,
            long requestCount,
            long requestsPerSecond,
            long stateBytes,
            long restingOrderCount,
            long checkpointStallMaxNs,
            long lastEpochEndTimeMs,
            long nextEpochEndTimeMs,
            int divergenceCount,
            List<Integer> disagreeingOperatorIds) {}

    /**
     * The most recently announced handoff, as this operator's log has it.
     *
     * @param abortedCount the aborted handoffs since the genesis
     * @param pauseUs on the leader that logged them, the time from SEAL to COMMIT
     * @param abortReason on the leader that logged it, the reason for the last ABORT
     * @param importLagMs in a new cluster, how far it is behind the old one; otherwise -1
     * @param hasReproducedDigest in a new cluster, whether this operator has computed a digest that the old one signed
     * @param missingShardCount in a new cluster, the further gateway shards that this operator must reach to take over
     * @param canShutDown in a retired cluster, whether its successor and the registry have all that they need
     * @param hasUnarchivedEntries in a retired cluster, whether an archive has yet to store some of its entries
     * @param hasDiverged in a new cluster, whether this operator has diverged, before its last start too
     * @param readinessDefects in a new cluster, why it could not take over under this operator's lead, as sentences
     * @param unusableGenerations the new clusters from which one of this operator's gateway shards gets no orders or no feeds
     */
    public record Handoff(
            HandoffPhase phase,
            long announcementId,
            int generation,
            long handoffEpoch,
            int abortedCount,
            long pauseUs,
            String abortReason,
            long importLagMs,
            boolean hasReproducedDigest,
            int missingShardCount,
            boolean canShutDown,
            boolean hasUnarchivedEntries,
            boolean hasDiverged,
            List<String> readinessDefects,
            List<Integer> unusableGenerations) {
        public Handoff {
            // The report of an earlier release lacks these fields.
            readinessDefects = List.copyOf(Objects.requireNonNullElse(readinessDefects, List.of()));
            unusableGenerations = List.copyOf(Objects.requireNonNullElse(unusableGenerations, List.of()));
        }
    }

    public static OperatorReport fromJson(String json) {
        return Json.MAPPER.readValue(json, OperatorReport.class);
    }

    public String toJson() {
        return Json.MAPPER.writeValueAsString(this);
    }

    /** Returns whether this operator votes and has a state. */
    public boolean hasRecovered() {
        return log.recovery() == RecoveryState.RECOVERED && execution.isLoaded();
    }

    /** Returns whether {@code /health} answers 200. */
    public boolean canServe() {
        return hasRecovered()
                && role != OperatorRole.RECOVERING
                && service.isConnected()
                && execution.stalledPosition() == 0;
    }
}
