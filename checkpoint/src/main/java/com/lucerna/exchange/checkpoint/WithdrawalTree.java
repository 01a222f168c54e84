package com.lucerna.exchange.checkpoint;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The Merkle tree under a checkpoint's withdrawal root. */
public final class WithdrawalTree {
    private final List<WithdrawalLeaf> leaves;
    private final MerkleTree tree;

    /** Builds the tree over {@code leaves}, whose account ids must be strictly increasing. */
    public WithdrawalTree(List<WithdrawalLeaf> leaves) {
        this.leaves = List.copyOf(leaves);
        for (int index = 1; index < this.leaves.size(); index++) {
            if (this.leaves.get(index).accountId() <= this.leaves.get(index - 1).accountId()) {
                throw new IllegalArgumentException("account ids are not strictly increasing at leafIndex=" + index);
            }
        }
        tree = new MerkleTree(
                MerkleDomain.WITHDRAWALS,
                leaves.stream().map(WithdrawalLeaf::computeHash).toList());
    }

    public Digest getRoot() {
        return tree.getRoot();
    }

    /** Returns the proof of an account's leaf, or nothing if the account never withdrew. */
    public Optional<WithdrawalProof> createProof(long epoch, int accountId) {
        int index = Collections.binarySearch(
                leaves, new WithdrawalLeaf(accountId, 1), Comparator.comparingInt(WithdrawalLeaf::accountId));
        return index < 0
                ? Optional.empty()
                : Optional.of(new WithdrawalProof(epoch, leaves.get(index), tree.createProof(index)));
    }
}
