package com.lucerna.exchange.operator.snapshot;

import com.lucerna.exchange.checkpoint.AbortCertificate;
import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Posts queued certificates and learns registered ones, with one {@link RegistryRound} in flight at a time. */
final class RegistryPublisher {
    private static final Logger LOGGER = LoggerFactory.getLogger(RegistryPublisher.class);
    private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);
    /** Longer, because each repost uploads the leaves again. */
    private static final long REFUSAL_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

    private final SnapshotContext context;
    private final SnapshotStore store;
    private final Certifier certifier;
    /** Used only by the round in flight, on the executor's thread. */
    private final SnapshotFiles roundFiles;

    private final Set<Long> postedAbortIds = new TreeSet<>();
    private @Nullable CompletableFuture<RegistryRound> pendingRound;
    private @Nullable Checkpoint latestRegistered;
    private List<AbortCertificate> aborts = List.of();
    private long attemptedEpoch;
    private long nextRoundNs;
    private String lastProblem = "";

    RegistryPublisher(SnapshotContext context, SnapshotStore store, Certifier certifier) {
        this.context = context;
        this.store = store;
        this.certifier = certifier;
        roundFiles = new SnapshotFiles(
                context.volume(), new BlockIo(context.settings().ioBlockKib()));
        nextRoundNs = context.clock().nanoTime();
    }

    long getRegisteredEpoch() {
        return latestRegistered == null ? 0 : latestRegistered.epoch();
    }

    boolean isLatestRegistered(Checkpoint checkpoint) {
        return checkpoint.equals(latestRegistered);
    }

    /** Brings the next round forward if there is a certificate that no round has tried. */
    void updateQueue() {
        List<AbortCertificate> currentAborts = certifier.collectAbortCertificates(postedAbortIds);
        List<CheckpointCertificate> queue = store.getQueuedCertificates();
        if (currentAborts.size() > aborts.size()
                || (!queue.isEmpty() && queue.getLast().checkpoint().epoch() > attemptedEpoch)) {
            nextRoundNs = context.clock().nanoTime();
        }
        aborts = currentAborts;
    }

    /** Starts or finishes a round, and returns whether one finished. */
    boolean advanceRound() {
        if (pendingRound == null && context.clock().nanoTime() >= nextRoundNs) {
            pendingRound = startRound();
        }
        if (pendingRound == null || !pendingRound.isDone()) {
            return false;
        }
        RegistryRound round = pendingRound.join();
        pendingRound = null;
        nextRoundNs =
                context.clock().nanoTime() + (round.getRefusals().isEmpty() ? POLL_INTERVAL_NS : REFUSAL_INTERVAL_NS);
        postedAbortIds.addAll(round.getPostedAbortIds());
        reportProblem(Objects.requireNonNullElse(round.getFailure(), String.join("; ", round.getRefusals())));
        round.getRegisteredCertificates().forEach(this::acceptRegistered);
        return true;
    }

    private CompletableFuture<RegistryRound> startRound() {
        List<CheckpointCertificate> queue = store.getQueuedCertificates();
        if (!queue.isEmpty()) {
            attemptedEpoch = queue.getLast().checkpoint().epoch();
        }
        List<Long> uncertifiedEpochs = store.getManifests().stream()
                .map(SnapshotManifest::getEpoch)
                .filter(epoch -> !store.hasCertificate(epoch))
                .toList();
        var round = new RegistryRound(context.registry(), roundFiles, aborts, queue, uncertifiedEpochs);
        return CompletableFuture.runAsync(round, context.registryExecutor()).thenApply(_ -> round);
    }

    /** The registry holds one checkpoint for each epoch, so its certificate overrides any other. */
    private void acceptRegistered(CheckpointCertificate certificate) {
        Checkpoint checkpoint = certificate.checkpoint();
        if (!checkpoint.exchangeId().equals(context.exchangeId())) {
            reportProblem("the registry serves exchangeId=" + checkpoint.exchangeId());
            return;
        }
        store.addCertificate(certificate);
        store.dequeueCheckpoint(checkpoint.epoch());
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
