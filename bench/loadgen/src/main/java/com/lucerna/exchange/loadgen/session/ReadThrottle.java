package com.lucerna.exchange.loadgen.session;

import com.lucerna.exchange.client.ExchangeSession;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.transport.Link;
import org.jspecify.annotations.Nullable;

/** Makes a session a slow reader for a time: after each event it stops reading until the rate has paid for it. */
final class ReadThrottle {
    private static final double MIN_PAUSE_SECONDS = 0.005;

    private final ClientThread thread;
    private final ExchangeSession session;
    private final double bytesPerSecond;
    private final double endSeconds;
    private double resumeSeconds;
    private @Nullable Link pausedLink;

    ReadThrottle(ClientThread thread, ExchangeSession session, double bytesPerSecond, double durationSeconds) {
        this.thread = thread;
        this.session = session;
        this.bytesPerSecond = bytesPerSecond;
        this.endSeconds = thread.getContext().clock().getRunSeconds() + durationSeconds;
    }

    void chargeBytes(FeedKind feed, int byteCount) {
        double nowSeconds = thread.getContext().clock().getRunSeconds();
        resumeSeconds = Math.min(endSeconds, Math.max(resumeSeconds, nowSeconds) + byteCount / bytesPerSecond);
        Link link = session.getLink(feed);
        if (link != null && !link.equals(pausedLink) && resumeSeconds > nowSeconds + MIN_PAUSE_SECONDS) {
            pausedLink = link;
            link.setReadEnabled(false);
            thread.scheduleAt(resumeSeconds, () -> {
                pausedLink = null;
                link.setReadEnabled(true);
            });
        }
    }
}
