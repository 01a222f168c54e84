package com.lucerna.exchange.client.request;

import com.lucerna.exchange.client.connection.FrameCodecs;
import com.lucerna.exchange.client.request.RequestWindow.State;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.transport.Link;
import java.util.function.LongConsumer;

/** Sends and resends the requests of a session, and admits exactly one final outcome for each. */
public final class RequestSender {
    private final RequestWindow window = new RequestWindow();
    private final FrameCodecs codecs;
    private final LongConsumer unknownHandler;
    private int windowSize;
    /** The next sequence number to send on the present connection. */
    private long sendSequence;

    private long highestSentSequence;
    private int awaitedCount;
    private long resentCount;

    public RequestSender(FrameCodecs codecs, LongConsumer unknownHandler) {
        this.codecs = codecs;
        this.unknownHandler = unknownHandler;
    }

    public void startAfter(long lastSequence) {
        window.startAt(lastSequence + 1);
        highestSentSequence = lastSequence;
    }

    public void restartSending(int gatewayWindowSize) {
        windowSize = gatewayWindowSize;
        sendSequence = window.getFirstSequence();
    }

    public long appendBatch(MessageListWriter commands, long expiresAtMs, long nowMs) {
        return window.appendBatch(commands, expiresAtMs, nowMs);
    }

    /** Sends the waiting requests that fit in the gateway's window. A batch is never split. */
    public void sendWaiting(Link link) {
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

    public void handleUnknown(long sequence) {
        if (window.getState(sequence) == State.SENT) {
            window.setState(sequence, State.UNKNOWN);
            awaitedCount--;
            unknownHandler.accept(sequence);
        }
    }

    /** Records the final outcome of a request, or returns false if it has had one. */
    public boolean finishRequest(long sequence) {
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

    /** Reports the sent requests submitted up to {@code submitTimeMs} as unknown, and returns whether there were any. */
    public boolean reportSentAsUnknown(long submitTimeMs) {
        boolean hasReported = false;
        for (long sequence = window.getFirstSequence();
                awaitedCount > 0 && sequence <= highestSentSequence;
                sequence++) {
            if (window.getState(sequence) == State.SENT && window.getSubmitTimeMs(sequence) <= submitTimeMs) {
                handleUnknown(sequence);
                hasReported = true;
            }
        }
        return hasReported;
    }

    /** Refuses the requests submitted up to {@code submitTimeMs} that were never sent. */
    public void refuseUnsent(long submitTimeMs, LongConsumer refusalHandler) {
        long endSequence = window.getEndSequence();
        for (long sequence = Math.max(highestSentSequence + 1, window.getFirstSequence());
                sequence < endSequence;
                sequence++) {
            if (window.getState(sequence) == State.UNSENT) {
                if (window.getSubmitTimeMs(sequence) > submitTimeMs) {
                    return;
                }
                finishRequest(sequence);
                refusalHandler.accept(sequence);
            }
        }
    }

    public boolean hasWaiting() {
        return sendSequence < window.getEndSequence();
    }

    /** Returns whether the gateway owes a prompt answer. */
    public boolean isAwaitingReply() {
        return awaitedCount > 0;
    }

    /** Returns the first sequence number without a final outcome. */
    public long getOldestSequence() {
        return window.getFirstSequence();
    }

    /** Returns when the request {@link #getOldestSequence()}, which must be pending, was submitted. */
    public long getOldestSubmitTimeMs() {
        return window.getSubmitTimeMs(window.getFirstSequence());
    }

    public int getPendingCount() {
        return window.getSize();
    }

    public long getHighestSentSequence() {
        return highestSentSequence;
    }

    public long getResentCount() {
        return resentCount;
    }
}
