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

    /** The listeners may take this multiple of the time of the thread's other work, so that they keep up beside it. */
    private static final int LISTENER_WEIGHT = 9;

    /** Limits that multiple, well below the default {@code responseTimeoutMs}. */
    private static final int MAX_WEIGHTED_SLICE_MS = 1_000;

    /** Beyond it, a socket is read no faster than its listener. */
    private static final int MAX_QUEUED_BYTES = 64 << 20;

    /** Beyond it, feeds are paused. The rest of {@link #MAX_QUEUED_BYTES} is for the frames in flight. */
    private static final int PAUSE_QUEUED_BYTES = MAX_QUEUED_BYTES / 2;

    /** A feed with a smaller backlog is not paused for that of another session. */
    private static final int MIN_PAUSED_BACKLOG_BYTES = 256 << 10;

    /** Sockets that yield this much in one duty cycle probably have more, so reading goes on for up to {@link #SLICE_MS}. */
    private static final int BURST_BYTES = 8 << 10;

    @FunctionalInterface
    interface FrameHandler {
        void handleFrame(DirectBuffer buffer, int offset, int length);
    }

    /** Both methods may be called repeatedly. */
    interface FlowControl {
        void pauseFeed();

        void resumeFeed();
    }

    /** The frames of one session, in order. */
    final class Backlog {
        private final FrameHandler handler;
        private final FlowControl flowControl;
        private final ArrayDeque<byte[]> frames = new ArrayDeque<>(0);
        private long backlogBytes;
        private boolean isScheduled;

        private Backlog(FrameHandler handler, FlowControl flowControl) {
            this.handler = handler;
            this.flowControl = flowControl;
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
            backlogBytes += length;
            cycleBytes += length;
            if (!isScheduled) {
                isScheduled = true;
                scheduledBacklogs.add(this);
            }
            if (queuedBytes > PAUSE_QUEUED_BYTES && backlogBytes >= MIN_PAUSED_BACKLOG_BYTES) {
                flowControl.pauseFeed();
            }
            while (queuedBytes > MAX_QUEUED_BYTES && !frames.isEmpty()) {
                deliverFirstFrame();
            }
        }

        /** Discards the frames of a connection that has ended. The next connection resumes after the last one delivered. */
        void discardFrames() {
            queuedBytes -= backlogBytes;
            backlogBytes = 0;
            frames.clear();
        }

        private void deliverFirstFrame() {
            byte[] frame = frames.remove();
            queuedBytes -= frame.length;
            backlogBytes -= frame.length;
            try {
                handler.handleFrame(new UnsafeBuffer(frame), 0, frame.length);
            } finally {
                if (frames.isEmpty()) {
                    flowControl.resumeFeed();
                }
            }
        }
    }

    private final SessionGroup group;
    private final ArrayDeque<Backlog> scheduledBacklogs = new ArrayDeque<>();
    private long queuedBytes;
    private long cycleBytes;
    private long lastSliceEndMs;

    EventBacklogs(SessionGroup group) {
        this.group = group;
    }

    Backlog createBacklog(FrameHandler handler, FlowControl flowControl) {
        return new Backlog(handler, flowControl);
    }

    /** Delivers frames of each backlog in turn, for one slice of time. Returns 1 if there were any. */
    int deliverFrames() {
        if (scheduledBacklogs.isEmpty()) {
            lastSliceEndMs = group.getNowMs();
            return 0;
        }
        long startMs = group.readClockMs();
        long otherWorkMs = startMs - lastSliceEndMs;
        boolean isReadingBurst = cycleBytes >= BURST_BYTES && otherWorkMs < SLICE_MS;
        cycleBytes = 0;
        if (isReadingBurst) {
            return 1;
        }
        long sliceMs =
                Math.max(otherWorkMs, Math.clamp(LISTENER_WEIGHT * otherWorkMs, SLICE_MS, MAX_WEIGHTED_SLICE_MS));
        lastSliceEndMs = startMs;
        while (!scheduledBacklogs.isEmpty() && lastSliceEndMs - startMs < sliceMs) {
            Backlog backlog = scheduledBacklogs.remove();
            backlog.isScheduled = !backlog.frames.isEmpty();
            if (backlog.isScheduled) {
                scheduledBacklogs.add(backlog);
                backlog.deliverFirstFrame();
            }
            lastSliceEndMs = group.readClockMs();
        }
        return 1;
    }
}
