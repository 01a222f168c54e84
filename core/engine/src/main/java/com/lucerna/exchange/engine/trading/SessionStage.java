package com.lucerna.exchange.engine.trading;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.memory.Region;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.ResultRecord;
import com.lucerna.exchange.engine.state.SessionRecord;
import com.lucerna.exchange.engine.trading.wire.CommandResult;
import com.lucerna.exchange.engine.trading.wire.EventWriter;
import com.lucerna.exchange.engine.trading.wire.InputBuffer;
import com.lucerna.exchange.engine.trading.wire.WireFields;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.MessageRole;
import com.lucerna.exchange.protocol.sbe.AmendOrderDecoder;
import com.lucerna.exchange.protocol.sbe.CancelOrderDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceConditionalOrderDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceOrderDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsInputDecoder;
import org.agrona.UnsafeApi;

/**
 * Lets a second thread own the sessions and their stored results during a batch. It admits frames of orders and passes
 * each command on as a ticket. The matching thread executes the tickets, and the second thread then stores the results.
 * Any other input ends the run and executes on the matching thread alone, so the outputs never depend on the threads.
 */
final class SessionStage {
    private static final int TICKET_BYTES = 64;
    private static final int MAX_TICKET_COUNT = 4_096;
    private static final int GROUP_FRAME_COUNT = 32;
    private static final int WINDOW_TICKET_COUNT = 128;

    // A ticket also has the fields of a session that a command reads.
    static final Field.Int64 MESSAGE = new Field.Int64("message", 0);
    private static final Field.Int64 SLOT = new Field.Int64("slot", 48);

    private final ExchangeState state;
    private final InputBuffer input;
    private final RequestSequencer sequencer;
    private final InputPrefetcher prefetcher;
    private final CommandDispatcher dispatcher;
    private final EventWriter events;
    private final CommandResult result;
    private final long tickets;
    private final long results;

    // Each is the address of a cache line that one thread writes at a time.
    private final long firstInput;
    private final long admittedCount;
    private final long executedCount;
    private volatile boolean isAttached;

    SessionStage(
            ExchangeState state,
            InputBuffer input,
            RequestSequencer sequencer,
            InputPrefetcher prefetcher,
            CommandDispatcher dispatcher,
            EventWriter events,
            CommandResult result) {
        this.state = state;
        this.input = input;
        this.sequencer = sequencer;
        this.prefetcher = prefetcher;
        this.dispatcher = dispatcher;
        this.events = events;
        this.result = result;
        long ringBytes = (MAX_TICKET_COUNT + (long) Limits.MAX_COMMANDS_PER_FRAME) * TICKET_BYTES;
        Region region = state.store.createRegion("session stage", 2 * ringBytes + 3 * 128);
        firstInput = region.appendBytes(128);
        admittedCount = region.appendBytes(128);
        executedCount = region.appendBytes(128);
        tickets = region.appendBytes(ringBytes);
        results = region.appendBytes(ringBytes);
    }

    boolean isAttached() {
        return isAttached;
    }

    /** Runs on the matching thread, and returns the first input that the stage did not admit. */
    long executeRun(long message, long endMessage, int shardId) {
        UnsafeApi.putLong(admittedCount, 0);
        UnsafeApi.putLong(admittedCount + 8, 0);
        UnsafeApi.putLong(executedCount, 0);
        UnsafeApi.putLong(firstInput + 8, endMessage);
        UnsafeApi.putLongRelease(null, firstInput, message);
        long position = GlobalRecord.POSITION.get(state.global);
        long timeMs = state.hasRules(RulesVersion.V3) ? state.getNowMs() : 0;
        long stopInput;
        for (long index = 0; ; ) {
            stopInput = UnsafeApi.getLongAcquire(null, admittedCount + 8);
            long endIndex = Math.min(index + WINDOW_TICKET_COUNT, UnsafeApi.getLongAcquire(null, admittedCount));
            if (endIndex == index) {
                if (stopInput != 0) {
                    break;
                }
                continue;
            }
            prefetcher.prefetchTickets(tickets + index * TICKET_BYTES, tickets + endIndex * TICKET_BYTES, TICKET_BYTES);
            for (long i = index; i < endIndex; i++) {
                Prefetcher.touchRecord(results + i * TICKET_BYTES);
            }
            for (; index < endIndex; index++) {
                executeTicket(
                        tickets + index * TICKET_BYTES, results + index * TICKET_BYTES, position, timeMs, shardId);
                if (index % GROUP_FRAME_COUNT == 0) {
                    UnsafeApi.putLongRelease(null, executedCount, index);
                }
            }
            UnsafeApi.putLongRelease(null, executedCount, index);
        }
        while (UnsafeApi.getLongAcquire(null, firstInput) != 0) {
            // The second thread is storing the last results.
        }
        return stopInput;
    }

    private void executeTicket(long ticket, long record, long position, long timeMs, int shardId) {
        ResultRecord.SEQUENCE.set(record, SessionRecord.LAST_SEQUENCE.get(ticket));
        ResultRecord.POSITION.set(record, position);
        for (int offset = ResultRecord.ORDER_ID.offset(); offset < TICKET_BYTES; offset += Long.BYTES) {
            UnsafeApi.putLong(record + offset, 0);
        }
        ResultRecord.TIME_MS.set(record, timeMs);
        result.beginCommand(record);
        result.endCommand(dispatcher.executeCommand(ticket, MESSAGE.get(ticket)));
        events.emitResult(
                shardId,
                SessionRecord.SESSION_ID.get(ticket),
                SessionRecord.CONNECTION_ID.get(ticket),
                record,
                result.getWorkCount());
    }

    /** Runs on the second thread, which must keep calling it once it has begun. */
    void pollRun() {
        if (!isAttached) {
            isAttached = true;
        }
        long frame = UnsafeApi.getLongAcquire(null, firstInput);
        if (frame == 0) {
            return;
        }
        long count = admitFrames(frame, UnsafeApi.getLong(firstInput + 8));
        for (long index = 0; index < count; ) {
            for (long endIndex = UnsafeApi.getLongAcquire(null, executedCount); index < endIndex; index++) {
                long slot = SLOT.get(tickets + index * TICKET_BYTES);
                for (int offset = ResultRecord.SEQUENCE.offset(); offset < TICKET_BYTES; offset += Long.BYTES) {
                    UnsafeApi.putLong(slot + offset, UnsafeApi.getLong(results + index * TICKET_BYTES + offset));
                }
            }
        }
        UnsafeApi.putLongRelease(null, firstInput, 0);
    }

    private long admitFrames(long firstFrame, long endMessage) {
        long count = 0;
        long nowMs = state.getNowMs();
        long frame = firstFrame;
        for (long groupEnd = frame;
                frame < endMessage && count < MAX_TICKET_COUNT;
                frame = WireFields.getNextMessage(frame)) {
            if (frame == groupEnd) {
                UnsafeApi.putLongRelease(null, admittedCount, count);
                groupEnd = prefetchSessions(frame, endMessage);
            }
            int commandCount = countOrderCommands(frame);
            long session = commandCount == 0 ? Table.NO_RECORD : sequencer.admitNewRequests(frame, commandCount, nowMs);
            if (session == Table.NO_RECORD) {
                break;
            }
            long command = frame + WireFields.FIRST_COMMAND_OFFSET;
            for (int i = 0; i < commandCount; i++, command = WireFields.getNextMessage(command)) {
                long ticket = tickets + count++ * TICKET_BYTES;
                long sequence = WireFields.FIRST_SEQUENCE.get(frame) + i;
                SessionRecord.LAST_SEQUENCE.set(session, sequence);
                for (int offset = Long.BYTES; offset < SLOT.offset(); offset += Long.BYTES) {
                    UnsafeApi.putLong(ticket + offset, UnsafeApi.getLong(session + offset));
                }
                MESSAGE.set(ticket, command);
                SLOT.set(ticket, state.sessions.results.appendResult(session, sequence, 0));
            }
        }
        UnsafeApi.putLongRelease(null, admittedCount, count);
        UnsafeApi.putLongRelease(null, admittedCount + 8, frame);
        return count;
    }

    /** Returns 0 unless the input is a frame that holds only placements, cancels and amends. */
    private int countOrderCommands(long frame) {
        if (input.classifyMessage(MessageRole.INPUT, frame, WireFields.ITEM_LENGTH.get(frame))
                != RequestsInputDecoder.TEMPLATE_ID) {
            return 0;
        }
        int count = Math.max(0, input.countNestedMessages(frame));
        long command = frame + WireFields.FIRST_COMMAND_OFFSET;
        for (int i = 0; i < count; i++, command = WireFields.getNextMessage(command)) {
            int id = WireFields.TEMPLATE_ID.get(command);
            if (id != PlaceOrderDecoder.TEMPLATE_ID
                    && id != CancelOrderDecoder.TEMPLATE_ID
                    && id != AmendOrderDecoder.TEMPLATE_ID
                    && id != PlaceConditionalOrderDecoder.TEMPLATE_ID) {
                return 0;
            }
        }
        return count;
    }

    private long prefetchSessions(long firstFrame, long endMessage) {
        long groupEnd = firstFrame;
        for (int i = 0;
                i < GROUP_FRAME_COUNT && groupEnd < endMessage;
                i++, groupEnd = WireFields.getNextMessage(groupEnd)) {
            Prefetcher.touchRecord(state.sessions.getSessionOrZero(WireFields.SESSION_ID.get(groupEnd)));
        }
        for (long frame = firstFrame; frame < groupEnd; frame = WireFields.getNextMessage(frame)) {
            state.sessions.results.prefetchLines(
                    state.sessions.getSessionOrZero(WireFields.SESSION_ID.get(frame)),
                    WireFields.getConfirmedSequence(frame),
                    1);
        }
        return groupEnd;
    }
}
