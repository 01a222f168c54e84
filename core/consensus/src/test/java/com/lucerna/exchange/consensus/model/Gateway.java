package com.lucerna.exchange.consensus.model;

import java.util.List;

/** A gateway. Each handler syncs its change before it returns, and a lost message stands for a write that a power loss has dropped. */
final class Gateway {
    /** Names {@code excludedId}, or nobody with -1. The entry orders the records. */
    record ExclusionRecord(Entry entry, int excludedId) {}

    record Disk(long adoptedTerm, Entry watermark, Entry hashedEntry, LogRange tail, ExclusionRecord exclusion) {
        static final Disk EMPTY =
                new Disk(0, Entry.ROOT, Entry.ROOT, LogRange.EMPTY, new ExclusionRecord(Entry.ROOT, -1));

        /** Returns the entries whose output hashes this disk has. */
        List<Entry> listHashedEntries() {
            Entry annotation = tail.last().findLast(Entry.Kind.HASH);
            return List.of(hashedEntry, annotation.index > tail.base().index ? annotation.parent : Entry.ROOT);
        }
    }

    final int id;
    Disk disk = Disk.EMPTY;
    boolean isRunning = true;

    private final World world;

    Gateway(int id, World world) {
        this.id = id;
        this.world = world;
    }

    Disk adoptTerm(long term) {
        disk = new Disk(Math.max(term, disk.adoptedTerm), disk.watermark, disk.hashedEntry, disk.tail, disk.exclusion);
        return disk;
    }

    private boolean isTermCurrent(long term) {
        return (world.variant == Variant.NO_TERM_FENCE || term >= disk.adoptedTerm)
                && term >= disk.watermark.term
                && term >= disk.tail.last().term;
    }

    /** Returns whether the gateway reports the committed {@code entry} from now on. */
    boolean witnessEntry(Entry entry) {
        if (isTermCurrent(entry.term)) {
            saveWatermark(entry, disk.hashedEntry);
        }
        return isTermCurrent(entry.term);
    }

    private void saveWatermark(Entry entry, Entry hashedEntry) {
        disk = new Disk(
                disk.adoptedTerm,
                disk.watermark.selectLater(entry),
                disk.hashedEntry.selectLater(hashedEntry),
                disk.tail,
                disk.exclusion);
    }

    /** Returns whether {@code record} is the stored one now. */
    boolean storeExclusion(ExclusionRecord record) {
        if (isTermCurrent(record.entry.term) && !disk.exclusion.entry.isAtLeast(record.entry)) {
            if (world.variant != Variant.EXCLUSION_RECORD_WITHOUT_WATERMARK) {
                saveWatermark(record.entry, disk.hashedEntry);
            }
            disk = new Disk(disk.adoptedTerm, disk.watermark, disk.hashedEntry, disk.tail, record);
            world.markFragileState();
        }
        return disk.exclusion.equals(record);
    }

    void storeTail(LogRange tail) {
        if (isTermCurrent(tail.last().term) && tail.last().isAtLeast(disk.tail.last())) {
            disk = new Disk(disk.adoptedTerm, disk.watermark, disk.hashedEntry, tail, disk.exclusion);
        }
    }

    /** Releases the outputs through the verified {@code entry}, on the tail if that covers it, or else after a sync of the watermark. */
    void releaseOutputs(Entry entry) {
        if (!isTermCurrent(entry.term)) {
            return;
        }
        Entry tailEnd = disk.tail.last();
        boolean isOnTail = tailEnd.term == entry.term
                && (world.variant == Variant.TAIL_WITHOUT_HASH
                        ? tailEnd.index >= entry.index
                        : tailEnd.index > entry.index);
        if (isOnTail) {
            world.tailReleaseCount++;
        } else {
            saveWatermark(entry, entry);
        }
        world.recordRelease(entry);
    }
}
