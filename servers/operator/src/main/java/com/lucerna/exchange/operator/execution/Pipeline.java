package com.lucerna.exchange.operator.execution;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * A ring of slots that pass five stages in order, without being copied: submitted (consensus agent), executed (engine
 * agent), hashed and released (consensus agent), and published (feed agent). Each stage has a {@code peek} method, which
 * returns its next slot if the previous stage is done with it, and a {@code mark} method, which passes that slot on.
 */
public final class Pipeline {
    private static final int INITIAL_BUFFER_BYTES = 1024;
    /** Bounds the pool. Each pooled buffer is also limited to this size divided by the number of slots in use. */
    private static final long MAX_POOLED_BYTES = 128L << 20;

    private static final long MAX_UNHASHED_INPUT_BYTES = 2 << 20;

    private static final long MAX_UNRELEASED_OUTPUT_BYTES = 128L << 20;
    /** Execution waits while this much output is unpublished, so the ring holds at most this and one entry's more. */
    static final long MAX_UNPUBLISHED_OUTPUT_BYTES = MAX_UNRELEASED_OUTPUT_BYTES + (32L << 20);

    private final Slot[] slots;
    private final int indexMask;
    private final Cursor submitted = new Cursor();
    private final Cursor executed = new Cursor();
    private final Cursor released = new Cursor();
    private final Cursor published = new Cursor();

    private final Cursor executedOutputBytes = new Cursor();
    private final Cursor publishedOutputBytes = new Cursor();
    private final PrefetchHints hints = new PrefetchHints();

    // The consensus agent's own state, in a separate object so that its writes do not evict the fields above.
    private final Accounting accounting = new Accounting();

    private static final class Accounting {
        final ArrayDeque<Slot.Buffers> pool = new ArrayDeque<>();
        final Slot.Buffers placeholder = Slot.Buffers.create(0);
        long hashedCount;
        long reclaimedCount;
        long pooledBytes;
        long unhashedInputBytes;
        long unreleasedOutputBytes;
    }

    /** Creates a ring; {@code slotCount} is a power of two. */
    public Pipeline(int slotCount) {
        slots = new Slot[slotCount];
        indexMask = slotCount - 1;
        for (int i = 0; i < slotCount; i++) {
            slots[i] = new Slot(accounting.placeholder);
        }
    }

    /** Returns the side channel for entries that cannot be submitted yet. */
    public PrefetchHints getHints() {
        return hints;
    }

    public boolean canSubmit() {
        reclaimSlots();
        long submittedCount = submitted.getValue();
        return submittedCount - accounting.reclaimedCount < slots.length
                && submittedCount - accounting.hashedCount < slots.length / 8
                && accounting.unhashedInputBytes < MAX_UNHASHED_INPUT_BYTES;
    }

    /** Returns an empty slot to fill in and {@link #markSubmitted}. Requires {@link #canSubmit()}. */
    public Slot claimSlot(Slot.Kind kind, long index, long term) {
        Slot slot = getSlot(submitted.getValue());
        Slot.Buffers pooled = accounting.pool.pollLast();
        accounting.pooledBytes -= pooled == null ? 0 : pooled.getCapacityBytes();
        slot.buffers = pooled == null ? Slot.Buffers.create(INITIAL_BUFFER_BYTES) : pooled;
        slot.getOutput().clear();
        slot.kind = kind;
        slot.index = index;
        slot.term = term;
        slot.inputLength = 0;
        return slot;
    }

    public void markSubmitted(Slot slot) {
        if (slot.kind == Slot.Kind.ENTRY) {
            accounting.unhashedInputBytes += slot.inputLength;
        }
        submitted.increment();
    }

    /** Returns null also while the later stages hold too much output, whose size is unknown before execution. */
    public @Nullable Slot peekUnexecuted() {
        Slot slot = peekSlot(executed.getValue(), submitted.getValue());
        return slot != null
                        && executedOutputBytes.getValue() - publishedOutputBytes.getValue()
                                < MAX_UNPUBLISHED_OUTPUT_BYTES
                ? slot
                : null;
    }

    /** Returns the submitted slot that is {@code distance} after the next one to execute. */
    @Nullable
    Slot peekUnexecuted(int distance) {
        return peekSlot(executed.getValue() + distance, submitted.getValue());
    }

    /** Fills {@code group} with the slots from sequence number {@code first}, and returns true, if that many are submitted. */
    boolean tryPeekSubmitted(long first, Slot[] group) {
        if (submitted.getValue() - first < group.length) {
            return false;
        }
        for (int i = 0; i < group.length; i++) {
            group[i] = getSlot(first + i);
        }
        return true;
    }

    public void markExecuted() {
        executedOutputBytes.add(getSlot(executed.getValue()).getOutput().getLength());
        executed.increment();
    }

    public @Nullable Slot peekUnhashed() {
        return peekSlot(accounting.hashedCount, executed.getValue());
    }

    public void markHashed(Slot slot) {
        if (slot.kind == Slot.Kind.ENTRY) {
            accounting.unhashedInputBytes -= slot.inputLength;
        }
        accounting.unreleasedOutputBytes += slot.getOutput().getLength();
        accounting.hashedCount++;
    }

    public @Nullable Slot peekUnreleased() {
        return peekSlot(released.getValue(), accounting.hashedCount);
    }

    /** Returns whether so much awaits verification that execution would stop unless the oldest slot is discarded. */
    public boolean isUnreleasedBacklogFull() {
        return accounting.hashedCount - released.getValue() > getMaxUnreleasedCount()
                || accounting.unreleasedOutputBytes > MAX_UNRELEASED_OUTPUT_BYTES;
    }

    public int getMaxUnreleasedCount() {
        return slots.length / 4 * 3;
    }

    public void markReleased(Slot slot) {
        accounting.unreleasedOutputBytes -= slot.getOutput().getLength();
        slot.queryLink = null;
        released.increment();
    }

    public @Nullable Slot peekUnpublished() {
        return peekSlot(published.getValue(), released.getValue());
    }

    public void markPublished() {
        publishedOutputBytes.add(getSlot(published.getValue()).getOutput().getLength());
        published.increment();
    }

    public long getSubmittedCount() {
        return submitted.getValue();
    }

    public long getExecutedCount() {
        return executed.getValue();
    }

    public long getHashedCount() {
        return accounting.hashedCount;
    }

    public long getReleasedCount() {
        return released.getValue();
    }

    public long getPublishedCount() {
        return published.getValue();
    }

    private void reclaimSlots() {
        long publishedCount = published.getValue();
        while (accounting.reclaimedCount < publishedCount) {
            long usedCount = submitted.getValue() - accounting.reclaimedCount;
            Slot slot = getSlot(accounting.reclaimedCount++);
            int capacityBytes = slot.buffers.getCapacityBytes();
            if (capacityBytes <= Math.min(MAX_POOLED_BYTES / usedCount, MAX_POOLED_BYTES - accounting.pooledBytes)) {
                accounting.pool.addLast(slot.buffers);
                accounting.pooledBytes += capacityBytes;
            }
            slot.buffers = accounting.placeholder;
        }
    }

    private @Nullable Slot peekSlot(long sequence, long limit) {
        return sequence < limit ? getSlot(sequence) : null;
    }

    private Slot getSlot(long sequence) {
        return slots[(int) sequence & indexMask];
    }
}
