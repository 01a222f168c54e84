package com.lucerna.exchange.checkpoint;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;

/**
 * The hash functions of one kind of Merkle tree. Every preimage starts with a node type and the domain, so a leaf, an
 * inner node and a root cannot be confused, within a tree or between trees.
 */
public enum MerkleDomain {
    STATE(1),
    WITHDRAWALS(2),
    BALANCES(3);

    private static final byte LEAF = 0;
    private static final byte INNER_NODE = 1;
    private static final byte ROOT = 2;

    private final byte code;

    MerkleDomain(int code) {
        this.code = (byte) code;
    }

    /** Hashes the remaining bytes of {@code data}, without moving its position. */
    public Digest hashLeaf(ByteBuffer data) {
        MessageDigest sha256 = startHash(LEAF);
        sha256.update(data.duplicate());
        return new Digest(sha256.digest());
    }

    Digest hashChildren(Digest left, Digest right) {
        MessageDigest sha256 = startHash(INNER_NODE);
        sha256.update(left.toBytes());
        return new Digest(sha256.digest(right.toBytes()));
    }

    Digest hashRoot(int leafCount, Digest topNode) {
        MessageDigest sha256 = startHash(ROOT);
        sha256.update(ByteBuffer.allocate(Integer.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(0, leafCount));
        return new Digest(sha256.digest(topNode.toBytes()));
    }

    private MessageDigest startHash(byte nodeType) {
        MessageDigest sha256 = Digest.createSha256();
        sha256.update(nodeType);
        sha256.update(code);
        return sha256;
    }
}
