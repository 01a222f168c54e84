package com.lucerna.exchange.gateway;

import com.lucerna.exchange.gateway.feed.EventBlock;
import com.lucerna.exchange.gateway.feed.FeedSink;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.SubscriptionStatus;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Holds a connection's private feeds back, in order, while its key may have been revoked: from the loss or change of the leader until a
 * leader has accepted the key, and from any revocation in the feed until the leader has reported whose it was.
 */
final class PrivateFeedSink implements FeedSink {
    private static final int HELD_ENTRY_BYTES = 64;

    private final ClientConnection client;
    private final ClientTable clients;
    private final ClientOutput output;
    private final List<Runnable> heldOutput = new ArrayList<>();
    private long heldBytes;

    PrivateFeedSink(ClientConnection client, ClientTable clients, ClientOutput output) {
        this.client = client;
        this.clients = clients;
        this.output = output;
    }

    @Override
    public void sendEvents(EventBlock block, int firstIndex) {
        if (clients.checkSessionConfirmed(client) && !clients.checkRevocationPending(client)) {
            releaseOutput();
            client.sendEvents(block, firstIndex);
            return;
        }
        int offset = block.findFrameOffset(firstIndex);
        int eventCount = block.getEventCount() - firstIndex;
        byte[] frames = new byte[block.getLength() - offset];
        block.getBuffer().getBytes(offset, frames);
        holdOutput(
                frames.length,
                () -> output.sendEventFrames(client, new UnsafeBuffer(frames), 0, frames.length, eventCount));
    }

    @Override
    public void sendSubscriptionReply(FeedKind feed, int key, SubscriptionStatus status, long nextSequence) {
        if (heldOutput.isEmpty()) {
            client.sendSubscriptionReply(feed, key, status, nextSequence);
        } else {
            long subscribeNumber = SubscriptionService.getSubscribeNumber(client, feed, key);
            holdOutput(0, () -> client.sendSubscriptionReply(feed, key, status, nextSequence, subscribeNumber));
        }
    }

    private void holdOutput(int frameBytes, Runnable sender) {
        heldOutput.add(sender);
        heldBytes += HELD_ENTRY_BYTES + frameBytes;
    }

    void releaseOutput() {
        heldOutput.forEach(Runnable::run);
        heldOutput.clear();
        heldBytes = 0;
    }

    long getHeldBytes() {
        return heldBytes;
    }

    @Override
    public long getQueuedBytes() {
        return client.getQueuedBytes();
    }
}
