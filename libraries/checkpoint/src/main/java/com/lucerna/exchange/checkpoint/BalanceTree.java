package com.lucerna.exchange.checkpoint;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The equity of every account at a checkpoint. A leaf is a page of consecutive accounts, each an int32 id and an int64 equity, so that
 * millions of accounts take few hashes. Immutable.
 */
public final class BalanceTree {
    static final int ENTRY_BYTES = Integer.BYTES + Long.BYTES;

    private final List<byte[]> pages;
    private final MerkleTree tree;

    /** Takes ownership of the arrays. */
    public BalanceTree(List<byte[]> pages) {
        this.pages = List.copyOf(pages);
        tree = new MerkleTree(
                MerkleDomain.BALANCES, pages.stream().map(BalanceTree::hashPage).toList());
    }

    /** Returns the state digest of a checkpoint that commits to balances. */
    public static Digest computeStateDigest(Digest chunksRoot, Digest balanceRoot) {
        return Digest.computeSha256(new CanonicalWriter()
                .writeString("lucerna.state.v2")
                .writeFixed(chunksRoot)
                .writeFixed(balanceRoot)
                .toBytes());
    }

    static Digest hashPage(byte[] page) {
        return MerkleDomain.BALANCES.hashLeaf(ByteBuffer.wrap(page));
    }

    static OptionalLong findEquity(byte[] page, int accountId) {
        ByteBuffer entries = wrapPage(page);
        for (int offset = 0; offset + ENTRY_BYTES <= page.length; offset += ENTRY_BYTES) {
            if (entries.getInt(offset) == accountId) {
                return OptionalLong.of(entries.getLong(offset + Integer.BYTES));
            }
        }
        return OptionalLong.empty();
    }

    public Digest getRoot() {
        return tree.getRoot();
    }

    /** The caller must not change the arrays. */
    public List<byte[]> getPages() {
        return pages;
    }

    /** Returns the sum of all equities, and throws {@link IllegalArgumentException} unless the pages hold ascending account ids. */
    public BigInteger sumEquities() {
        long highSum = 0;
        long lowSum = 0;
        int previousId = -1;
        for (byte[] page : pages) {
            if (page.length == 0 || page.length % ENTRY_BYTES != 0) {
                throw new IllegalArgumentException("a page of balances has length=" + page.length);
            }
            for (ByteBuffer entries = wrapPage(page); entries.hasRemaining(); ) {
                int accountId = entries.getInt();
                if (accountId <= previousId) {
                    throw new IllegalArgumentException(
                            "the balances are not in ascending order at accountId=" + accountId);
                }
                previousId = accountId;
                long equity = entries.getLong();
                highSum += equity >> Integer.SIZE;
                lowSum += equity & 0xFFFF_FFFFL;
            }
        }
        return BigInteger.valueOf(highSum).shiftLeft(Integer.SIZE).add(BigInteger.valueOf(lowSum));
    }

    public Optional<BalanceProof> createProof(long epoch, Digest chunksRoot, int accountId) {
        byte[] key = wrapPage(new byte[Integer.BYTES]).putInt(accountId).array();
        int index = Collections.binarySearch(
                pages, key, Comparator.comparingInt(page -> wrapPage(page).getInt(0)));
        int pageIndex = index >= 0 ? index : -index - 2;
        OptionalLong equity = pageIndex < 0 ? OptionalLong.empty() : findEquity(pages.get(pageIndex), accountId);
        return equity.isEmpty()
                ? Optional.empty()
                : Optional.of(new BalanceProof(
                        epoch,
                        accountId,
                        equity.getAsLong(),
                        HexFormat.of().formatHex(pages.get(pageIndex)),
                        tree.createProof(pageIndex),
                        getRoot(),
                        chunksRoot));
    }

    private static ByteBuffer wrapPage(byte[] page) {
        return ByteBuffer.wrap(page).order(ByteOrder.LITTLE_ENDIAN);
    }
}
