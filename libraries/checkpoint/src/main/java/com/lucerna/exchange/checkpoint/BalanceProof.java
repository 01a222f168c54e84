package com.lucerna.exchange.checkpoint;

import java.util.HexFormat;
import java.util.OptionalLong;

/**
 * Proves that the checkpoint of {@code epoch} commits to an account's {@code equity}, in units of 10^-6.
 *
 * @param page the leaf of the {@link BalanceTree} that has the account, in hexadecimal
 */
public record BalanceProof(
        long epoch, int accountId, long equity, String page, MerkleProof path, Digest balanceRoot, Digest chunksRoot) {
    public boolean verifyAgainst(Checkpoint checkpoint) {
        if (page.length() % 2 != 0 || !page.chars().allMatch(HexFormat::isHexDigit)) {
            return false;
        }
        byte[] entries = HexFormat.of().parseHex(page);
        return checkpoint.epoch() == epoch
                && BalanceTree.findEquity(entries, accountId).equals(OptionalLong.of(equity))
                && path.verifyLeaf(MerkleDomain.BALANCES, BalanceTree.hashPage(entries), balanceRoot)
                && BalanceTree.computeStateDigest(chunksRoot, balanceRoot).equals(checkpoint.stateDigest());
    }
}
