package com.lucerna.exchange.operator.snapshot;

import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.ClusterDescription;
import com.lucerna.exchange.checkpoint.ClusterMember;
import com.lucerna.exchange.operator.service.OutputMark;
import com.lucerna.exchange.operator.service.RestoreRequest;
import com.lucerna.exchange.operator.service.SnapshotService;
import com.lucerna.exchange.operator.service.SnapshotStatus;
import com.lucerna.exchange.operator.settings.SnapshotSettings;
import com.lucerna.exchange.operator.snapshot.certification.Certifier;
import com.lucerna.exchange.operator.snapshot.certification.MemberKey;
import com.lucerna.exchange.operator.snapshot.peer.SnapshotPeer;
import com.lucerna.exchange.operator.snapshot.registry.CheckpointAuditor;
import com.lucerna.exchange.operator.snapshot.registry.RegistryAccess;
import com.lucerna.exchange.operator.snapshot.registry.RegistryPublisher;
import com.lucerna.exchange.operator.snapshot.restore.SnapshotPreload;
import com.lucerna.exchange.operator.snapshot.restore.SnapshotRestorer;
import com.lucerna.exchange.operator.snapshot.save.SnapshotSaver;
import com.lucerna.exchange.operator.snapshot.save.SnapshotServer;
import com.lucerna.exchange.operator.snapshot.store.ClusterLineage;
import com.lucerna.exchange.operator.snapshot.store.OutputMarkFile;
import com.lucerna.exchange.operator.snapshot.store.SnapshotStore;
import com.lucerna.exchange.operator.snapshot.store.SuccessorMarker;
import com.lucerna.exchange.operator.snapshot.store.VolumeHealth;
import com.lucerna.exchange.replication.snapshot.FrozenEpoch;
import com.lucerna.exchange.replication.snapshot.RestoredEpoch;
import com.lucerna.exchange.replication.snapshot.SnapshotFrame;
import com.lucerna.exchange.replication.snapshot.SnapshotManifest;
import com.lucerna.exchange.telemetry.Counter;
import com.lucerna.exchange.telemetry.Metrics;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.Network;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.ManyToOneConcurrentArrayQueue;
import org.agrona.concurrent.NanoClock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link SnapshotService} of one operator. It blocks on its volume, so it needs a thread of its own; nothing on the
 * order path waits for it. An I/O error costs one snapshot or one retry, and does not stop the operator.
 */
public final class SnapshotAgent implements Agent, SnapshotService {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotAgent.class);
    private static final int COMMAND_CAPACITY = 256;
    private static final long UPDATE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

    /** After this time without a sync, the next request is unlikely to meet a snapshot's write. */
    private static final long MIN_LOG_IDLE_NS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final long NOT_IDLE = Long.MAX_VALUE;

    private final Network network;
    private final SnapshotCallbacks callbacks;
    private final NanoClock clock;
    private final ManyToOneConcurrentArrayQueue<Runnable> commands =
            new ManyToOneConcurrentArrayQueue<>(COMMAND_CAPACITY);
    private final List<SnapshotPeer> peers = new ArrayList<>();
    private final SnapshotStore store;
    private final ClusterLineage lineage;
    private final SuccessorMarker successor;
    private final OutputMarkFile outputMarkFile;
    private final SnapshotServer server;
    private final VolumeHealth volumeHealth;
    private final Certifier certifier;
    private final CheckpointAuditor auditor;
    private final RegistryPublisher publisher;
    private final SnapshotSaver saver;
    private final SnapshotRestorer restorer;
    private final Counter ioErrorCount;
    private final AtomicLong signablePosition = new AtomicLong();
    private final AtomicLong endedEpoch = new AtomicLong();
    private volatile boolean isLogFull;
    private volatile boolean isLagging;
    private final AtomicLong logIdleSinceNs = new AtomicLong(NOT_IDLE);
    private final AtomicBoolean isSaveUrgent = new AtomicBoolean();
    private volatile SnapshotStatus status = SnapshotStatus.EMPTY;
    private volatile boolean isClosed;
    /** Used by the consensus agent's thread alone. */
    private long lastAbortId;

    private long prunableIndex;
    private long nextUpdateNs;
    private boolean isUpdateNeeded = true;

    /** Listens on the snapshot port of {@code network}, which this agent alone uses. */
    public SnapshotAgent(
            SnapshotStore store,
            MemberKey key,
            Network network,
            RegistryAccess registry,
            SnapshotCallbacks callbacks,
            SnapshotSettings settings,
            NanoClock clock,
            Metrics metrics) {
        this.store = store;
        lineage = store.getLineage();
        this.network = network;
        this.callbacks = callbacks;
        this.clock = clock;
        successor = new SuccessorMarker(store.getVolume(), store.openFiles());
        outputMarkFile = new OutputMarkFile(store.getVolume(), clock);
        certifier = new Certifier(key, store, peers);
        volumeHealth = new VolumeHealth(store.getVolume());
        auditor = new CheckpointAuditor(lineage.cluster().generation(), clock, metrics);
        publisher = new RegistryPublisher(registry, clock, store, certifier, auditor);
        saver = new SnapshotSaver(clock, settings, metrics, store, certifier, publisher::addBalances);
        server = new SnapshotServer(clock, settings, metrics, store, saver);
        restorer = new SnapshotRestorer(clock, settings, callbacks.restorerFactory(), store, peers, publisher);
        ioErrorCount = metrics.createCounter("snapshot_io_errors", "I/O errors on the snapshot volume");
        for (ClusterMember member : lineage.cluster().members()) {
            if (member.id() == key.operatorId()) {
                network.listen(new InetSocketAddress(member.host(), member.snapshotPort()), LinkKind.INTERNAL, server);
            } else {
                addPeer(lineage.cluster(), member);
            }
        }
        ClusterDescription source = lineage.sourceCluster();
        if (source != null) {
            source.members().forEach(member -> addPeer(source, member));
        }
    }

    /** Takes ownership of {@code preload}. Call it before the agent runs. */
    public void setPreload(SnapshotPreload preload) {
        restorer.setPreload(preload);
    }

    @Override
    public void saveSnapshot(FrozenEpoch epoch) {
        if (!offerCommand(() -> startSave(epoch))) {
            LOGGER.warn(
                    "skipping the snapshot of epoch={}: the snapshot agent is not running",
                    epoch.cluster().getEndedEpoch());
            epoch.engine().close();
        }
    }

    @Override
    public void expediteSave() {
        isSaveUrgent.set(true);
    }

    @Override
    public void setAwaitedPosition(long minPosition) {
        restorer.setAwaitedPosition(minPosition);
    }

    @Override
    public void setSignablePosition(long position) {
        signablePosition.setRelease(position);
    }

    @Override
    public void setRegistrablePosition(long position) {
        publisher.setRegistrablePosition(position);
    }

    @Override
    public void setEndedEpoch(long epoch) {
        endedEpoch.setRelease(epoch);
    }

    @Override
    public void setLogBusy(boolean isBusy, long nowNs) {
        if (isBusy != (logIdleSinceNs.getPlain() == NOT_IDLE)) {
            logIdleSinceNs.setRelease(isBusy ? NOT_IDLE : nowNs);
        }
    }

    @Override
    public void setLogFull(boolean isFull) {
        isLogFull = isFull;
    }

    @Override
    public void setLagging(boolean isNowLagging) {
        isLagging = isNowLagging;
    }

    @Override
    public CompletableFuture<Optional<RestoredEpoch>> restoreSnapshot(RestoreRequest request) {
        var result = new CompletableFuture<Optional<RestoredEpoch>>();
        if (!offerCommand(() -> startRestore(request, result))) {
            result.completeExceptionally(new IllegalStateException("the snapshot agent is not running"));
        }
        return result;
    }

    @Override
    public void certifyAbort(long announcementId) {
        if (announcementId != lastAbortId && offerCommand(() -> certifier.signAbort(announcementId))) {
            lastAbortId = announcementId;
        }
    }

    @Override
    public void saveSuccessor(int generation) {
        successor.setGeneration(generation);
        callbacks.wakeAgent().run();
    }

    @Override
    public OutputMark getOutputMark() {
        return outputMarkFile.getMark();
    }

    @Override
    public void saveOutputMark(OutputMark mark) {
        outputMarkFile.setMark(mark);
        callbacks.wakeAgent().run();
    }

    @Override
    public void saveEvidence(String name, String text) {
        if (!offerCommand(() -> store.saveEvidence(name, text))) {
            LOGGER.warn("cannot save evidence name={}: {}", name, text);
        }
    }

    @Override
    public SnapshotStatus getStatus() {
        return status;
    }

    @Override
    public int getMinorityVoteCount() {
        return certifier.getMinorityVoteCount();
    }

    @Override
    public boolean hasDivergenceEvidence() {
        return volumeHealth.hasDivergenceEvidence();
    }

    @Override
    public boolean canSaveSnapshot() {
        return volumeHealth.canSaveSnapshot();
    }

    @Override
    public boolean isVolumeFailing() {
        return volumeHealth.findAlarm().isPresent();
    }

    @Override
    public List<String> listCheckpointAlarms() {
        return Stream.concat(auditor.listAlarms().stream(), volumeHealth.findAlarm().stream())
                .toList();
    }

    @Override
    public int doWork() {
        int workCount = network.poll();
        try {
            outputMarkFile.saveIfDue();
            workCount += runNextCommand() + advanceSave() + advanceRestore() + server.doWork();
            isUpdateNeeded |= publisher.advanceRound();
            maintainLinks();
            if (isUpdateNeeded
                    || clock.nanoTime() >= nextUpdateNs
                    || signablePosition.getAcquire() >= certifier.getNextSignablePosition()) {
                updateCheckpoints();
            }
        } catch (UncheckedIOException e) {
            ioErrorCount.add(1);
            volumeHealth.recordIoError(status, e);
            LOGGER.error("I/O error on the snapshot volume: {}", e.toString());
        }
        return workCount;
    }

    @Override
    public void onClose() {
        isClosed = true;
        for (Runnable command = commands.poll(); command != null; command = commands.poll()) {
            try {
                command.run();
            } catch (UncheckedIOException e) {
                LOGGER.warn("I/O error on the snapshot volume while closing: {}", e.toString());
            }
        }
        saver.abandonSave();
        restorer.abandonRestore();
        outputMarkFile.close();
    }

    @Override
    public String roleName() {
        return "snapshot";
    }

    private void addPeer(ClusterDescription cluster, ClusterMember member) {
        boolean isInOwnCluster = cluster.generation() == lineage.cluster().generation();
        peers.add(new SnapshotPeer(
                network, clock, isInOwnCluster, cluster.generation(), member, new SnapshotPeer.Listener() {
                    @Override
                    public void onSummaryChange() {
                        isUpdateNeeded = true;
                    }

                    @Override
                    public void onReply(
                            SnapshotPeer peer, SnapshotFrame frame, DirectBuffer buffer, int offset, int length) {
                        restorer.receiveReply(peer, frame, buffer, offset, length);
                    }
                }));
    }

    private boolean offerCommand(Runnable command) {
        boolean isAccepted = !isClosed && commands.offer(command);
        callbacks.wakeAgent().run();
        return isAccepted;
    }

    private int runNextCommand() {
        Runnable command = commands.poll();
        if (command == null) {
            return 0;
        }
        isUpdateNeeded = true;
        command.run();
        return 1;
    }

    /** A view that arrives during a restore is of the engine that the restore replaces. */
    private void startSave(FrozenEpoch epoch) {
        if (isClosed || restorer.isRestoring()) {
            epoch.engine().close();
        } else {
            auditor.addEpochEnd(epoch.cluster());
            saver.startSave(epoch);
        }
    }

    private void startRestore(RestoreRequest request, CompletableFuture<Optional<RestoredEpoch>> result) {
        saver.abandonSave();
        certifier.forgetComputedCheckpoints();
        auditor.forgetUnverifiedEpochs();
        var _ = result.thenAccept(restored -> restored.map(RestoredEpoch::cluster)
                .ifPresent(state -> offerCommand(() -> auditor.addEpochEnd(state))));
        publishStatus();
        restorer.startRestore(request, result);
    }

    private int advanceSave() {
        if (isSaveUrgent.getAndSet(false)) {
            saver.expediteSave();
        }
        if (!saver.isBlockDue()) {
            return 0;
        }
        saver.saveNextBlock(logIdleSinceNs.getAcquire() <= clock.nanoTime() - MIN_LOG_IDLE_NS);
        isUpdateNeeded |= !saver.isSaving();
        return 1;
    }

    /** Waits for a pending update, so that a snapshot is chosen with the certificates of the latest summaries. */
    private int advanceRestore() {
        if (isUpdateNeeded) {
            return 0;
        }
        int workCount = restorer.doWork();
        isUpdateNeeded |= workCount > 0 && !restorer.isRestoring();
        return workCount;
    }

    private void maintainLinks() {
        for (int index = 0; index < peers.size(); index++) {
            peers.get(index).maintainLink();
        }
    }

    private void updateCheckpoints() {
        isUpdateNeeded = false;
        nextUpdateNs = clock.nanoTime() + UPDATE_INTERVAL_NS;
        try {
            // Deleting comes first so that it can free the space that a certificate needs.
            Set<Long> pinnedEpochs = new TreeSet<>(server.getPinnedEpochs());
            restorer.findLoadingEpoch().ifPresent(pinnedEpochs::add);
            findStandbyEpoch().ifPresent(pinnedEpochs::add);
            store.deleteObsoleteFiles(pinnedEpochs);
            successor.saveIfChanged();
            certifier.updateVotes(signablePosition.getAcquire());
            publisher.updateQueue();
            updatePrunableIndex();
            disconnectRetiredSource();
        } finally {
            auditor.updateAlarms(
                    certifier,
                    signablePosition.getAcquire(),
                    endedEpoch.getAcquire(),
                    restorer.isRestoring() || isLogFull,
                    isLagging);
            server.publishSummary(certifier.createSummary(saver.listPartialSnapshots()));
            publishStatus();
        }
        volumeHealth.updateHealth(status);
    }

    /** A new cluster loads only the registered snapshot, so it needs that one and its log while the registry lags. */
    private OptionalLong findStandbyEpoch() {
        return !server.hasStandbyClient() || callbacks.isLogSpaceLow().getAsBoolean()
                ? OptionalLong.empty()
                : store.getManifests().stream()
                        .filter(manifest -> store.isCertified(manifest.getCheckpoint()))
                        .mapToLong(SnapshotManifest::getEpoch)
                        .filter(epoch -> epoch >= publisher.getRegisteredEpoch())
                        .min();
    }

    private void updatePrunableIndex() {
        // A registry that registers nothing may have lost deposits, which only the log can restore.
        long maxEpoch = findStandbyEpoch()
                .orElse(callbacks.isLogSpaceLow().getAsBoolean() ? Long.MAX_VALUE : publisher.getRegisteredEpoch());
        store.getManifests().stream()
                .filter(manifest ->
                        store.isCertified(manifest.getCheckpoint()) && isHeldByMajority(manifest.getCheckpoint()))
                .skip(callbacks.isLogSpaceLow().getAsBoolean() ? 0 : 1)
                .filter(manifest -> manifest.getEpoch() <= maxEpoch)
                .findFirst()
                .ifPresent(manifest -> prunableIndex = Math.max(
                        prunableIndex, lineage.getLogIndex(manifest.header().address())));
    }

    private boolean isHeldByMajority(Checkpoint checkpoint) {
        long peerCount = peers.stream()
                .filter(peer -> peer.isInOwnCluster() && peer.getSummary().hasSnapshot(checkpoint))
                .count();
        return peerCount + 1 >= lineage.cluster().getMajorityCount();
    }

    /** Once this cluster has signed a checkpoint, it needs nothing from the cluster that it replaced. */
    private void disconnectRetiredSource() {
        if (store.findLatestCertified()
                .filter(latest -> latest.generation() >= lineage.cluster().generation())
                .isPresent()) {
            peers.stream().filter(peer -> !peer.isInOwnCluster()).forEach(SnapshotPeer::closeLink);
            peers.removeIf(peer -> !peer.isInOwnCluster());
        }
    }

    private void publishStatus() {
        Optional<SnapshotManifest> newest = store.getManifests().stream().findFirst();
        status = new SnapshotStatus(
                newest.map(SnapshotManifest::getEpoch).orElse(0L),
                certifier.getSignedEpoch(),
                store.findLatestCertified().map(Checkpoint::epoch).orElse(0L),
                publisher.getRegisteredEpoch(),
                certifier.getReproducedEpoch(),
                certifier.getOutvotedEpoch(),
                prunableIndex,
                saver.getLastDurationMs(),
                newest.map(SnapshotManifest::getFileBytes).orElse(0L),
                store.findLatestCertified().map(Checkpoint::inputPosition).orElse(0L),
                restorer.getLoadingPosition(),
                successor.getGeneration(),
                saver.isSaving(),
                store.listDamagedFiles());
    }
}
