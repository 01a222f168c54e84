package com.lucerna.exchange.operator.handoff;

import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.operator.leadership.GatewayReachability;
import com.lucerna.exchange.operator.replica.ControlEntries;
import com.lucerna.exchange.operator.replica.OutputHasher;
import com.lucerna.exchange.operator.replica.Replica;
import com.lucerna.exchange.operator.replica.StateRestorer;
import com.lucerna.exchange.operator.sequencer.LogAppender;
import com.lucerna.exchange.operator.sequencer.OrderPort;
import com.lucerna.exchange.operator.service.RegistryFeed;
import com.lucerna.exchange.operator.service.SnapshotService;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.protocol.Frame;
import com.lucerna.exchange.protocol.MalformedFrameException;
import com.lucerna.exchange.protocol.MessageVersions;
import com.lucerna.exchange.protocol.sbe.CandidateReportEncoder;
import com.lucerna.exchange.protocol.sbe.ExportedEntriesDecoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.SourceStatusDecoder;
import com.lucerna.exchange.replication.link.FrameWriter;
import com.lucerna.exchange.replication.link.OperatorLink;
import com.lucerna.exchange.replication.link.SourceRotation;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.HandoffPhase;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.Network;
import java.util.Arrays;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * Green's side of the links to blue's operators. Every green operator reports on them, which pins blue's log. Green's
 * leader also imports from one of them, preferably a follower, so that blue's leader has no extra work.
 */
public final class LogImporter implements OperatorLink.Handler {
    private static final long STALL_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long REACH_REPORT_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

    /** A shorter backlog is left to the single stream, which reacts sooner to a stalled source. */
    private static final long MIN_BACKLOG_MS = 1000;

    private static final long SOURCE_STATUS_LIFETIME_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final class Source {
        final OperatorLink connection;
        final ImportStream stream;
        /** Whether {@link #stream} is started. Only the present source's stream holds entries. */
        boolean isRequested;

        long verifiedPosition;
        boolean isLeader;
        /** A position that this operator has refused as pruned, or 0. */
        long prunedPosition;

        Source(OperatorLink connection, ImportStream stream) {
            this.connection = connection;
            this.stream = stream;
        }

        void sendRequest() {
            Link link = connection.getOpenLink();
            if (link != null) {
                stream.sendRequest(link);
            }
        }

        void grantBytesIfDue() {
            if (stream.isGrantDue() && stream.tryGrantBytes(Integer.MAX_VALUE)) {
                sendRequest();
            }
        }

        void stopStream() {
            if (isRequested) {
                isRequested = false;
                stream.stopStream();
                sendRequest();
            }
        }

        boolean canExport(long position) {
            return connection.getOpenLink() != null && verifiedPosition > 0 && prunedPosition < position;
        }
    }

    private final OperatorSpec spec;
    private final ClusterConfig sourceCluster;
    private final Network network;
    private final NanoClock clock;
    private final Replica replica;
    private final ControlEntries controlEntries;
    private final OutputHasher hasher;
    private final StateRestorer restorer;
    private final LogAppender appender;
    private final StandbyReporter reporter;
    private final @Nullable StateAdopter adopter;
    private final StandbyHealth health;
    private final CommitReceiver commitReceiver;
    private final SnapshotService snapshots;
    private final Source[] sources;
    private final SourceRotation<Source> rotation = new SourceRotation<>();
    private final BacklogDownload backlog;

    /** Short enough that one paused blue operator does not cause an abort. */
    private final long announcedStallTimeoutNs;

    private final FrameWriter writer = new FrameWriter();
    private final CandidateReportEncoder reportEncoder = new CandidateReportEncoder();

    private final ArchivePin archivePin;
    private final SourceStatusDecoder statusDecoder = new SourceStatusDecoder();
    private final ExportedEntriesDecoder entriesDecoder = new ExportedEntriesDecoder();

    /** The source that was asked or has answered last. */
    private @Nullable Source currentSource;

    private long sourceActiveUntilNs;
    private long lastProgressNs;
    private long lastFullReachNs;
    private long sourceTimeMs;
    private boolean isFinished;

    public LogImporter(
            OperatorSpec spec,
            ClusterConfig sourceCluster,
            Network network,
            NanoClock clock,
            Replica replica,
            StateRestorer restorer,
            LogAppender appender,
            SnapshotService snapshots,
            GatewayReachability gateways,
            StandbyHealth health,
            OrderPort orderPort,
            ArchivePin archivePin,
            RegistryFeed registry) {
        adopter = spec.cluster().adoptsState() ? new StateAdopter(spec, replica, restorer, snapshots, registry) : null;
        this.archivePin = archivePin;
        this.spec = spec;
        this.sourceCluster = sourceCluster;
        this.network = network;
        this.clock = clock;
        this.replica = replica;
        this.controlEntries = replica.getControlEntries();
        this.hasher = replica.getHasher();
        this.restorer = restorer;
        this.appender = appender;
        this.snapshots = snapshots;
        announcedStallTimeoutNs = TimeUnit.MILLISECONDS.toNanos(sourceCluster.electionTimeoutMs()) / 4;
        this.health = health;
        reporter = new StandbyReporter(spec, replica, health, appender, snapshots, gateways, adopter, clock.nanoTime());
        commitReceiver = new CommitReceiver(spec, sourceCluster, appender, orderPort, reporter);
        orderPort.setHandoffFrameHandler(commitReceiver::onGatewayFrame);
        lastFullReachNs = clock.nanoTime() - REACH_REPORT_DELAY_NS;
        sources = new Source[sourceCluster.operators().size()];
        Arrays.setAll(
                sources,
                id -> new Source(
                        new OperatorLink(sourceCluster.generation(), id, spec.getLinkTimeoutMs(), clock, this),
                        new ImportStream(appender, spec.settings().importWindowBytes())));
        backlog = new BacklogDownload(
                IntStream.range(0, BacklogDownload.CONNECTION_COUNT)
                        .mapToObj(i -> new RangeConnection(spec, sourceCluster, i % sources.length, appender, clock))
                        .toList(),
                id -> sources[id].isLeader || getKnownLagMs() < MIN_BACKLOG_MS ? 0 : sources[id].verifiedPosition,
                spec.settings().importWindowBytes(),
                clock.nanoTime());
        sourceActiveUntilNs = clock.nanoTime();
    }

    /** Returns whether blue has just shown that it takes inputs, and so that this cluster has never released a result. */
    public boolean isSourceActive() {
        return clock.nanoTime() - sourceActiveUntilNs < 0;
    }

    /** Dials blue until this cluster has a registered checkpoint, which also tells blue that it is no longer needed. */
    public void maintainLinks(long nowNs) {
        if (reporter.getMissingShardCount() == 0) {
            lastFullReachNs = nowNs;
        }
        ClusterState state = replica.getSubmittedState();
        isFinished |= controlEntries.isRetired()
                || (controlEntries.isActivated()
                        && (state.getPlan().generation() != spec.getGeneration()
                                || snapshots.getStatus().registeredEpoch()
                                        >= state.getPlan().handoffEpoch()));
        if (adopter != null && !controlEntries.isActivated()) {
            adopter.loadSealedStateIfDue();
        }
        for (int id = 0; id < sources.length; id++) {
            OperatorLink connection = sources[id].connection;
            if (isFinished) {
                connection.closeLink();
            } else {
                connection.closeIfSilent(nowNs);
                var config = sourceCluster.getOperator(id);
                connection.dialIfDue(network, config.host(), config.peerPort(), nowNs);
            }
        }

        if (isImporting()) {
            backlog.maintainConnections(network, getNextPosition(), nowNs);
        } else {
            backlog.cancelDownload();
        }
    }

    private boolean isImporting() {
        ClusterState state = appender.getProjectedState();
        return !isFinished
                && appender.isReady()
                && state.getGeneration() < spec.getGeneration()
                && (adopter == null || state.getPhase() == HandoffPhase.SEALED);
    }

    private long getNextPosition() {
        return appender.getProjectedState().getPosition() + 1;
    }

    /** Appends imported entries, sends reports and flushes. */
    public int importEntries(long nowNs) {
        if (isFinished) {
            return 0;
        }
        reporter.checkActivation();
        commitReceiver.importCommit(nowNs);
        if (isImporting()) {
            backlog.requestRanges(getNextPosition(), nowNs);
        } else if (backlog.isActive()) {
            backlog.cancelDownload();
        }

        int workCount;
        if (isImporting() && !backlog.isActive()) {
            workCount = appendStreamEntries(nowNs);
        } else {
            stopStreams();
            workCount = backlog.isActive() ? backlog.appendEntries(nowNs) : 0;
        }
        boolean isReportDue = reporter.isReportDue(nowNs);
        if (isReportDue) {
            reporter.encodeReport(writer.begin(reportEncoder), nowNs);
        }
        for (Source source : sources) {
            Link link = source.connection.getOpenLink();
            if (link != null) {
                if (isReportDue) {
                    writer.send(link, reportEncoder);
                }
                link.flush();
            }
        }
        return workCount;
    }

    private int appendStreamEntries(long nowNs) {
        if (currentSource == null || isStalled(currentSource.stream, nowNs)) {
            requestFromNextSource(nowNs);
        }
        Source source = currentSource;
        if (source == null) {
            return 0;
        }
        int workCount = appender.isReady() ? source.stream.appendEntries() : 0;
        if (source.stream.isContradicted()) {
            long position = getNextPosition();
            stopStreams();
            restorer.requestLaterState(position, "the source cluster has replaced entries before position=" + position);
        } else {
            source.grantBytesIfDue();
        }
        return workCount;
    }

    /** Returns whether no source has sent anything for a while although a blue operator has more. */
    private boolean isStalled(ImportStream stream, long nowNs) {
        boolean hasUnrequestedSource = false;
        for (Source source : sources) {
            hasUnrequestedSource |= !source.isRequested && source.canExport(stream.getNextPosition());
        }
        if (getHighestSourcePosition() < stream.getNextPosition() || !stream.isEmpty()) {
            lastProgressNs = nowNs;
        }
        boolean isUrgent = hasUnrequestedSource
                && reporter.isDeciding()
                && getKnownLagMs() < spec.settings().handoffMaxLagMs() * 10L;
        return nowNs - lastProgressNs
                > (isUrgent ? announcedStallTimeoutNs : rotation.scaleTimeoutNs(STALL_TIMEOUT_NS));
    }

    private long getHighestSourcePosition() {
        long position = 0;
        for (Source source : sources) {
            position = Math.max(position, source.verifiedPosition);
        }
        return position;
    }

    /** Earlier requests stay open, because their replies may only be late. The first source that answers continues alone. */
    private void requestFromNextSource(long nowNs) {
        long position = getNextPosition();
        lastProgressNs = nowNs;
        currentSource = rotation.selectSource(
                Arrays.stream(sources)
                        .filter(source -> source.canExport(position))
                        .toList(),
                Comparator.<Source, Boolean>comparing(source -> source.isRequested)
                        .thenComparing(source -> source.verifiedPosition < position)
                        .thenComparing(source -> source.isLeader));
        if (currentSource != null) {
            currentSource.isRequested = true;
            currentSource.stream.restartStream(position, adopter == null ? Long.MAX_VALUE : position + 1);
        } else if (Arrays.stream(sources).anyMatch(source -> source.prunedPosition >= position)) {
            restorer.requestLaterState(position, "the source cluster has pruned position=" + position);
        }
    }

    private void stopStreams() {
        for (Source source : sources) {
            source.stopStream();
        }
        currentSource = null;
    }

    private void stopStream(Source source) {
        source.stopStream();
        if (source.equals(currentSource)) {
            currentSource = null;
        }
    }

    private void receiveEntries(Source source, Frame frame, boolean isPruned) {
        int length = frame.getDataLength(Integer.BYTES);
        if (length > 0) {
            for (Source other : sources) {
                if (!other.equals(source)) {
                    other.stopStream();
                }
            }
            currentSource = source;
            source.stream.addEntries(frame.getBuffer(), frame.getDataOffset(Integer.BYTES), length);
            rotation.recordProgress();
            lastProgressNs = clock.nanoTime();
        }
        if (isPruned) {
            source.prunedPosition = source.stream.getNextPosition();
            stopStream(source);
        }
    }

    /** Returns how far this operator's executed log time may be behind blue's; -1 if that is unknown. */
    public long getLagMs() {
        long knownLagMs = getKnownLagMs();
        return knownLagMs < 0 || adopter != null
                ? knownLagMs
                : knownLagMs + TimeUnit.NANOSECONDS.toMillis(health.getUnobservedNs(clock.nanoTime()));
    }

    /** The same, as far as blue has reported its verified log time. */
    private long getKnownLagMs() {
        if (sourceTimeMs == 0 || !replica.isLoaded()) {
            return -1;
        }
        return adopter != null
                ? 0
                : Math.max(0, sourceTimeMs - hasher.getEngineStatus().getTimeMs());
    }

    /** For the status: ignores shards that were reached a moment ago, as on a busy machine. */
    public int getMissingShardCount() {
        return clock.nanoTime() - lastFullReachNs > REACH_REPORT_DELAY_NS ? reporter.getMissingShardCount() : 0;
    }

    /** Returns whether this operator must send no output hash, so that only those that never diverged verify SEAL. */
    public boolean isWithholdingHashes() {
        ClusterState state = replica.getSubmittedState();
        return health.hasDiverged()
                && state.getGeneration() < spec.getGeneration()
                && state.getPhase() == HandoffPhase.SEALED;
    }

    public boolean hasReproducedDigest() {
        return reporter.hasReproducedDigest();
    }

    @Override
    public void onOpened(int operatorId, Link link) {}

    @Override
    public void onFrame(int operatorId, Frame frame) {
        Source source = sources[operatorId];
        switch (frame.getTemplateId()) {
            case SourceStatusDecoder.TEMPLATE_ID -> {
                SourceStatusDecoder status = frame.decode(statusDecoder);
                if (MessageVersions.isOldRelease(status.actingVersion())) {
                    throw new MalformedFrameException("the old cluster" + MessageVersions.OLD_RELEASE_REFUSAL);
                }
                source.verifiedPosition = status.verifiedPosition();
                source.isLeader = status.isLeader() == Flag.YES;
                if (status.isAccepting() == Flag.YES) {
                    sourceActiveUntilNs = clock.nanoTime() + SOURCE_STATUS_LIFETIME_NS;
                    health.recordSourceRulesVersion(status.rulesVersion());
                }
                if (source.isLeader) {
                    reporter.setSourceShardCount(status.reachedShardCount());
                    health.recordSourceTime(status.clusterTimeMs());
                }
                sourceTimeMs = Math.max(sourceTimeMs, status.verifiedTimeMs());
                health.recordSourcePosition(getHighestSourcePosition(), clock.nanoTime());
                applyArchiveStatus(status);
                if (status.noticeIndex() > 0) {
                    commitReceiver.relayCommitNotice(status.noticeTerm(), status.noticeIndex());
                }
            }
            case ExportedEntriesDecoder.TEMPLATE_ID -> {
                ExportedEntriesDecoder entries = frame.decode(entriesDecoder);
                if (source.isRequested && entries.streamId() == source.stream.getStreamId()) {
                    receiveEntries(source, frame, entries.isPruned() == Flag.YES);
                }
            }
            default -> throw frame.createUnexpectedError();
        }
    }

    /** An archive may learn of this cluster only from its announcement. */
    private void applyArchiveStatus(SourceStatusDecoder status) {
        archivePin.mergeWatermark(WatermarkFields.decodeWatermark(status));
    }

    @Override
    public void onClosed(int operatorId) {
        sources[operatorId].verifiedPosition = 0;
        stopStream(sources[operatorId]);
    }
}
