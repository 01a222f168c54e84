package com.lucerna.exchange.gateway.feed;

import com.lucerna.exchange.gateway.cluster.OperatorLink;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.StreamKind;
import com.lucerna.exchange.protocol.sbe.StreamSubscribeEncoder;
import com.lucerna.exchange.protocol.sbe.StreamUnsubscribeEncoder;
import org.jspecify.annotations.Nullable;

/** One link to a feed port, which outlasts changes of the operator behind it. */
final class FeedChannel {
    private final StreamSubscribeEncoder subscribeEncoder = new StreamSubscribeEncoder();
    private final StreamUnsubscribeEncoder unsubscribeEncoder = new StreamUnsubscribeEncoder();
    private @Nullable OperatorLink link;
    private long position;

    /** Closes the present link and starts to use {@code newLink}. */
    void replaceLink(OperatorLink newLink) {
        closeLink("another source serves the feeds");
        link = newLink;
    }

    void closeLink(String reason) {
        if (link != null) {
            link.disconnect(reason);
        }
    }

    boolean isConnectedTo(FeedSource source) {
        return link != null && link.getIdentity().equals(source.identity());
    }

    boolean owns(OperatorLink source) {
        return source.equals(link);
    }

    boolean isConnectedToRelay() {
        return link != null && Feeds.isRelay(link.getIdentity());
    }

    boolean isResponsive(long nowNs) {
        return link != null && link.isResponsive(nowNs);
    }

    /** Returns the input position through which the present link has delivered every started stream, or 0. */
    long getPosition() {
        return position;
    }

    long getSourcePosition() {
        return link == null ? 0 : link.getVerifiedPosition();
    }

    void advancePosition(long newPosition) {
        position = Math.max(position, newPosition);
    }

    void resetPosition() {
        position = 0;
    }

    /** Returns whether the request was sent, in which case a {@code StreamStart} follows unless the link closes. */
    boolean subscribe(StreamKind kind, int key, long fromSequence, long afterPosition) {
        return sendSubscribe(kind, key, fromSequence, afterPosition, Flag.NO);
    }

    /** As {@link #subscribe}, for the events up to the next position that the link reports. */
    boolean requestPage(StreamKind kind, int key, long fromSequence) {
        return sendSubscribe(kind, key, fromSequence, 0, Flag.YES);
    }

    private boolean sendSubscribe(StreamKind kind, int key, long fromSequence, long afterPosition, Flag isPage) {
        if (link == null || !link.isOpen()) {
            return false;
        }
        link.send(link.begin(subscribeEncoder).stream(kind)
                .key(key)
                .fromSequence(fromSequence)
                .afterPosition(afterPosition)
                .isPage(isPage));
        return true;
    }

    void unsubscribe(StreamKind kind, int key) {
        if (link != null) {
            link.send(link.begin(unsubscribeEncoder).stream(kind).key(key));
        }
    }

    void sendQuery(long queryId, int accountId, byte[] query) {
        if (link != null) {
            link.sendQuery(queryId, accountId, query);
        }
    }

    void pollTimers(long nowNs) {
        if (link != null) {
            link.pollTimers(nowNs);
        }
    }

    void flush() {
        if (link != null) {
            link.flush();
        }
    }
}
