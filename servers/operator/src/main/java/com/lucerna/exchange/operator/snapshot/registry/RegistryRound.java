package com.lucerna.exchange.operator.snapshot.registry;

import com.lucerna.exchange.checkpoint.AbortCertificate;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.WithdrawalLeaves;
import com.lucerna.exchange.replication.snapshot.LeavesReader;
import com.lucerna.exchange.replication.snapshot.SnapshotFiles;
import com.lucerna.exchange.settlement.CheckpointSubmission;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import com.lucerna.exchange.volume.VolumeFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One pass of blocking registry calls. It runs on the registry executor; the agent reads the results afterwards. */
final class RegistryRound implements Runnable {
    /** 3 MiB of leaves. */
    private static final int MAX_PAGES_PER_REQUEST = 64;

    private final Registry registry;
    private final SnapshotFiles files;
    private final List<AbortCertificate> aborts;
    private final List<CheckpointCertificate> queuedCertificates;
    private final List<Long> uncertifiedEpochs;
    private final OptionalLong firstListedEpoch;
    private final @Nullable BalanceUpload balances;

    private final List<CheckpointCertificate> registeredCertificates = new ArrayList<>();
    private final List<CheckpointCertificate> listedCertificates = new ArrayList<>();
    private final List<Long> postedAbortIds = new ArrayList<>();
    private final List<Long> damagedLeavesEpochs = new ArrayList<>();
    private final List<String> refusals = new ArrayList<>();
    private @Nullable String failure;

    RegistryRound(
            Registry registry,
            SnapshotFiles files,
            List<AbortCertificate> aborts,
            List<CheckpointCertificate> queuedCertificates,
            List<Long> uncertifiedEpochs,
            OptionalLong firstListedEpoch,
            @Nullable BalanceUpload balances) {
        this.balances = balances;
        this.registry = registry;
        this.files = files;
        this.aborts = aborts;
        this.queuedCertificates = queuedCertificates;
        this.uncertifiedEpochs = uncertifiedEpochs;
        this.firstListedEpoch = firstListedEpoch;
    }

    @Override
    public void run() {
        try {
            // An abort goes first, because it lifts the refusal of the checkpoints that followed it.
            aborts.forEach(this::postAbort);
            queuedCertificates.forEach(this::postCheckpoint);
            uncertifiedEpochs.forEach(epoch -> registry.findCheckpoint(epoch).ifPresent(registeredCertificates::add));
            registry.findLatestCheckpoint().ifPresent(latest -> {
                registeredCertificates.add(latest);
                returnLostLeaves(latest);
            });
            firstListedEpoch.ifPresent(epoch -> listedCertificates.addAll(
                    registry.getCheckpoints(epoch - 1, CheckpointAuditor.MAX_HISTORY_LENGTH)));
            if (balances != null && !registeredCertificates.isEmpty()) {
                balances.sendPart(
                        registry, registeredCertificates.getLast().checkpoint().epoch());
            }
        } catch (RuntimeException e) {
            // Every operator makes the same calls, so no answer of the registry may stop the process.
            failure = e.toString();
        }
    }

    List<CheckpointCertificate> getRegisteredCertificates() {
        return registeredCertificates;
    }

    /** Returns the registered checkpoints from {@code firstListedEpoch} on. */
    List<CheckpointCertificate> getListedCertificates() {
        return listedCertificates;
    }

    List<Long> getPostedAbortIds() {
        return postedAbortIds;
    }

    List<Long> getDamagedLeavesEpochs() {
        return damagedLeavesEpochs;
    }

    List<String> getRefusals() {
        return refusals;
    }

    /** Returns why the round ended early, or null if it did not. */
    @Nullable
    String getFailure() {
        return failure;
    }

    private void postAbort(AbortCertificate certificate) {
        try {
            registry.postAbort(certificate);
            postedAbortIds.add(certificate.abort().announcementId());
        } catch (RegistryRefusalException e) {
            if (e.getCode() == RefusalCode.UNKNOWN_ANNOUNCEMENT) {
                // The registry has lost the announcement too. A later repost voids one that reuses its id.
                postedAbortIds.add(certificate.abort().announcementId());
            } else {
                refusals.add("announcementId=" + certificate.abort().announcementId() + ": " + e.getMessage());
            }
        }
    }

    private void postCheckpoint(CheckpointCertificate certificate) {
        long epoch = certificate.checkpoint().epoch();
        Optional<CheckpointCertificate> registered = registry.findCheckpoint(epoch);
        if (registered.isPresent()) {
            registeredCertificates.add(registered.get());
            return;
        }
        try (VolumeFile file = files.openLeaves(epoch)) {
            LeavesReader.openReader(file)
                    .ifPresentOrElse(reader -> uploadLeaves(certificate, reader), () -> reportDamagedLeaves(epoch));
        } catch (RegistryRefusalException e) {
            refusals.add("epoch=" + epoch + ": " + e.getMessage());
        }
    }

    /** A checkpoint that returns with an operator's copy of the journal lacks its leaves, so no claim could get a proof. */
    private void returnLostLeaves(CheckpointCertificate latest) {
        try {
            var _ = registry.findWithdrawalProof(0);
        } catch (RegistryUnavailableException e) {
            if (!String.valueOf(e.getMessage()).contains(RegistryUnavailableException.LOST_LEAVES)) {
                throw e;
            }
            files.openRegisteredLeaves().ifPresent(file -> {
                try (file) {
                    LeavesReader.openReader(file)
                            .filter(reader -> reader.getPages()
                                    .computeRoot()
                                    .equals(latest.checkpoint().withdrawalRoot()))
                            .ifPresent(reader -> uploadLeaves(latest, reader));
                }
            });
        }
    }

    /** Sends the pages that the registry asks for, which omit the unchanged ones and those that another operator has sent. */
    private void uploadLeaves(CheckpointCertificate certificate, LeavesReader reader) {
        long epoch = certificate.checkpoint().epoch();
        boolean hasParts = reader.getPages().hashes().size() > MAX_PAGES_PER_REQUEST;
        for (int pageIndex = 0; ; ) {
            Optional<WithdrawalLeaves> leaves = reader.readPages(pageIndex, MAX_PAGES_PER_REQUEST);
            if (leaves.isEmpty()) {
                reportDamagedLeaves(epoch);
                return;
            }
            OptionalInt nextPageIndex = registry.postCheckpoint(new CheckpointSubmission(
                    certificate,
                    leaves.get(),
                    hasParts ? new CheckpointSubmission.Part(reader.getPages(), pageIndex) : null));
            if (nextPageIndex.isEmpty()) {
                registeredCertificates.add(certificate);
                return;
            }
            if (nextPageIndex.getAsInt() <= pageIndex) {
                refusals.add("epoch=" + epoch + ": the registry has discarded the pages before pageIndex=" + pageIndex);
                return;
            }
            pageIndex = nextPageIndex.getAsInt();
        }
    }

    private void reportDamagedLeaves(long epoch) {
        damagedLeavesEpochs.add(epoch);
        refusals.add("epoch=" + epoch + ": the leaves file is damaged, so another operator must post it");
    }
}
