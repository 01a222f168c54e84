package com.lucerna.exchange.operator.leadership;

import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.operator.link.LinkProbe;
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

    private final OperatorSpec spec;
    private final RaftNode raft;
    private final GatewayReachability gateways;
    private final RegistryReachability registry;

    /** The total size of the verified entries that this operator appended. */
    private final LongSupplier verifiedBytes;

    private final SuccessorChooser chooser;
    private final FailureRecord failure = new FailureRecord();
    private final SurgeDetector surge = new SurgeDetector();
    private final NodeHealth[] peers;
    private final NodeHealth[] candidates;
    private final long[] reportTimesNs;
    private final LinkProbe[] probes;
    private final long[] peerDelaysNs;
    private long lastSampleNs;
    private long meanDelayNs;
    private long lastLeaderContactNs;
    private long lastFullReachNs;

    public NodeHealthMonitor(
            OperatorSpec spec,
            RaftNode raft,
            GatewayReachability gateways,
            RegistryReachability registry,
            LongSupplier verifiedBytes,
            long nowNs) {
        this.verifiedBytes = verifiedBytes;
        this.spec = spec;
        this.raft = raft;
        this.gateways = gateways;
        this.registry = registry;
        chooser = new SuccessorChooser(spec.getElectionTimeoutNs());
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
    }

    public void resetPeer(int peerId) {
        peers[peerId] = NodeHealth.UNKNOWN;
        probes[peerId] = new LinkProbe();
        registry.recordPeerReachability(peerId, false);
    }

    public LinkProbe getProbe(int peerId) {
        return probes[peerId];
    }

    public void recordPeerHealth(int peerId, NodeHealth health, long nowNs) {
        peers[peerId] = health;
        reportTimesNs[peerId] = nowNs;
    }

    /** Returns what this operator tells its peers. */
    public NodeHealth describeHealth(boolean canLead) {
        return new NodeHealth(canLead, gateways.getStableCount(), meanDelayNs, failure.getDelayNs());
    }

    public void sampleHealth(boolean hasLogSpace, long nowNs) {
        long elapsedNs = nowNs - lastSampleNs;
        lastSampleNs = nowNs;
        gateways.sampleConnections(nowNs);
        long delayNs =
                Math.max(0, elapsedNs - SAMPLE_INTERVAL_NS) + gateways.getMedianDelayNs() + getMajorityDelayNs(nowNs);
        meanDelayNs += (long) ((delayNs - meanDelayNs) * Math.min(0.5, (double) elapsedNs / SMOOTHING_NS));
        expireReports(nowNs);
        // A pause of this process is no evidence about its link.
        registry.samplePolls(Math.min(elapsedNs, SMOOTHING_NS));

        if (raft.hasLiveLeader()) {
            lastLeaderContactNs = nowNs;
        }
        if (gateways.getReachedCount() >= getMaxPeerShardCount()) {
            lastFullReachNs = nowNs;
        }
        int leaderId = raft.getLeaderId();
        failure.observeLeader(
                leaderId != RaftNode.NO_NODE && chooser.isMuchSlower(peers[leaderId].serviceDelayNs(), meanDelayNs),
                nowNs);
        if (raft.canPropose()) {
            chooser.setLoadSurging(surge.addSample(verifiedBytes.getAsLong(), elapsedNs));
            chooser.limitUnreachedEvidence(gateways.getLongestUnreachedNs(getMaxPeerShardCount()));
            compareWithPeers(new NodeHealth(hasLogSpace, gateways.getReachedCount(), delayNs, 0), elapsedNs);
        } else {
            chooser.clearEvidence();
        }
    }

    private void expireReports(long nowNs) {
        for (int peerId = 0; peerId < peers.length; peerId++) {
            if (nowNs - reportTimesNs[peerId] > ServingStatus.INTERVAL_NS + spec.getElectionTimeoutNs()) {
                peers[peerId] = NodeHealth.UNKNOWN;
                registry.recordPeerReachability(peerId, false);
            }
        }
    }

    private void compareWithPeers(NodeHealth own, long elapsedNs) {
        // A peer's own report does not show that its disk is stalled.
        Arrays.setAll(candidates, peerId -> raft.isSyncingVoter(peerId) ? peers[peerId] : NodeHealth.UNKNOWN);
        SuccessorChooser.Choice choice = chooser.chooseSuccessor(own, candidates, elapsedNs);
        if (choice != null) {
            LOG.warn(
                    "Transferring leadership to operator id={}, because this operator {}",
                    choice.successorId(),
                    choice.reason());
            failure.recordFailure(own.serviceDelayNs(), lastSampleNs);
            boolean hasPeerFailed = Arrays.stream(peers).anyMatch(peer -> peer.failedDelayNs() > 0);
            raft.transferLeadership(choice.successorId(), choice.reason(), /* isSuccessorRequired= */ hasPeerFailed);
        } else if (registry.isCutOff()) {
            transferLeadershipForRegistry(own);
        }
    }

    /** The successor must serve orders as well, or it would hand leadership back. */
    private void transferLeadershipForRegistry(NodeHealth own) {
        for (int peerId = 0; peerId < candidates.length; peerId++) {
            NodeHealth peer = candidates[peerId];
            if (registry.isReachedByPeer(peerId)
                    && peer.canLead()
                    && peer.reachedShardCount() >= own.reachedShardCount()
                    && !chooser.isMuchSlower(peer.getExpectedDelayNs(), meanDelayNs)) {
                LOG.warn(
                        "Transferring leadership to operator id={}, because this operator does not reach the registry",
                        peerId);
                raft.transferLeadership(peerId, "did not reach the registry");
                return;
            }
        }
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
        if (registry.isCutOff()) {
            alarms.add("This operator is cut off from the registry, which another operator reaches,"
                    + " or its data disk stalls the write of a receipt; while it leads, deposits are not credited.");
        }
        if (failure.getDelayNs() > 0) {
            alarms.add("This operator recently found that another would serve clients better as the leader.");
        }
    }
}
