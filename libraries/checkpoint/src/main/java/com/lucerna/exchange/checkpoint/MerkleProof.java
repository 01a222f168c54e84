package com.lucerna.exchange.checkpoint;

import java.util.Iterator;
import java.util.List;

/** The path from one leaf of a {@link MerkleTree} to its root; {@code siblings} start at the leaf level. */
public record MerkleProof(int leafIndex, int leafCount, List<Digest> siblings) {
    public MerkleProof {
        siblings = List.copyOf(siblings);
    }

    public boolean verifyLeaf(MerkleDomain domain, Digest leafHash, Digest root) {
        if (leafIndex < 0 || leafIndex >= leafCount) {
            return false;
        }
        Iterator<Digest> remainingSiblings = siblings.iterator();
        Digest node = leafHash;
        for (int index = leafIndex, lastIndex = leafCount - 1; lastIndex > 0; index /= 2, lastIndex /= 2) {
            if ((index ^ 1) > lastIndex) {
                continue;
            }
            if (!remainingSiblings.hasNext()) {
                return false;
            }
            Digest sibling = remainingSiblings.next();
            node = index % 2 == 0 ? domain.hashChildren(node, sibling) : domain.hashChildren(sibling, node);
        }
        return !remainingSiblings.hasNext() && domain.hashRoot(leafCount, node).equals(root);
    }
}
