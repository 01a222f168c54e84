package com.lucerna.exchange.storage;

import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.volume.Volume;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the log of a stopped operator, or a copy of one, without changing it. {@link #tryRead} blocks and succeeds. */
public final class OfflineLogReader extends RecordReader {
    private final LogScanner scanner;
    private final Chunk chunk = new Chunk(LogSettings.DEFAULT);

    /** Validates the whole log. Its last entries may never have been committed. */
    public OfflineLogReader(Volume volume) {
        this(volume, 0);
    }

    /** Starts after any damage that it can step over, if that start is not after {@code supersededIndex}. */
    public OfflineLogReader(Volume volume, long supersededIndex) {
        this(volume, supersededIndex, 0);
    }

    /** Returns a reader of the entries from {@code firstIndex} on, which does not read the earlier segments. */
    public static OfflineLogReader openSuffix(Volume volume, long firstIndex) {
        return new OfflineLogReader(volume, 0, firstIndex);
    }

    private OfflineLogReader(Volume volume, long supersededIndex, long firstReadIndex) {
        if (!hasLog(volume)) {
            throw new UserInputException(volume + " holds no log");
        }
        try (var stateFile = new StateFile(volume.open(StateFile.NAME))) {
            StateFile.State state = stateFile.read();
            scanner = new LogScanner(
                    volume,
                    state == null ? 1 : state.salt(),
                    LogSettings.DEFAULT.getChunkBytes(),
                    /* isBulk= */ false,
                    /* checkpointIndex= */ firstReadIndex,
                    supersededIndex);
        }
        scanner.getRemainingSegments().forEach(segment -> segment.file.close());
    }

    public static boolean hasLog(Volume volume) {
        return volume.listNames().contains(StateFile.NAME);
    }

    /** Returns the term at {@code index}, which may be the base index, or -1 outside the log. */
    public long findTerm(long index) {
        return index < getBaseIndex() || index > getLastIndex()
                ? -1
                : scanner.getTerms().getTerm(index);
    }

    /** Returns the index just before the first entry. */
    public long getBaseIndex() {
        return scanner.getTerms().getBaseIndex();
    }

    public long getLastIndex() {
        return scanner.getTerms().getLastIndex();
    }

    /** Returns a description of the damage that ends the readable entries early, or null if there is none. */
    public @Nullable String getDamage() {
        return scanner.getDamage();
    }

    LogIndex.ChunkStart findChunk(long index) {
        return Objects.requireNonNull(scanner.getIndex().findChunk(index));
    }

    @Override
    public boolean tryRead(long index) {
        if (!chunk.contains(index)) {
            scanner.getTerms().checkEntryIndex(index);
            chunk.load(scanner.getIndex(), index, getLastIndex());
            if (!chunk.contains(index)) {
                throw new IllegalStateException("the log changed while it was read: index=" + index);
            }
        }
        moveTo(chunk.getBuffer(), chunk.getRecordOffset(index));
        return true;
    }

    @Override
    public void close() {
        scanner.getIndex().getSegments().forEach(used -> used.segment().file.close());
    }
}
