package com.lucerna.exchange.checkpoint;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** An immutable binary Merkle tree. The last node of a level with an odd length moves up unchanged. */
public final class MerkleTree {
    private final List<List<Digest>> levels = new ArrayList<>();
    private final Digest root;

    /** Builds the tree over values of {@link MerkleDomain#hashLeaf}. */
    public MerkleTree(MerkleDomain domain, List<Digest> leafHashes) {
        List<Digest> level = List.copyOf(leafHashes);
        levels.add(level);
        while (level.size() > 1) {
            List<Digest> parents = new ArrayList<>((level.size() + 1) / 2);
            for (int index = 0; index < level.size(); index += 2) {
                boolean hasSibling = index + 1 < level.size();
                parents.add(
                        hasSibling ? domain.hashChildren(level.get(index), level.get(index + 1)) : level.get(index));
            }
            levels.add(parents);
            level = parents;
        }
        root = domain.hashRoot(leafHashes.size(), level.isEmpty() ? Digest.ZERO : level.getFirst());
    }

    public Digest getRoot() {
        return root;
    }

    public MerkleProof createProof(int leafIndex) {
        int leafCount = levels.getFirst().size();
        int index = Objects.checkIndex(leafIndex, leafCount);
        List<Digest> siblings = new ArrayList<>();
        for (List<Digest> level : levels) {
            if ((index ^ 1) < level.size()) {
                siblings.add(level.get(index ^ 1));
            }
            index /= 2;
        }
        return new MerkleProof(leafIndex, leafCount, siblings);
    }
}
