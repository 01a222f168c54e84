package com.lucerna.exchange.checkpoint;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * An immutable binary Merkle tree. The last node of a level with an odd length moves up unchanged. It stores one node in
 * 64, and a proof recomputes the lower levels that it needs.
 */
public final class MerkleTree {
    private static final int LOWEST_STORED_HEIGHT = 6;

    private final MerkleDomain domain;
    private final int leafCount;
    private final IntFunction<Digest> hashByLeafIndex;
    private final int topHeight;
    private final List<List<Digest>> storedLevels = new ArrayList<>();
    private final Digest topNode;

    /** Builds the tree over values of {@link MerkleDomain#hashLeaf}. */
    public MerkleTree(MerkleDomain domain, List<Digest> leafHashes) {
        this(domain, leafHashes.size(), List.copyOf(leafHashes)::get);
    }

    MerkleTree(MerkleDomain domain, int leafCount, IntFunction<Digest> hashByLeafIndex) {
        this.domain = domain;
        this.leafCount = leafCount;
        this.hashByLeafIndex = hashByLeafIndex;
        topHeight = Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(0, leafCount - 1));
        IntStream.rangeClosed(LOWEST_STORED_HEIGHT, topHeight).forEach(this::storeLevel);
        topNode = leafCount == 0 ? Digest.ZERO : getNode(topHeight, 0);
    }

    public Digest getRoot() {
        return domain.hashRoot(leafCount, topNode);
    }

    Digest getTopNode() {
        return topNode;
    }

    public MerkleProof createProof(int leafIndex) {
        Objects.checkIndex(leafIndex, leafCount);
        List<Digest> siblings = new ArrayList<>();
        for (int height = 0; height < topHeight; height++) {
            int siblingIndex = (leafIndex >> height) ^ 1;
            if (siblingIndex < getNodeCount(height)) {
                siblings.add(getNode(height, siblingIndex));
            }
        }
        return new MerkleProof(leafIndex, leafCount, siblings);
    }

    private void storeLevel(int height) {
        storedLevels.add(IntStream.range(0, getNodeCount(height))
                .mapToObj(index -> getNode(height, index))
                .toList());
    }

    private int getNodeCount(int height) {
        return ((leafCount - 1) >> height) + 1;
    }

    private Digest getNode(int height, int index) {
        if (height == 0) {
            return hashByLeafIndex.apply(index);
        }
        int levelIndex = height - LOWEST_STORED_HEIGHT;
        if (levelIndex >= 0 && levelIndex < storedLevels.size()) {
            return storedLevels.get(levelIndex).get(index);
        }
        Digest left = getNode(height - 1, 2 * index);
        return 2 * index + 1 < getNodeCount(height - 1)
                ? domain.hashChildren(left, getNode(height - 1, 2 * index + 1))
                : left;
    }
}
