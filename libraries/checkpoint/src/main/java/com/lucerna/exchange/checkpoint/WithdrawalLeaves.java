package com.lucerna.exchange.checkpoint;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.AbstractList;
import java.util.Iterator;
import java.util.List;
import java.util.RandomAccess;

/** Immutable withdrawal leaves, by ascending account id. There can be millions, so they share one array. */
public final class WithdrawalLeaves {
    public static final int LEAF_BYTES = Integer.BYTES + Long.BYTES;

    private final ByteBuffer data;

    private WithdrawalLeaves(ByteBuffer bytes) {
        if (bytes.remaining() % LEAF_BYTES != 0) {
            throw new IllegalArgumentException("the leaves have length=" + bytes.remaining()
                    + ", which is no multiple of leafBytes=" + LEAF_BYTES);
        }
        data = bytes.slice().order(ByteOrder.LITTLE_ENDIAN);
        int previousId = -1;
        for (int index = 0; index < getLeafCount(); index++) {
            int accountId = getLeaf(index).accountId();
            if (accountId <= previousId) {
                throw new IllegalArgumentException("account ids are not strictly increasing at leafIndex=" + index);
            }
            previousId = accountId;
        }
    }

    /** Takes ownership of {@code bytes}, which have the form of {@link #toBytes()}. */
    public static WithdrawalLeaves wrapBytes(byte[] bytes) {
        return wrapBuffer(ByteBuffer.wrap(bytes));
    }

    /** Shares the remaining bytes of {@code buffer}, which must not change. */
    public static WithdrawalLeaves wrapBuffer(ByteBuffer buffer) {
        return new WithdrawalLeaves(buffer);
    }

    public static WithdrawalLeaves copyOf(List<WithdrawalLeaf> leaves) {
        return collectLeaves(leaves.size(), leaves.iterator());
    }

    /** Takes the first {@code leafCount} of {@code leaves}, and keeps no object for any of them. */
    public static WithdrawalLeaves collectLeaves(int leafCount, Iterator<WithdrawalLeaf> leaves) {
        ByteBuffer target = ByteBuffer.allocate(leafCount * LEAF_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        while (target.hasRemaining()) {
            WithdrawalLeaf leaf = leaves.next();
            target.putInt(leaf.accountId()).putLong(leaf.withdrawnTotal());
        }
        return wrapBuffer(target.flip());
    }

    public static WithdrawalLeaves readFrom(CanonicalReader reader) {
        return wrapBytes(reader.readFixed(Math.clamp((long) reader.readInt() * LEAF_BYTES, -1, Integer.MAX_VALUE)));
    }

    public void writeTo(CanonicalWriter writer) {
        writer.writeInt(getLeafCount()).appendBytes(toBytes());
    }

    /** Returns the data of all leaves, one after the other. */
    public byte[] toBytes() {
        byte[] bytes = new byte[data.capacity()];
        data.get(0, bytes);
        return bytes;
    }

    public int getLeafCount() {
        return data.capacity() / LEAF_BYTES;
    }

    public int getPageCount() {
        return LeafPages.countPages(getLeafCount());
    }

    /** Returns a view of one of the {@link LeafPages}. */
    public WithdrawalLeaves getPage(int pageIndex) {
        int offset = pageIndex * LeafPages.PAGE_BYTES;
        return wrapBuffer(data.slice(offset, Math.min(LeafPages.PAGE_BYTES, data.capacity() - offset)));
    }

    public List<WithdrawalLeaf> asList() {
        return new LeafList();
    }

    MerkleTree buildTree() {
        return new MerkleTree(MerkleDomain.WITHDRAWALS, getLeafCount(), this::hashLeaf);
    }

    Digest hashLeaf(int leafIndex) {
        return MerkleDomain.WITHDRAWALS.hashLeaf(data.slice(leafIndex * LEAF_BYTES, LEAF_BYTES));
    }

    private WithdrawalLeaf getLeaf(int leafIndex) {
        int offset = leafIndex * LEAF_BYTES;
        return new WithdrawalLeaf(data.getInt(offset), data.getLong(offset + Integer.BYTES));
    }

    private final class LeafList extends AbstractList<WithdrawalLeaf> implements RandomAccess {
        @Override
        public WithdrawalLeaf get(int index) {
            return getLeaf(index);
        }

        @Override
        public int size() {
            return getLeafCount();
        }
    }
}
