package com.lucerna.exchange.engine.snapshot;

import com.lucerna.exchange.engine.memory.FrozenTable;
import com.lucerna.exchange.engine.state.ResultRecord;
import com.lucerna.exchange.engine.state.SessionRecord;
import com.lucerna.exchange.engine.state.StoredResults;

/** Lists the frozen stored results, by session id and then by sequence number. */
final class ResultSource implements RecordSource {
    private final FrozenTable sessions;
    private final FrozenTable blocks;
    private final long block;
    private int sessionId;
    private int remainingCount;
    private int slot;

    /** Creates a source that copies each block to the address {@code scratch}. */
    ResultSource(FrozenTable sessions, FrozenTable blocks, long scratch) {
        this.sessions = sessions;
        this.blocks = blocks;
        block = scratch;
    }

    @Override
    public boolean readNextRecord(long target) {
        while (remainingCount == 0) {
            if (sessionId + 1 >= sessions.indexLimit()) {
                return false;
            }
            sessions.readRecord(++sessionId, target);
            remainingCount = SessionRecord.RESULT_COUNT.get(target);
            slot = SessionRecord.FIRST_RESULT_SLOT.get(target);
            blocks.readRecord(SessionRecord.FIRST_RESULT_BLOCK.get(target), block);
        }
        if (slot == StoredResults.SLOTS_PER_BLOCK) {
            blocks.readRecord(StoredResults.NEXT_BLOCK.get(block), block);
            slot = 0;
        }
        remainingCount--;
        ResultRecord.SESSION_ID.set(target, sessionId);
        ResultRecord.copySlot(StoredResults.getResult(block, slot++), target);
        return true;
    }
}
