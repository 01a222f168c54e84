package com.lucerna.exchange.webapi.server;

import com.lucerna.exchange.webapi.memory.MemoryBudget;
import com.lucerna.exchange.webapi.stream.FrameBuffer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import java.nio.channels.ClosedChannelException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The unsent output of one connection, and the end of a connection that has too much of it. Every encoded message passes it on the way to
 * the TLS handler, and counts against the memory budget until the socket has taken it. A long message is encrypted a slice at a time, so
 * it is never copied whole, and its progress is visible.
 *
 * <p>The connection's own limit is the channel's high water mark. It applies to the output before a write, so one reply may be larger.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A write reports to its promise, and a close cannot usefully fail.
final class ConnectionOutput extends ChannelOutboundHandlerAdapter {
    /** A queued message holds about this much heap in its promise and listeners, however short it is. */
    static final int MIN_MESSAGE_BYTES = 256;

    static final int SLICE_BYTES = 64 << 10;

    /** The time for which a peer may leave a close frame unread. */
    private static final long CLOSE_TIMEOUT_MS = 10_000;

    private static final long EVICTION_TIMEOUT_MS = 1_000;
    private static final int MAX_CLOSE_REASON_LENGTH = 120;

    private record Message(ByteBuf bytes, ChannelPromise promise, int reservedBytes) {}

    private final Channel channel;
    private final MemoryBudget.Allocation memory;
    private final ArrayDeque<Message> queue = new ArrayDeque<>(1);
    private @Nullable ChannelHandlerContext context;
    private @Nullable Runnable drainListener;
    private long unsentBytes;

    /** The part of the output that the TLS handler has. */
    private int forwardedBytes;

    private boolean isInsideMessage;
    private boolean isResumeScheduled;
    private boolean isWebSocket;
    private boolean isClosing;

    ConnectionOutput(Channel channel, MemoryBudget budget) {
        this.channel = channel;
        memory = budget.openAllocation(reason -> runOnLoop(() -> abortConnection(reason, EVICTION_TIMEOUT_MS)));
        channel.closeFuture().addListener(_ -> {
            memory.close();
            discardQueue();
        });
    }

    @Override
    public void handlerAdded(ChannelHandlerContext addedContext) {
        context = addedContext;
    }

    Channel getChannel() {
        return channel;
    }

    /** Returns all that the connection holds. It is closed once the connection starts to close. Any thread may use it. */
    MemoryBudget.Allocation getMemory() {
        return memory;
    }

    long getUnsentBytes() {
        return unsentBytes;
    }

    /** Returns whether output waits, and the peer has taken some of it within {@code timeoutNs}. */
    boolean isPeerReading(long timeoutNs) {
        return unsentBytes > 0 && memory.getOutputWaitNs() < timeoutNs;
    }

    /** From now on each message is a whole WebSocket frame. */
    void completeUpgrade() {
        isWebSocket = true;
    }

    boolean isUpgraded() {
        return isWebSocket;
    }

    /** Runs {@code listener} once, when the present output has been sent. */
    void awaitDrain(Runnable listener) {
        drainListener = listener;
    }

    /** Queues {@code task} for the connection's thread, which an upgrade can change meanwhile. Any thread may call it. */
    void runOnLoop(Runnable task) {
        try {
            channel.eventLoop().execute(() -> runIfOnLoop(task));
        } catch (RejectedExecutionException _) {
            // The server has stopped, and has closed the channel.
        }
    }

    /** Runs {@code task} after the thread has served its sockets, so that one connection does not hold it. */
    void runAfterIo(Runnable task) {
        channel.eventLoop().schedule(() -> runIfOnLoop(task), 0, TimeUnit.NANOSECONDS);
    }

    private void runIfOnLoop(Runnable task) {
        if (channel.eventLoop().inEventLoop()) {
            task.run();
        } else {
            runOnLoop(task);
        }
    }

    /** Sends whole frames at once, past the handlers that encode messages and delay flushes. */
    void sendFrames(ByteBuf frames) {
        write(getContext(), frames, channel.newPromise());
        getContext().flush();
    }

    @Override
    public void write(ChannelHandlerContext writeContext, Object message, ChannelPromise promise) {
        var bytes = (ByteBuf) message;
        int limitBytes = channel.config().getWriteBufferHighWaterMark();
        if (unsentBytes > limitBytes && bytes.isReadable()) {
            abortConnection("this connection has over " + limitBytes + " bytes of unread output", CLOSE_TIMEOUT_MS);
        }
        int reservedBytes = Math.max(MIN_MESSAGE_BYTES, bytes.readableBytes());
        if (!memory.tryReserve(reservedBytes)) {
            bytes.release();
            promise.tryFailure(new ClosedChannelException());
            return;
        }
        if (unsentBytes == 0) {
            memory.recordOutputProgress(/* isOutputWaiting= */ true);
        }
        unsentBytes += reservedBytes;
        queue.add(new Message(bytes, promise.unvoid(), reservedBytes));
        if (forwardedBytes < SLICE_BYTES) {
            forwardMessages();
            // Until a flush the rest of a burst would count as unread, although the socket may take it.
            if (forwardedBytes >= SLICE_BYTES) {
                writeContext.flush();
            }
        }
    }

    private void forwardMessages() {
        while (forwardedBytes < SLICE_BYTES && !queue.isEmpty()) {
            Message message = queue.element();
            isInsideMessage = message.bytes().readableBytes() > SLICE_BYTES;
            if (isInsideMessage) {
                forwardSlice(message.bytes().readRetainedSlice(SLICE_BYTES), channel.newPromise(), 0);
            } else {
                queue.remove();
                forwardSlice(message.bytes(), message.promise(), message.reservedBytes());
            }
        }
    }

    /** A message's array stays reachable until its last slice, which therefore releases all of {@code reservedBytes}. */
    private void forwardSlice(ByteBuf slice, ChannelPromise promise, int reservedBytes) {
        int sliceBytes = Math.max(MIN_MESSAGE_BYTES, slice.readableBytes());
        forwardedBytes += sliceBytes;
        getContext().write(slice, promise.addListener(_ -> {
            forwardedBytes -= sliceBytes;
            releaseBytes(reservedBytes);
            memory.recordOutputProgress(unsentBytes > 0);
            if (!isResumeScheduled && (!queue.isEmpty() || (unsentBytes == 0 && drainListener != null))) {
                isResumeScheduled = true;
                runAfterIo(this::resumeOutput);
            }
        }));
    }

    private void resumeOutput() {
        isResumeScheduled = false;
        forwardMessages();
        getContext().flush();
        Runnable listener = drainListener;
        if (unsentBytes == 0 && listener != null) {
            drainListener = null;
            listener.run();
        }
    }

    private void releaseBytes(int reservedBytes) {
        unsentBytes -= reservedBytes;
        memory.release(reservedBytes);
    }

    private void discardQueue() {
        for (Message message; (message = queue.poll()) != null; ) {
            message.bytes().release();
            releaseBytes(message.reservedBytes());
            message.promise().tryFailure(new ClosedChannelException());
        }
    }

    /** Closes a WebSocket after its queued output and a close frame with {@code reason}. It accepts no more calls or output. */
    void closeWebSocket(String reason) {
        sendCloseFrame(reason, CLOSE_TIMEOUT_MS);
    }

    /** Drops the queued output. HTTP has no message for a reason, and none can interrupt a frame. */
    private void abortConnection(String reason, long timeoutMs) {
        if (isClosing) {
            return;
        }
        memory.close();
        discardQueue();
        if (isWebSocket && !isInsideMessage) {
            sendCloseFrame(reason, timeoutMs);
        } else {
            closeSocket();
        }
    }

    private void sendCloseFrame(String reason, long timeoutMs) {
        if (isClosing || !channel.isOpen()) {
            return;
        }
        isClosing = true;
        memory.close();
        byte[] asciiReason = reason.substring(0, Math.min(reason.length(), MAX_CLOSE_REASON_LENGTH))
                .replaceAll("[^ -~]", "?")
                .getBytes(StandardCharsets.US_ASCII);
        ByteBuf frame = Unpooled.wrappedBuffer(
                FrameBuffer.encodeClose(WebSocketCloseStatus.POLICY_VIOLATION.code(), asciiReason));
        queue.add(new Message(
                frame, channel.newPromise().addListener(_ -> getContext().close()), 0));
        Future<?> timer = channel.eventLoop().schedule(this::closeSocket, timeoutMs, TimeUnit.MILLISECONDS);
        channel.closeFuture().addListener(_ -> timer.cancel(/* mayInterruptIfRunning= */ false));
        forwardMessages();
        getContext().flush();
    }

    /** This bypasses the TLS handler, which would wait until the peer has read its close_notify. */
    void closeSocket() {
        ChannelHandlerContext first = channel.pipeline().firstContext();
        if (first != null) {
            first.close();
        }
    }

    private ChannelHandlerContext getContext() {
        return Objects.requireNonNull(context);
    }
}
