package com.lucerna.exchange.client;

import com.lucerna.exchange.client.RequestWindow.State;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.transport.Link;

/** Sends and resends the requests of a session, and reports exactly one final outcome for each. */
final class RequestSender {
    private final RequestWindow window = new RequestWindow();
    private final FrameCodecs codecs;
    private final SessionListener listener;
    private int windowSize;
    /** The next sequence number to send on the present connection. */
    private long sendSequence;

    private long highestSentSequence;
    private int awaitedCount;
    private long resentCount;

    RequestSender(FrameCodecs codecs, SessionListener listener) {
        this.codecs = codecs;
        this.listener = listener;
    }

    void startAfter(long lastSequence) {
        window.startAt(lastSequence + 1);
        highestSentSequence = lastSequence;
    }

    void restartSending(int gatewayWindowSize) {
        windowSize = gatewayWindowSize;
        sendSequence = window.getFirstSequence();
    }

    long appendBatch(MessageListWriter commands, long expiresAtMs, long nowMs) {
        return window.appendBatch(commands, expiresAtMs, nowMs);
    }

    /** Sends the waiting requests that fit in the gateway's window. A batch is never split. */
    void sendWaiting(Link link) {
        long confirmedSequence = window.getFirstSequence() - 1;
        while (sendSequence < window.getEndSequence()) {
            if (window.getState(sendSequence) == State.FINISHED) {
                sendSequence++;
                continue;
            }
            long runEnd = window.findRunEnd(sendSequence);
            if (runEnd - 1 > confirmedSequence + windowSize) {
                return;
            }
            int offset = window.getByteOffset(sendSequence);
            codecs.sendMessage(
                    link,
                    codecs.writer
                            .begin(codecs.requests)
                            .firstSequence(sendSequence)
                            .confirmedSequence(confirmedSequence)
                            .expiresAtMs(window.getExpiresAtMs(sendSequence))
                            .putCommands(window.getCommandBytes(), offset, window.getByteOffset(runEnd) - offset));
            for (; sendSequence < runEnd; sendSequence++) {
                markSent(sendSequence);
            }
        }
    }

    private void markSent(long sequence) {
        if (window.getState(sequence) == State.UNSENT) {
            window.setState(sequence, State.SENT);
            highestSentSequence = sequence;
            awaitedCount++;
        } else {
            resentCount++;
        }
    }

    void handleResult(ResultDecoder result) {
        if (result.code() == ResultCode.NOT_EXECUTED) {
            handleRefusal(result.sequence(), Refusal.NOT_EXECUTED, 0);
        } else if (finishRequest(result.sequence())) {
            listener.onResult(result);
        }
    }

    void handleRefusal(long sequence, Refusal refusal, int retryAfterMs) {
        if (finishRequest(sequence)) {
            listener.onRefused(sequence, refusal, retryAfterMs);
        }
    }

    void handleUnknown(long sequence) {
        if (window.getState(sequence) == State.SENT) {
            window.setState(sequence, State.UNKNOWN);
            awaitedCount--;
            listener.onOutcomeUnknown(sequence);
        }
    }

    /** Returns false if the request has had its final outcome. */
    private boolean finishRequest(long sequence) {
        State state = window.getState(sequence);
        if (state == State.FINISHED) {
            return false;
        }
        if (state == State.SENT) {
            awaitedCount--;
        }
        window.setState(sequence, State.FINISHED);
        return true;
    }

    /** Reports the sent requests submitted up to {@code submitTimeMs} as unknown. */
    void reportSentAsUnknown(long submitTimeMs) {
        for (long sequence = window.getFirstSequence();
                awaitedCount > 0 && sequence <= highestSentSequence;
                sequence++) {
            if (window.getState(sequence) == State.SENT && window.getSubmitTimeMs(sequence) <= submitTimeMs) {
                handleUnknown(sequence);
            }
        }
    }

    /** Refuses the requests submitted up to {@code submitTimeMs} that were never sent. */
    void refuseUnsent(long submitTimeMs, Refusal refusal) {
        long endSequence = window.getEndSequence();
        for (long sequence = Math.max(highestSentSequence + 1, window.getFirstSequence());
                sequence < endSequence;
                sequence++) {
            if (window.getState(sequence) == State.UNSENT) {
                if (window.getSubmitTimeMs(sequence) > submitTimeMs) {
                    return;
                }
                handleRefusal(sequence, refusal, 0);
            }
        }
    }

    boolean hasWaiting() {
        return sendSequence < window.getEndSequence();
    }

    /** Returns whether the gateway owes a prompt answer. */
    boolean isAwaitingReply() {
        return awaitedCount > 0;
    }

    /** Returns the first sequence number without a final outcome. */
    long getOldestSequence() {
        return window.getFirstSequence();
    }

    /** Returns when the request {@link #getOldestSequence()}, which must be pending, was submitted. */
    long getOldestSubmitTimeMs() {
        return window.getSubmitTimeMs(window.getFirstSequence());
    }

    int getPendingCount() {
        return window.getSize();
    }

    long getHighestSentSequence() {
        return highestSentSequence;
    }

    long getResentCount() {
        return resentCount;
    }
}
