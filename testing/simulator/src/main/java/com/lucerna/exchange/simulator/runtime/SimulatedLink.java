package com.lucerna.exchange.simulator.runtime;

import static java.util.Objects.requireNonNull;

import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.LinkListener;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.transport.PeerIdentity;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One end of a TCP connection. Frames arrive in order or not at all: a partition delays them, and only a reset or a
 * timeout loses them.
 */
final class SimulatedLink implements Link {
    private static final int SOCKET_BUFFER_BYTES = 64 << 10;
    private static final long USER_TIMEOUT_MS = 15_000;
    private static final long MAX_RETRANSMISSION_MS = 50;
    private static final int RECEIVE_OFFSET = 12;

    /** Small, because the simulated load and caps are a thousandth of real ones. */
    private static final int PACKET_BYTES = 128;

    /** The frames of one flush; {@code isFinal} marks the end of the stream. */
    private record Segment(List<byte[]> frames, boolean isFinal, long arrivalNs, long sentMs) {}

    private final NetworkFabric fabric;
    private final Scheduler scheduler;

    private final int maxSendBytes;
    private final ArrayDeque<Segment> inFlight = new ArrayDeque<>();
    private final ArrayDeque<byte[]> received = new ArrayDeque<>();

    private SimulatedNetwork network;
    private LinkListener listener;
    private List<byte[]> unflushed = new ArrayList<>();
    private long unflushedBytes;
    private long unreadBytes;
    private @Nullable SimulatedLink remote;
    private PeerIdentity peer = PeerIdentity.ANONYMOUS;
    private @Nullable Object attachment;
    private @Nullable String closeReason;
    private boolean isOpenReported;
    private boolean isCloseReported;
    private boolean isClosed;
    private boolean isReady;
    private boolean isReadEnabled = true;
    private long sentBytes;
    private long stallEndMs;

    /** The port that accepted this end, or 0. */
    private int listeningPort;

    SimulatedLink(SimulatedNetwork network, LinkListener listener, int maxSendBytes) {
        this.network = network;
        this.fabric = network.fabric;
        this.scheduler = fabric.scheduler;
        this.listener = listener;
        this.maxSendBytes = maxSendBytes;
    }

    Host getLocalHost() {
        return network.getHost();
    }

    @Nullable
    Host getRemoteHost() {
        return remote == null ? null : remote.getLocalHost();
    }

    boolean isClosed() {
        return isClosed;
    }

    long getSentBytes() {
        return sentBytes;
    }

    void stallForMs(long durationMs) {
        stallEndMs = scheduler.getNowMs() + durationMs;
    }

    void startConnecting(InetSocketAddress address, LinkKind kind) {
        if (network.identity.role() == PeerIdentity.Role.OPERATOR && !address.isUnresolved()) {
            throw new AssertionError(
                    "address=" + address + " was resolved on an agent's thread, which a slow resolver blocks");
        }
        long deadlineMs = scheduler.getNowMs() + kind.getHandshakeTimeoutMs();
        // A congested link to a gateway delays the two round trips of a handshake too.
        long extraDelayNs =
                kind == LinkKind.CLIENT ? fabric.getExtraDelayNs(getLocalHost(), fabric.findHost(address)) : 0;
        long handshakeNs = 4 * (fabric.drawArrivalNs() - scheduler.getNowNs() + extraDelayNs);
        scheduler.scheduleAtNs(scheduler.getNowNs() + handshakeNs, () -> tryConnect(address, kind, deadlineMs));
    }

    private void tryConnect(InetSocketAddress address, LinkKind kind, long deadlineMs) {
        if (isClosed) {
            return;
        }
        Host host = fabric.findHost(address);
        if (host != null && fabric.isReachable(getLocalHost(), host) && fabric.isReachable(host, getLocalHost())) {
            NetworkFabric.Listener server = fabric.findListener(host, address.getPort());
            if (server == null || server.kind() != kind) {
                fail("connection refused");
                return;
            }
            if (!server.network().isPaused()) {
                SimulatedLink accepted = server.network().createLink(server.handler(), kind.getMaxFrameBytesToClient());
                accepted.listeningPort = address.getPort();
                accepted.establish(this, kind == LinkKind.CLIENT ? PeerIdentity.ANONYMOUS : network.identity);
                establish(accepted, server.network().identity);
                return;
            }
        }
        if (scheduler.getNowMs() >= deadlineMs) {
            fail("the connection was not established in time");
        } else {
            scheduleRetransmission(() -> tryConnect(address, kind, deadlineMs));
        }
    }

    private void establish(SimulatedLink remoteEnd, PeerIdentity identity) {
        remote = remoteEnd;
        peer = identity;
        markReady();
    }

    private void scheduleRetransmission(Runnable action) {
        scheduler.scheduleAfterMs(1 + scheduler.getRandom().nextLong(MAX_RETRANSMISSION_MS), action);
    }

    @Override
    public void send(DirectBuffer buffer, int offset, int length) {
        if (length > maxSendBytes) {
            throw new AssertionError("frame length=" + length + " exceeds maxSendBytes=" + maxSendBytes);
        }
        if (isOpen() && !fabric.isDropped(buffer, offset, length)) {
            byte[] frame = new byte[length];
            buffer.getBytes(offset, frame);
            unflushed.add(frame);
            unflushedBytes += length;
            sentBytes += length;
            fabric.reportFrame(getLocalHost(), requireNonNull(remote).getLocalHost(), buffer, offset, length);
        }
    }

    @Override
    public void flush() {
        if (!unflushed.isEmpty() && isOpen()) {
            transmit(unflushed, false);
            unreadBytes += unflushedBytes;
            unflushedBytes = 0;
            unflushed = new ArrayList<>();
        }
    }

    @Override
    public boolean transferTo(Network target, LinkListener targetListener) {
        if (!isOpen() || !(target instanceof SimulatedNetwork targetNetwork)) {
            return false;
        }
        network = targetNetwork;
        listener = targetListener;
        isOpenReported = false;
        markReady();
        return true;
    }

    private void transmit(List<byte[]> frames, boolean isFinal) {
        long arrivalNs = fabric.drawArrivalNs() + fabric.getExtraDelayNs(getLocalHost(), getRemoteHost());
        var segment = new Segment(frames, isFinal, arrivalNs, scheduler.getNowMs());
        inFlight.add(segment);
        if (inFlight.size() == 1) {
            scheduler.scheduleAtNs(segment.arrivalNs(), this::passInterface);
        }
    }

    private void passInterface() {
        Segment segment = inFlight.peek();
        long byteCount = 0;
        for (byte[] frame : segment == null ? List.<byte[]>of() : segment.frames()) {
            byteCount += frame.length;
        }
        sendPackets(byteCount);
    }

    /** A connection has one packet in its host's queue at a time, so connections share a capped interface. */
    private void sendPackets(long byteCount) {
        for (long sentBytes = 0; sentBytes < byteCount; sentBytes += PACKET_BYTES) {
            long unsentBytes = byteCount - sentBytes;
            long delayNs = getLocalHost().reserveTransmissionNs(Math.min(unsentBytes, PACKET_BYTES));
            if (delayNs > 0) {
                scheduler.scheduleAtNs(scheduler.getNowNs() + delayNs, () -> sendPackets(unsentBytes - PACKET_BYTES));
                return;
            }
        }
        deliverSegment();
    }

    private void deliverSegment() {
        Segment segment = inFlight.peek();
        SimulatedLink target = requireNonNull(remote);
        if (segment == null) {
            return;
        }
        boolean isResetBlocked = target.isClosed && !fabric.isReachable(target.getLocalHost(), getLocalHost());
        if (!fabric.isReachable(getLocalHost(), target.getLocalHost())
                || isResetBlocked
                || fabric.isPortStalled(getLocalHost(), listeningPort)
                || scheduler.getNowMs() < stallEndMs) {
            if (scheduler.getNowMs() - segment.sentMs() > USER_TIMEOUT_MS) {
                fail("the connection timed out");
            } else {
                scheduleRetransmission(this::deliverSegment);
            }
            return;
        }
        if (target.isClosed) {
            fail("connection reset by peer");
            return;
        }
        inFlight.remove();
        target.received.addAll(segment.frames());
        target.markReady();
        if (segment.isFinal()) {
            target.fail("the peer closed the connection");
        } else if (!inFlight.isEmpty()) {
            scheduler.scheduleAtNs(inFlight.element().arrivalNs(), this::passInterface);
        }
    }

    /** Ends this end without a segment to the peer. Frames that have arrived are still delivered. */
    private void fail(String reason) {
        inFlight.clear();
        if (!isClosed) {
            isClosed = true;
            closeReason = reason;
            markReady();
        }
    }

    @Override
    public void resetConnection() {
        fail("connection reset");
        if (remote != null && scheduler.getRandom().nextBoolean()) {
            remote.fail("connection reset");
        }
    }

    void abort() {
        if (!getLocalHost().isPowered()) {
            inFlight.clear();
        } else if (!isClosed && remote != null) {
            transmit(List.of(), true);
        }
        isClosed = true;
    }

    @Override
    public void close() {
        flush();
        abort();
        received.clear();
        if (closeReason == null) {
            closeReason = "closed locally";
        }
        isOpenReported = true;
        markReady();
    }

    private void markReady() {
        if (!isReady && network.isAlive()) {
            isReady = true;
            network.markReady(this);
        }
    }

    int deliverEvents() {
        isReady = false;
        int eventCount = 0;
        if (!isOpenReported && remote != null) {
            isOpenReported = true;
            listener.onOpen(this);
            eventCount++;
        }
        while (isReadEnabled && !received.isEmpty()) {
            byte[] frame = received.remove();
            requireNonNull(remote).unreadBytes -= frame.length;
            network.receiveBuffer.putBytes(RECEIVE_OFFSET, frame);
            listener.onFrame(this, network.receiveBuffer, RECEIVE_OFFSET, frame.length);
            eventCount++;
            if (!isOpenReported) {
                // The listener has transferred the link.
                return eventCount;
            }
        }
        if (closeReason != null && !isCloseReported) {
            isCloseReported = true;
            received.clear();
            listener.onClose(this, closeReason);
            eventCount++;
        }
        return eventCount;
    }

    @Override
    public long getQueuedBytes() {
        return unflushedBytes + Math.max(0, unreadBytes - SOCKET_BUFFER_BYTES);
    }

    @Override
    public void setReadEnabled(boolean isEnabled) {
        isReadEnabled = isEnabled;
        if (isEnabled && !received.isEmpty()) {
            markReady();
        }
    }

    @Override
    public boolean isOpen() {
        return isOpenReported && !isClosed;
    }

    @Override
    public PeerIdentity getPeer() {
        return peer;
    }

    @Override
    public void setAttachment(@Nullable Object newAttachment) {
        attachment = newAttachment;
    }

    @Override
    public @Nullable Object getAttachment() {
        return attachment;
    }
}
