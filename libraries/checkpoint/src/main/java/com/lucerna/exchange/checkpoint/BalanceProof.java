package com.lucerna.exchange.checkpoint;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;
import java.util.stream.IntStream;

/**
 * Proves that the checkpoint of {@code epoch} commits to an account's {@code equity}, in units of 10^-6.
 *
 * @param ownerId differs from {@code accountId} for a sub-account
 * @param salt in hexadecimal
 * @param entryHashes the leaf of the {@link BalanceTree} that has the account, in hexadecimal
 */
public record BalanceProof(
        long epoch,
        int accountId,
        int ownerId,
        long equity,
        String salt,
        String entryHashes,
        MerkleProof path,
        Digest balanceRoot,
        Digest chunksDigest) {
    private static final int HASH_DIGIT_COUNT = 2 * Digest.LENGTH_BYTES;

    public boolean verifyAgainst(Checkpoint checkpoint) {
        if (salt.length() != 2 * BalanceTree.SALT_BYTES
                || entryHashes.length() % HASH_DIGIT_COUNT != 0
                || !(salt + entryHashes).chars().allMatch(HexFormat::isHexDigit)) {
            return false;
        }
        String entryHash = Digest.computeSha256(ByteBuffer.allocate(BalanceTree.SALT_BYTES + BalanceTree.ENTRY_BYTES)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .put(HexFormat.of().parseHex(salt))
                        .putInt(accountId)
                        .putInt(ownerId)
                        .putLong(equity)
                        .array())
                .toString();
        return checkpoint.epoch() == epoch
                && IntStream.range(0, entryHashes.length() / HASH_DIGIT_COUNT)
                        .anyMatch(index -> entryHashes.startsWith(entryHash, index * HASH_DIGIT_COUNT))
                && path.verifyLeaf(
                        MerkleDomain.BALANCES,
                        BalanceTree.hashLeaf(HexFormat.of().parseHex(entryHashes)),
                        balanceRoot)
                && BalanceTree.combineDigests(chunksDigest, balanceRoot).equals(checkpoint.stateDigest());
    }
}
