package com.lucerna.exchange.engine.memory;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;
import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

/**
 * A map from a unique (major, minor) key to an int value, in ascending key order: an AVL tree, whose nodes live in a
 * table that many trees share. It is derived state, so the nodes are never copied on write.
 */
public final class SortedIndex {
    private static final Layout NODE = new Layout("tree node", 64);
    private static final Field.Int64 MAJOR = NODE.addInt64("major");
    private static final Field.Int64 MINOR = NODE.addInt64("minor");
    private static final Field.Int32 VALUE = NODE.addInt32("value");
    private static final Field.Int32 LEFT = NODE.addInt32("left");
    private static final Field.Int32 RIGHT = NODE.addInt32("right");
    private static final Field.Int32 HEIGHT = NODE.addInt32("height");

    private final Table nodes;
    private int root;
    private long firstNode;

    public SortedIndex(Table nodes) {
        this.nodes = nodes;
        firstNode = nodes.getRecord(NO_INDEX);
    }

    public static Table createNodeTable(Store store, int maxNodeCount) {
        return Table.createDerivedTable(store, NODE, maxNodeCount);
    }

    public boolean isEmpty() {
        return root == NO_INDEX;
    }

    /** Returns the least key's major part in O(1), or 0 if the index is empty. */
    public long getFirstMajor() {
        return MAJOR.get(firstNode);
    }

    public long getFirstMinor() {
        return MINOR.get(firstNode);
    }

    /** Returns the least key's value in O(1), or 0 if the index is empty. */
    public int getFirstValue() {
        return VALUE.get(firstNode);
    }

    /** Returns the node of the least key, or no record. A node is valid until the index changes. */
    public long getFirstNode() {
        return isEmpty() ? NO_RECORD : firstNode;
    }

    /** Returns the node of the next key, or no record. */
    public long findNextNode(long node) {
        return findHigherNode(MAJOR.get(node), MINOR.get(node));
    }

    /** Returns the node of the least key above (major, minor), or no record. */
    public long findHigherNode(long major, long minor) {
        return nodes.findRecord(findHigherIndex(major, minor));
    }

    public static long getMajor(long node) {
        return MAJOR.get(node);
    }

    public static long getMinor(long node) {
        return MINOR.get(node);
    }

    public static int getValue(long node) {
        return VALUE.get(node);
    }

    /** Returns the value of the least key above (major, minor), or 0 if there is none. */
    public int findHigherValue(long major, long minor) {
        return VALUE.get(nodes.getRecord(findHigherIndex(major, minor)));
    }

    /** Returns the value of the greatest key up to (major, minor) that has this major part, or 0 if there is none. */
    public int findFloorValue(long major, long minor) {
        int value = 0;
        for (int index = root; index != NO_INDEX; ) {
            long node = nodes.getRecord(index);
            if (compareKey(major, minor, node) < 0) {
                index = LEFT.get(node);
            } else {
                value = MAJOR.get(node) == major ? VALUE.get(node) : 0;
                index = RIGHT.get(node);
            }
        }
        return value;
    }

    /** Stores the values of the keys with {@code major} and a minor part strictly between the two, in key order, and returns their count. */
    public int listValues(long major, long lowMinor, long highMinor, long[] values) {
        return appendValues(root, major, lowMinor, highMinor, values, 0);
    }

    private int appendValues(int subtree, long major, long lowMinor, long highMinor, long[] values, int oldCount) {
        int count = oldCount;
        for (int index = subtree; index != NO_INDEX; ) {
            long node = nodes.getRecord(index);
            if (compareKey(major, highMinor, node) <= 0) {
                index = LEFT.get(node);
                continue;
            }
            if (compareKey(major, lowMinor, node) < 0) {
                count = appendValues(LEFT.get(node), major, lowMinor, highMinor, values, count);
                values[count++] = VALUE.get(node);
            }
            index = RIGHT.get(node);
        }
        return count;
    }

    public void addEntry(long major, long minor, int value) {
        long node = nodes.allocateRecord();
        MAJOR.set(node, major);
        MINOR.set(node, minor);
        VALUE.set(node, value);
        LEFT.set(node, NO_INDEX);
        RIGHT.set(node, NO_INDEX);
        HEIGHT.set(node, 1);
        if (root == NO_INDEX || compareKey(major, minor, firstNode) < 0) {
            firstNode = node;
        }
        root = insertNode(root, node);
    }

    /** Removes a key that exists. */
    public void removeEntry(long major, long minor) {
        boolean isFirst = compareKey(major, minor, firstNode) == 0;
        root = deleteKey(root, major, minor);
        if (isFirst) {
            firstNode = nodes.getRecord(findLeftmost(root));
        }
    }

    private int findHigherIndex(long major, long minor) {
        int higherIndex = NO_INDEX;
        for (int index = root; index != NO_INDEX; ) {
            long node = nodes.getRecord(index);
            if (compareKey(major, minor, node) < 0) {
                higherIndex = index;
                index = LEFT.get(node);
            } else {
                index = RIGHT.get(node);
            }
        }
        return higherIndex;
    }

    private int insertNode(int subtree, long newNode) {
        if (subtree == NO_INDEX) {
            return nodes.getIndex(newNode);
        }
        long node = nodes.getRecord(subtree);
        if (compareKey(MAJOR.get(newNode), MINOR.get(newNode), node) < 0) {
            LEFT.set(node, insertNode(LEFT.get(node), newNode));
        } else {
            RIGHT.set(node, insertNode(RIGHT.get(node), newNode));
        }
        return rebalanceSubtree(subtree);
    }

    private int deleteKey(int subtree, long major, long minor) {
        if (subtree == NO_INDEX) {
            throw new IllegalStateException("the index has no key major=" + major + " minor=" + minor);
        }
        long node = nodes.getRecord(subtree);
        int comparison = compareKey(major, minor, node);
        if (comparison < 0) {
            LEFT.set(node, deleteKey(LEFT.get(node), major, minor));
            return rebalanceSubtree(subtree);
        }
        if (comparison > 0) {
            RIGHT.set(node, deleteKey(RIGHT.get(node), major, minor));
            return rebalanceSubtree(subtree);
        }
        int left = LEFT.get(node);
        int right = RIGHT.get(node);
        nodes.freeRecord(node);
        if (right == NO_INDEX) {
            return left;
        }
        int successor = findLeftmost(right);
        RIGHT.set(nodes.getRecord(successor), detachLeftmost(right));
        LEFT.set(nodes.getRecord(successor), left);
        return rebalanceSubtree(successor);
    }

    private int findLeftmost(int subtree) {
        int index = subtree;
        for (int left; (left = LEFT.get(nodes.getRecord(index))) != NO_INDEX; ) {
            index = left;
        }
        return index;
    }

    private int detachLeftmost(int subtree) {
        long node = nodes.getRecord(subtree);
        if (LEFT.get(node) == NO_INDEX) {
            return RIGHT.get(node);
        }
        LEFT.set(node, detachLeftmost(LEFT.get(node)));
        return rebalanceSubtree(subtree);
    }

    private int rebalanceSubtree(int subtree) {
        long node = nodes.getRecord(subtree);
        int balance = getHeight(LEFT.get(node)) - getHeight(RIGHT.get(node));
        if (Math.abs(balance) <= 1) {
            updateHeight(node);
            return subtree;
        }
        Field.Int32 tallSide = balance > 0 ? LEFT : RIGHT;
        Field.Int32 shortSide = balance > 0 ? RIGHT : LEFT;
        long child = nodes.getRecord(tallSide.get(node));
        if (getHeight(tallSide.get(child)) < getHeight(shortSide.get(child))) {
            tallSide.set(node, rotateSubtree(tallSide.get(node), shortSide, tallSide));
        }
        return rotateSubtree(subtree, tallSide, shortSide);
    }

    /** Makes the child on {@code pivotSide} the subtree's root, and returns it. */
    private int rotateSubtree(int subtree, Field.Int32 pivotSide, Field.Int32 otherSide) {
        long node = nodes.getRecord(subtree);
        int pivotIndex = pivotSide.get(node);
        long pivot = nodes.getRecord(pivotIndex);
        pivotSide.set(node, otherSide.get(pivot));
        otherSide.set(pivot, subtree);
        updateHeight(node);
        updateHeight(pivot);
        return pivotIndex;
    }

    private void updateHeight(long node) {
        HEIGHT.set(node, 1 + Math.max(getHeight(LEFT.get(node)), getHeight(RIGHT.get(node))));
    }

    private int getHeight(int subtree) {
        return HEIGHT.get(nodes.getRecord(subtree));
    }

    private static int compareKey(long major, long minor, long node) {
        int comparison = Long.compare(major, MAJOR.get(node));
        return comparison != 0 ? comparison : Long.compare(minor, MINOR.get(node));
    }
}
