package com.lucerna.exchange.engine.trading;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.ResultRecord;
import com.lucerna.exchange.engine.state.SessionRecord;
import com.lucerna.exchange.engine.state.Sessions;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.IgnoreReason;
import com.lucerna.exchange.protocol.sbe.RequestsIgnoredOutputEncoder;
import com.lucerna.exchange.protocol.sbe.RequestsInputDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultEncoder;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Executes each request of a session at most once and in order, and answers resends from the stored results. */
final class RequestSequencer {
    private static final long MAX_FIRST_SEQUENCE = 1L << 62;

    private final ExchangeState state;
    private final Sessions sessions;
    private final UnsafeBuffer inputBytes;
    private final Connections connections;
    private final CommandDispatcher dispatcher;
    private final EventWriter events;
    private final CommandResult result;
    private final RequestsInputDecoder requests = new RequestsInputDecoder();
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
        this.connections = connections;
        this.dispatcher = dispatcher;
        this.events = events;
        this.result = result;
        sessions = state.sessions;
        inputBytes = input.bytes;
    }

    /** Handles the well-formed RequestsInput at {@code offset}. */
    void handleRequests(int offset, int shardId) {
        requests.wrap(
                inputBytes,
                offset + Messages.HEADER_BYTES,
                RequestsInputDecoder.BLOCK_LENGTH,
                RequestsInputDecoder.SCHEMA_VERSION);
        int listOffset = requests.limit() + RequestsInputDecoder.commandsHeaderLength();
        int commandCount = MessageList.countMessages(inputBytes, listOffset, requests.commandsLength());
        int connectionId = requests.connectionId();
        long session = connections.findConnectedSession(requests.sessionId(), connectionId);
        long firstSequence = requests.firstSequence();
        IgnoreReason ignoreReason =
                session == NO_RECORD ? IgnoreReason.STALE_CONNECTION : checkRequests(session, commandCount);
        if (ignoreReason != null) {
            events.beginMessage(ignoredOutput, OutputRecord.ROUTE_GATEWAY, shardId)
                    .sessionId(requests.sessionId())
                    .connectionId(connectionId)
                    .firstSequence(firstSequence)
                    .reason(ignoreReason);
            return;
        }
        sessions.table.prepareWrite(session);
        SessionRecord.CONFIRMED_SEQUENCE.set(session, getConfirmedSequence(session));
        sessions.discardResults(session, SessionRecord.CONFIRMED_SEQUENCE.get(session));
        boolean isExpired = requests.expiresAtMs() != 0 && state.getNowMs() > requests.expiresAtMs();
        for (int i = 0, itemOffset = listOffset; i < commandCount; i++) {
            int commandOffset = itemOffset + MessageList.LENGTH_BYTES;
            int commandLength = MessageList.getMessageLength(inputBytes, itemOffset);
            itemOffset = commandOffset + commandLength;
            long sequence = firstSequence + i;
            if (sequence <= SessionRecord.LAST_SEQUENCE.get(session)) {
                answerResend(session, sequence, shardId);
                continue;
            }
            SessionRecord.LAST_SEQUENCE.set(session, sequence);
            long record = sessions.appendResult(session, sequence);
            ResultRecord.POSITION.set(record, GlobalRecord.POSITION.get(state.global));
            result.beginCommand(record);
            result.endCommand(
                    isExpired ? ResultCode.EXPIRED : dispatcher.executeCommand(session, commandOffset, commandLength));
            events.emitResult(shardId, connectionId, record);
        }
    }

    private @Nullable IgnoreReason checkRequests(long session, int commandCount) {
        long firstSequence = requests.firstSequence();
        if (commandCount < 1
                || commandCount > Limits.MAX_COMMANDS_PER_FRAME
                || firstSequence < 1
                || firstSequence > MAX_FIRST_SEQUENCE
                || requests.skippedCount() < 0) {
            return IgnoreReason.MALFORMED;
        }
        long lastSequence = SessionRecord.LAST_SEQUENCE.get(session);
        if (firstSequence > lastSequence && firstSequence - 1 - requests.skippedCount() != lastSequence) {
            return IgnoreReason.OUT_OF_ORDER;
        }
        int newCount = Math.clamp(firstSequence + commandCount - 1 - lastSequence, 0, commandCount);
        int excessCount = SessionRecord.RESULT_COUNT.get(session) + newCount - Limits.SESSION_WINDOW_SIZE;
        boolean hasRoom =
                excessCount <= 0 || sessions.hasResultsUpTo(session, getConfirmedSequence(session), excessCount);
        return hasRoom ? null : IgnoreReason.WINDOW_FULL;
    }

    private long getConfirmedSequence(long session) {
        return Math.max(
                SessionRecord.CONFIRMED_SEQUENCE.get(session),
                requests.firstSequence() - 1 - requests.unconfirmedCount());
    }

    private void answerResend(long session, long sequence, int shardId) {
        long record = sessions.findResult(session, sequence);
        if (record != NO_RECORD) {
            events.emitResult(shardId, requests.connectionId(), record);
            return;
        }
        boolean isDiscarded = sequence <= SessionRecord.CONFIRMED_SEQUENCE.get(session);
        events.beginMessage(missingResult, OutputRecord.ROUTE_GATEWAY, shardId)
                .sessionId(requests.sessionId())
                .connectionId(requests.connectionId())
                .sequence(sequence)
                .code(isDiscarded ? ResultCode.RESULT_DISCARDED : ResultCode.NOT_EXECUTED);
    }
}
