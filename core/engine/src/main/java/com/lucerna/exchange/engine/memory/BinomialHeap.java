package com.lucerna.exchange.engine.memory;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;

/**
 * A priority queue of int values by unique (major, minor) keys, whose nodes live in a table that many heaps share. An
 * insertion takes O(1) amortized time and touches only roots, which are in the cache; a search tree would miss at most of
 * its levels. It is derived state, so the nodes are never copied on write.
 */
public final class BinomialHeap {
    private static final Layout NODE = new Layout("heap node", 32);
    private static final Field.Int64 MAJOR = NODE.addInt64("major");
    private static final Field.Int32 MINOR = NODE.addInt32("minor");
    private static final Field.Int32 VALUE = NODE.addInt32("value");

    /** The children are listed by descending degree. */
    private static final Field.Int32 FIRST_CHILD = NODE.addInt32("firstChild");

    private static final Field.Int32 NEXT_SIBLING = NODE.addInt32("nextSibling");

    private final Table nodes;
    private final int[] rootByDegree = new int[Integer.SIZE];

    /** Bit {@code degree} is set if there is a tree of that degree. */
    private int entryCount;

    public BinomialHeap(Table nodes) {
        this.nodes = nodes;
    }

    public static Table createNodeTable(Store store, int maxNodeCount) {
        return Table.createDerivedTable(store, NODE, maxNodeCount);
    }

    /** Empties the heap. Nodes are freed only when the caller discards the node table's records. */
    public void discardEntries() {
        entryCount = 0;
    }

    public boolean isEmpty() {
        return entryCount == 0;
    }

    public void addEntry(long major, int minor, int value) {
        long node = nodes.allocateRecord();
        MAJOR.set(node, major);
        MINOR.set(node, minor);
        VALUE.set(node, value);
        FIRST_CHILD.set(node, NO_INDEX);
        addTree(node, 0);
    }

    /** Returns the least key's value. The heap must not be empty. */
    public int findFirstValue() {
        return VALUE.get(getRoot(findFirstDegree()));
    }

    /** Removes the least key. The heap must not be empty. */
    public void removeFirstEntry() {
        int degree = findFirstDegree();
        entryCount -= 1 << degree;
        for (int childIndex = FIRST_CHILD.get(getRoot(degree)); degree > 0; ) {
            long child = nodes.getRecord(childIndex);
            childIndex = NEXT_SIBLING.get(child);
            addTree(child, --degree);
        }
    }

    private void addTree(long treeRoot, int treeDegree) {
        long root = treeRoot;
        int degree = treeDegree;
        for (; (entryCount & (1 << degree)) != 0; degree++) {
            long otherRoot = getRoot(degree);
            boolean staysRoot = isLess(root, otherRoot);
            long child = staysRoot ? otherRoot : root;
            root = staysRoot ? root : otherRoot;
            NEXT_SIBLING.set(child, FIRST_CHILD.get(root));
            FIRST_CHILD.set(root, nodes.getIndex(child));
        }
        rootByDegree[degree] = nodes.getIndex(root);
        entryCount += 1 << treeDegree;
    }

    private int findFirstDegree() {
        int firstDegree = Integer.numberOfTrailingZeros(entryCount);
        for (int bits = entryCount; bits != 0; bits &= bits - 1) {
            int degree = Integer.numberOfTrailingZeros(bits);
            firstDegree = isLess(getRoot(degree), getRoot(firstDegree)) ? degree : firstDegree;
        }
        return firstDegree;
    }

    private long getRoot(int degree) {
        return nodes.getRecord(rootByDegree[degree]);
    }

    private static boolean isLess(long node, long otherNode) {
        return MAJOR.get(node) < MAJOR.get(otherNode)
                || (MAJOR.get(node) == MAJOR.get(otherNode) && MINOR.get(node) < MINOR.get(otherNode));
    }
}
