package com.lucerna.exchange.engine.trading.window;

import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.engine.memory.CachePadding;
import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.state.AccountDeltas;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.AccountState;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.trading.BatchSteps;
import com.lucerna.exchange.engine.trading.RequestSequencer;
import com.lucerna.exchange.engine.trading.wire.WireFields;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.FillEventEncoder;
import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultEncoder;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The last phase of one worker: applies the window's commands to its accounts and their sessions in log order, and writes their
 * outputs at the offsets that serial execution would give them.
 */
final class AccountSettler extends CachePadding {
    static final int RESULT_BYTES = OutputRecord.HEADER_BYTES + Messages.HEADER_BYTES + ResultEncoder.BLOCK_LENGTH;

    private static final long ARRAY_BASE_OFFSET = UnsafeApi.arrayBaseOffset(byte[].class);
    private static final int BLOCK_OFFSET = OutputRecord.HEADER_BYTES + Messages.HEADER_BYTES;
    private static final int GROUP_SIZE = 64;

    private final ExchangeState state;
    private final AccountState accounts;
    private final BatchSteps steps;
    private final Window window;
    private final Frames frames;
    private final int workerIndex;
    private final RequestSequencer sequencer;
    private final CommandSorter outcomes = new CommandSorter();
    private final OutputBuffer results = new OutputBuffer(64 << 10);
    private final Prefetcher prefetcher = new Prefetcher();
    private final int[] positionIndexes = AccountState.createPositionList();
    private final FillEventDecoder fill = new FillEventDecoder();
    private final FillEventEncoder fillEncoder = new FillEventEncoder();
    /** For each command, and for the end, where its outputs start. */
    private final int[] outputOffsets = new int[Window.MAX_COMMAND_COUNT + 1];

    private int nextCommandIndex;

    AccountSettler(BatchSteps steps, Window window, Frames frames, int workerIndex) {
        state = steps.state;
        accounts = state.accounts;
        this.steps = steps;
        this.window = window;
        this.frames = frames;
        this.workerIndex = workerIndex;
        sequencer = steps.createSequencer(this::copyOutcome);
    }

    /** The output has room from {@code startOffset} on. */
    void settleCommands(CommandRunner[] runners, OutputBuffer output, int startOffset) {
        for (CommandRunner runner : runners) {
            outcomes.addValues(runner.outcomesByOwner[workerIndex]);
        }
        int outcomeCount = outcomes.sortValues(window.getCommandCount());
        computeOffsets(runners, startOffset);
        for (CommandRunner runner : runners) {
            applyDeltas(runner.deltasByOwner[workerIndex]);
        }
        for (int rank = 0; rank < outcomeCount; ) {
            for (int endRank = prefetchOutcomes(rank, outcomeCount, runners, output); rank < endRank; rank++) {
                copyEvents(outcomes.getSortedValue(rank), runners, output);
            }
        }
        storeResults(output.getArray());
        assert checkMargins(runners);
    }

    /** Valid after {@link #settleCommands}. */
    int getOutputOffset(int commandIndex) {
        return outputOffsets[commandIndex];
    }

    private void computeOffsets(CommandRunner[] runners, int startOffset) {
        for (CommandRunner runner : runners) {
            LongList lengths = runner.eventLengths;
            for (int i = 0, size = lengths.getSize(); i < size; i++) {
                outputOffsets[CommandSorter.getCommandIndex(lengths.getValue(i)) + 1] = (int) lengths.getValue(i);
            }
        }
        int offset = startOffset;
        outputOffsets[0] = offset;
        for (int i = 1, count = window.getCommandCount(); i <= count; i++) {
            offset += outputOffsets[i] + RESULT_BYTES;
            outputOffsets[i] = offset;
        }
    }

    private void applyDeltas(LongList deltas) {
        for (int i = 0; i < deltas.getSize(); i++) {
            AccountRecord.prefetchBothLines(
                    accounts.getStoredAccount(AccountRecord.ACCOUNT_ID.get(deltas.getValue(i))));
            prefetcher.touchLine(deltas.getValue(i));
        }
        for (int i = 0; i < deltas.getSize(); i++) {
            AccountDeltas.applyDelta(accounts, deltas.getValue(i));
        }
    }

    /** Returns the end of the group. */
    private int prefetchOutcomes(int firstRank, int outcomeCount, CommandRunner[] runners, OutputBuffer output) {
        int endRank = Math.min(outcomeCount, firstRank + GROUP_SIZE);
        int sum = 0;
        for (int rank = firstRank; rank < endRank; rank++) {
            sum += CommandRunner.EVENT_BYTES.get(CommandSorter.getPayload(outcomes.getSortedValue(rank)));
        }
        for (int rank = firstRank; rank < endRank; rank++) {
            long outcome = CommandSorter.getPayload(outcomes.getSortedValue(rank));
            byte[] events = runners[CommandRunner.WORKER_INDEX.get(outcome)].events.getArray();
            int offset = CommandRunner.EVENT_OFFSET.get(outcome);
            int lastOffset = Math.max(0, offset + CommandRunner.EVENT_BYTES.get(outcome) - 1);
            sum += events[Math.min(offset, lastOffset)] + events[(offset + lastOffset) >>> 1] + events[lastOffset];
        }
        byte[] array = output.getArray();
        for (int rank = firstRank; rank < endRank; rank++) {
            long value = outcomes.getSortedValue(rank);
            long outcome = CommandSorter.getPayload(value);
            if (CommandRunner.OWNER_BITS.get(outcome) == 1 << workerIndex) {
                // No other worker writes these bytes, and this one writes them later.
                int offset = outputOffsets[CommandSorter.getCommandIndex(value)];
                int lastOffset = offset + CommandRunner.EVENT_BYTES.get(outcome) + RESULT_BYTES - 1;
                array[offset] = 0;
                array[Math.min(offset + BitUtil.CACHE_LINE_LENGTH, lastOffset)] = 0;
                array[lastOffset - BitUtil.CACHE_LINE_LENGTH] = 0;
                array[lastOffset] = 0;
            }
        }
        prefetcher.keepValue(sum);
        return endRank;
    }

    /** An account's owner copies its events, and the sender's owner those of the market. */
    private void copyEvents(long value, CommandRunner[] runners, OutputBuffer output) {
        long outcome = CommandSorter.getPayload(value);
        OutputBuffer events = runners[CommandRunner.WORKER_INDEX.get(outcome)].events;
        int offset = CommandRunner.EVENT_OFFSET.get(outcome);
        int endOffset = offset + CommandRunner.EVENT_BYTES.get(outcome);
        int shift = outputOffsets[CommandSorter.getCommandIndex(value)] - offset;
        boolean ownsAll = CommandRunner.OWNER_BITS.get(outcome) == 1 << workerIndex;
        if (ownsAll) {
            copyBytes(events.getArray(), offset, output.getArray(), offset + shift, endOffset - offset);
        }
        UnsafeBuffer source = events.getBuffer();
        for (int length; offset < endOffset; offset += length) {
            length = OutputRecord.getRecordLength(source, offset);
            boolean isAccountEvent = OutputRecord.getRoute(source, offset) == OutputRecord.ROUTE_ACCOUNT;
            if (!ownsAll) {
                int owner = isAccountEvent
                        ? window.getOwner(OutputRecord.getKey(source, offset))
                        : CommandRunner.SENDER_OWNER.get(outcome);
                if (owner != workerIndex) {
                    continue;
                }
                copyBytes(events.getArray(), offset, output.getArray(), offset + shift, length);
            }
            // Every event starts with its sequence number, which is negative if it came from a delta record.
            if (isAccountEvent && OutputRecord.getSequence(source, offset) < 0) {
                completeEvent(source, offset, output.getBuffer(), offset + shift);
            }
        }
    }

    private void completeEvent(UnsafeBuffer source, int offset, UnsafeBuffer target, int targetOffset) {
        long account = accounts.getStoredAccount(OutputRecord.getKey(source, offset));
        accounts.table.prepareWrite(account);
        target.putLong(targetOffset + BLOCK_OFFSET, AccountRecord.SEQUENCE.add(account, 1));
        int templateId = OutputRecord.getTemplateId(source, offset);
        if (templateId == FillEventDecoder.TEMPLATE_ID) {
            Messages.wrapDecoder(fill, source, offset + OutputRecord.HEADER_BYTES);
            accounts.addCashKeepingScanLevel(account, fill.realizedPnl() - fill.fee());
            fillEncoder.wrap(target, targetOffset + BLOCK_OFFSET).cash(AccountRecord.CASH.get(account));
            long oldLots = fill.positionLots() - Sides.getSign(fill.sideRaw()) * fill.lots();
            if (oldLots == 0 || fill.positionLots() == 0) {
                accounts.setHasPosition(account, fill.marketId(), oldLots == 0);
            }
        } else if (templateId != OrderEventDecoder.TEMPLATE_ID) {
            throw new IllegalStateException("a certified account has an event with templateId=" + templateId);
        }
    }

    private void storeResults(byte[] output) {
        results.clear();
        steps.events.setOutput(results);
        long endFrame = frames.endFrame;
        while (endFrame > frames.firstFrame && Frames.BATCH.get(endFrame - Frames.FRAME_BYTES) >= window.batchCount) {
            endFrame -= Frames.FRAME_BYTES;
        }
        for (long frame = frames.firstFrame; frame < endFrame; ) {
            long groupFrame = frame;
            long groupEnd = Math.min(endFrame, frame + GROUP_SIZE * Frames.FRAME_BYTES);
            prefetchSessions(frame, groupEnd);
            for (; frame < groupEnd; frame += Frames.FRAME_BYTES) {
                window.loadClocks(state, Frames.BATCH.get(frame));
                nextCommandIndex = Frames.FIRST_COMMAND.get(frame);
                sequencer.handleRequests(getMessage(frame), Frames.SHARD_ID.get(frame));
                if (nextCommandIndex != Frames.FIRST_COMMAND.get(frame) + Frames.COMMAND_COUNT.get(frame)) {
                    throw new IllegalStateException(
                            "a session refused a command of a window: commandIndex=" + nextCommandIndex);
                }
            }
            copyResults(groupFrame, groupEnd, output);
        }
    }

    private void prefetchSessions(long firstFrame, long endFrame) {
        for (long frame = firstFrame; frame < endFrame; frame += Frames.FRAME_BYTES) {
            long message = getMessage(frame);
            long session = state.sessions.getSessionOrZero(WireFields.SESSION_ID.get(message));
            Prefetcher.touchRecord(session);
            state.sessions.results.prefetchLines(
                    session, WireFields.getConfirmedSequence(message), Frames.COMMAND_COUNT.get(frame));
        }
    }

    /** The outcome has the result code, to which {@code OK} adds no bit. */
    private ResultCode copyOutcome(long unusedSession, long unusedMessage) {
        long outcome = outcomes.getPayloadOf(nextCommandIndex++);
        steps.result.copyOutcome(outcome);
        steps.result.setWorkCount(CommandRunner.WORK_COUNT.get(outcome));
        return ResultCode.OK;
    }

    private void copyResults(long firstFrame, long endFrame, byte[] output) {
        steps.events.flushRecords();
        int offset = 0;
        for (long frame = firstFrame; frame < endFrame; frame += Frames.FRAME_BYTES) {
            for (int i = 1; i <= Frames.COMMAND_COUNT.get(frame); i++, offset += RESULT_BYTES) {
                copyBytes(
                        results.getArray(),
                        offset,
                        output,
                        outputOffsets[Frames.FIRST_COMMAND.get(frame) + i] - RESULT_BYTES,
                        RESULT_BYTES);
            }
        }
        results.clear();
    }

    /** The checks on delta records stand for this condition. */
    private boolean checkMargins(CommandRunner[] runners) {
        for (CommandRunner runner : runners) {
            LongList deltas = runner.deltasByOwner[workerIndex];
            for (int i = 0; i < deltas.getSize(); i++) {
                int accountId = AccountRecord.ACCOUNT_ID.get(deltas.getValue(i));
                if (!AccountDeltas.coversInitialMargin(state, accounts.getStoredAccount(accountId), positionIndexes)) {
                    throw new IllegalStateException(
                            "a certified account lacks its initial margin: accountId=" + accountId);
                }
            }
        }
        return true;
    }

    private long getMessage(long frame) {
        return window.inputAddress + Frames.MESSAGE_OFFSET.get(frame);
    }

    private static void copyBytes(byte[] source, int sourceOffset, byte[] target, int targetOffset, int length) {
        UnsafeApi.copyMemory(
                source, ARRAY_BASE_OFFSET + sourceOffset, target, ARRAY_BASE_OFFSET + targetOffset, length);
    }
}
