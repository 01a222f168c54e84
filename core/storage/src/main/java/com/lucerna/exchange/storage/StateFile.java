package com.lucerna.exchange.storage;

import static com.lucerna.exchange.volume.Volume.BLOCK_BYTES;

import com.lucerna.exchange.consensus.DiskCondition;
import com.lucerna.exchange.consensus.RaftLog;
import com.lucerna.exchange.volume.Volume;
import com.lucerna.exchange.volume.VolumeFile;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The log's small mutable state, as two copies in separate blocks that one write updates. A copy fits in a sector:
 * {@code uint32 magic, uint16 version, uint16 condition, int64 writeCount, int64 salt, int64 term, int32 votedFor,
 * uint32 checksum}, and then {@code uint32 checksum, int32 count} and that many int64 ids of confirmed branches. Releases up to 2dc7f208 leave
 * zeros there.
 */
final class StateFile implements AutoCloseable {
    static final String NAME = "state";

    private static final int MAGIC = 0x54534C4C;
    private static final short VERSION = 1;
    private static final int CHECKSUM_OFFSET = 36;
    private static final int BRANCHES_CHECKSUM_OFFSET = 40;
    private static final int BRANCH_COUNT_OFFSET = 44;
    private static final int COPY_COUNT = 2;
    private static final List<DiskCondition> CONDITIONS_BY_CODE =
            List.of(DiskCondition.INTACT, DiskCondition.EMPTY, DiskCondition.DAMAGED);

    record State(DiskCondition condition, long salt, long term, int votedFor, List<Long> branchIds) {}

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
            List<Long> branchIds = decodeBranches(offset);
            if (branchIds == null) {
                continue;
            }
            DiskCondition condition = CONDITIONS_BY_CODE.get(buffer.getShort());
            long copyWriteCount = buffer.getLong();
            if (copyWriteCount > writeCount) {
                writeCount = copyWriteCount;
                newest = new State(condition, buffer.getLong(), buffer.getLong(), buffer.getInt(), branchIds);
            }
        }
        return newest;
    }

    /** Returns null if the list of the copy at {@code offset} is damaged. It keeps the buffer's position. */
    private @Nullable List<Long> decodeBranches(int offset) {
        int count = buffer.getInt(offset + BRANCH_COUNT_OFFSET);
        if (count < 0
                || count > RaftLog.MAX_BRANCH_COUNT
                || buffer.getInt(offset + BRANCHES_CHECKSUM_OFFSET) != computeBranchesChecksum(offset, count)) {
            return null;
        }
        return IntStream.range(0, count)
                .mapToObj(index -> buffer.getLong(offset + BRANCH_COUNT_OFFSET + Integer.BYTES + index * Long.BYTES))
                .toList();
    }

    private int computeBranchesChecksum(int offset, int count) {
        return count == 0
                ? 0
                : format.computeChecksum(
                        buffer.duplicate(), offset + BRANCH_COUNT_OFFSET, Integer.BYTES + count * Long.BYTES);
    }

    void write(State state) {
        writeCount++;
        for (int offset = 0; offset < buffer.capacity(); offset += BLOCK_BYTES) {
            buffer.clear().position(offset).putInt(MAGIC).putShort(VERSION);
            buffer.putShort((short) CONDITIONS_BY_CODE.indexOf(state.condition()))
                    .putLong(writeCount);
            buffer.putLong(state.salt()).putLong(state.term()).putInt(state.votedFor());
            buffer.putInt(offset + CHECKSUM_OFFSET, format.computeChecksum(buffer, offset, CHECKSUM_OFFSET));
            buffer.position(offset + BRANCH_COUNT_OFFSET)
                    .putInt(state.branchIds().size());
            state.branchIds().forEach(buffer::putLong);
            buffer.putInt(
                    offset + BRANCHES_CHECKSUM_OFFSET,
                    computeBranchesChecksum(offset, state.branchIds().size()));
        }
        file.write(0, buffer.clear());
    }

    @Override
    public void close() {
        file.close();
    }
}
