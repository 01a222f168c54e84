package com.lucerna.exchange.checkpoint;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The Merkle tree under a checkpoint's withdrawal root. */
public final class WithdrawalTree {
    private final WithdrawalLeaves leaves;
    private final MerkleTree tree;

    /** Builds the tree over {@code leaves}, whose account ids must be strictly increasing. */
    public WithdrawalTree(List<WithdrawalLeaf> leaves) {
        this(WithdrawalLeaves.copyOf(leaves));
    }

    public WithdrawalTree(WithdrawalLeaves leaves) {
        this.leaves = leaves;
        tree = new MerkleTree(MerkleDomain.WITHDRAWALS, leaves.asList().size(), leaves::hashLeaf);
    }

    public WithdrawalLeaves getLeaves() {
        return leaves;
    }

    public Digest getRoot() {
        return tree.getRoot();
    }

    /** Returns the proof of an account's leaf, or nothing if the account never withdrew. */
    public Optional<WithdrawalProof> createProof(long epoch, int accountId) {
        int index = Collections.binarySearch(
                leaves.asList(), new WithdrawalLeaf(accountId, 1), Comparator.comparingInt(WithdrawalLeaf::accountId));
        return index < 0
                ? Optional.empty()
                : Optional.of(new WithdrawalProof(epoch, leaves.asList().get(index), tree.createProof(index)));
    }
}
