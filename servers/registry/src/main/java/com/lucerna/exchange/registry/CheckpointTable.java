package com.lucerna.exchange.registry;

import static com.lucerna.exchange.registry.RequestChecks.checkRange;

import com.lucerna.exchange.checkpoint.CanonicalReader;
import com.lucerna.exchange.checkpoint.CanonicalWriter;
import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.checkpoint.LeafPages;
import com.lucerna.exchange.checkpoint.WithdrawalLeaf;
import com.lucerna.exchange.checkpoint.WithdrawalProof;
import com.lucerna.exchange.checkpoint.WithdrawalTree;
import com.lucerna.exchange.registry.journal.JournaledTables;
import com.lucerna.exchange.settlement.CheckpointSubmission;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import com.lucerna.exchange.settlement.RegistryStatus;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * The registered checkpoints. Lifetime totals never fall, so only the latest checkpoint's leaves are kept. The caller
 * holds a transaction.
 */
final class CheckpointTable {
    private static final int BALANCE_RULES_VERSION = 5;

    private final JournaledTables tables;
    private final Ledger ledger;
    private WithdrawalTree cachedTree = new WithdrawalTree(List.of());
    /** The one incomplete upload. It is no part of the stored state, since its sender can repeat it. */
    private @Nullable LeafUpload pendingUpload;

    CheckpointTable(JournaledTables tables, Ledger ledger) {
        this.tables = tables;
        this.ledger = ledger;
    }

    long getLatestEpoch() {
        return tables.queryLong("SELECT coalesce(max(epoch), ?) FROM checkpoints", RegistryStatus.NO_EPOCH);
    }

    Optional<CheckpointCertificate> findCheckpoint(long epoch) {
        return tables.findRow(
                CheckpointTable::mapCertificate, "SELECT certificate FROM checkpoints WHERE epoch = ?", epoch);
    }

    List<CheckpointCertificate> getCheckpoints(long afterEpoch, int limit) {
        checkRange("limit", limit, 1, Registry.MAX_PAGE_LENGTH);
        return tables.queryRows(
                CheckpointTable::mapCertificate,
                "SELECT certificate FROM checkpoints WHERE epoch > ? ORDER BY epoch LIMIT ?",
                afterEpoch,
                limit);
    }

    /**
     * Adds a checkpoint whose signatures the caller has verified, or returns the first page that it lacks.
     *
     * @param submittedPages the hashes of the submission's leaves
     */
    OptionalInt addCheckpoint(CheckpointSubmission submission, LeafPages submittedPages) {
        CheckpointCertificate certificate = submission.certificate();
        Checkpoint checkpoint = certificate.checkpoint();
        checkRange("epoch", checkpoint.epoch(), 0, Long.MAX_VALUE);
        Optional<CheckpointCertificate> registered = findCheckpoint(checkpoint.epoch());
        if (registered.isPresent()) {
            if (!registered.get().checkpoint().equals(checkpoint)) {
                throw new RegistryRefusalException(
                        RefusalCode.CONFLICTING_CHECKPOINT,
                        "epoch=" + checkpoint.epoch() + " has a different checkpoint");
            }
            // The operators' copies of the journal lack the leaves.
            if (tables.hasAttachment() || checkpoint.epoch() < getLatestEpoch()) {
                return OptionalInt.empty();
            }
        }
        LeafUpload upload = addPages(submission, submittedPages);
        if (upload.findMissingPage().isPresent()) {
            // The latest epoch has priority, so that two uploads cannot keep discarding each other.
            if (pendingUpload == null || pendingUpload.getEpoch() <= upload.getEpoch()) {
                pendingUpload = upload;
            }
            return upload.findMissingPage();
        }
        if (pendingUpload != null && (pendingUpload.equals(upload) || pendingUpload.getEpoch() <= checkpoint.epoch())) {
            pendingUpload = null;
        }
        WithdrawalTree tree = LeafUpload.decodeTree(upload.getAttachment());
        long equityLimit = checkVaultCoverage(checkpoint, tree.getLeaves().asList());
        if (checkpoint.rulesVersion() >= BALANCE_RULES_VERSION) {
            tables.putRow("equity_limits", checkpoint.epoch(), equityLimit);
        }
        if (checkpoint.epoch() >= getLatestEpoch()) {
            tables.setAttachment(upload.getAttachment());
            cachedTree = tree;
        } else {
            checkCoveredByLatest(tree.getLeaves().asList());
        }
        var writer = new CanonicalWriter();
        registered.orElse(certificate).writeTo(writer);
        tables.putRow("checkpoints", checkpoint.epoch(), writer.toBytes());
        return OptionalInt.empty();
    }

    Optional<WithdrawalProof> findWithdrawalProof(int accountId) {
        checkRange("accountId", accountId, 0, Integer.MAX_VALUE);
        return findCheckpoint(getLatestEpoch())
                .map(CheckpointCertificate::checkpoint)
                .flatMap(latest -> loadTree(latest.withdrawalRoot()).createProof(latest.epoch(), accountId));
    }

    long getLatestBalanceEpoch() {
        return tables.queryLong("SELECT coalesce(max(epoch), ?) FROM equity_limits", RegistryStatus.NO_EPOCH);
    }

    Optional<BalanceStore.Commitment> findCommitment(long epoch) {
        return tables.findRow(
                row -> new BalanceStore.Commitment(
                        mapCertificate(row).checkpoint().stateDigest(), row.getLong(2)),
                "SELECT certificate, amount FROM checkpoints JOIN equity_limits USING (epoch) WHERE epoch = ?",
                epoch);
    }

    void checkProof(WithdrawalProof proof) {
        Checkpoint checkpoint = findCheckpoint(proof.epoch())
                .orElseThrow(() -> new RegistryRefusalException(
                        RefusalCode.UNKNOWN_CHECKPOINT, "epoch=" + proof.epoch() + " has no registered checkpoint"))
                .checkpoint();
        if (!proof.verifyAgainst(checkpoint)) {
            throw new RegistryRefusalException(
                    RefusalCode.INVALID_PROOF,
                    "the proof does not lead to the withdrawal root of epoch=" + proof.epoch());
        }
    }

    /**
     * Operators sign only a state whose balances and withdrawals add up to its deposited total. If that total entered
     * the vault, then the vault covers everything that the state owes. Returns the part that is not withdrawn.
     */
    private long checkVaultCoverage(Checkpoint checkpoint, List<WithdrawalLeaf> leaves) {
        long receivedTotal = ledger.getDepositedTotal(checkpoint.depositCursor());
        if (checkpoint.depositCursor() > ledger.getLastDepositNumber() || checkpoint.depositedTotal() > receivedTotal) {
            throw new RegistryRefusalException(
                    RefusalCode.INCONSISTENT_CHECKPOINT,
                    "depositedTotal=" + checkpoint.depositedTotal() + " at depositCursor=" + checkpoint.depositCursor()
                            + " is not covered: receivedTotal=" + receivedTotal + " lastDepositNumber="
                            + ledger.getLastDepositNumber());
        }
        long remainingTotal = checkpoint.depositedTotal();
        for (WithdrawalLeaf leaf : leaves) {
            if (leaf.withdrawnTotal() > remainingTotal) {
                throw new RegistryRefusalException(
                        RefusalCode.INCONSISTENT_CHECKPOINT,
                        "the withdrawals exceed depositedTotal=" + checkpoint.depositedTotal());
            }
            remainingTotal -= leaf.withdrawnTotal();
        }
        return remainingTotal;
    }

    /** A late checkpoint may be older than any operator's history, so it must pay nothing beyond the latest one. */
    private void checkCoveredByLatest(List<WithdrawalLeaf> leaves) {
        if (!tables.hasAttachment()) {
            // After a refusal, an operator goes on to post its later checkpoints.
            throw new RegistryRefusalException(
                    RefusalCode.UNKNOWN_CHECKPOINT,
                    "the leaves of epoch=" + getLatestEpoch()
                            + " were lost, so an earlier epoch waits for the next checkpoint");
        }
        List<WithdrawalLeaf> latestLeaves = loadLatestTree().getLeaves().asList();
        int index = 0;
        for (WithdrawalLeaf leaf : leaves) {
            while (index < latestLeaves.size() && latestLeaves.get(index).accountId() < leaf.accountId()) {
                index++;
            }
            if (index == latestLeaves.size()
                    || latestLeaves.get(index).accountId() != leaf.accountId()
                    || latestLeaves.get(index).withdrawnTotal() < leaf.withdrawnTotal()) {
                throw new RegistryRefusalException(
                        RefusalCode.INCONSISTENT_CHECKPOINT,
                        leaf + " exceeds the account's total at the later epoch=" + getLatestEpoch());
            }
        }
    }

    private LeafUpload addPages(CheckpointSubmission submission, LeafPages submittedPages) {
        Checkpoint checkpoint = submission.certificate().checkpoint();
        var part = Objects.requireNonNullElse(submission.part(), new CheckpointSubmission.Part(submittedPages, 0));
        Digest root = part.pages().computeRoot();
        if (!root.equals(checkpoint.withdrawalRoot())) {
            throw new RegistryRefusalException(
                    RefusalCode.INVALID_PROOF,
                    "the leaves have root=" + root + ", expected=" + checkpoint.withdrawalRoot());
        }
        if (!part.pages().containsPages(part.firstPageIndex(), submittedPages)) {
            throw new RegistryRefusalException(
                    RefusalCode.INVALID_PROOF,
                    "the leaves are not the pages from firstPageIndex=" + part.firstPageIndex());
        }
        LeafUpload upload = pendingUpload != null && pendingUpload.getPages().equals(part.pages())
                ? pendingUpload
                : new LeafUpload(
                        checkpoint.epoch(), part.pages(), tables.hasAttachment() ? loadLatestTree() : cachedTree);
        upload.addPages(part.firstPageIndex(), submission.leaves());
        return upload;
    }

    private WithdrawalTree loadLatestTree() {
        return loadTree(
                findCheckpoint(getLatestEpoch()).orElseThrow().checkpoint().withdrawalRoot());
    }

    /** The cache is keyed by the root, so a transaction that rolled back cannot leave it wrong. */
    private WithdrawalTree loadTree(Digest root) {
        if (!cachedTree.getRoot().equals(root)) {

            cachedTree = LeafUpload.decodeTree(tables.getAttachment());
        }
        return cachedTree;
    }

    private static CheckpointCertificate mapCertificate(ResultSet row) throws SQLException {
        return CheckpointCertificate.readFrom(new CanonicalReader(row.getBytes(1)));
    }
}
