package com.lucerna.exchange.checkpoint;

/** Proves that the checkpoint of {@code epoch} covers {@code leaf}. */
public record WithdrawalProof(long epoch, WithdrawalLeaf leaf, MerkleProof path) {
    public boolean verifyAgainst(Checkpoint checkpoint) {
        return checkpoint.epoch() == epoch
                && path.verifyLeaf(MerkleDomain.WITHDRAWALS, leaf.computeHash(), checkpoint.withdrawalRoot());
    }
}
