package com.lucerna.exchange.client;

import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The {@code ACCOUNT} and {@code FILLS} frames that the sessions of one thread have read ahead of their listeners. These
 * feeds share the trading connection, so a frame that waits in the socket would delay every result and heartbeat behind it.
 */
final class EventBacklogs {
    /** The time of a duty cycle after which frames are queued, and the least time that their delivery gets. */
    private static final int SLICE_MS = 10;

    /** Holds the longest replay that an operator sends by default. Beyond it, a socket is read no faster than its listener. */
    private static final int MAX_QUEUED_BYTES = 64 << 20;

    /** A socket that yields this much in one duty cycle probably has more, so its listener waits for the next cycle. */
    private static final int BURST_BYTES = 8 << 10;

    @FunctionalInterface
    interface FrameHandler {
        void handleFrame(DirectBuffer buffer, int offset, int length);
    }

    /** The frames of one session, in order. */
    final class Backlog {
        private final FrameHandler handler;
        private final ArrayDeque<byte[]> frames = new ArrayDeque<>(0);
        private boolean isScheduled;
        private long lastAddCycleNumber;
        private long cycleBytes;

        private Backlog(FrameHandler handler) {
            this.handler = handler;
        }

        /** Delivers the frame at once, unless the listener is behind or the duty cycle has become long. */
        void addFrame(DirectBuffer buffer, int offset, int length) {
            if (frames.isEmpty() && group.readClockMs() - group.getNowMs() < SLICE_MS) {
                handler.handleFrame(buffer, offset, length);
                return;
            }
            byte[] frame = new byte[length];
            buffer.getBytes(offset, frame);
            frames.add(frame);
            queuedBytes += length;
            cycleBytes = (lastAddCycleNumber == cycleNumber ? cycleBytes : 0) + length;
            lastAddCycleNumber = cycleNumber;
            if (!isScheduled) {
                isScheduled = true;
                scheduledBacklogs.add(this);
            }
            while (queuedBytes > MAX_QUEUED_BYTES && !frames.isEmpty()) {
                deliverFirstFrame();
            }
        }

        /** Discards the frames of a connection that has ended. The next connection resumes after the last one delivered. */
        void discardFrames() {
            frames.forEach(frame -> queuedBytes -= frame.length);
            frames.clear();
        }

        private boolean isReadingBurst() {
            return lastAddCycleNumber == cycleNumber && cycleBytes >= BURST_BYTES;
        }

        private void deliverFirstFrame() {
            byte[] frame = frames.remove();
            queuedBytes -= frame.length;
            handler.handleFrame(new UnsafeBuffer(frame), 0, frame.length);
        }
    }

    private final SessionGroup group;
    private final ArrayDeque<Backlog> scheduledBacklogs = new ArrayDeque<>();
    private long queuedBytes;
    private long cycleNumber;

    EventBacklogs(SessionGroup group) {
        this.group = group;
    }

    Backlog createBacklog(FrameHandler handler) {
        return new Backlog(handler);
    }

    /** Delivers frames of each backlog in turn, for as long as the duty cycle has taken so far. Returns 1 if there were any. */
    int deliverFrames() {
        if (scheduledBacklogs.isEmpty()) {
            return 0;
        }
        long startMs = group.readClockMs();
        long endMs = startMs + Math.max(SLICE_MS, startMs - group.getNowMs());
        int skippedCount = 0;
        while (skippedCount < scheduledBacklogs.size() && group.readClockMs() < endMs) {
            Backlog backlog = scheduledBacklogs.remove();
            backlog.isScheduled = !backlog.frames.isEmpty();
            if (backlog.isScheduled) {
                scheduledBacklogs.add(backlog);
                if (backlog.isReadingBurst()) {
                    skippedCount++;
                } else {
                    skippedCount = 0;
                    backlog.deliverFirstFrame();
                }
            }
        }
        cycleNumber++;
        return 1;
    }
}
