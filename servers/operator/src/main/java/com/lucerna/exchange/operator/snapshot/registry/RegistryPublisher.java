package com.lucerna.exchange.operator.snapshot.registry;

import com.lucerna.exchange.checkpoint.AbortCertificate;
import com.lucerna.exchange.checkpoint.BalanceTree;
import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.operator.snapshot.certification.Certifier;
import com.lucerna.exchange.operator.snapshot.store.SnapshotStore;
import com.lucerna.exchange.replication.snapshot.SnapshotFiles;
import com.lucerna.exchange.replication.snapshot.SnapshotManifest;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Posts queued certificates and learns registered ones, with one {@link RegistryRound} in flight at a time. */
public final class RegistryPublisher {
    private static final Logger LOGGER = LoggerFactory.getLogger(RegistryPublisher.class);
    private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);
    /** Longer, because each repost uploads the leaves again. */
    private static final long REFUSAL_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

    /** A registry that returns to a backup has forgotten the aborts since, and refuses checkpoints until it has them again. */
    private static final long ABORT_REPOST_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

    private final RegistryAccess access;
    private final NanoClock clock;
    private final SnapshotStore store;
    private final Certifier certifier;
    private final CheckpointAuditor auditor;
    /** Used only by the round in flight, on the executor's thread. */
    private final SnapshotFiles roundFiles;

    private final Set<Long> postedAbortIds = new TreeSet<>();
    private @Nullable CompletableFuture<RegistryRound> pendingRound;
    private @Nullable Checkpoint latestRegistered;

    /** The round in flight may use the former, which then belongs to its thread. */
    private @Nullable BalanceUpload roundBalances;

    private @Nullable BalanceUpload newBalances;

    private List<AbortCertificate> aborts = List.of();
    private volatile long registrablePosition;
    private long attemptedEpoch;
    private long nextRoundNs;
    private long nextAbortRepostNs;
    private String lastProblem = "";

    public RegistryPublisher(
            RegistryAccess access,
            NanoClock clock,
            SnapshotStore store,
            Certifier certifier,
            CheckpointAuditor auditor) {
        this.access = access;
        this.clock = clock;
        this.store = store;
        this.certifier = certifier;
        this.auditor = auditor;
        roundFiles = store.openFiles();
        nextRoundNs = clock.nanoTime();
        nextAbortRepostNs = nextRoundNs;
    }

    public long getRegisteredEpoch() {
        return latestRegistered == null ? 0 : latestRegistered.epoch();
    }

    public boolean isLatestRegistered(Checkpoint checkpoint) {
        return checkpoint.equals(latestRegistered);
    }

    /** Any thread may call it. */
    public void setRegistrablePosition(long position) {
        registrablePosition = position;
    }

    /** Keeps the balances of a saved snapshot until the registry has them, or until those of the next arrive. */
    public void addBalances(SnapshotManifest manifest, BalanceTree balances) {
        newBalances = new BalanceUpload(manifest.getEpoch(), balances);
    }

    /** Brings the next round forward if there is a certificate that no round has tried. */
    public void updateQueue() {
        if (clock.nanoTime() >= nextAbortRepostNs) {
            postedAbortIds.clear();
            nextAbortRepostNs = clock.nanoTime() + ABORT_REPOST_INTERVAL_NS;
        }
        List<AbortCertificate> currentAborts = certifier.collectAbortCertificates(postedAbortIds);
        List<CheckpointCertificate> queue = listPostableCertificates();
        if (currentAborts.size() > aborts.size()
                || (!queue.isEmpty() && queue.getLast().checkpoint().epoch() > attemptedEpoch)) {
            nextRoundNs = clock.nanoTime();
        }
        aborts = currentAborts;
    }

    /** Starts or finishes a round, and returns whether one finished. */
    public boolean advanceRound() {
        if (pendingRound == null && clock.nanoTime() >= nextRoundNs) {
            pendingRound = startRound();
        }
        if (pendingRound == null || !pendingRound.isDone()) {
            return false;
        }
        RegistryRound round = pendingRound.join();
        pendingRound = null;
        nextRoundNs = clock.nanoTime() + (round.getRefusals().isEmpty() ? POLL_INTERVAL_NS : REFUSAL_INTERVAL_NS);
        if (roundBalances != null && roundBalances.pollAdvance()) {
            nextRoundNs = clock.nanoTime();
        } else if (roundBalances != null && roundBalances.isComplete()) {
            roundBalances = null;
        }
        postedAbortIds.addAll(round.getPostedAbortIds());
        round.getDamagedLeavesEpochs()
                .forEach(epoch -> store.reportDamage(
                        SnapshotFiles.getBaseName(epoch) + SnapshotFiles.LEAVES, "its checksum fails"));
        reportProblem(Objects.requireNonNullElse(round.getFailure(), String.join("; ", round.getRefusals())));
        Stream.concat(round.getListedCertificates().stream(), round.getRegisteredCertificates().stream())
                .map(CheckpointCertificate::checkpoint)
                .forEach(auditor::addRegisteredCheckpoint);
        round.getRegisteredCertificates().forEach(this::acceptRegistered);
        return true;
    }

    /** An operator that missed a restore holds certificates of the lost history, and connects to no majority. */
    private List<CheckpointCertificate> listPostableCertificates() {
        return certifier.isMajorityConnected()
                ? store.getQueuedCertificates().stream()
                        .filter(certificate -> certificate.checkpoint().inputPosition() <= registrablePosition)
                        .toList()
                : List.of();
    }

    private CompletableFuture<RegistryRound> startRound() {
        List<CheckpointCertificate> queue = listPostableCertificates();
        if (!queue.isEmpty()) {
            attemptedEpoch = queue.getLast().checkpoint().epoch();
        }
        List<Long> uncertifiedEpochs = store.getManifests().stream()
                .map(SnapshotManifest::getEpoch)
                .filter(epoch -> !store.hasCertificate(epoch))
                .toList();
        if (newBalances != null) {
            roundBalances = newBalances;
            newBalances = null;
        }
        var round = new RegistryRound(
                access.registry(),
                roundFiles,
                aborts,
                queue,
                uncertifiedEpochs,
                auditor.findFirstUnregisteredEpoch(),
                roundBalances);
        return CompletableFuture.runAsync(round, access.executor()).thenApply(_ -> round);
    }

    /** The registry holds one checkpoint for each epoch, so its certificate overrides any other. */
    private void acceptRegistered(CheckpointCertificate certificate) {
        Checkpoint checkpoint = certificate.checkpoint();
        if (!checkpoint.exchangeId().equals(store.getLineage().exchangeId())) {
            reportProblem("the registry serves exchangeId=" + checkpoint.exchangeId());
            return;
        }
        store.addCertificate(certificate);
        if (checkpoint.epoch() >= getRegisteredEpoch()) {
            store.dequeueLatestCheckpoint(checkpoint.epoch());
        } else {
            store.dequeueCheckpoint(checkpoint.epoch());
        }
        if (checkpoint.epoch() > getRegisteredEpoch()) {
            latestRegistered = checkpoint;
            LOGGER.info("checkpoint registered: epoch={}", checkpoint.epoch());
        }
    }

    private void reportProblem(String problem) {
        if (!problem.isEmpty() && !problem.equals(lastProblem)) {
            LOGGER.warn("certificates stay queued: {}", problem);
        }
        lastProblem = problem;
    }
}
