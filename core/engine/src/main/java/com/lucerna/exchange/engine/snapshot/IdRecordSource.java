package com.lucerna.exchange.engine.snapshot;

import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.FrozenTable;
import com.lucerna.exchange.engine.memory.IdSet;
import com.lucerna.exchange.engine.memory.RecordCodec;

/** Lists the records of a frozen table that is addressed by id, without reading the unused ids. */
final class IdRecordSource implements RecordSource {
    private final FrozenTable table;
    private final IdSet ids;
    private final int indexOffset;
    private final Field existenceField;
    private int nextId;

    /**
     * Creates a source of the records at the indexes {@code id + indexOffset}.
     *
     * @param ids the live set, which never loses an id
     * @param existenceField is 0 in the frozen record of an id that was added after the freeze
     */
    IdRecordSource(FrozenTable table, IdSet ids, int indexOffset, Field existenceField) {
        this.table = table;
        this.ids = ids;
        this.indexOffset = indexOffset;
        this.existenceField = existenceField;
    }

    @Override
    public boolean readNextRecord(long target) {
        for (int id; (id = pollId()) != IdSet.NO_ID; ) {
            if (readExistingRecord(id, target)) {
                return true;
            }
        }
        return false;
    }

    @Override
    public Runnable claimRecords(RecordBatch batch) {
        int capacity = batch.getCapacity();
        for (int id; batch.recordCount < capacity && (id = pollId()) != IdSet.NO_ID; ) {
            batch.indexes[batch.recordCount++] = id;
        }
        return () -> {
            int existingCount = 0;
            for (int ordinal = 0; ordinal < batch.recordCount; ordinal++) {
                existingCount += readExistingRecord(batch.indexes[ordinal], batch.getRecord(existingCount)) ? 1 : 0;
            }
            batch.recordCount = existingCount;
        };
    }

    private int pollId() {
        int id = ids.findIdFrom(nextId);
        if (id == IdSet.NO_ID || id + indexOffset >= table.indexLimit()) {
            return IdSet.NO_ID;
        }
        nextId = id + 1;
        return id;
    }

    private boolean readExistingRecord(int id, long target) {
        table.readRecord(id + indexOffset, target);
        return RecordCodec.readInteger(existenceField, target) != 0;
    }
}
