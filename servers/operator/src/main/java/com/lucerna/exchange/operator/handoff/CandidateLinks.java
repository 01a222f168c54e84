package com.lucerna.exchange.operator.handoff;

import com.lucerna.exchange.consensus.RaftLog;
import com.lucerna.exchange.operator.leadership.GatewayReach;
import com.lucerna.exchange.operator.replica.ExecutionProgress;
import com.lucerna.exchange.operator.replica.Replica;
import com.lucerna.exchange.operator.sequencer.LogClock;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.protocol.Frame;
import com.lucerna.exchange.protocol.sbe.ArchiveReportDecoder;
import com.lucerna.exchange.protocol.sbe.CandidateReportDecoder;
import com.lucerna.exchange.protocol.sbe.ExportRequestDecoder;
import com.lucerna.exchange.protocol.sbe.SourceStatusEncoder;
import com.lucerna.exchange.replication.link.FrameListener;
import com.lucerna.exchange.replication.link.FrameWriter;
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
public final class CandidateLinks extends FrameListener {
    private static final long STATUS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long ANNOUNCED_STATUS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final class Candidate {
        final Link link;
        final CandidateProgress progress;
        long lastHeardNs;
        long lastStatusNs;

        @Nullable
        LogExport export;

        Candidate(Link link, long nowNs) {
            this.link = link;
            progress = new CandidateProgress(link.getPeer().generation());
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
    private final GatewayReach gateways;
    private final LogClock logClock;
    private final NanoClock clock;
    private final long timeoutNs;
    private final int sourceGeneration;
    private final List<Candidate> candidates = new ArrayList<>();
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
    private @Nullable CandidateProgress witnessReport;

    public CandidateLinks(
            OperatorSpec spec,
            RaftLog log,
            Replica replica,
            GatewayReach gateways,
            LogClock logClock,
            NanoClock clock) {
        this.log = log;
        this.replica = replica;
        this.executionProgress = replica.getProgress();
        this.gateways = gateways;
        this.logClock = logClock;
        this.clock = clock;
        sourceGeneration = spec.cluster().sourceGeneration();
        timeoutNs = 3 * TimeUnit.MILLISECONDS.toNanos(spec.getLinkTimeoutMs());
    }

    /** Sends entries and status, flushes, and closes silent links. Without {@code isRecovered} it offers no entries. */
    public int serveCandidates(long nowNs, boolean isRecovered, boolean isLeader, boolean isHandoffUnderWay) {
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
        if (isRecovered && replica.isLoaded() && replica.getControlEntries().isActivated()) {
            archivePin.recordOperation();
        }
        archivePin.sampleState(
                state.getEpoch(), state.getPosition(), state.getTimeMs(), executionProgress.getVerifiedIndex(), nowNs);
        if (isRecovered) {
            // An operator that has not heard its peers must not extend a declaration that has ended.
            archivePin.recordBaseIndex(log.getBaseIndex());
        }
        int workCount = 0;
        for (int i = 0; i < candidates.size(); i++) {
            Candidate candidate = candidates.get(i);
            if (candidate.export != null && isRecovered) {
                workCount += candidate.export.sendEntries(candidate.link, nowNs, isHandoffUnderWay);
            }
            boolean isUrgent = candidate.progress.isReady && candidate.progress.announcementId != 0;
            if (nowNs - candidate.lastStatusNs >= (isUrgent ? ANNOUNCED_STATUS_INTERVAL_NS : STATUS_INTERVAL_NS)) {
                candidate.lastStatusNs = nowNs;
                ArchivePin.Status archives = archivePin.getStatus();
                writer.begin(statusEncoder)
                        .archiveMode(archives.coverage().mode())
                        .archiveFirstPosition(archives.coverage().archives().firstPosition())
                        .archiveContinuousPosition(
                                archives.coverage().archives().continuousPosition())
                        .archiveIdMask(archives.coverage().archives().idMask())
                        .archiveCoveredPosition(archives.coverage().continuousPosition())
                        .archivedPosition(archives.archivedPosition())
                        .archivedTimeMs(archives.archivedTimeMs())
                        .verifiedPosition(isRecovered ? executionProgress.getVerifiedPosition() : 0)
                        .verifiedTimeMs(executionProgress.getVerifiedTimeMs())
                        .clusterTimeMs(logClock.getClusterTimeMs())
                        .isLeader(FrameWriter.toFlag(isLeader))
                        .reachedShardCount(gateways.getStableCount())
                        .noticeTerm(noticeTerm)
                        .noticeIndex(noticeIndex);
                writer.send(candidate.link, statusEncoder);
            }
            candidate.link.flush();
            if (nowNs - candidate.lastHeardNs > timeoutNs) {
                candidate.link.close();
            }
        }
        return workCount;
    }

    /** Returns whether a candidate or an archive still needs entries of {@code epoch} or earlier. */
    public boolean isPinning(long epoch) {
        for (int i = 0; i < candidates.size(); i++) {
            CandidateProgress progress = candidates.get(i).progress;
            if (!candidates.get(i).isArchive() && !progress.isActive && progress.neededEpoch <= epoch) {
                return true;
            }
        }
        return archivePin.isPinning(epoch);
    }

    public ArchivePin getArchivePin() {
        return archivePin;
    }

    /** Asks the candidates, in each further status, to have a gateway witness this committed entry. Index 0 ends that. */
    void requestWitness(long term, long logIndex) {
        noticeTerm = term;
        noticeIndex = logIndex;
    }

    /** Returns the successor's report of a witness for the requested entry, if one has arrived since the last call. */
    @Nullable
    CandidateProgress pollWitnessReport() {
        CandidateProgress report = witnessReport;
        witnessReport = null;
        return report;
    }

    /** Returns the connected candidate generations that a shard of this operator could not use. */
    public List<Integer> listUnusableGenerations() {
        return candidates.stream()
                .filter(candidate -> !candidate.isArchive())
                .map(candidate -> candidate.progress.generation)
                .filter(gateways::hasStableObjector)
                .distinct()
                .toList();
    }

    /**
     * Returns the most advanced report that declares the announced cluster ready for this very announcement. There is none
     * while a shard could not use that cluster, which may run a release that does not check this itself.
     */
    @Nullable
    CandidateProgress findReadyReport(HandoffPlan plan) {
        CandidateProgress best = null;
        for (int i = 0; i < candidates.size(); i++) {
            CandidateProgress progress = candidates.get(i).progress;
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
        var candidate = new Candidate(link, clock.nanoTime());
        link.setAttachment(candidate);
        candidates.add(candidate);
    }

    @Override
    protected void handleFrame(Link link, Frame frame) {
        if (!(link.getAttachment() instanceof Candidate candidate)) {
            return;
        }
        candidate.lastHeardNs = clock.nanoTime();
        if (frame.getTemplateId()
                == (candidate.isArchive() ? CandidateReportDecoder.TEMPLATE_ID : ArchiveReportDecoder.TEMPLATE_ID)) {
            throw frame.createUnexpectedError();
        }
        switch (frame.getTemplateId()) {
            case ArchiveReportDecoder.TEMPLATE_ID ->
                applyArchiveReport(link.getPeer().id(), frame.decode(archiveReportDecoder));
            case CandidateReportDecoder.TEMPLATE_ID -> applyReport(candidate.progress, frame.decode(reportDecoder));
            case ExportRequestDecoder.TEMPLATE_ID -> updateExport(candidate, frame.decode(requestDecoder));
            default -> throw frame.createUnexpectedError();
        }
    }

    private void applyArchiveReport(int archiveId, ArchiveReportDecoder report) {
        if (report.firstPosition() > 0) {
            archivePin.recordReport(new ArchivePin.Report(
                    archiveId,
                    report.archivedPosition(),
                    report.lastTimeMs(),
                    report.firstPosition(),
                    report.continuousPosition(),
                    report.firstGeneration() > 0 && report.firstGeneration() < sourceGeneration));
        } else {
            ClusterState state = replica.getSubmittedState();
            archivePin.recordUncheckedReport(
                    Math.min(report.archivedPosition(), state.getPosition()),
                    state.getTimeMs(),
                    replica.isLoaded() && !replica.getControlEntries().isActivated());
        }
    }

    private void applyReport(CandidateProgress progress, CandidateReportDecoder report) {
        progress.copyFrom(report);
        if (progress.isActive) {
            replica.getControlEntries().recordSuccessorClaim(progress.generation);
        }
        if (progress.generation == replica.getSubmittedState().getGeneration()) {
            activeSuccessor = progress.isActive ? progress.generation : activeSuccessor;
            witnessReport = noticeIndex > 0 && progress.witnessedTerm == noticeTerm ? progress : witnessReport;
        }
    }

    private void updateExport(Candidate candidate, ExportRequestDecoder request) {
        if (candidate.export == null || candidate.export.getStreamId() != request.streamId()) {
            candidate.stopExport();
            if (request.fromPosition() > 0) {
                candidate.export = new LogExport(request.streamId(), request.fromPosition(), log, replica);
            }
        }
        if (candidate.export != null) {
            candidate.export.setByteLimit(request.byteLimit());
        }
    }

    @Override
    public void onClose(Link link, String reason) {
        if (link.getAttachment() instanceof Candidate candidate) {
            candidate.stopExport();
            candidates.remove(candidate);
        }
    }
}
