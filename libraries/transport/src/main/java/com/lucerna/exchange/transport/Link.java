package com.lucerna.exchange.transport;

import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** One connection of a {@link Network}, used only by that network's thread. */
public interface Link {
    /** Copies one frame's payload into the output buffer. Does nothing unless the link is open. */
    void send(DirectBuffer buffer, int offset, int length);

    /** Copies whole frames, each with its length as on the wire, into the output buffer. */
    default void sendFrames(DirectBuffer buffer, int offset, int length) {
        for (int frameOffset = offset; frameOffset < offset + length; ) {
            int payloadLength = buffer.getInt(frameOffset, ByteOrder.LITTLE_ENDIAN);
            send(buffer, frameOffset + Integer.BYTES, payloadLength);
            frameOffset += Integer.BYTES + payloadLength;
        }
    }

    /**
     * Moves the connection, with its attachment and undelivered input, to another thread of this process. {@code
     * targetListener} gets {@code onOpen} from {@code target} with the link that continues it. The present listener gets no
     * further event, and must not use this link again.
     *
     * @return false, with no effect, if this link cannot move to {@code target}
     */
    default boolean transferTo(Network target, LinkListener targetListener) {
        return false;
    }

    /**
     * Writes all frames sent since the last flush with as few system calls as possible. Free if there are none. On a busy link
     * to another host, a later {@link Network#poll} may make the write, at most 4 ms later.
     */
    void flush();

    /** Returns the bytes sent but not yet accepted by the socket. The sender uses it to bound the queue. */
    long getQueuedBytes();

    /** Stops or resumes the delivery of frames, which applies TCP backpressure to the peer. */
    void setReadEnabled(boolean isEnabled);

    boolean isOpen();

    /** During {@link LinkListener#onFrame}, returns the number of deliverable bytes that follow the frame in its buffer. */
    default int getFollowingBytes() {
        return 0;
    }

    /** Consumes whole frames of {@link #getFollowingBytes}, so that the listener is not called for them. */
    default void skipFrames(int byteCount) {
        throw new IllegalStateException("no frames follow: byteCount=" + byteCount);
    }

    /** Returns the identity in the peer's certificate. Valid from {@code onOpen}. */
    PeerIdentity getPeer();

    /** Returns whether the peer is a thread of this process, and reaches it without a socket. */
    default boolean isInProcess() {
        return false;
    }

    /**
     * Reports that the peer of an accepted {@link LinkKind#CLIENT} link has proved its identity. Until then the link may be
     * closed to make room for one from another address.
     */
    default void markAuthenticated() {}

    void setAttachment(@Nullable Object attachment);

    @Nullable
    Object getAttachment();

    /** Flushes what the socket accepts, and closes. No further frame is delivered; {@code onClose} follows. */
    void close();

    /** Closes with a TCP reset, which leaves no port in TIME_WAIT. */
    default void resetConnection() {
        close();
    }
}
