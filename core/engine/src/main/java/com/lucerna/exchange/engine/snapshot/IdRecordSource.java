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
        for (int id; (id = ids.findIdFrom(nextId)) != IdSet.NO_ID && id + indexOffset < table.indexLimit(); ) {
            nextId = id + 1;
            table.readRecord(id + indexOffset, target);
            if (RecordCodec.readInteger(existenceField, target) != 0) {
                return true;
            }
        }
        return false;
    }
}
