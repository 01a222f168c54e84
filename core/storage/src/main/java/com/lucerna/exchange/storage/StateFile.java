package com.lucerna.exchange.storage;

import static com.lucerna.exchange.volume.Volume.BLOCK_BYTES;

import com.lucerna.exchange.consensus.DiskCondition;
import com.lucerna.exchange.volume.Volume;
import com.lucerna.exchange.volume.VolumeFile;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The log's small mutable state, as two copies in separate blocks that one write updates. A copy fits in a sector:
 * {@code uint32 magic, uint16 version, uint16 condition, int64 writeCount, int64 salt, int64 term, int32 votedFor,
 * uint32 checksum}.
 */
final class StateFile implements AutoCloseable {
    static final String NAME = "state";

    private static final int MAGIC = 0x54534C4C;
    private static final short VERSION = 1;
    private static final int CHECKSUM_OFFSET = 36;
    private static final int COPY_COUNT = 2;
    private static final List<DiskCondition> CONDITIONS_BY_CODE =
            List.of(DiskCondition.INTACT, DiskCondition.EMPTY, DiskCondition.DAMAGED);

    record State(DiskCondition condition, long salt, long term, int votedFor) {}

    private final RecordFormat format = new RecordFormat();
    private final ByteBuffer buffer = Volume.allocateBuffer(COPY_COUNT * BLOCK_BYTES);
    private final VolumeFile file;
    private long writeCount;

    StateFile(VolumeFile file) {
        this.file = file;
    }

    /** Returns the newer valid copy, or null if there is none. */
    @Nullable
    State read() {
        int length = file.read(0, buffer.clear());
        State newest = null;
        for (int offset = 0; offset + BLOCK_BYTES <= length; offset += BLOCK_BYTES) {
            if (format.computeChecksum(buffer, offset, CHECKSUM_OFFSET) != buffer.getInt(offset + CHECKSUM_OFFSET)
                    || buffer.position(offset).getInt() != MAGIC) {
                continue;
            }
            short version = buffer.getShort();
            if (version != VERSION) {
                throw new IllegalStateException(
                        "log state version=" + version + " is unsupported; expected " + VERSION);
            }
            DiskCondition condition = CONDITIONS_BY_CODE.get(buffer.getShort());
            long copyWriteCount = buffer.getLong();
            if (copyWriteCount > writeCount) {
                writeCount = copyWriteCount;
                newest = new State(condition, buffer.getLong(), buffer.getLong(), buffer.getInt());
            }
        }
        return newest;
    }

    void write(State state) {
        writeCount++;
        for (int offset = 0; offset < buffer.capacity(); offset += BLOCK_BYTES) {
            buffer.clear().position(offset).putInt(MAGIC).putShort(VERSION);
            buffer.putShort((short) CONDITIONS_BY_CODE.indexOf(state.condition()))
                    .putLong(writeCount);
            buffer.putLong(state.salt()).putLong(state.term()).putInt(state.votedFor());
            buffer.putInt(offset + CHECKSUM_OFFSET, format.computeChecksum(buffer, offset, CHECKSUM_OFFSET));
        }
        file.write(0, buffer.clear());
    }

    @Override
    public void close() {
        file.close();
    }
}
