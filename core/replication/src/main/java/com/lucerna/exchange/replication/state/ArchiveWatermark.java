package com.lucerna.exchange.replication.state;

import com.lucerna.exchange.protocol.sbe.ArchiveMode;
import java.util.Comparator;

/**
 * How far operators may prune their logs. Invariant: each entry up to {@code position} whose log time is at most {@code
 * timeMs} was stored by an archive, or was logged while none was expected. That never becomes false, so a watermark from
 * any source and of any age is safe to {@linkplain #mergeWith merge}. The time is needed because a rollback reuses positions.
 *
 * @param startPosition where the history starts. An archive that starts later may run without its volume, and releases nothing.
 */
public record ArchiveWatermark(ArchiveMode mode, long startPosition, long position, long timeMs) {
    /** The {@code startPosition} while the next archive may start anywhere. */
    public static final long ANY_START = Long.MAX_VALUE;

    /** Requires the whole history, once an archive is expected. */
    public static final ArchiveWatermark INITIAL = new ArchiveWatermark(ArchiveMode.NONE, 1, 0, 0);

    /** At one position, the order is that of the changes which do not advance it. */
    private static final Comparator<ArchiveWatermark> ORDER = Comparator.comparingLong(ArchiveWatermark::position)
            .thenComparing(watermark -> watermark.mode == ArchiveMode.LOST)
            .thenComparingLong(ArchiveWatermark::startPosition);

    /** Returns whether only an archive advances this watermark. Otherwise each epoch end does. */
    public boolean awaitsArchive() {
        return mode == ArchiveMode.EXPECTED;
    }

    public boolean coversEntry(long entryPosition, long entryTimeMs) {
        return entryPosition <= position && entryTimeMs <= timeMs;
    }

    /** Records that the exchange has an archive, which does not end a declaration of loss. */
    public ArchiveWatermark expectArchive() {
        return mode == ArchiveMode.NONE
                ? new ArchiveWatermark(ArchiveMode.EXPECTED, startPosition, position, timeMs)
                : this;
    }

    /** Returns whether {@code slot} can advance this watermark. Earlier holes do not matter: archives fill them from each other. */
    public boolean isContinuedBy(ArchiveSlot slot) {
        return startPosition == ANY_START
                || (slot.firstPosition() <= startPosition && slot.continuousPosition() <= position + 1);
    }

    /** The first archive that passes the watermark sets {@code startPosition}, and ends a declaration of loss. */
    public ArchiveWatermark applySlot(ArchiveSlot slot) {
        if (startPosition != ANY_START) {
            return isContinuedBy(slot) ? advanceTo(slot.position(), slot.timeMs()) : this;
        }
        return slot.position() > position
                ? new ArchiveWatermark(
                        ArchiveMode.EXPECTED, slot.firstPosition(), slot.position(), Math.max(timeMs, slot.timeMs()))
                : this;
    }

    public ArchiveWatermark advanceTo(long entryPosition, long entryTimeMs) {
        return new ArchiveWatermark(
                mode, startPosition, Math.max(position, entryPosition), Math.max(timeMs, entryTimeMs));
    }

    /** Releases the entries up to the given one although no archive has them. */
    public ArchiveWatermark discardHistory(ArchiveMode nextMode, long entryPosition, long entryTimeMs) {
        return new ArchiveWatermark(nextMode, ANY_START, position, timeMs).advanceTo(entryPosition, entryTimeMs);
    }

    public ArchiveWatermark mergeWith(ArchiveWatermark other) {
        ArchiveWatermark merged =
                (ORDER.compare(other, this) > 0 ? other : this).advanceTo(0, Math.max(timeMs, other.timeMs));
        return mode == ArchiveMode.NONE && other.mode == ArchiveMode.NONE ? merged : merged.expectArchive();
    }
}
