package com.lucerna.exchange.operator.handoff;

import com.lucerna.exchange.consensus.RaftLog;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.operator.leadership.GatewayReachability;
import com.lucerna.exchange.operator.replica.ExecutionProgress;
import com.lucerna.exchange.operator.replica.Replica;
import com.lucerna.exchange.operator.sequencer.LogClock;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.protocol.Frame;
import com.lucerna.exchange.protocol.MalformedFrameException;
import com.lucerna.exchange.protocol.MessageVersions;
import com.lucerna.exchange.protocol.sbe.ArchiveReportDecoder;
import com.lucerna.exchange.protocol.sbe.CandidateReportDecoder;
import com.lucerna.exchange.protocol.sbe.ExportRequestDecoder;
import com.lucerna.exchange.protocol.sbe.SourceStatusEncoder;
import com.lucerna.exchange.replication.link.FrameListener;
import com.lucerna.exchange.replication.link.FrameWriter;
import com.lucerna.exchange.replication.state.ArchiveSlot;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.HandoffPlan;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.PeerIdentity;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/** The links from green's operators and from archives: their reports, their pins on the log, and the log export. */
public final class StandbyLinks extends FrameListener {
    private static final long STATUS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long ANNOUNCED_STATUS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final class Standby {
        final Link link;
        final StandbyProgress progress;
        long lastHeardNs;
        long lastStatusNs;

        @Nullable
        LogExport export;

        Standby(Link link, long nowNs) {
            this.link = link;
            progress = new StandbyProgress(link.getPeer().generation());
            lastHeardNs = nowNs;
            lastStatusNs = nowNs - STATUS_INTERVAL_NS;
        }

        boolean isArchive() {
            return link.getPeer().role() == PeerIdentity.Role.ARCHIVE;
        }

        void stopExport() {
            if (export != null) {
                export.close();
                export = null;
            }
        }
    }

    private final RaftLog log;
    private final Replica replica;
    private final ExecutionProgress executionProgress;
    private final GatewayReachability gateways;
    private final LogClock logClock;
    private final NanoClock clock;
    private final long timeoutNs;

    /** The source cluster's generation if its release passes on no watermark, or 0. */
    private final int legacySourceGeneration;

    private final List<Standby> standbys = new ArrayList<>();
    private final FrameWriter writer = new FrameWriter();
    private final SourceStatusEncoder statusEncoder = new SourceStatusEncoder();
    private final CandidateReportDecoder reportDecoder = new CandidateReportDecoder();
    private final ExportRequestDecoder requestDecoder = new ExportRequestDecoder();
    private final ArchiveReportDecoder archiveReportDecoder = new ArchiveReportDecoder();
    private final ArchivePin archivePin = new ArchivePin();
    private int activeSuccessor;
    private long sampledBaseEpoch;
    private long noticeTerm;
    private long noticeIndex;
    private @Nullable StandbyProgress witnessReport;

    public StandbyLinks(
            OperatorSpec spec,
            RaftLog log,
            Replica replica,
            GatewayReachability gateways,
            LogClock logClock,
            NanoClock clock) {
        this.log = log;
        this.replica = replica;
        this.executionProgress = replica.getProgress();
        this.gateways = gateways;
        this.logClock = logClock;
        this.clock = clock;
        legacySourceGeneration =
                spec.sourceCluster() != null && spec.sourceCluster().rulesVersion() < RulesVersion.V4
                        ? spec.cluster().sourceGeneration()
                        : 0;
        timeoutNs = 3 * TimeUnit.MILLISECONDS.toNanos(spec.getLinkTimeoutMs());
    }

    /** Sends entries and status, flushes, and closes silent links. Without {@code isRecovered} it offers no entries. */
    public int serveStandbys(
            long nowNs, boolean isRecovered, boolean isLeader, boolean isAccepting, boolean isHandoffUnderWay) {
        ClusterState state = replica.getSubmittedState();
        if (replica.getBaseEpoch() != sampledBaseEpoch) {
            sampledBaseEpoch = replica.getBaseEpoch();
            archivePin.sampleSnapshot(
                    sampledBaseEpoch,
                    replica.getBasePosition(),
                    replica.getEpochMeter().getStartTimeMs(),
                    replica.getBaseIndex(),
                    nowNs);
        }
        archivePin.observeState(state);
        if (isRecovered && replica.isLoaded() && replica.getControlEntries().isActivated()) {
            archivePin.recordOperation();
        }
        archivePin.sampleState(
                state.getEpoch(), state.getPosition(), state.getTimeMs(), executionProgress.getVerifiedIndex(), nowNs);

        int workCount = 0;
        for (int i = 0; i < standbys.size(); i++) {
            Standby standby = standbys.get(i);
            if (standby.export != null && isRecovered) {
                workCount += standby.export.sendEntries(standby.link, nowNs, isHandoffUnderWay);
            }
            boolean isUrgent = standby.progress.isReady && standby.progress.announcementId != 0;
            if (nowNs - standby.lastStatusNs >= (isUrgent ? ANNOUNCED_STATUS_INTERVAL_NS : STATUS_INTERVAL_NS)) {
                standby.lastStatusNs = nowNs;
                writer.begin(statusEncoder)
                        .verifiedPosition(isRecovered ? executionProgress.getVerifiedPosition() : 0)
                        .verifiedTimeMs(executionProgress.getVerifiedTimeMs())
                        .clusterTimeMs(logClock.getClusterTimeMs())
                        .isLeader(FrameWriter.toFlag(isLeader))
                        .isAccepting(FrameWriter.toFlag(isAccepting))
                        .reachedShardCount(gateways.getStableCount())
                        .rulesVersion(replica.isLoaded() ? state.getRulesVersion() : 0)
                        .noticeTerm(noticeTerm)
                        .noticeIndex(noticeIndex);
                WatermarkFields.encodeWatermark(archivePin.getWatermark(), statusEncoder);
                writer.send(standby.link, statusEncoder);
            }
            standby.link.flush();
            if (nowNs - standby.lastHeardNs > timeoutNs) {
                standby.link.close();
            }
        }
        return workCount;
    }

    /** Returns whether a standby or an archive still needs entries of {@code epoch} or earlier. */
    public boolean isPinning(long epoch) {
        for (int i = 0; i < standbys.size(); i++) {
            StandbyProgress progress = standbys.get(i).progress;
            if (!standbys.get(i).isArchive() && !progress.isActive && progress.neededEpoch <= epoch) {
                return true;
            }
        }
        return archivePin.isPinning(epoch);
    }

    public ArchivePin getArchivePin() {
        return archivePin;
    }

    /** Asks the standbys, in each further status, to have a gateway witness this committed entry. Index 0 ends that. */
    void requestWitness(long term, long logIndex) {
        noticeTerm = term;
        noticeIndex = logIndex;
    }

    /** Returns the successor's report of a witness for the requested entry, if one has arrived since the last call. */
    @Nullable
    StandbyProgress pollWitnessReport() {
        StandbyProgress report = witnessReport;
        witnessReport = null;
        return report;
    }

    /** Returns the connected standby generations that a shard of this operator could not use. */
    public List<Integer> listUnusableGenerations() {
        return standbys.stream()
                .filter(standby -> !standby.isArchive())
                .map(standby -> standby.progress.generation)
                .filter(gateways::hasStableObjector)
                .distinct()
                .toList();
    }

    /**
     * Returns the most advanced report that declares the announced cluster ready for this very announcement. There is none
     * while a shard could not use that cluster.
     */
    @Nullable
    StandbyProgress findReadyReport(HandoffPlan plan) {
        StandbyProgress best = null;
        for (int i = 0; i < standbys.size(); i++) {
            StandbyProgress progress = standbys.get(i).progress;
            if (progress.isReady
                    && progress.generation == plan.generation()
                    && progress.announcementId == plan.announcementId()
                    && (best == null || progress.verifiedPosition > best.verifiedPosition)) {
                best = progress;
            }
        }
        return best == null || gateways.hasStableObjector(plan.generation()) ? null : best;
    }

    /** Returns the successor in this log once it has reported a verified COMMIT in its own, or 0. */
    public int getActiveSuccessor() {
        return activeSuccessor;
    }

    @Override
    public void onOpen(Link link) {
        var standby = new Standby(link, clock.nanoTime());
        link.setAttachment(standby);
        standbys.add(standby);
    }

    @Override
    protected void handleFrame(Link link, Frame frame) {
        if (!(link.getAttachment() instanceof Standby standby)) {
            return;
        }
        standby.lastHeardNs = clock.nanoTime();
        if (frame.getTemplateId()
                == (standby.isArchive() ? CandidateReportDecoder.TEMPLATE_ID : ArchiveReportDecoder.TEMPLATE_ID)) {
            throw frame.createUnexpectedError();
        }
        switch (frame.getTemplateId()) {
            case ArchiveReportDecoder.TEMPLATE_ID ->
                applyArchiveReport(link.getPeer().id(), frame.decode(archiveReportDecoder));
            case CandidateReportDecoder.TEMPLATE_ID -> applyReport(standby.progress, frame.decode(reportDecoder));
            case ExportRequestDecoder.TEMPLATE_ID -> updateExport(standby, frame.decode(requestDecoder));
            default -> throw frame.createUnexpectedError();
        }
    }

    private void applyArchiveReport(int archiveId, ArchiveReportDecoder report) {
        // An archive without a hole that is older than a source cluster without a watermark defines the start of
        // the history.
        boolean isOldest = report.firstGeneration() > 0
                && report.firstGeneration() < legacySourceGeneration
                && report.continuousPosition() == report.firstPosition();
        archivePin.recordReport(new ArchiveSlot(
                archiveId,
                isOldest ? 1 : report.firstPosition(),
                isOldest ? 1 : report.continuousPosition(),
                report.archivedPosition(),
                report.lastTimeMs()));
    }

    private void applyReport(StandbyProgress progress, CandidateReportDecoder report) {
        if (MessageVersions.isOldRelease(report.actingVersion())) {
            throw new MalformedFrameException(
                    "generation=" + progress.generation + MessageVersions.OLD_RELEASE_REFUSAL);
        }
        progress.copyFrom(report);
        if (progress.isActive) {
            replica.getControlEntries().recordSuccessorClaim(progress.generation);
        }
        if (progress.generation == replica.getSubmittedState().getGeneration()) {
            activeSuccessor = progress.isActive ? progress.generation : activeSuccessor;
            witnessReport = noticeIndex > 0 && progress.witnessedTerm == noticeTerm ? progress : witnessReport;
        }
    }

    private void updateExport(Standby standby, ExportRequestDecoder request) {
        if (standby.export == null || standby.export.getStreamId() != request.streamId()) {
            standby.stopExport();
            if (request.fromPosition() > 0) {
                standby.export = new LogExport(request.streamId(), request.fromPosition(), log, replica);
            }
        }
        if (standby.export != null) {
            standby.export.setByteLimit(request.byteLimit());
        }
    }

    @Override
    public void onClose(Link link, String reason) {
        if (link.getAttachment() instanceof Standby standby) {
            standby.stopExport();
            standbys.remove(standby);
        }
    }
}
