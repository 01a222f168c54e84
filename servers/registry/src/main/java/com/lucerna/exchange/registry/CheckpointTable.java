package com.lucerna.exchange.registry;

import static com.lucerna.exchange.registry.RequestChecks.checkRange;

import com.lucerna.exchange.checkpoint.CanonicalReader;
import com.lucerna.exchange.checkpoint.CanonicalWriter;
import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.checkpoint.WithdrawalLeaf;
import com.lucerna.exchange.checkpoint.WithdrawalLeaves;
import com.lucerna.exchange.checkpoint.WithdrawalProof;
import com.lucerna.exchange.checkpoint.WithdrawalTree;
import com.lucerna.exchange.registry.journal.JournaledTables;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import com.lucerna.exchange.settlement.RegistryStatus;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The registered checkpoints. Lifetime totals never fall, so only the latest checkpoint's leaves are kept. The caller
 * holds a transaction.
 */
final class CheckpointTable {
    private final JournaledTables tables;
    private final Ledger ledger;
    private WithdrawalTree cachedTree = new WithdrawalTree(List.of());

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

    /** Adds a checkpoint whose signatures the caller has verified. */
    void addCheckpoint(CheckpointCertificate certificate, WithdrawalTree tree) {
        Checkpoint checkpoint = certificate.checkpoint();
        checkRange("epoch", checkpoint.epoch(), 0, Long.MAX_VALUE);
        Optional<CheckpointCertificate> registered = findCheckpoint(checkpoint.epoch());
        if (registered.isPresent()) {
            if (!registered.get().checkpoint().equals(checkpoint)) {
                throw new RegistryRefusalException(
                        RefusalCode.CONFLICTING_CHECKPOINT,
                        "epoch=" + checkpoint.epoch() + " has a different checkpoint");
            }
            return;
        }
        checkVaultCoverage(checkpoint, tree.getLeaves().asList());
        checkRoot(checkpoint, tree);
        if (checkpoint.epoch() > getLatestEpoch()) {
            replaceLeaves(tree);
        } else {
            checkCoveredByLatest(tree.getLeaves().asList());
        }
        var writer = new CanonicalWriter();
        certificate.writeTo(writer);
        tables.putRow("checkpoints", checkpoint.epoch(), writer.toBytes());
    }

    Optional<WithdrawalProof> findWithdrawalProof(int accountId) {
        checkRange("accountId", accountId, 0, Integer.MAX_VALUE);
        return findCheckpoint(getLatestEpoch())
                .map(CheckpointCertificate::checkpoint)
                .flatMap(latest -> loadTree(latest.withdrawalRoot()).createProof(latest.epoch(), accountId));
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
     * the vault, then the vault covers everything that the state owes.
     */
    private void checkVaultCoverage(Checkpoint checkpoint, List<WithdrawalLeaf> leaves) {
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
    }

    /** A late checkpoint may be older than any operator's history, so it must pay nothing beyond the latest one. */
    private void checkCoveredByLatest(List<WithdrawalLeaf> leaves) {
        Checkpoint latest = findCheckpoint(getLatestEpoch()).orElseThrow().checkpoint();
        List<WithdrawalLeaf> latestLeaves =
                loadTree(latest.withdrawalRoot()).getLeaves().asList();
        for (WithdrawalLeaf leaf : leaves) {
            int index =
                    Collections.binarySearch(latestLeaves, leaf, Comparator.comparingInt(WithdrawalLeaf::accountId));
            if (index < 0 || latestLeaves.get(index).withdrawnTotal() < leaf.withdrawnTotal()) {
                throw new RegistryRefusalException(
                        RefusalCode.INCONSISTENT_CHECKPOINT,
                        leaf + " exceeds the account's total at the later epoch=" + latest.epoch());
            }
        }
    }

    private static void checkRoot(Checkpoint checkpoint, WithdrawalTree tree) {
        if (!tree.getRoot().equals(checkpoint.withdrawalRoot())) {
            throw new RegistryRefusalException(
                    RefusalCode.INVALID_PROOF,
                    "the leaves have root=" + tree.getRoot() + ", expected=" + checkpoint.withdrawalRoot());
        }
    }

    private void replaceLeaves(WithdrawalTree tree) {
        var writer = new CanonicalWriter();
        tree.getLeaves().writeTo(writer);
        tables.setAttachment(writer.toBytes());
        cachedTree = tree;
    }

    /** The cache is keyed by the root, so a transaction that rolled back cannot leave it wrong. */
    private WithdrawalTree loadTree(Digest root) {
        if (!cachedTree.getRoot().equals(root)) {

            cachedTree = new WithdrawalTree(WithdrawalLeaves.readFrom(new CanonicalReader(tables.getAttachment())));
        }
        return cachedTree;
    }

    private static CheckpointCertificate mapCertificate(ResultSet row) throws SQLException {
        return CheckpointCertificate.readFrom(new CanonicalReader(row.getBytes(1)));
    }
}
