package com.lucerna.exchange.engine.trading;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.ResultRecord;
import com.lucerna.exchange.engine.state.RuleClocks;
import com.lucerna.exchange.engine.state.SessionRecord;
import com.lucerna.exchange.engine.state.Sessions;
import com.lucerna.exchange.engine.state.StoredResults;
import com.lucerna.exchange.engine.trading.wire.CommandResult;
import com.lucerna.exchange.engine.trading.wire.EventWriter;
import com.lucerna.exchange.engine.trading.wire.InputBuffer;
import com.lucerna.exchange.engine.trading.wire.WireFields;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.IgnoreReason;
import com.lucerna.exchange.protocol.sbe.RequestsIgnoredOutputEncoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultEncoder;
import org.jspecify.annotations.Nullable;

/** Executes each request of a session at most once and in order, and answers resends from the stored results. */
final class RequestSequencer {
    private static final long MAX_FIRST_SEQUENCE = 1L << 62;

    private final ExchangeState state;
    private final long global;
    private final Sessions sessions;
    private final StoredResults results;
    private final InputBuffer input;
    private final Connections connections;
    private final CommandDispatcher dispatcher;
    private final EventWriter events;
    private final CommandResult result;
    private final RequestsIgnoredOutputEncoder ignoredOutput = new RequestsIgnoredOutputEncoder();
    private final ResultEncoder missingResult = new ResultEncoder();

    RequestSequencer(
            ExchangeState state,
            InputBuffer input,
            Connections connections,
            CommandDispatcher dispatcher,
            EventWriter events,
            CommandResult result) {
        this.state = state;
        global = state.global;
        this.connections = connections;
        this.dispatcher = dispatcher;
        this.events = events;
        this.result = result;
        sessions = state.sessions;
        results = sessions.results;
        this.input = input;
    }

    /** Handles a well-formed RequestsInput. */
    void handleRequests(long frame, int shardId) {
        int commandCount = input.countNestedMessages(frame);
        int connectionId = WireFields.CONNECTION_ID.get(frame);
        long session = connections.findConnectedSession(WireFields.SESSION_ID.get(frame), connectionId);
        long firstSequence = WireFields.FIRST_SEQUENCE.get(frame);
        IgnoreReason ignoreReason =
                session == NO_RECORD ? IgnoreReason.STALE_CONNECTION : checkRequests(frame, session, commandCount);
        if (ignoreReason != null) {
            events.beginMessage(ignoredOutput, OutputRecord.ROUTE_GATEWAY, shardId)
                    .sessionId(WireFields.SESSION_ID.get(frame))
                    .connectionId(connectionId)
                    .firstSequence(firstSequence)
                    .reason(ignoreReason);
            return;
        }
        sessions.table.prepareWrite(session);
        long confirmedSequence = getConfirmedSequence(frame, session);
        results.discardResults(session, results.countResultsUpTo(session, confirmedSequence));
        SessionRecord.CONFIRMED_SEQUENCE.set(session, confirmedSequence);
        boolean isExpired = RuleClocks.isRequestExpired(state, WireFields.EXPIRES_AT_MS.get(frame));
        long command = frame + WireFields.FIRST_COMMAND_OFFSET;
        for (int i = 0; i < commandCount; i++, command = WireFields.getNextMessage(command)) {
            long sequence = firstSequence + i;
            if (sequence <= SessionRecord.LAST_SEQUENCE.get(session)) {
                answerResend(frame, session, sequence, shardId);
                continue;
            }
            SessionRecord.LAST_SEQUENCE.set(session, sequence);
            if (SessionRecord.RESULT_COUNT.get(session) >= results.getWindowSize()
                    && state.getRules().keepsFullSessionWindow()) {
                // A skipped number needs no stored result.
                emitMissingResult(frame, sequence, shardId, ResultCode.NOT_EXECUTED);
                continue;
            }
            long record = results.appendResult(session, sequence, GlobalRecord.POSITION.get(global));
            ResultRecord.TIME_MS.set(record, state.getRules().storesResultTime() ? state.getNowMs() : 0);
            result.beginCommand(record);
            result.endCommand(isExpired ? ResultCode.EXPIRED : dispatcher.executeCommand(session, command));
            events.emitResult(shardId, WireFields.SESSION_ID.get(frame), connectionId, record, result.getWorkCount());
        }
    }

    private @Nullable IgnoreReason checkRequests(long frame, long session, int commandCount) {
        long firstSequence = WireFields.FIRST_SEQUENCE.get(frame);
        if (commandCount < 1
                || commandCount > Limits.MAX_COMMANDS_PER_FRAME
                || firstSequence < 1
                || firstSequence > MAX_FIRST_SEQUENCE
                || WireFields.SKIPPED_COUNT.get(frame) < 0) {
            return IgnoreReason.MALFORMED;
        }
        long lastSequence = SessionRecord.LAST_SEQUENCE.get(session);
        if (firstSequence > lastSequence && firstSequence - 1 - WireFields.SKIPPED_COUNT.get(frame) != lastSequence) {
            return IgnoreReason.OUT_OF_ORDER;
        }
        int newCount = Math.clamp(firstSequence + commandCount - 1 - lastSequence, 0, commandCount);
        int windowSize =
                state.getRules().keepsFullSessionWindow() ? Limits.SESSION_WINDOW_SIZE : results.getWindowSize();
        int excessCount = SessionRecord.RESULT_COUNT.get(session) + newCount - windowSize;
        boolean hasRoom = excessCount <= 0
                || newCount == 0
                || results.countResultsUpTo(session, getConfirmedSequence(frame, session)) >= excessCount;
        return hasRoom ? null : IgnoreReason.WINDOW_FULL;
    }

    private long getConfirmedSequence(long frame, long session) {
        return Math.max(SessionRecord.CONFIRMED_SEQUENCE.get(session), WireFields.getConfirmedSequence(frame));
    }

    private void answerResend(long frame, long session, long sequence, int shardId) {
        long record = results.findResult(session, sequence);
        if (record != NO_RECORD) {
            events.emitResult(
                    shardId, WireFields.SESSION_ID.get(frame), WireFields.CONNECTION_ID.get(frame), record, 0);
            return;
        }
        boolean isDiscarded = sequence <= SessionRecord.CONFIRMED_SEQUENCE.get(session);
        emitMissingResult(
                frame, sequence, shardId, isDiscarded ? ResultCode.RESULT_DISCARDED : ResultCode.NOT_EXECUTED);
    }

    private void emitMissingResult(long frame, long sequence, int shardId, ResultCode code) {
        events.beginMessage(missingResult, OutputRecord.ROUTE_GATEWAY, shardId)
                .sessionId(WireFields.SESSION_ID.get(frame))
                .connectionId(WireFields.CONNECTION_ID.get(frame))
                .sequence(sequence)
                .code(code);
    }
}
