package com.lucerna.exchange.registry;

import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.checkpoint.LeafPages;
import com.lucerna.exchange.checkpoint.WithdrawalLeaves;
import com.lucerna.exchange.checkpoint.WithdrawalTree;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;

/**
 * Assembles the verified pages of one withdrawal tree in their stored form: the int32 leaf count, the leaves, and the
 * hashes of the pages.
 */
final class LeafUpload {
    private final long epoch;
    private final LeafPages pages;
    private final ByteBuffer attachment;
    private final BitSet receivedPages = new BitSet();

    /** Starts with the pages that {@code latestTree} has in common with {@code pages}. */
    LeafUpload(long epoch, LeafPages pages, WithdrawalTree latestTree) {
        this.epoch = epoch;
        this.pages = pages;
        int hashesOffset = Integer.BYTES + pages.leafCount() * WithdrawalLeaves.LEAF_BYTES;
        attachment = ByteBuffer.allocate(hashesOffset + pages.hashes().size() * Digest.LENGTH_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN);
        attachment.putInt(pages.leafCount()).position(hashesOffset);
        List<Digest> latestHashes = latestTree.getPages().hashes();
        for (int pageIndex = 0; pageIndex < pages.hashes().size(); pageIndex++) {
            Digest hash = pages.hashes().get(pageIndex);
            attachment.put(hash.toBytes());
            if (pageIndex < latestHashes.size() && latestHashes.get(pageIndex).equals(hash)) {
                addPages(pageIndex, latestTree.getLeaves().getPage(pageIndex));
            }
        }
    }

    /** Shares {@code attachment}. One that an earlier release stored has no hashes. */
    static WithdrawalTree decodeTree(byte[] attachment) {
        ByteBuffer source = ByteBuffer.wrap(attachment).order(ByteOrder.LITTLE_ENDIAN);
        int leavesBytes = source.getInt() * WithdrawalLeaves.LEAF_BYTES;
        var leaves = WithdrawalLeaves.wrapBuffer(source.slice(Integer.BYTES, leavesBytes));
        List<Digest> hashes = new ArrayList<>();
        for (source.position(Integer.BYTES + leavesBytes); source.hasRemaining(); ) {
            byte[] hash = new byte[Digest.LENGTH_BYTES];
            source.get(hash);
            hashes.add(new Digest(hash));
        }
        return hashes.isEmpty()
                ? new WithdrawalTree(leaves)
                : new WithdrawalTree(leaves, new LeafPages(leaves.getLeafCount(), hashes));
    }

    long getEpoch() {
        return epoch;
    }

    LeafPages getPages() {
        return pages;
    }

    void addPages(int firstPageIndex, WithdrawalLeaves leaves) {
        attachment.put(Integer.BYTES + firstPageIndex * LeafPages.PAGE_BYTES, leaves.toBytes());
        receivedPages.set(firstPageIndex, firstPageIndex + leaves.getPageCount());
    }

    OptionalInt findMissingPage() {
        int pageIndex = receivedPages.nextClearBit(0);
        return pageIndex < pages.hashes().size() ? OptionalInt.of(pageIndex) : OptionalInt.empty();
    }

    /** Is valid once no page is missing. */
    byte[] getAttachment() {
        return attachment.array();
    }
}
