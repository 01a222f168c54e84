package com.lucerna.exchange.checkpoint;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** The Merkle tree under a checkpoint's withdrawal root. It builds the subtree of a page for that page's first proof. */
public final class WithdrawalTree {
    private final WithdrawalLeaves leaves;
    private final LeafPages pages;
    private final MerkleTree upperTree;
    private final Digest root;
    private final Map<Integer, MerkleTree> subtreesByPageIndex = new ConcurrentHashMap<>();

    /** Builds the tree over {@code leaves}, whose account ids must be strictly increasing. */
    public WithdrawalTree(List<WithdrawalLeaf> leaves) {
        this(WithdrawalLeaves.copyOf(leaves));
    }

    public WithdrawalTree(WithdrawalLeaves leaves) {
        this(leaves, LeafPages.hashPages(leaves));
    }

    /** Hashes no leaf: the caller has verified that {@code pages} describes {@code leaves}. */
    public WithdrawalTree(WithdrawalLeaves leaves, LeafPages pages) {
        this.leaves = leaves;
        this.pages = pages;
        upperTree = pages.buildTree();
        root = pages.computeRoot();
    }

    public WithdrawalLeaves getLeaves() {
        return leaves;
    }

    public LeafPages getPages() {
        return pages;
    }

    public Digest getRoot() {
        return root;
    }

    /** Returns the proof of an account's leaf, or nothing if the account never withdrew. */
    public Optional<WithdrawalProof> createProof(long epoch, int accountId) {
        int index = Collections.binarySearch(
                leaves.asList(), new WithdrawalLeaf(accountId, 1), Comparator.comparingInt(WithdrawalLeaf::accountId));
        return index < 0
                ? Optional.empty()
                : Optional.of(new WithdrawalProof(epoch, leaves.asList().get(index), createPath(index)));
    }

    private MerkleProof createPath(int leafIndex) {
        int pageIndex = leafIndex / LeafPages.PAGE_LEAF_COUNT;
        MerkleTree subtree = subtreesByPageIndex.computeIfAbsent(
                pageIndex, _ -> leaves.getPage(pageIndex).buildTree());
        List<Digest> siblings = new ArrayList<>(
                subtree.createProof(leafIndex % LeafPages.PAGE_LEAF_COUNT).siblings());
        siblings.addAll(upperTree.createProof(pageIndex).siblings());
        return new MerkleProof(leafIndex, pages.leafCount(), siblings);
    }
}
