package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;
import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.Rules;
import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.Layout;
import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.memory.RecordType;
import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.protocol.Limits;

/**
 * Each session's unconfirmed results, by sequence number, in a linked list of blocks. A session keeps its last block and
 * refills it from the start, so confirming results usually reads none of them and frees nothing.
 */
public final class StoredResults {
    public static final int SLOTS_PER_BLOCK = 21;

    private static final Layout BLOCK = new Layout("result block", 1024);

    /** Valid in every block but the session's last. */
    public static final Field.Int32 NEXT_BLOCK = BLOCK.addInt32("nextBlock");

    /** Results beyond the reduced windows are added only below the reduction count, and one frame at a time. */
    private static final int MAX_RESULT_COUNT = EngineLimits.WINDOW_REDUCTION_RESULT_COUNT
            + Limits.MAX_COMMANDS_PER_FRAME
            + EngineLimits.MAX_SESSIONS * EngineLimits.REDUCED_WINDOW_SIZE;

    private static final RecordType BLOCK_TYPE = BLOCK.createType();

    public final Table blocks;
    private final long blocksAddress;

    private int resultCount;

    StoredResults(Store store) {
        // Only a session's first and last blocks have unused slots.
        blocks = new Table(store, BLOCK, MAX_RESULT_COUNT / SLOTS_PER_BLOCK + 2 * EngineLimits.MAX_SESSIONS);
        blocksAddress = blocks.getAddress();
    }

    /** Returns the address to which the offsets of {@link ResultRecord} apply. */
    public static long getResult(long block, int slot) {
        return block + (long) slot * ResultRecord.SLOT_BYTES;
    }

    /** Returns how many results a session may hold after a frame with new commands. */
    public int getWindowSize() {
        return resultCount < EngineLimits.WINDOW_REDUCTION_RESULT_COUNT
                ? Limits.SESSION_WINDOW_SIZE
                : EngineLimits.REDUCED_WINDOW_SIZE;
    }

    /** Appends a result to a writable session's window. Its other fields are 0. */
    public long appendResult(long session, long sequence, long position) {
        int slot = SessionRecord.END_RESULT_SLOT.get(session);
        if (slot == SLOTS_PER_BLOCK || SessionRecord.LAST_RESULT_BLOCK.get(session) == NO_INDEX) {
            appendBlock(session);
            slot = 0;
        }
        // A frozen session's results end before this slot, so the block needs no copy.
        long result = getResult(getBlock(SessionRecord.LAST_RESULT_BLOCK.get(session)), slot);
        SessionRecord.END_RESULT_SLOT.set(session, slot + 1);
        SessionRecord.RESULT_COUNT.add(session, 1);
        resultCount++;
        ResultRecord.SEQUENCE.set(result, sequence);
        ResultRecord.POSITION.set(result, position);
        ResultRecord.ORDER_ID.set(result, 0);
        ResultRecord.VALUE.set(result, 0);
        ResultRecord.FILLED_LOTS.set(result, 0);
        ResultRecord.REMAINING_LOTS.set(result, 0);
        ResultRecord.OUTCOME.set(result, 0);
        return result;
    }

    /** Returns the number of stored results up to {@code sequence}, which is at least the session's confirmed one. */
    public int countResultsUpTo(long session, long sequence) {
        int storedCount = SessionRecord.RESULT_COUNT.get(session);
        long lastSequence = SessionRecord.LAST_SEQUENCE.get(session);
        long confirmedSequence = SessionRecord.CONFIRMED_SEQUENCE.get(session);
        if (sequence >= lastSequence) {
            return storedCount;
        }
        if (lastSequence - confirmedSequence == storedCount) {
            // No number was skipped.
            return (int) (sequence - confirmedSequence);
        }
        long block = getBlock(SessionRecord.FIRST_RESULT_BLOCK.get(session));
        int count = 0;
        for (int slot = SessionRecord.FIRST_RESULT_SLOT.get(session); count < storedCount; slot++, count++) {
            if (slot == SLOTS_PER_BLOCK) {
                block = getBlock(NEXT_BLOCK.get(block));
                slot = 0;
            }
            if (ResultRecord.SEQUENCE.get(getResult(block, slot)) > sequence) {
                break;
            }
        }
        return count;
    }

    /** Discards the first {@code count} results of a writable session. */
    public void discardResults(long session, int count) {
        resultCount -= count;
        int remainingCount = SessionRecord.RESULT_COUNT.add(session, -count);
        int firstSlot = SessionRecord.FIRST_RESULT_SLOT.get(session) + count;
        int firstIndex = SessionRecord.FIRST_RESULT_BLOCK.get(session);
        int lastIndex = SessionRecord.LAST_RESULT_BLOCK.get(session);
        for (; firstSlot >= SLOTS_PER_BLOCK && firstIndex != lastIndex; firstSlot -= SLOTS_PER_BLOCK) {
            long block = getBlock(firstIndex);
            firstIndex = NEXT_BLOCK.get(block);
            blocks.releaseRecord(block);
            SessionRecord.RESULT_HINT.set(session, NO_INDEX);
        }
        if (remainingCount == 0 && count > 0) {
            blocks.prepareWrite(getBlock(lastIndex));
            firstSlot = 0;
            SessionRecord.END_RESULT_SLOT.set(session, 0);
        }
        SessionRecord.FIRST_RESULT_BLOCK.set(session, firstIndex);
        SessionRecord.FIRST_RESULT_SLOT.set(session, firstSlot);
    }

    /** Returns the stored result with this number, or no record. Resends in ascending order cost O(1) each. */
    public long findResult(long session, long sequence) {
        int firstIndex = SessionRecord.FIRST_RESULT_BLOCK.get(session);
        int lastIndex = SessionRecord.LAST_RESULT_BLOCK.get(session);
        int index = SessionRecord.RESULT_HINT.get(session);
        if (index == NO_INDEX || getSequence(index, 0) > sequence) {
            index = firstIndex;
        }
        while (index != lastIndex && getSequence(index, SLOTS_PER_BLOCK - 1) < sequence) {
            index = NEXT_BLOCK.get(getBlock(index));
        }
        SessionRecord.RESULT_HINT.set(session, index);
        int endSlot = index == lastIndex ? SessionRecord.END_RESULT_SLOT.get(session) : SLOTS_PER_BLOCK;
        for (int slot = index == firstIndex ? SessionRecord.FIRST_RESULT_SLOT.get(session) : 0;
                slot < endSlot;
                slot++) {
            if (getSequence(index, slot) == sequence) {
                return getResult(getBlock(index), slot);
            }
        }
        return NO_RECORD;
    }

    /** Prefetches the cache lines that a frame of {@code commandCount} new commands will probably touch. */
    public void prefetchLines(long session, long confirmedSequence, int commandCount) {
        long lastBlock = getBlock(SessionRecord.LAST_RESULT_BLOCK.get(session));
        Prefetcher.touchRecord(getBlock(SessionRecord.FIRST_RESULT_BLOCK.get(session)));
        Prefetcher.touchRecord(lastBlock);
        int firstSlot = confirmedSequence >= SessionRecord.LAST_SEQUENCE.get(session)
                ? 0
                : SessionRecord.END_RESULT_SLOT.get(session);
        // The line in which a slot ends is at the latest the one with the next slot's position.
        for (int slot = firstSlot, endSlot = Math.min(firstSlot + commandCount + 1, SLOTS_PER_BLOCK);
                slot < endSlot;
                slot++) {
            Prefetcher.touchField(getResult(lastBlock, slot), ResultRecord.POSITION);
        }
    }

    /** Prepares a return to the earlier {@code rules}. */
    void clearLaterFields(Rules rules) {
        for (int index = 1; index < blocks.getIndexLimit(); index++) {
            blocks.prepareWrite(getBlock(index));
            for (int slot = 0; slot < SLOTS_PER_BLOCK; slot++) {
                ResultRecord.clearLaterFields(getResult(getBlock(index), slot), rules);
            }
        }
    }

    long getUnusedSlotBytes() {
        return blocks.getLiveBytes() - getLiveBytes();
    }

    long getLiveBytes() {
        return (long) resultCount * ResultRecord.SLOT_BYTES;
    }

    private long getBlock(int blockIndex) {
        return BLOCK_TYPE.getRecord(blocksAddress, blockIndex);
    }

    private void appendBlock(long session) {
        int index = blocks.getIndex(blocks.allocateRecord());
        int lastIndex = SessionRecord.LAST_RESULT_BLOCK.get(session);
        if (lastIndex == NO_INDEX) {
            SessionRecord.FIRST_RESULT_BLOCK.set(session, index);
        } else {
            NEXT_BLOCK.set(getBlock(lastIndex), index);
        }
        SessionRecord.LAST_RESULT_BLOCK.set(session, index);
    }

    private long getSequence(int blockIndex, int slot) {
        return ResultRecord.SEQUENCE.get(getResult(getBlock(blockIndex), slot));
    }
}
