package com.lucerna.exchange.operator.execution;

import com.lucerna.exchange.engine.OutputBuffer;
import java.util.function.Consumer;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A ring of slots that pass five stages in order, without being copied: submitted (consensus agent), executed ({@link EngineAgent}),
 * hashed ({@link HashStage}), released (consensus agent), and published (feed agent). Each stage has a {@code peek} method, which
 * returns its next slot if the previous stage is done with it, and a {@code mark} method, which passes that slot on. Live
 * execution, a restart, a new cluster's catch-up and an offline replay all use it.
 */
public final class Pipeline {
    private static final long MAX_UNHASHED_INPUT_BYTES = 2 << 20;

    private static final long MAX_UNRELEASED_OUTPUT_BYTES = 128L << 20;
    /** Execution waits while this much output is unpublished, so the ring holds at most this and one call's more. */
    static final long MAX_UNPUBLISHED_OUTPUT_BYTES = MAX_UNRELEASED_OUTPUT_BYTES + (32L << 20);

    private final Slot[] slots;
    private final int indexMask;
    private final Cursor submitted = new Cursor();
    private final Cursor executed = new Cursor();
    private final Cursor chained = new Cursor();
    private final Cursor released = new Cursor();
    private final Cursor published = new Cursor();

    private final Cursor executedOutputBytes = new Cursor();
    private final Cursor publishedOutputBytes = new Cursor();
    private final BlockPool inputBlocks = new BlockPool(published);
    private final BlockPool outputBlocks = new BlockPool(published);
    private final PrefetchHints hints = new PrefetchHints();

    // The consensus agent's own state, in a separate object so that its writes do not evict the fields above.
    private final Accounting accounting = new Accounting();

    private static final class Accounting {
        Consumer<Slot> entryListener = _ -> {};
        long hashedCount;
        long reclaimedCount;
        long submittedInputBytes;
        long hashedOutputBytes;
        long unhashedInputBytes;
        long unreleasedOutputBytes;
    }

    /** Creates a ring; {@code slotCount} is a power of two. */
    public Pipeline(int slotCount) {
        slots = new Slot[slotCount];
        indexMask = slotCount - 1;
        for (int i = 0; i < slotCount; i++) {
            slots[i] = new Slot();
        }
    }

    /** Returns the side channel for entries that cannot be submitted yet. */
    public PrefetchHints getHints() {
        return hints;
    }

    /** Shows each entry to {@code listener} on the consensus agent's thread, before the engine can execute it. */
    public void setEntryListener(Consumer<Slot> listener) {
        accounting.entryListener = listener;
    }

    public boolean canSubmit() {
        reclaimSlots();
        long submittedCount = submitted.getValue();
        return submittedCount - accounting.reclaimedCount < slots.length
                && submittedCount - accounting.hashedCount < slots.length / 4
                && accounting.unhashedInputBytes < MAX_UNHASHED_INPUT_BYTES;
    }

    /** Returns an empty slot to fill in and {@link #markSubmitted}. Requires {@link #canSubmit()}. */
    public Slot claimSlot(Slot.Kind kind, long index, long term) {
        Slot slot = getSlot(submitted.getValue());
        slot.kind = kind;
        slot.index = index;
        slot.term = term;
        slot.inputLength = 0;
        slot.precedingInputBytes = accounting.submittedInputBytes;
        return slot;
    }

    /** Copies the input of the slot that was just claimed. */
    public void putInput(Slot slot, DirectBuffer source, int offset, int length) {
        OutputBuffer block = inputBlocks.claimBlock(submitted.getValue());
        block.appendBytes(source, offset, length);
        slot.input.wrap(block.getArray(), block.getLength() - length, length);
        slot.inputLength = length;
        accounting.submittedInputBytes += length;
    }

    public void markSubmitted(Slot slot) {
        if (slot.kind == Slot.Kind.ENTRY) {
            accounting.unhashedInputBytes += slot.inputLength;
            accounting.entryListener.accept(slot);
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

    /** Returns the input bytes of the slots that wait for the engine. Requires that there is one. */
    long getUnexecutedInputBytes() {
        Slot last = getSlot(submitted.getValue() - 1);
        return last.precedingInputBytes + last.inputLength - getSlot(executed.getValue()).precedingInputBytes;
    }

    /** Returns the buffer to which the engine appends the outputs of the next slots; see {@link Slot#setOutput}. */
    public OutputBuffer claimOutputBlock() {
        return outputBlocks.claimBlock(executed.getValue());
    }

    /** Passes on the next {@code slotCount} slots. */
    public void markExecuted(int slotCount) {
        long outputBytes = 0;
        for (int distance = 0; distance < slotCount; distance++) {
            outputBytes += getSlot(executed.getValue() + distance).getOutput().capacity();
        }
        executedOutputBytes.add(outputBytes);
        executed.add(slotCount);
    }

    /** Returns the next slot whose output hash is to be computed, if its sequence number is below {@code endSequence}. */
    @Nullable
    Slot peekUnchained(long endSequence) {
        return peekSlot(chained.getValue(), endSequence);
    }

    /** The slot has its output hash. */
    public void markChained() {
        chained.increment();
    }

    long getChainedCount() {
        return chained.getValue();
    }

    long getUnhashedOutputBytes() {
        return executedOutputBytes.getValue() - accounting.hashedOutputBytes;
    }

    /** Returns the next slot whose output hash the consensus agent has yet to check and record. */
    public @Nullable Slot peekUnhashed() {
        return peekSlot(accounting.hashedCount, chained.getValue());
    }

    /** At shutdown, closes the frozen views of the slots that are executed but not hashed. */
    public void closeFrozenViews() {
        for (long sequence = accounting.hashedCount; sequence < executed.getValue(); sequence++) {
            CloseHelper.close(getSlot(sequence).frozenEngine);
        }
    }

    public void markHashed(Slot slot) {
        if (slot.kind == Slot.Kind.ENTRY) {
            accounting.unhashedInputBytes -= slot.inputLength;
        }
        accounting.unreleasedOutputBytes += slot.getOutput().capacity();
        accounting.hashedOutputBytes += slot.getOutput().capacity();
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
        accounting.unreleasedOutputBytes -= slot.getOutput().capacity();
        slot.queryLink = null;
        released.increment();
    }

    public @Nullable Slot peekUnpublished() {
        return peekSlot(published.getValue(), released.getValue());
    }

    public void markPublished() {
        publishedOutputBytes.add(getSlot(published.getValue()).getOutput().capacity());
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
            getSlot(accounting.reclaimedCount++).clearBuffers();
        }
    }

    private @Nullable Slot peekSlot(long sequence, long limit) {
        return sequence < limit ? getSlot(sequence) : null;
    }

    private Slot getSlot(long sequence) {
        return slots[(int) sequence & indexMask];
    }
}
