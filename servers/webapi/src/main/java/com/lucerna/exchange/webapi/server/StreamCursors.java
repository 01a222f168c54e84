package com.lucerna.exchange.webapi.server;

import com.lucerna.exchange.webapi.stream.EventRings;
import com.lucerna.exchange.webapi.stream.FrameBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * One connection's positions in its public streams. It copies events only while the socket takes them, so a slow reader holds almost no
 * memory. Used only on the connection's thread.
 */
final class StreamCursors {
    /** Of all streams together, so the connections that take the most are the first to close when a thread falls behind. */
    static final int MAX_UNREAD_BYTES = 4 << 20;

    static final int WRITE_BYTES = 32 << 10;
    private static final int MAX_UNSENT_BYTES = 4 << 10;

    private static final class Entry {
        final EventRings.Cursor cursor;
        final byte[] wrapperPrefix;
        boolean isRemoved;

        Entry(EventRings.Cursor cursor, byte[] wrapperPrefix) {
            this.cursor = cursor;
            this.wrapperPrefix = wrapperPrefix;
        }
    }

    private final ConnectionOutput output;
    private final StreamWriter writer;
    private final List<Entry> entries = new ArrayList<>(1);
    private int removedCount;

    /** Continues where the last write ended, so that a busy stream starves no other. */
    private int nextIndex;

    private boolean isCombined;

    StreamCursors(ConnectionOutput output, StreamWriter writer, boolean isCombined) {
        this.output = output;
        this.writer = writer;
        this.isCombined = isCombined;
    }

    void setCombined(boolean value) {
        isCombined = value;
    }

    /** Returns the action that removes {@code cursor}. {@code wrapperPrefix} starts each event of a combined stream. */
    Runnable addCursor(EventRings.Cursor cursor, byte[] wrapperPrefix) {
        var entry = new Entry(cursor, wrapperPrefix);
        entries.add(entry);
        return () -> {
            entry.isRemoved = true;
            if (++removedCount > entries.size() / 2) {
                entries.removeIf(other -> other.isRemoved);
                removedCount = 0;
            }
        };
    }

    boolean isClosed() {
        return output.getMemory().isClosed();
    }

    /** The cursors may have passed events that were not written. */
    void failConnection(RuntimeException failure) {
        LoggerFactory.getLogger(StreamCursors.class).error("a write of stream events failed", failure);
        output.getMemory().evict("the gateway has failed to write an event");
    }

    /** Writes the unread events that the socket takes, or closes a connection that is too far behind. */
    void writeEvents() {
        long unreadBytes = 0;
        for (int index = 0; index < entries.size(); index++) {
            Entry entry = entries.get(index);
            unreadBytes += entry.isRemoved ? 0 : entry.cursor.getUnreadBytes();
        }
        if (unreadBytes == 0 || !output.isUpgraded()) {
            return;
        }
        if (unreadBytes > MAX_UNREAD_BYTES) {
            output.closeWebSocket("this connection is over " + MAX_UNREAD_BYTES + " bytes behind its streams");
        }
        for (boolean hasMore = true; hasMore && !isClosed(); ) {
            if (output.getUnsentBytes() > MAX_UNSENT_BYTES) {
                output.awaitDrain(this::writeEvents);
                return;
            }
            FrameBuffer frames = readFrames();
            if (frames == null) {
                output.closeWebSocket("this connection is behind the oldest event that the gateway keeps");
                return;
            }
            int length = frames.getLength();
            hasMore = length >= WRITE_BYTES;
            if (length > 0) {
                output.sendFrames(
                        output.getChannel().alloc().directBuffer(length).writeBytes(frames.getBytes(), 0, length));
            }
        }
    }

    /** Returns null if a ring has dropped an unread event. */
    private @Nullable FrameBuffer readFrames() {
        FrameBuffer frames = writer.getClearedBuffer();
        for (int count = 0; count < entries.size() && frames.getLength() < WRITE_BYTES; count++) {
            nextIndex = nextIndex < entries.size() ? nextIndex : 0;
            Entry entry = entries.get(nextIndex++);
            if (!entry.isRemoved
                    && !entry.cursor.readFrames(frames, WRITE_BYTES, isCombined ? entry.wrapperPrefix : null)) {
                return null;
            }
        }
        return frames;
    }
}
