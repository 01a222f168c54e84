package com.lucerna.exchange.loadgen.trading;

import org.jspecify.annotations.Nullable;

/** The frames of one trader that are due and not yet submitted, oldest first. */
final class DueFrames {
    final Trader trader;

    /** Whether the trader is in the {@link ScheduledSender}'s queue, and the scheduled time of the frame that put it there. */
    boolean isWaiting;

    long waitStartNs;

    private @Nullable DrawnFrame first;
    private @Nullable DrawnFrame last;
    private int messageCount;

    DueFrames(Trader trader) {
        this.trader = trader;
    }

    void addFrame(DrawnFrame frame) {
        if (last == null) {
            first = frame;
        } else {
            last.next = frame;
        }
        last = frame;
        messageCount += frame.messageCount;
    }

    @Nullable
    DrawnFrame pollFrame() {
        DrawnFrame frame = first;
        if (frame != null) {
            first = frame.next;
            last = first == null ? null : last;
            frame.next = null;
            messageCount -= frame.messageCount;
        }
        return frame;
    }

    int getMessageCount() {
        return messageCount;
    }
}
