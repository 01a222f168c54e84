package com.lucerna.exchange.engine.trading.window;

/** The changes that one worker's commands make to the queues of closed orders and to the quote groups, in log order. */
final class DeferredUpdates {
    // The kinds of an update, whose subject is an order index or a group index.
    /** An order with a client order id has closed. */
    static final int RETAIN = 0;

    static final int ADD_QUOTE = 1;
    static final int REMOVE_QUOTE = 2;
    /** It takes the next of the worker's {@link #fillNotionals}. */
    static final int FILL_QUOTE = 3;

    private static final int KIND_SHIFT = Integer.SIZE;
    private static final int WORKER_SHIFT = 40;

    /** Values for a {@link CommandSorter}, of which a command can have several. */
    final LongList updates = new LongList();
    /** For each command that has updates, the worker and the index of the first. */
    final LongList firstUpdates = new LongList();
    /** Negative for a sell. */
    final LongList fillNotionals = new LongList();

    private final long workerBits;
    private int lastCommandIndex;

    DeferredUpdates(int workerIndex) {
        workerBits = (long) workerIndex << WORKER_SHIFT;
    }

    void clear() {
        updates.clear();
        firstUpdates.clear();
        fillNotionals.clear();
        lastCommandIndex = -1;
    }

    void addUpdate(int commandIndex, int kind, int subjectIndex) {
        if (commandIndex != lastCommandIndex) {
            lastCommandIndex = commandIndex;
            firstUpdates.addValue(CommandSorter.packValue(commandIndex, workerBits | updates.getSize()));
        }
        updates.addValue(CommandSorter.packValue(commandIndex, workerBits | (long) kind << KIND_SHIFT | subjectIndex));
    }

    void addFill(int commandIndex, int groupIndex, long signedNotional) {
        addUpdate(commandIndex, FILL_QUOTE, groupIndex);
        fillNotionals.addValue(signedNotional);
    }

    static int getWorkerIndex(long value) {
        return (byte) (value >>> WORKER_SHIFT);
    }

    static int getKind(long update) {
        return (byte) (update >>> KIND_SHIFT);
    }

    /** Returns the subject of an update, or the index that a first update names. */
    static int getIndex(long value) {
        return (int) value;
    }
}
