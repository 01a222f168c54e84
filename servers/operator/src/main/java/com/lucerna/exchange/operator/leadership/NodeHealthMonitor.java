package com.lucerna.exchange.operator.leadership;

import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.consensus.RaftRole;
import com.lucerna.exchange.liveness.FailureDetector;
import com.lucerna.exchange.liveness.LinkProbe;
import com.lucerna.exchange.operator.leadership.LeaderPlacement.Criterion;
import com.lucerna.exchange.operator.link.ServingStatus;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures this operator's {@link NodeHealth}, holds that of its peers, and as the leader transfers leadership to a better one. */
public final class NodeHealthMonitor {
    /** The interval of {@link #sampleHealth}. A later call shows that the thread was not running. */
    public static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final Logger LOG = LoggerFactory.getLogger(NodeHealthMonitor.class);
    private static final long SMOOTHING_NS = TimeUnit.MILLISECONDS.toNanos(250);

    /** How long a fault lasts before it is reported, so that a failover or a reconnect raises no alarm. */
    private static final long ALARM_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long MAX_REGISTRY_SILENCE_NS = TimeUnit.SECONDS.toNanos(3);
    private static final long REQUEST_LIFETIME_NS = TimeUnit.SECONDS.toNanos(5);

    /** Up to this round trip a handoff pauses for well under 1 s, so a lasting queue may pass for distance. */
    private static final long MAX_RECENT_ROUND_TRIP_NS = TimeUnit.MILLISECONDS.toNanos(125);

    private final OperatorSpec spec;
    private final RaftNode raft;
    private final GatewayReachability gateways;
    private final LongSupplier registryPollCount;

    /** The total size of the verified entries that this operator appended. */
    private final LongSupplier verifiedBytes;

    private final SurgeDetector surge = new SurgeDetector();
    private final NodeHealth[] peers;
    private final NodeHealth[] candidates;
    private final long[] reportTimesNs;
    private final LinkProbe[] probes;
    private final long[] peerDelaysNs;
    private volatile boolean isSitePreferred;
    private FailureRecord failure = new FailureRecord();
    private long priority;
    private long requestNs;
    private double evidence;
    private long lastSampleNs;
    private long meanDelayNs;
    private long lastPollCount;
    private long registrySilenceNs;
    private long lastLeaderContactNs;
    private long lastFullReachNs;
    private long lastRegistryParityNs;

    public NodeHealthMonitor(
            OperatorSpec spec,
            RaftNode raft,
            GatewayReachability gateways,
            LongSupplier registryPollCount,
            LongSupplier verifiedBytes,
            long nowNs) {
        this.verifiedBytes = verifiedBytes;
        this.spec = spec;
        this.raft = raft;
        this.gateways = gateways;
        this.registryPollCount = registryPollCount;
        peers = new NodeHealth[spec.getOperatorCount()];
        candidates = new NodeHealth[peers.length];
        reportTimesNs = new long[peers.length];
        probes = new LinkProbe[peers.length];
        peerDelaysNs = new long[peers.length];
        for (int peerId = 0; peerId < peers.length; peerId++) {
            resetPeer(peerId);
        }
        lastSampleNs = nowNs;
        lastLeaderContactNs = nowNs;
        lastFullReachNs = nowNs;
        lastRegistryParityNs = nowNs;
    }

    /** Any thread may call it. */
    public void setSitePreferred(boolean isPreferred) {
        isSitePreferred = isPreferred;
    }

    /** Raises this operator's priority above all earlier ones. That lasts while it leads, or until the request expires. */
    public void requestLeadership() {
        LOG.info("The administrator asked this operator to lead");
        priority = 1 + Arrays.stream(peers).mapToLong(NodeHealth::priority).reduce(NodeHealth.SITE_PRIORITY, Math::max);
        requestNs = lastSampleNs;
        failure = new FailureRecord();
    }

    public boolean isLeadershipRequested() {
        return priority > NodeHealth.SITE_PRIORITY;
    }

    public void resetPeer(int peerId) {
        peers[peerId] = NodeHealth.UNKNOWN;
        probes[peerId] = new LinkProbe();
    }

    public LinkProbe getProbe(int peerId) {
        return probes[peerId];
    }

    public void recordPeerHealth(int peerId, NodeHealth health, long nowNs) {
        peers[peerId] = health;
        reportTimesNs[peerId] = nowNs;
    }

    /** Returns what this operator tells its peers, beside the mask of its standby defects. */
    public NodeHealth describeHealth(boolean canLead, LogSpaceLevel logSpace) {
        return new NodeHealth(
                canLead,
                logSpace,
                /* hasStandbyDefect= */ false,
                gateways.getStableCount(),
                meanDelayNs,
                failure.getDelayNs(),
                lastPollCount > 0 && !isRegistrySilent(),
                priority);
    }

    /** While {@code isHandoffPending} no site is preferred, because a transfer could abort the handoff. */
    public void sampleHealth(LogSpaceLevel logSpace, boolean hasStandbyDefect, boolean isHandoffPending, long nowNs) {
        long elapsedNs = nowNs - lastSampleNs;
        lastSampleNs = nowNs;
        gateways.sampleConnections(nowNs);
        long delayNs =
                Math.max(0, elapsedNs - SAMPLE_INTERVAL_NS) + gateways.getMedianDelayNs() + getMajorityDelayNs(nowNs);
        meanDelayNs += (long) ((delayNs - meanDelayNs) * Math.min(0.5, (double) elapsedNs / SMOOTHING_NS));
        // A pause of this process is no evidence about its link.
        long pollCount = registryPollCount.getAsLong();
        registrySilenceNs = pollCount == lastPollCount ? registrySilenceNs + Math.min(elapsedNs, SMOOTHING_NS) : 0;
        lastPollCount = pollCount;
        requestNs = raft.getRole() == RaftRole.LEADER ? nowNs : requestNs;
        if (!isLeadershipRequested() || nowNs - requestNs > REQUEST_LIFETIME_NS) {
            priority =
                    isSitePreferred && !isHandoffPending && !failure.isBackingOff(nowNs) ? NodeHealth.SITE_PRIORITY : 0;
        }

        long roundTripNs = 0;
        boolean isRegistryReachedByPeer = false;
        for (int peerId = 0; peerId < peers.length; peerId++) {
            if (nowNs - reportTimesNs[peerId] > ServingStatus.INTERVAL_NS + spec.getElectionTimeoutNs()) {
                peers[peerId] = NodeHealth.UNKNOWN;
            }
            // A peer's own report does not show that its disk is stalled.
            candidates[peerId] = raft.isSyncingVoter(peerId) ? peers[peerId] : NodeHealth.UNKNOWN;
            roundTripNs = Math.max(roundTripNs, probes[peerId].getBaseRoundTripNs());
            isRegistryReachedByPeer |= peers[peerId].isRegistryReached();
        }
        raft.setRoundTripNs(roundTripNs);
        lastLeaderContactNs = raft.hasLiveLeader() ? nowNs : lastLeaderContactNs;
        lastFullReachNs = gateways.getReachedCount() >= getMaxPeerShardCount() ? nowNs : lastFullReachNs;
        lastRegistryParityNs = isRegistrySilent() && isRegistryReachedByPeer ? lastRegistryParityNs : nowNs;

        var placement = new LeaderPlacement(
                FailureDetector.computeBaseTimeoutNs(spec.getElectionTimeoutNs(), roundTripNs),
                roundTripNs,
                raft.canPropose() && surge.addSample(verifiedBytes.getAsLong(), elapsedNs),
                gateways.getStableCount());
        int leaderId = raft.getLeaderId();
        failure.observeLeader(
                leaderId != RaftNode.NO_NODE && placement.isMuchSlower(peers[leaderId].serviceDelayNs(), meanDelayNs),
                nowNs);
        // A leader that reaches no gateway may be unable to confirm its branch, and so to propose.
        if (raft.canPropose() || (raft.getRole() == RaftRole.LEADER && raft.getTermStartIndex() == Long.MAX_VALUE)) {
            var own = new NodeHealth(
                    /* canLead= */ true,
                    logSpace,
                    hasStandbyDefect,
                    gateways.getReachedCount(),
                    delayNs,
                    0,
                    !isRegistrySilent(),
                    priority);
            placeLeader(placement, own, elapsedNs);
        } else {
            evidence = 0;
        }
    }

    private void placeLeader(LeaderPlacement placement, NodeHealth own, long elapsedNs) {
        LeaderPlacement.Choice choice = placement.chooseSuccessor(own, candidates);
        evidence = placement.addEvidence(evidence, choice, elapsedNs);
        // The brief silences of different shards must not add up.
        if (choice == null
                || evidence < 1
                || (choice.criterion() == Criterion.REACH
                        && gateways.getLongestUnreachedNs(getMaxPeerShardCount()) < choice.requiredNs())) {
            return;
        }
        NodeHealth successor = candidates[choice.successorId()];
        String reason =
                "%s: it reached shardCount=%d with serviceDelayMs=%d, and operator id=%d shardCount=%d with serviceDelayMs=%d"
                        .formatted(
                                choice.criterion().reason,
                                own.reachedShardCount(),
                                TimeUnit.NANOSECONDS.toMillis(own.serviceDelayNs()),
                                choice.successorId(),
                                successor.reachedShardCount(),
                                TimeUnit.NANOSECONDS.toMillis(successor.getExpectedDelayNs()));
        LOG.warn("Transferring leadership to operator id={}, because this operator {}", choice.successorId(), reason);
        if (choice.criterion().isFailure) {
            failure.recordFailure(
                    choice.criterion() == Criterion.DELAY ? own.serviceDelayNs() : NodeHealth.NO_DELAY, lastSampleNs);
        }
        priority = 0;
        raft.transferLeadership(choice.successorId(), reason, getCatchUpTimeouts(own, placement));
    }

    /** Another winner than the successor may be one that has failed. Without that risk, a long queue is not worth awaiting. */
    private int getCatchUpTimeouts(NodeHealth own, LeaderPlacement placement) {
        if (Arrays.stream(peers).anyMatch(peer -> peer.failedDelayNs() > 0)) {
            return 2 * RaftNode.DEFAULT_CATCH_UP_TIMEOUTS;
        }
        return own.serviceDelayNs() > 2 * placement.timeoutNs() ? 0 : RaftNode.DEFAULT_CATCH_UP_TIMEOUTS;
    }

    private boolean isRegistrySilent() {
        return registrySilenceNs > MAX_REGISTRY_SILENCE_NS;
    }

    /** Returns the round trip within which a majority answers, or 0 while too few peers answer probes. */
    private long getMajorityDelayNs(long nowNs) {
        int peerCount = 0;
        for (LinkProbe probe : probes) {
            if (probe.hasReply()) {
                peerDelaysNs[peerCount++] = probe.getDelayNs(nowNs);
            }
        }
        Arrays.sort(peerDelaysNs, 0, peerCount);
        int requiredCount = spec.getMajorityCount() - 1;
        return requiredCount == 0 || peerCount < requiredCount ? 0 : peerDelaysNs[requiredCount - 1];
    }

    private int getMaxPeerShardCount() {
        int shardCount = 0;
        for (NodeHealth peer : peers) {
            shardCount = Math.max(shardCount, peer.reachedShardCount());
        }
        return shardCount;
    }

    /** Returns the longest round trip to a peer. Unlike that for the election timeout, it follows a longer route within 2 s. */
    public long getHandoffRoundTripNs() {
        long roundTripNs = 0;
        for (LinkProbe probe : probes) {
            long recentNs = Math.min(probe.getRecentRoundTripNs(), MAX_RECENT_ROUND_TRIP_NS);
            roundTripNs = Math.max(roundTripNs, Math.max(probe.getBaseRoundTripNs(), recentNs));
        }
        return roundTripNs;
    }

    public long getServiceDelayNs() {
        return meanDelayNs;
    }

    /** Returns false if this operator has lost the majority, or reaches no gateway although a peer does. */
    public boolean isConnected() {
        return !isLeaderMissing() && !(isShardMissing() && gateways.getReachedCount() == 0);
    }

    private boolean isLeaderMissing() {
        return lastSampleNs - lastLeaderContactNs > ALARM_DELAY_NS;
    }

    private boolean isShardMissing() {
        return lastSampleNs - lastFullReachNs > ALARM_DELAY_NS;
    }

    public void addAlarms(List<String> alarms) {
        if (isLeaderMissing()) {
            alarms.add("This operator has had no leader for durationMs="
                    + TimeUnit.NANOSECONDS.toMillis(lastSampleNs - lastLeaderContactNs));
        }
        if (isShardMissing()) {
            alarms.add("This operator is cut off from gateways: it reaches shardCount=" + gateways.getReachedCount()
                    + ", and another operator reaches shardCount=" + getMaxPeerShardCount());
        }
        if (lastSampleNs - lastRegistryParityNs > 2 * ALARM_DELAY_NS) {
            alarms.add("This operator is cut off from the registry, which another operator reaches,"
                    + " or its data disk stalls the write of a receipt; while it leads, deposits are not credited.");
        }
        if (failure.getDelayNs() > 0) {
            alarms.add("This operator recently found that another would serve clients better as the leader.");
        }
    }
}
