package com.lucerna.exchange.operator;

import com.lucerna.exchange.consensus.MalformedMessageException;
import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.liveness.LinkProbe;
import com.lucerna.exchange.operator.handoff.WatermarkFields;
import com.lucerna.exchange.operator.leadership.LogSpaceLevel;
import com.lucerna.exchange.operator.leadership.NodeHealth;
import com.lucerna.exchange.operator.link.ServingStatus;
import com.lucerna.exchange.operator.replica.SnapshotAligner;
import com.lucerna.exchange.operator.sequencer.LogClock;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.protocol.Frame;
import com.lucerna.exchange.protocol.MalformedFrameException;
import com.lucerna.exchange.protocol.MessageVersions;
import com.lucerna.exchange.protocol.sbe.BackfillEntriesDecoder;
import com.lucerna.exchange.protocol.sbe.BackfillRequestDecoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.HashTieDecoder;
import com.lucerna.exchange.protocol.sbe.OperatorRole;
import com.lucerna.exchange.protocol.sbe.OutputHashDecoder;
import com.lucerna.exchange.protocol.sbe.PeerStatusDecoder;
import com.lucerna.exchange.protocol.sbe.PeerStatusEncoder;
import com.lucerna.exchange.protocol.sbe.ProbeReplyDecoder;
import com.lucerna.exchange.protocol.sbe.ProbeReplyEncoder;
import com.lucerna.exchange.protocol.sbe.ReadmissionQueryDecoder;
import com.lucerna.exchange.protocol.sbe.ReadmissionReplyDecoder;
import com.lucerna.exchange.replication.link.FrameWriter;
import com.lucerna.exchange.replication.link.OperatorLink;
import com.lucerna.exchange.replication.state.ArchiveWatermark;
import com.lucerna.exchange.transport.Link;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Dispatches the frames of the other operators, and sends them this operator's status. */
final class PeerProtocol implements OperatorLink.Handler {
    private static final Logger LOG = LoggerFactory.getLogger(PeerProtocol.class);

    private final OperatorSpec spec;
    private final ConsensusParts parts;
    private final OutputHashDecoder hashDecoder = new OutputHashDecoder();
    private final PeerStatusDecoder statusDecoder = new PeerStatusDecoder();
    private final PeerStatusEncoder peerStatusEncoder = new PeerStatusEncoder();
    private final ProbeReplyEncoder probeEncoder = new ProbeReplyEncoder();
    private final ProbeReplyDecoder probeDecoder = new ProbeReplyDecoder();
    private long maxPeerMembershipVersion;
    private long lastStatusNs;
    private boolean hasSentSteadyTime;
    private int sentShardCount;

    PeerProtocol(OperatorSpec spec, ConsensusParts parts) {
        this.spec = spec;
        this.parts = parts;
    }

    /** A status is the first frame of a link, so this covers every peer whose answer can end a recovery. */
    boolean isMembershipOutdated() {
        return maxPeerMembershipVersion > parts.orderPort.getAppliedGateways().membershipVersion();
    }

    void sendStatusIfDue(long nowNs) {
        // A new steady time goes out with the first batch, so that it outlives this leader.
        boolean hasSteadyTime = parts.logClock.hasSteadyTime();
        // The leader must not take the loss of a gateway for a fault of its own links.
        int stableShardCount = parts.gateways.getStableCount();
        if (hasSteadyTime == hasSentSteadyTime
                && stableShardCount >= sentShardCount
                && lastStatusNs != 0
                && nowNs - lastStatusNs < ServingStatus.INTERVAL_NS) {
            return;
        }
        lastStatusNs = nowNs;
        hasSentSteadyTime = hasSteadyTime;
        sentShardCount = stableShardCount;
        for (int peerId = 0; peerId < spec.getOperatorCount(); peerId++) {
            sendPeerStatus(peerId);
        }
    }

    private void sendPeerStatus(int peerId) {
        NodeHealth health = parts.health.describeHealth(canTakeOver(), parts.logSpace.getLevel());

        LogClock.Sample clocks = parts.logClock.readSample();
        long timeMs = clocks.confirmedTimeMs() == 0 ? clocks.wallTimeMs() : clocks.confirmedTimeMs();
        parts.peers
                .beginMessage(peerStatusEncoder)
                .timeMs(timeMs)
                .clockStepMs(clocks.wallTimeMs() - timeMs)
                .isClockUncompared(FrameWriter.toFlag(clocks.confirmedTimeMs() == 0))
                .majorityTimeMs(clocks.confirmedTimeMs())
                .steadyTimeMs(clocks.steadyTimeMs())
                .position(parts.catchUp.getPosition())
                .targetPosition(parts.catchUp.getTargetPosition(peerId))
                .defectMask(parts.importer == null ? 0 : parts.standbyHealth.getOwnMask(parts.clock.nanoTime()))
                .hasState(FrameWriter.toFlag(parts.replica.isLoaded()))
                .requiredSnapshotIndex(parts.restorer.getRequiredSnapshotIndex())
                .logFreeBytes(parts.logSpace.getFreeBytes())
                .logBudgetBytes(parts.logSpace.getBudgetBytes())
                .skippedPosition(
                        parts.replica.isLoaded() && !parts.snapshots.isVolumeFailing()
                                ? parts.replica.getSnapshotAligner().getSkippedPosition()
                                : SnapshotAligner.CANNOT_SIGN)
                .canLead(FrameWriter.toFlag(health.canLead() && health.logSpace() == LogSpaceLevel.AMPLE))
                .isElectable(FrameWriter.toFlag(health.canLead()))
                .probeId(parts.health.getProbe(peerId).startProbe(parts.clock.nanoTime()))
                .lastLogIndex(parts.log.getLastIndex())
                .baseLogIndex(parts.log.getBaseIndex())
                .unusableMask(getUnusableMask())
                .isRegistryReached(FrameWriter.toFlag(health.isRegistryReached()))
                .membershipVersion(parts.orderPort.getOfferedMembershipVersion())
                .reachedShardCount(health.reachedShardCount())
                .serviceDelayNs(health.serviceDelayNs())
                .failedDelayNs(health.failedDelayNs())
                .leaderPriority(health.priority());
        WatermarkFields.encodeWatermark(parts.standbys.getArchivePin().getWatermark(), peerStatusEncoder);
        ArchiveWatermark secondCopy =
                parts.standbys.getArchivePin().getSecondCopyPin().getWatermark();
        peerStatusEncoder.secondCopyPosition(secondCopy.position()).secondCopyTimeMs(secondCopy.timeMs());
        parts.witnesses.encodeEntries(peerStatusEncoder);
        parts.peers.sendMessage(peerId, peerStatusEncoder);
    }

    private boolean canTakeOver() {
        int linkedCount = spec.getOperatorCount() - Integer.bitCount(getUnusableMask() & ~(1 << spec.operatorId()));
        return parts.electability.isElectable()
                && parts.raft.isRecovered()
                && parts.raft.hasLiveLeader()
                && linkedCount >= spec.getMajorityCount()
                && !parts.executionMonitor.isStalled();
    }

    private int getUnusableMask() {
        int mask = 0;
        for (int id = 0; id < spec.getOperatorCount(); id++) {
            boolean isUsable = id == spec.operatorId()
                    ? parts.status.getOrderStatus().role() != OperatorRole.RECOVERING
                    : parts.peers.isConnected(id);
            mask |= isUsable ? 0 : 1 << id;
        }
        return mask;
    }

    @Override
    public void onOpened(int peerId, Link link) {
        parts.health.resetPeer(peerId);
        sendPeerStatus(peerId);
        parts.verifier.resetPeer(peerId);
        parts.catchUp.resetPeer(peerId);
        parts.raft.onLinkOpened(peerId);
    }

    @Override
    public void onFrame(int peerId, Frame frame) {
        if (frame.getSchemaId() == RaftNode.SCHEMA_ID) {
            deliverRaftMessage(peerId, frame);
            return;
        }
        switch (frame.getTemplateId()) {
            case OutputHashDecoder.TEMPLATE_ID -> parts.verifier.onOutputHash(peerId, frame.decode(hashDecoder));
            case PeerStatusDecoder.TEMPLATE_ID -> applyPeerStatus(peerId, frame.decode(statusDecoder));
            case ProbeReplyDecoder.TEMPLATE_ID ->
                parts.health
                        .getProbe(peerId)
                        .recordReply(frame.decode(probeDecoder).probeId(), parts.clock.nanoTime());
            case HashTieDecoder.TEMPLATE_ID -> parts.verifier.onHashTie(peerId, frame.decode(new HashTieDecoder()));
            case ReadmissionQueryDecoder.TEMPLATE_ID ->
                parts.readmissions.onQuery(peerId, frame.decode(new ReadmissionQueryDecoder()));
            case ReadmissionReplyDecoder.TEMPLATE_ID ->
                parts.readmissions.onReply(peerId, frame.decode(new ReadmissionReplyDecoder()));
            case BackfillRequestDecoder.TEMPLATE_ID ->
                parts.backfillServer.recordRequest(
                        peerId, frame.decode(new BackfillRequestDecoder()).firstIndex());
            case BackfillEntriesDecoder.TEMPLATE_ID -> parts.backfill.receiveEntries(frame);
            default -> throw frame.createUnexpectedError();
        }
    }

    private void applyPeerStatus(int peerId, PeerStatusDecoder status) {
        if (MessageVersions.isOldRelease(status.actingVersion())) {
            throw new MalformedFrameException("operatorId=" + peerId + MessageVersions.OLD_RELEASE_REFUSAL);
        }
        maxPeerMembershipVersion = Math.max(maxPeerMembershipVersion, status.membershipVersion());
        recordPeerTime(peerId, status);
        parts.witnesses.recordPeerEntries(peerId, status);
        parts.standbys.getArchivePin().mergeWatermark(WatermarkFields.decodeWatermark(status));
        parts.standbys
                .getArchivePin()
                .getSecondCopyPin()
                .advanceWatermark(status.secondCopyPosition(), status.secondCopyTimeMs());
        parts.restorer.getPeerLogs().recordStatus(peerId, status, parts.clock.nanoTime());
        boolean hasState = status.hasState() == Flag.YES;
        parts.stateMonitor.recordPeerState(peerId, hasState, parts.clock.nanoTime());
        parts.clusterLogSpace.recordPeerSpace(
                peerId, status.logFreeBytes(), status.logBudgetBytes(), hasState, parts.clock.nanoTime());
        parts.replica.getSnapshotAligner().recordPeerSkip(peerId, status.skippedPosition(), parts.clock.nanoTime());
        parts.raft.setPeerElectable(peerId, status.canLead() == Flag.YES);
        if (parts.catchUp.applyPeerStatus(peerId, status, parts.sequencer.isAccepting(), parts.clock.nanoTime())) {
            LOG.info("Ending the epoch early for operator id={} at position={}", peerId, status.position());
            parts.coordinator.requestEpochEnd();
        }
        parts.health.recordPeerHealth(
                peerId,
                new NodeHealth(
                        status.isElectable() == Flag.YES,
                        parts.clusterLogSpace.getPeerSpace(peerId).getLevel(),
                        status.defectMask() != 0
                                && !parts.replica.getControlEntries().isActivated(),
                        status.reachedShardCount(),
                        status.serviceDelayNs(),
                        status.failedDelayNs(),
                        status.isRegistryReached() == Flag.YES,
                        status.leaderPriority()),
                parts.clock.nanoTime());
        // A snapshot raises the held index of a peer whose log disk stalls.
        boolean holdsNoEntry =
                status.heldIndex() == status.baseLogIndex() && status.lastLogIndex() > status.baseLogIndex();
        parts.peerMajority.recordReport(
                peerId,
                status.unusableMask(),
                status.heldIndex(),
                holdsNoEntry
                        || (parts.clusterLogSpace.getPeerSpace(peerId).isClosedToNewOrders()
                                && !parts.logSpace.isClosedToNewOrders()),
                parts.clock.nanoTime());
        parts.standbyHealth.recordPeerMask(peerId, status.defectMask());
        parts.peers.sendMessage(peerId, parts.peers.beginMessage(probeEncoder).probeId(status.probeId()));
        parts.peers.dialControlLink(peerId, parts.clock.nanoTime());
    }

    /** A link keeps its order, so the peer wrote the status after it had answered the last probe whose reply is here. */
    private void recordPeerTime(int peerId, PeerStatusDecoder status) {
        LinkProbe probe = parts.health.getProbe(peerId);
        long maxAgeMs = LogClock.UNKNOWN_AGE_MS;
        if (probe.hasReply()) {
            maxAgeMs = TimeUnit.NANOSECONDS.toMillis(probe.getAnsweredProbeAgeNs(parts.clock.nanoTime())) + 1;
        }
        // Without the transit time, each new leader would continue from a steady time that is late by it.
        long transitMs = status.steadyTimeMs() == 0 ? 0 : TimeUnit.NANOSECONDS.toMillis(probe.getBaseRoundTripNs() / 2);
        var sample = new LogClock.Sample(
                status.timeMs() + status.clockStepMs(), status.majorityTimeMs(), status.steadyTimeMs() + transitMs);
        parts.logClock.recordPeerSample(peerId, peerId == parts.raft.getLeaderId(), sample, maxAgeMs);
    }

    private void deliverRaftMessage(int peerId, Frame frame) {
        try {
            parts.raft.onMessage(peerId, frame.getBuffer(), frame.getOffset(), frame.getLength());
        } catch (MalformedMessageException e) {
            throw new MalformedFrameException("invalid Raft message: " + e.getMessage());
        }
    }

    @Override
    public void onClosed(int peerId) {
        parts.health.resetPeer(peerId);
        parts.standbyHealth.resetPeer(peerId);
        parts.peerMajority.resetPeer(peerId);
        parts.raft.onLinkClosed(peerId);
        parts.clusterLogSpace.resetPeer(peerId, parts.clock.nanoTime());
    }
}
