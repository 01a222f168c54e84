package com.lucerna.exchange.gateway.cluster;

import com.lucerna.exchange.protocol.Limits;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/**
 * One shard's records of what it released ahead of the sync, in memory that outlives the process but not a power loss. Each
 * record has a watermark and a hash as eight int64, and their CRC-32C, little endian. Two records alternate, so a kill during a
 * write leaves the one that covers every earlier release.
 */
public final class UnsyncedWatermarks {
    private static final int VALUES_BYTES = 8 * Long.BYTES;
    private static final int RECORD_BYTES = 128;
    private static final int SHARD_BYTES = 2 * RECORD_BYTES;

    public static final int MEMORY_BYTES = Limits.MAX_SHARDS_PER_GATEWAY * SHARD_BYTES;

    private final ByteBuffer records;
    private final CRC32C checksum = new CRC32C();
    private long writtenVersion = -1;
    private int nextOffset;

    UnsyncedWatermarks(ByteBuffer memory, int shardIndex) {
        records = memory.slice(shardIndex * SHARD_BYTES, SHARD_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Returns {@code syncedState} with all intact records added. The result must be synced before a shard writes again. */
    public static WitnessState addRecords(WitnessState syncedState, ByteBuffer memory) {
        WitnessState state = syncedState;
        for (int shardIndex = 0; shardIndex < Limits.MAX_SHARDS_PER_GATEWAY; shardIndex++) {
            var shard = new UnsyncedWatermarks(memory, shardIndex);
            state = shard.addRecord(shard.addRecord(state, 0), RECORD_BYTES);
        }
        return state;
    }

    private WitnessState addRecord(WitnessState state, int offset) {
        if (computeChecksum(offset) != records.getInt(offset + VALUES_BYTES)) {
            return state;
        }
        records.position(offset);
        return state.addEntry(
                new Watermark((int) records.getLong(), records.getLong(), records.getLong(), records.getLong()),
                new ReleasedHash((int) records.getLong(), records.getLong(), records.getLong(), records.getLong()));
    }

    void writeState(WitnessState state) {
        if (state.version() == writtenVersion) {
            return;
        }
        Watermark entry = state.watermark();
        ReleasedHash hash = state.hash();
        records.position(nextOffset);
        records.putLong(entry.generation())
                .putLong(entry.term())
                .putLong(entry.logIndex())
                .putLong(entry.position());
        records.putLong(hash.generation())
                .putLong(hash.term())
                .putLong(hash.logIndex())
                .putLong(hash.hashPrefix());
        records.putInt(nextOffset + VALUES_BYTES, computeChecksum(nextOffset));
        writtenVersion = state.version();
        nextOffset = RECORD_BYTES - nextOffset;
    }

    private int computeChecksum(int offset) {
        checksum.reset();
        checksum.update(records.position(offset).limit(offset + VALUES_BYTES));
        records.clear();
        return (int) checksum.getValue();
    }
}
