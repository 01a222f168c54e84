package com.lucerna.exchange.engine.trading.window;

/** Puts the values that several workers have for some of a window's commands into the order of the commands. */
final class CommandSorter {
    /** A value has the command's index above this many bits, which hold an address or any other payload. */
    private static final int PAYLOAD_BITS = 48;

    private final long[] valueByCommand = new long[Window.MAX_COMMAND_COUNT];
    private final long[] commandBits = new long[Window.MAX_COMMAND_COUNT / Long.SIZE];
    private final long[] sortedValues = new long[Window.MAX_COMMAND_COUNT];

    static long packValue(int commandIndex, long payload) {
        return (long) commandIndex << PAYLOAD_BITS | payload;
    }

    static int getCommandIndex(long value) {
        return (int) (value >>> PAYLOAD_BITS);
    }

    static long getPayload(long value) {
        return value & ((1L << PAYLOAD_BITS) - 1);
    }

    /** Adds at most one value for each command. */
    void addValues(LongList values) {
        for (int i = 0, size = values.getSize(); i < size; i++) {
            long value = values.getValue(i);
            int commandIndex = getCommandIndex(value);
            valueByCommand[commandIndex] = value;
            commandBits[commandIndex / Long.SIZE] |= 1L << commandIndex;
        }
    }

    /** Sorts the values that were added since the last call, drops those from {@code commandCount} on, and returns their count. */
    int sortValues(int commandCount) {
        int count = 0;
        for (int word = 0; word < commandBits.length; word++) {
            for (long bits = commandBits[word]; bits != 0; bits &= bits - 1) {
                int commandIndex = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
                sortedValues[count] = valueByCommand[commandIndex];
                count += commandIndex < commandCount ? 1 : 0;
            }
            commandBits[word] = 0;
        }
        return count;
    }

    long getSortedValue(int rank) {
        return sortedValues[rank];
    }

    /** Returns the payload that was added for a command. */
    long getPayloadOf(int commandIndex) {
        return getPayload(valueByCommand[commandIndex]);
    }
}
