package com.lucerna.exchange.replication.link;

import com.lucerna.exchange.protocol.Frame;
import com.lucerna.exchange.protocol.MalformedFrameException;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkListener;
import org.agrona.DirectBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A link listener that closes the link of a malformed frame. */
public abstract class FrameListener implements LinkListener {
    private static final Logger LOG = LoggerFactory.getLogger(FrameListener.class);

    private final Frame frame = new Frame();

    /** Closes a link whose peer broke the protocol or may not connect. */
    public static void rejectLink(Link link, String reason) {
        LOG.warn("Closing the link of {}: {}", link.getPeer(), reason);
        link.close();
    }

    /** Handles one frame; it may throw {@link MalformedFrameException}. */
    protected abstract void handleFrame(Link link, Frame frame);

    @Override
    public final void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
        try {
            handleFrame(link, frame.wrap(buffer, offset, length));
        } catch (MalformedFrameException e) {
            rejectLink(link, String.valueOf(e.getMessage()));
        }
    }
}
