package com.lucerna.exchange.client.connection;

import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.HelloDecoder;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.LinkListener;
import java.net.InetSocketAddress;
import org.agrona.DirectBuffer;

/**
 * Times a new connection to a gateway, until its {@code Hello}. That involves the gateway and the network to it, but not
 * the cluster, and it does not affect the session.
 */
final class GatewayProbe implements LinkListener {
    private static final int SLOWER_FACTOR = 2;
    private static final int SLOWER_MARGIN_MS = 10;

    private final ConnectionContext context;
    private final long startMs;
    private final Link link;
    private boolean isAnswered;
    private long answerMs;

    GatewayProbe(ConnectionContext context, InetSocketAddress address) {
        this.context = context;
        startMs = context.getNowMs();
        link = context.network.connect(address, LinkKind.CLIENT, this);
    }

    boolean isAnswered() {
        return isAnswered;
    }

    /** Returns the time to the answer, or the time so far. A refused connection is never answered. */
    long getDurationMs() {
        return (isAnswered ? answerMs : context.getNowMs()) - startMs;
    }

    boolean isMuchSlowerThan(GatewayProbe other) {
        return other.isAnswered && getDurationMs() > SLOWER_FACTOR * other.getDurationMs() + SLOWER_MARGIN_MS;
    }

    void close() {
        link.close();
    }

    @Override
    public void onOpen(Link openedLink) {
        // The gateway speaks first.
    }

    @Override
    public void onFrame(Link source, DirectBuffer buffer, int offset, int length) {
        if (!isAnswered && Messages.getTemplateId(buffer, offset) == HelloDecoder.TEMPLATE_ID) {
            isAnswered = true;
            answerMs = context.getNowMs();
        }
    }

    @Override
    public void onClose(Link closedLink, String reason) {
        // The comparison with the other probe, or its timeout, decides.
    }
}
