package com.lucerna.exchange.client;

import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.CloseReason;
import com.lucerna.exchange.protocol.sbe.ClosingEncoder;
import com.lucerna.exchange.protocol.sbe.HeartbeatDecoder;
import com.lucerna.exchange.protocol.sbe.HeartbeatReplyEncoder;
import com.lucerna.exchange.protocol.sbe.LogoutDecoder;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.LinkListener;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.transport.PeerIdentity;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** A network on which a test plays the gateways: it sees each frame that the SDK flushes, and sends the replies. */
final class ScriptedNetwork implements Network {
    final List<ScriptedLink> links = new ArrayList<>();
    private final Queue<Runnable> events = new ArrayDeque<>();

    /** As a socket yields a limited number of bytes in one poll. */
    int maxEventsPerPoll = Integer.MAX_VALUE;

    /** As in a round over thousands of other sockets, which delivers nothing to these links. */
    boolean isBacklogged;

    private boolean isInRound;

    final class ScriptedLink implements Link {
        final InetSocketAddress address;
        private final LinkListener listener;
        private final List<DirectBuffer> unflushedFrames = new ArrayList<>();
        private final List<DirectBuffer> flushedFrames = new ArrayList<>();
        private boolean isOpen = true;
        private int followingBytes;
        boolean isLogoutAnswered = true;

        ScriptedLink(InetSocketAddress address, LinkListener listener) {
            this.address = address;
            this.listener = listener;
        }

        <T extends MessageEncoderFlyweight> void deliver(T encoder, Consumer<T> fieldSetter) {
            var writer = new MessageWriter();
            fieldSetter.accept(writer.begin(encoder));
            deliverBytes(writer.getBuffer(), MessageWriter.getMessageLength(encoder));
        }

        void deliverBytes(DirectBuffer frame, int length) {
            events.add(() -> {
                if (isOpen) {
                    listener.onFrame(this, frame, 0, length);
                }
            });
        }

        /** Delivers frames that arrived in one read, each after its length. */
        void deliverFrames(DirectBuffer frames, int length) {
            events.add(() -> {
                for (followingBytes = length; followingBytes > 0; ) {
                    int offset = length - followingBytes;
                    followingBytes -= Integer.BYTES + frames.getInt(offset);
                    listener.onFrame(this, frames, offset + Integer.BYTES, frames.getInt(offset));
                }
            });
        }

        @Override
        public int getFollowingBytes() {
            return followingBytes;
        }

        @Override
        public void skipFrames(int byteCount) {
            followingBytes -= byteCount;
        }

        /** Answers the flushed heartbeats at once, and returns their count. */
        int answerHeartbeats() {
            List<DirectBuffer> heartbeats = takeFrames(HeartbeatDecoder.TEMPLATE_ID);
            heartbeats.forEach(this::answerHeartbeat);
            return heartbeats.size();
        }

        void answerHeartbeat(DirectBuffer heartbeat) {
            long timeMs =
                    Messages.wrapDecoder(new HeartbeatDecoder(), heartbeat, 0).timeMs();
            deliver(new HeartbeatReplyEncoder(), reply -> reply.clientTimeMs(timeMs));
        }

        /** Returns and forgets the flushed frames of one kind. */
        List<DirectBuffer> takeFrames(int templateId) {
            List<DirectBuffer> frames = flushedFrames.stream()
                    .filter(frame -> Messages.getTemplateId(frame, 0) == templateId)
                    .toList();
            flushedFrames.removeIf(frame -> Messages.getTemplateId(frame, 0) == templateId);
            return frames;
        }

        @Override
        public void send(DirectBuffer buffer, int offset, int length) {
            byte[] bytes = new byte[length];
            buffer.getBytes(offset, bytes);
            unflushedFrames.add(new UnsafeBuffer(bytes));
            if (isLogoutAnswered && Messages.getTemplateId(buffer, offset) == LogoutDecoder.TEMPLATE_ID) {
                deliver(
                        new ClosingEncoder(),
                        closing -> closing.reason(CloseReason.LOGGED_OUT).message(""));
            }
        }

        @Override
        public void flush() {
            flushedFrames.addAll(unflushedFrames);
            unflushedFrames.clear();
        }

        @Override
        public void close() {
            if (isOpen) {
                flush();
                isOpen = false;
                events.add(() -> listener.onClose(this, "closed"));
            }
        }

        @Override
        public boolean isOpen() {
            return isOpen;
        }

        @Override
        public long getQueuedBytes() {
            return 0;
        }

        @Override
        public void setReadEnabled(boolean isEnabled) {
            throw new UnsupportedOperationException();
        }

        @Override
        public PeerIdentity getPeer() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void setAttachment(Object attachment) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Object getAttachment() {
            throw new UnsupportedOperationException();
        }
    }

    @Override
    public Link connect(InetSocketAddress address, LinkKind kind, LinkListener listener) {
        links.add(new ScriptedLink(address, listener));
        return links.getLast();
    }

    @Override
    public boolean isInRound() {
        return isInRound;
    }

    @Override
    public int poll() {
        isInRound = isBacklogged;
        if (isInRound) {
            return 0;
        }
        int eventCount = 0;
        for (Runnable event; eventCount < maxEventsPerPoll && (event = events.poll()) != null; eventCount++) {
            event.run();
        }
        return eventCount;
    }

    @Override
    public void listen(InetSocketAddress address, LinkKind kind, LinkListener listener) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
}
