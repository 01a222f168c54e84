package com.lucerna.exchange.engine.trading.window;

import com.lucerna.exchange.engine.SerialReason;
import com.lucerna.exchange.engine.memory.CachePadding;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.trading.BatchSteps;
import com.lucerna.exchange.engine.trading.wire.InputBuffer;
import com.lucerna.exchange.engine.trading.wire.WireFields;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.MessageRole;
import com.lucerna.exchange.protocol.QuoteLimits;
import com.lucerna.exchange.protocol.sbe.MassQuoteDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsInputDecoder;
import com.lucerna.exchange.protocol.sbe.SourceInputDecoder;
import java.util.Arrays;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Reads one worker's slice of a window's batches: finds the inputs that end the window, and numbers the commands and order ids from 0. */
final class SliceScanner extends CachePadding {
    /** For each owner, its {@link Frames} as pairs of values. */
    final LongList[] framesByOwner;

    final char[] marketBySlot = new char[Window.MAX_ID_SLOT_COUNT + 1];
    final long[] loadByBucket = new long[Window.ACCOUNT_BUCKET_COUNT];

    /** The first batch of the slice that it has not scanned. */
    int endBatch;

    @Nullable
    SerialReason endReason;

    private final BatchSteps steps;
    private final Window window;
    private final SourceInputDecoder source = new SourceInputDecoder();
    private final MassQuoteDecoder massQuote = new MassQuoteDecoder();
    private final UnsafeBuffer copy = new UnsafeBuffer(0, 0);

    private int commandCount;
    private int slotCount;

    SliceScanner(BatchSteps steps, Window window) {
        this.steps = steps;
        this.window = window;
        framesByOwner = LongList.createLists(window.workerCount);
    }

    /** Copies the batches' inputs, and stores the counts of the slice up to each batch's end in the window. */
    void scanSlice(int firstBatch, int maxEndBatch) {
        int offset = window.getInputOffset(firstBatch);
        copy.wrap(window.inputAddress + offset, window.getInputOffset(maxEndBatch) - offset);
        window.batches.getInputs().getBytes(offset, copy, 0, copy.capacity());
        LongList.clearLists(framesByOwner);
        commandCount = 0;
        slotCount = 0;
        int batch = firstBatch;
        SerialReason reason = null;
        while (batch < maxEndBatch && (reason = scanBatch(batch)) == null) {
            window.firstCommandByBatch[++batch] = commandCount;
            window.firstSlotByBatch[batch] = slotCount;
        }
        endBatch = batch;
        endReason = reason;
    }

    private @Nullable SerialReason scanBatch(int batch) {
        long list = window.inputAddress + window.getInputOffset(batch);
        int length = window.getInputLength(batch);
        if (steps.input.countMessages(list, length) < 0) {
            return SerialReason.OTHER_INPUT;
        }
        long message = steps.readClockInputs(list, length, window.clockInputs, batch * BatchSteps.CLOCK_INPUT_COUNT);
        SerialReason reason = null;
        for (int shardId = 0; message < list + length && reason == null; message = WireFields.getNextMessage(message)) {
            switch (steps.input.classifyMessage(MessageRole.INPUT, message, WireFields.ITEM_LENGTH.get(message))) {
                case RequestsInputDecoder.TEMPLATE_ID -> reason = scanFrame(message, batch, shardId);
                case SourceInputDecoder.TEMPLATE_ID ->
                    shardId = steps.input.wrapDecoder(source, message).shardId();
                default -> reason = SerialReason.OTHER_INPUT;
            }
        }
        return reason;
    }

    private @Nullable SerialReason scanFrame(long frameMessage, int batch, int shardId) {
        int accountId = steps.state.sessions.getAccountId(WireFields.SESSION_ID.get(frameMessage));
        int count = steps.input.countNestedMessages(frameMessage);
        if (count < 1 || count > Limits.MAX_COMMANDS_PER_FRAME) {
            return SerialReason.SESSION;
        }
        if (commandCount + count > Window.MAX_COMMAND_COUNT
                || slotCount + count * 2 * QuoteLimits.MAX_LEVELS > Window.MAX_ID_SLOT_COUNT) {
            return SerialReason.LIMIT;
        }
        int firstSlot = slotCount;
        long message = frameMessage + WireFields.FIRST_COMMAND_OFFSET;
        for (int i = 0; i < count; i++, message = WireFields.getNextMessage(message)) {
            int kind = Ticket.getKind(message);
            if (kind == Ticket.UNSUPPORTED || (kind == Ticket.MASS_QUOTE && !tryAddQuoteSlots(message))) {
                return SerialReason.OTHER_COMMAND;
            }
            // Only a placement keeps the slot, which saves a branch. The planner checks its format.
            int postOnlyFlag =
                    OrderRecord.packAttributes(0, 0, WireFields.FLAGS.get(message), 0) & OrderRecord.POST_ONLY;
            marketBySlot[slotCount] = (char)
                    (WireFields.MARKET_ID.get(message) | postOnlyFlag * (Window.IS_POST_ONLY / OrderRecord.POST_ONLY));
            slotCount += ((kind ^ Ticket.PLACEMENT) - 1) >>> 31;
        }
        Frames.addFrame(
                framesByOwner[window.getOwner(accountId)],
                (int) (frameMessage - window.inputAddress),
                firstSlot,
                commandCount,
                count,
                batch,
                shardId);
        loadByBucket[accountId & (Window.ACCOUNT_BUCKET_COUNT - 1)] += count + 1;
        commandCount += count;
        return null;
    }

    /** Returns false if the mass quote is malformed or has too many levels. */
    private boolean tryAddQuoteSlots(long message) {
        int templateId = steps.input.classifyMessage(MessageRole.COMMAND, message, WireFields.ITEM_LENGTH.get(message));
        int levelCount = templateId == InputBuffer.MALFORMED ? -1 : steps.input.countQuoteLevels(message);
        if (levelCount < 0) {
            return false;
        }
        int marketId = steps.input.wrapDecoder(massQuote, message).marketId();
        Arrays.fill(marketBySlot, slotCount, slotCount + levelCount, (char) (marketId | Window.IS_POST_ONLY));
        slotCount += levelCount;
        return true;
    }
}
