package com.lucerna.exchange.replication.link;

import com.lucerna.exchange.protocol.Frame;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.transport.PeerIdentity;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/** The current connection to one other operator: checks its identity, closes it when silent, and dials again. */
public final class OperatorLink extends FrameListener {
    private static final long REDIAL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(25);
    /** A TLS handshake in a JVM that has just started takes far longer than a round trip. */
    private static final long HANDSHAKE_ALLOWANCE_NS = TimeUnit.SECONDS.toNanos(2);

    /** The events of the current connection. */
    public interface Handler {
        void onOpened(int operatorId, Link link);

        void onFrame(int operatorId, Frame frame);

        void onClosed(int operatorId);
    }

    private final PeerIdentity identity;
    private final long timeoutNs;
    private final NanoClock clock;
    private final Handler handler;
    private @Nullable Link link;
    private boolean isOpen;
    private long deadlineNs;

    public OperatorLink(int generation, int operatorId, long timeoutMs, NanoClock clock, Handler handler) {
        this.identity = new PeerIdentity(PeerIdentity.Role.OPERATOR, generation, operatorId);
        this.timeoutNs = TimeUnit.MILLISECONDS.toNanos(timeoutMs);
        this.clock = clock;
        this.handler = handler;
        deadlineNs = clock.nanoTime();
    }

    /** Returns the connection if it is open. */
    public @Nullable Link getOpenLink() {
        return isOpen ? link : null;
    }

    /** Starts a connection if there is none and the last one ended long enough ago. */
    public void dialIfDue(Network network, String host, int port, long nowNs) {
        if (link == null && nowNs - deadlineNs >= 0) {
            link = network.connect(InetSocketAddress.createUnresolved(host, port), LinkKind.INTERNAL, this);
            deadlineNs = nowNs + timeoutNs + HANDSHAKE_ALLOWANCE_NS;
        }
    }

    /** Replaces the connection with one that the other operator dialed. */
    public void acceptLink(Link accepted) {
        closeLink();
        link = accepted;
        onOpen(accepted);
    }

    public void closeIfSilent(long nowNs) {
        if (link != null && nowNs - deadlineNs >= 0) {
            closeLink();
        }
    }

    public void closeLink() {
        if (link == null) {
            return;
        }
        link.close();
        link = null;
        deadlineNs = clock.nanoTime() + REDIAL_INTERVAL_NS;
        if (isOpen) {
            isOpen = false;
            handler.onClosed(identity.id());
        }
    }

    @Override
    public void onOpen(Link opened) {
        if (!opened.equals(link)) {
            return;
        }
        if (!opened.getPeer().equals(identity)) {
            rejectLink(opened, "expected " + identity);
            return;
        }
        isOpen = true;
        deadlineNs = clock.nanoTime() + timeoutNs;
        handler.onOpened(identity.id(), opened);
    }

    @Override
    protected void handleFrame(Link source, Frame frame) {
        if (isOpen && source.equals(link)) {
            deadlineNs = clock.nanoTime() + timeoutNs;
            handler.onFrame(identity.id(), frame);
        }
    }

    @Override
    public void onClose(Link closed, String reason) {
        if (closed.equals(link)) {
            closeLink();
        }
    }
}
