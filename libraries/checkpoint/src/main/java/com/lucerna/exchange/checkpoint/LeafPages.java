package com.lucerna.exchange.checkpoint;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The division of a checkpoint's withdrawal leaves into pages. Each page is a whole subtree of the {@link WithdrawalTree},
 * so it is hashed, stored and uploaded without the others.
 *
 * @param hashes the top node of each page
 */
public record LeafPages(int leafCount, List<Digest> hashes) {
    /** A power of two. Only the last page may have fewer leaves. */
    public static final int PAGE_LEAF_COUNT = 1 << 12;

    public static final int PAGE_BYTES = PAGE_LEAF_COUNT * WithdrawalLeaves.LEAF_BYTES;
    /** One for each account id. */
    public static final int MAX_LEAF_COUNT = 1 << 26;

    public LeafPages {
        hashes = List.copyOf(hashes);
        if (leafCount < 0 || leafCount > MAX_LEAF_COUNT || hashes.size() != countPages(leafCount)) {
            throw new IllegalArgumentException("leafCount=" + leafCount + " is invalid for hashCount=" + hashes.size());
        }
    }

    public static LeafPages hashPages(WithdrawalLeaves leaves) {
        return new LeafPages(
                leaves.getLeafCount(),
                IntStream.range(0, leaves.getPageCount())
                        .mapToObj(pageIndex ->
                                leaves.getPage(pageIndex).buildTree().getTopNode())
                        .toList());
    }

    public static int countPages(int leafCount) {
        return Math.ceilDiv(leafCount, PAGE_LEAF_COUNT);
    }

    public Digest computeRoot() {
        return MerkleDomain.WITHDRAWALS.hashRoot(leafCount, buildTree().getTopNode());
    }

    /** Returns whether {@code part} describes consecutive pages of these, from {@code firstPageIndex}. */
    public boolean containsPages(int firstPageIndex, LeafPages part) {
        return firstPageIndex >= 0
                && firstPageIndex <= leafCount / PAGE_LEAF_COUNT
                && firstPageIndex <= hashes.size() - part.hashes.size()
                && hashes.subList(firstPageIndex, firstPageIndex + part.hashes.size())
                        .equals(part.hashes);
    }

    MerkleTree buildTree() {
        return new MerkleTree(MerkleDomain.WITHDRAWALS, hashes);
    }
}
