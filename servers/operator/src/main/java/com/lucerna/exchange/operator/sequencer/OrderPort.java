package com.lucerna.exchange.operator.sequencer;

import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.operator.leadership.GatewayReachability;
import com.lucerna.exchange.operator.link.ServingStatus;
import com.lucerna.exchange.operator.replica.CommitWitnesses;
import com.lucerna.exchange.operator.settings.GatewaySet;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.protocol.ExclusionRecord;
import com.lucerna.exchange.protocol.Frame;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.MalformedFrameException;
import com.lucerna.exchange.protocol.MessageVersions;
import com.lucerna.exchange.protocol.sbe.AbortRequestDecoder;
import com.lucerna.exchange.protocol.sbe.CommitNoticeEncoder;
import com.lucerna.exchange.protocol.sbe.CommitProofDecoder;
import com.lucerna.exchange.protocol.sbe.ControlHelloDecoder;
import com.lucerna.exchange.protocol.sbe.DisconnectReportDecoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.InputsDecoder;
import com.lucerna.exchange.protocol.sbe.LeadershipRequestDecoder;
import com.lucerna.exchange.protocol.sbe.LinkQueryDecoder;
import com.lucerna.exchange.protocol.sbe.LossDeclarationDecoder;
import com.lucerna.exchange.protocol.sbe.OperatorRole;
import com.lucerna.exchange.protocol.sbe.OperatorStatusEncoder;
import com.lucerna.exchange.protocol.sbe.ProbeReplyDecoder;
import com.lucerna.exchange.protocol.sbe.RulesRaiseRequestDecoder;
import com.lucerna.exchange.protocol.sbe.ShardHelloDecoder;
import com.lucerna.exchange.protocol.sbe.WitnessReplyDecoder;
import com.lucerna.exchange.protocol.sbe.WitnessRequestEncoder;
import com.lucerna.exchange.replication.link.FrameListener;
import com.lucerna.exchange.replication.link.FrameWriter;
import com.lucerna.exchange.replication.link.Watermark;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.PeerIdentity;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The links of the gateway shards, which carry inputs, reads and witness reports, and of the administrator. */
public final class OrderPort extends FrameListener {
    private static final Logger LOG = LoggerFactory.getLogger(OrderPort.class);
    private static final long IDLE_CONTROL_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    /** A control link is not timed, so its probes need no ids of their own. */
    private static final long CONTROL_PROBE_ID = 1;

    private final OperatorSpec spec;
    private final RaftNode raft;
    private final Sequencer sequencer;
    private final CommitWitnesses witnesses;
    private final GatewayReachability gateways;
    private final LongConsumer abortRequestHandler;
    private final Runnable archiveLossHandler;
    private final ShardTable shards;
    private final GatewayLeases leases;
    private final WitnessSet witnessSet;
    private final InputValidator validator = new InputValidator();
    private final DisconnectTimes disconnectTimes = new DisconnectTimes();
    private final FrameWriter writer = new FrameWriter();
    private final OperatorStatusEncoder statusEncoder = new OperatorStatusEncoder();
    private final InputsDecoder inputsDecoder = new InputsDecoder();
    private final LinkQueryDecoder queryDecoder = new LinkQueryDecoder();
    private final ShardHelloDecoder helloDecoder = new ShardHelloDecoder();
    private final ProbeReplyDecoder probeDecoder = new ProbeReplyDecoder();
    private Consumer<Frame> handoffFrameHandler = _ -> {};
    private Runnable leadershipRequestHandler = () -> {};
    private IntConsumer rulesRaiseHandler = _ -> {};
    private BooleanSupplier majorityCheck = () -> false;
    private Set<Integer> excludedGateways = Set.of();
    private volatile GatewaySet offeredGateways;
    private volatile GatewaySet appliedGateways;
    private ServingStatus status;
    private long verifiedPosition;
    private long nextStatusNs;
    private boolean isReadingPaused;
    private boolean isLogStalled;

    public OrderPort(
            OperatorSpec spec,
            RaftNode raft,
            Sequencer sequencer,
            LogAppender appender,
            CommitWitnesses witnesses,
            GatewayReachability gateways,
            LongConsumer abortRequestHandler,
            Runnable archiveLossHandler,
            long nowNs) {
        this.spec = spec;
        this.raft = raft;
        this.sequencer = sequencer;
        this.witnesses = witnesses;
        this.gateways = gateways;
        this.abortRequestHandler = abortRequestHandler;
        this.archiveLossHandler = archiveLossHandler;
        appliedGateways = spec.getInitialGateways();
        offeredGateways = appliedGateways;
        shards = new ShardTable(appliedGateways.shardIds(), spec.settings().shardTimeoutMs());
        leases = new GatewayLeases(shards, sequencer, raft, nowNs);
        witnessSet = new WitnessSet(shards, raft, sequencer, appender, nowNs);
        status = ServingStatus.createInitial(spec.getGeneration());
        nextStatusNs = nowNs;
    }

    /** Sets the receiver of each {@code CommitProof}, and of each {@code WitnessReply} about another cluster. */
    public void setHandoffFrameHandler(Consumer<Frame> handler) {
        handoffFrameHandler = handler;
    }

    /** Sets the source of {@code isElected} in each status. */
    public void setMajorityCheck(BooleanSupplier check) {
        majorityCheck = check;
    }

    /** Changes the gateways in the next duty cycle. Any thread may call it. */
    public void offerGateways(GatewaySet gatewaySet) {
        offeredGateways = gatewaySet;
    }

    /** Any thread may call it. */
    public GatewaySet getAppliedGateways() {
        return appliedGateways;
    }

    /** Returns that of the latest manifest, which may await its application. */
    public long getOfferedMembershipVersion() {
        return offeredGateways.membershipVersion();
    }

    private void applyOfferedGateways() {
        GatewaySet offered = offeredGateways;
        if (offered.manifestVersion() != appliedGateways.manifestVersion()) {
            LOG.info("Applying manifest version={} with shardIds={}", offered.manifestVersion(), offered.shardIds());
            shards.replaceShards(offered.shardIds());
            gateways.setShardCount(offered.shardIds().size());
            witnessSet.clearRemovableGateways();
            sequencer.getGatewayClocks().retainGateways(offered.shardIds());
            appliedGateways = offered;
        }
    }

    public void setLeadershipRequestHandler(Runnable handler) {
        leadershipRequestHandler = handler;
    }

    /** {@code handler} gets the rules version of each {@code RulesRaiseRequest}. */
    public void setRulesRaiseHandler(IntConsumer handler) {
        rulesRaiseHandler = handler;
    }

    public void startListening(OrderNetworks networks) {
        var own = spec.getOwnConfig();
        networks.first()
                .listenWith(
                        networks.second(), new InetSocketAddress(own.host(), own.orderPort()), LinkKind.INTERNAL, this);
    }

    /** Sends the status to every shard if it changed or is due, and with it checks the shards' links. */
    public void publishStatus(ServingStatus latest, long latestPosition, long nowNs) {
        verifiedPosition = latestPosition;
        applyOfferedGateways();
        if (isReadingPaused != sequencer.isInputQueueFull()) {
            isReadingPaused = !isReadingPaused;
            for (Shard shard : shards.getShards()) {
                if (shard.link != null) {
                    shard.link.setReadEnabled(!isReadingPaused);
                }
            }
        }
        if (!sequencer.pollDisconnectRequest(shards.getShards(), nowNs)
                && latest.isSameAs(status)
                && nowNs - nextStatusNs < 0) {
            return;
        }
        boolean hasPaused = nowNs - nextStatusNs > 10 * ServingStatus.INTERVAL_NS;
        boolean isNewLeader = latest.role() != status.role();
        status = latest;
        isLogStalled = sequencer.isVerificationOverdue(nowNs);
        nextStatusNs = nowNs + ServingStatus.INTERVAL_NS;
        witnessSet.sampleSilences(!hasPaused && !isReadingPaused, nowNs);
        witnessSet.advanceChanges(witnesses.getNoticeIndex(), nowNs);
        leases.checkLeases(isNewLeader, !hasPaused && !isReadingPaused, latest.admission(), nowNs);
        for (Shard shard : shards.getShards()) {
            closeLinkIfUnread(shard);
            if (isNewLeader) {
                introduceLog(shard);
            }
            sendControlStatusIfDue(shard, nowNs);
            sendStatusWithProbe(shard);
        }
    }

    private void closeLinkIfUnread(Shard shard) {
        if (shard.link != null && shard.link.getQueuedBytes() > spec.settings().maxLinkQueueBytes()) {
            LOG.warn("Closing the link of gateway shardId={}, which does not read its outputs", shard.id);
            shard.closeLink();
        }
    }

    private void sendControlStatusIfDue(Shard shard, long nowNs) {
        boolean isDue = shard.reach == null
                || shard.reach.isProbeOverdue(nowNs)
                || nowNs - shard.lastControlStatusNs >= IDLE_CONTROL_INTERVAL_NS;
        if (shard.controlLink != null && isDue) {
            shard.lastControlStatusNs = nowNs;
            sendStatus(shard.controlLink, shard.reach == null ? 0 : CONTROL_PROBE_ID);
        }
    }

    private void sendStatusWithProbe(Shard shard) {
        if (shard.link != null && shard.reach != null) {
            shard.reach.setExcluded(shard.isExcluded);
            sendStatus(shard.link, shard.reach.startProbe());
        }
    }

    private void sendStatus(Link link, long probeId) {
        status.encode(writer.begin(statusEncoder), verifiedPosition, sequencer.getLatestTimeMs())
                .requestTimeMs(sequencer.getRequestTimeMs())
                .historyId(spec.historyId())
                .rulesVersion(sequencer.getRulesVersion())
                .disconnectRequestId(sequencer.getDisconnectRequestId())
                .probeId(probeId)
                .isLogStalled(FrameWriter.toFlag(isLogStalled))
                .roundTripNs(
                        link.getAttachment() instanceof Shard target && target.reach != null
                                ? target.reach.getBaseRoundTripNs()
                                : 0)
                .isElected(FrameWriter.toFlag(majorityCheck.getAsBoolean()));
        if (link.getAttachment() instanceof Shard shard
                && (shard.isExcluded || !shard.canRelayRules(sequencer.getRulesVersion()))) {
            // A shard asks an operator in this role for nothing, and refuses its clients with
            // NO_MAJORITY.
            statusEncoder.role(OperatorRole.RECOVERING).isElected(Flag.NO);
        }
        writer.send(link, statusEncoder);
    }

    /** On the leader, returns the indexes of the connected gateways that it does not serve, because their build lacks its rules. */
    public List<Integer> listOutdatedGateways() {
        return Arrays.stream(shards.getShards())
                .filter(shard -> shard.link != null && !shard.canRelayRules(sequencer.getRulesVersion()))
                .map(Shard::getGatewayIndex)
                .distinct()
                .toList();
    }

    public WitnessSet getWitnessSet() {
        return witnessSet;
    }

    /** Returns the excluded gateways, which get no further result or reply. It must precede each release of outputs. */
    Set<Integer> applyExclusions() {
        if (!excludedGateways.equals(witnesses.getExcludedGateways())) {
            excludedGateways = witnesses.getExcludedGateways();
            for (Shard shard : shards.getShards()) {
                boolean wasExcluded = shard.isExcluded;
                shard.isExcluded = excludedGateways.contains(shard.getGatewayIndex());
                if (shard.isExcluded && !wasExcluded) {
                    shard.closeLink();
                }
            }
        }
        return excludedGateways;
    }

    /** Asks every connected shard to adopt {@code term} and report what it has released. */
    public void queryWitnesses(long term) {
        WitnessRequestEncoder request = writer.begin(new WitnessRequestEncoder())
                .generation(spec.getGeneration())
                .term(term)
                .sourceGeneration(
                        ClusterState.logsWitnessSet(spec.cluster().rulesVersion())
                                ? spec.cluster().sourceGeneration()
                                : 0);
        sendToShards(request);
    }

    /** Asks every connected shard to witness a committed entry. */
    public void sendCommitNotice(long term, long logIndex) {
        sendToShards(encodeCommitNotice(term, logIndex));
    }

    private CommitNoticeEncoder encodeCommitNotice(long term, long logIndex) {
        return writer.begin(new CommitNoticeEncoder())
                .generation(spec.getGeneration())
                .term(term)
                .logIndex(logIndex);
    }

    private void sendToShards(MessageEncoderFlyweight message) {
        sendToShards(writer, message);
    }

    /** Sends every connected shard the message that {@code messageWriter} has begun. */
    public void sendToShards(FrameWriter messageWriter, MessageEncoderFlyweight message) {
        for (Shard shard : shards.getShards()) {
            if (shard.link != null) {
                messageWriter.send(shard.link, message);
            }
        }
    }

    public void flushLinks() {
        for (Shard shard : shards.getShards()) {
            if (shard.link != null) {
                shard.link.flush();
            }
        }
    }

    public int getConnectedShardCount() {
        int connectedCount = 0;
        for (Shard shard : shards.getShards()) {
            connectedCount += shard.link == null ? 0 : 1;
        }
        return connectedCount;
    }

    Shard[] getShards() {
        return shards.getShards();
    }

    OutputRouter createRouter(Watermark watermark) {
        return new OutputRouter(shards, watermark, sequencer::getExecutionWaitUs);
    }

    @Override
    public void onOpen(Link link) {
        PeerIdentity.Role role = link.getPeer().role();
        if (role != PeerIdentity.Role.GATEWAY && role != PeerIdentity.Role.ADMINISTRATOR) {
            rejectLink(link, "only gateways and the administrator may use the order port");
        }
    }

    @Override
    protected void handleFrame(Link link, Frame frame) {
        if (link.getAttachment() instanceof Shard shard) {
            if (link.equals(shard.link)) {
                handleShardFrame(shard, link, frame);
            } else if (link.equals(shard.controlLink)) {
                handleControlFrame(shard, frame);
            }
        } else if (link.getPeer().role() == PeerIdentity.Role.ADMINISTRATOR
                && frame.getTemplateId() == AbortRequestDecoder.TEMPLATE_ID) {
            abortRequestHandler.accept(frame.decode(new AbortRequestDecoder()).announcementId());
            sendStatus(link, 0);
            link.flush();
        } else if (link.getPeer().role() == PeerIdentity.Role.ADMINISTRATOR
                && frame.getTemplateId() == LossDeclarationDecoder.TEMPLATE_ID) {
            declareLost(frame.decode(new LossDeclarationDecoder()));
        } else if (link.getPeer().role() == PeerIdentity.Role.ADMINISTRATOR
                && frame.getTemplateId() == LeadershipRequestDecoder.TEMPLATE_ID) {
            leadershipRequestHandler.run();
        } else if (link.getPeer().role() == PeerIdentity.Role.ADMINISTRATOR
                && frame.getTemplateId() == RulesRaiseRequestDecoder.TEMPLATE_ID) {
            rulesRaiseHandler.accept(
                    frame.decode(new RulesRaiseRequestDecoder()).rulesVersion());
            link.close();
        } else if (link.getPeer().role() == PeerIdentity.Role.GATEWAY
                && frame.getTemplateId() == ShardHelloDecoder.TEMPLATE_ID) {
            ShardHelloDecoder hello = frame.decode(helloDecoder);
            if (MessageVersions.isOldRelease(hello.actingVersion())) {
                throw new MalformedFrameException("shardId=" + hello.shardId() + MessageVersions.OLD_RELEASE_REFUSAL);
            }
            Shard shard = getOwnShard(link, hello.shardId());
            witnesses.onReleasedHash(hello.releasedTerm(), hello.releasedLogIndex(), hello.releasedHashPrefix());
            shard.schemaVersion = hello.schemaVersion();
            attachShard(link, shard);
        } else if (link.getPeer().role() == PeerIdentity.Role.GATEWAY
                && frame.getTemplateId() == ControlHelloDecoder.TEMPLATE_ID) {
            Shard shard =
                    getOwnShard(link, frame.decode(new ControlHelloDecoder()).shardId());
            shard.closeControlLink();
            shard.controlLink = link;
            shard.lease.setControlLinkClosed(false);
            link.setAttachment(shard);
        } else {
            throw frame.createUnexpectedError();
        }
    }

    private void declareLost(LossDeclarationDecoder declaration) {
        if (declaration.areArchivesLost() == Flag.YES) {
            LOG.warn("The administrator declared the archives lost; the log is pruned without them");
            archiveLossHandler.run();
            return;
        }
        LOG.warn(
                "The administrator declared a server lost: operatorId={} gatewayIndex={}",
                declaration.operatorId(),
                declaration.gatewayIndex());
        raft.declareLost(
                Set.of(declaration.operatorId()),
                appliedGateways.shardIds().stream()
                        .filter(shardId -> shardId / Limits.MAX_SHARDS_PER_GATEWAY == declaration.gatewayIndex())
                        .collect(Collectors.toSet()));
    }

    /** Tells a shard that starts to follow this leader what a lost disk of its own may have held. */
    private void introduceLog(Shard shard) {
        long commitIndex = status.role() == OperatorRole.LEADER ? witnesses.getNoticeIndex() : 0;
        if (shard.link != null && commitIndex > 0) {
            writer.send(shard.link, encodeCommitNotice(raft.getTerm(), commitIndex));
        }
    }

    private Shard getOwnShard(Link link, int shardId) {
        Shard shard = shards.findShard(shardId);
        if (shard == null
                || shardId / Limits.MAX_SHARDS_PER_GATEWAY != link.getPeer().id()) {
            throw new MalformedFrameException("shardId=" + shardId + " is not configured for this gateway");
        }
        return shard;
    }

    private void attachShard(Link link, Shard shard) {
        shard.closeLink();
        shard.link = link;
        shard.lease.recordOrderLinkOpen();
        shard.isDiskUnproven = false;
        shard.isExcluded = excludedGateways.contains(shard.getGatewayIndex());
        shard.reach = gateways.openConnection();
        shard.isHeard = true;
        link.setAttachment(shard);
        link.setReadEnabled(!isReadingPaused);
        introduceLog(shard);
        sendStatusWithProbe(shard);
    }

    private void handleControlFrame(Shard shard, Frame frame) {
        if (frame.getTemplateId() == DisconnectReportDecoder.TEMPLATE_ID) {
            DisconnectReportDecoder report = frame.decode(new DisconnectReportDecoder());
            int length = frame.getDataLength(Integer.BYTES);
            if (validator.checkInputs(shard.id, frame.getBuffer(), frame.getDataOffset(Integer.BYTES), length)) {
                sequencer.offerInputs(report.requestId(), convertDisconnectTimes(frame), 0, length);
            }
            shard.lease.recordDisconnectReport();
            return;
        }
        if (frame.getTemplateId() != ProbeReplyDecoder.TEMPLATE_ID) {
            throw frame.createUnexpectedError();
        }
        if (shard.reach != null) {
            shard.reach.recordControlReply();
        }
    }

    private void handleShardFrame(Shard shard, Link link, Frame frame) {
        shard.isHeard = true;
        GatewayReachability.Connection reach = Objects.requireNonNull(shard.reach);
        reach.recordFrame();
        switch (frame.getTemplateId()) {
            case InputsDecoder.TEMPLATE_ID -> {
                InputsDecoder inputs = frame.decode(inputsDecoder);
                int length = frame.getDataLength(Integer.BYTES);
                int offset = frame.getDataOffset(Integer.BYTES);
                boolean hasTimes = validator.checkInputs(shard.id, frame.getBuffer(), offset, length);
                if (inputs.generation() == spec.getGeneration()) {
                    sequencer.offerInputs(
                            inputs.term(),
                            hasTimes ? convertDisconnectTimes(frame) : frame.getBuffer(),
                            hasTimes ? 0 : offset,
                            length);
                }
            }
            case DisconnectReportDecoder.TEMPLATE_ID -> {
                DisconnectReportDecoder report = frame.decode(new DisconnectReportDecoder());
                int length = frame.getDataLength(Integer.BYTES);
                validator.checkInputs(shard.id, frame.getBuffer(), frame.getDataOffset(Integer.BYTES), length);
                sequencer.offerDisconnects(shard.id, report, convertDisconnectTimes(frame), length);
            }
            case LinkQueryDecoder.TEMPLATE_ID -> {
                LinkQueryDecoder query = frame.decode(queryDecoder);
                if (shard.isExcluded || !sequencer.offerRead(link, query, frame)) {
                    writer.sendEmptyReply(link, queryDecoder.readId());
                }
            }
            case WitnessReplyDecoder.TEMPLATE_ID -> {
                WitnessReplyDecoder reply = frame.decode(new WitnessReplyDecoder());
                if (reply.generation() == spec.getGeneration()) {
                    handleWitnessReply(shard, reply);
                } else {
                    handoffFrameHandler.accept(frame);
                }
            }
            case CommitProofDecoder.TEMPLATE_ID -> handoffFrameHandler.accept(frame);
            case ProbeReplyDecoder.TEMPLATE_ID -> {
                reach.recordReply(frame.decode(probeDecoder).probeId(), probeDecoder.unusableMask());
                shard.lease.recordProbeReply(probeDecoder.probeId(), probeDecoder.isDiskStalled() == Flag.YES);
                shard.isDiskUnproven = probeDecoder.isDiskUnproven() == Flag.YES;
                sequencer
                        .getGatewayClocks()
                        .recordTime(shard.getGatewayIndex(), probeDecoder.wallTimeMs(), probeDecoder.probeId());
            }
            case ShardHelloDecoder.TEMPLATE_ID -> {}
            default -> throw frame.createUnexpectedError();
        }
    }

    private void handleWitnessReply(Shard shard, WitnessReplyDecoder reply) {
        byte[] mask = new byte[ExclusionRecord.MASK_BYTES];
        reply.getExcludedMask(mask, 0, mask.length);
        shard.exclusionRecord = new ExclusionRecord(
                reply.generation(), reply.exclusionTerm(), reply.exclusionLogIndex(), ExclusionRecord.decodeMask(mask));
        raft.onWitnessReport(
                shard.id,
                reply.term(),
                reply.releasedTerm(),
                reply.releasedLogIndex(),
                reply.isIncomplete() != Flag.YES
                        && (reply.activeGeneration() > 0 || reply.releasedLogIndex() > 0)
                        // Otherwise this operator's manifest may lack a gateway that has released later entries.
                        && reply.membershipVersion() <= appliedGateways.membershipVersion());
        if (!witnesses.getExcludedGateways().contains(shard.getGatewayIndex())) {
            witnesses.onWitnessReply(reply.releasedTerm(), reply.releasedLogIndex());
        }
        witnesses.onSuccessorClaim(reply.activeGeneration());
    }

    private DirectBuffer convertDisconnectTimes(Frame frame) {
        return disconnectTimes.convertTimes(
                frame.getBuffer(),
                frame.getDataOffset(Integer.BYTES),
                frame.getDataLength(Integer.BYTES),
                sequencer.getDisconnectTimeMs());
    }

    @Override
    public void onClose(Link link, String reason) {
        if (link.getAttachment() instanceof Shard shard && link.equals(shard.link)) {
            LOG.info("Gateway shardId={} disconnected: {}", shard.id, reason);
            shard.lease.recordOrderLinkClose();
            shard.closeLink();
        } else if (link.getAttachment() instanceof Shard shard && link.equals(shard.controlLink)) {
            shard.lease.setControlLinkClosed(true);
            shard.closeControlLink();
        }
    }
}
