package com.lucerna.exchange.client;

import static java.util.Objects.requireNonNull;

import com.lucerna.exchange.client.stream.StreamConsumers;
import com.lucerna.exchange.client.stream.StreamEvents;
import com.lucerna.exchange.client.stream.Subscriptions;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.StreamHeartbeatDecoder;
import com.lucerna.exchange.protocol.sbe.SubscriptionReplyDecoder;
import com.lucerna.exchange.transport.Link;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The subscriptions of one session's connection, and the second connection that carries its {@code MARKET} streams. */
final class SessionStreams implements EventBacklogs.FlowControl {
    /** The market data slots of programs count up from the first, so those of this class count down from the last. */
    private static final int LAST_SLOT = 0xFFFF;

    final Subscriptions subscriptions;
    final StreamConsumers consumers;
    private final ExchangeSession session;
    private final SessionGroup group;
    private final SessionOptions options;
    private final SessionListener listener;
    private final EventBacklogs.Backlog privateFrames;
    private @Nullable ExchangeSession marketData;

    SessionStreams(ExchangeSession session, SessionGroup group, SessionOptions options, SessionListener listener) {
        this.session = session;
        this.group = group;
        this.options = options;
        this.listener = listener;
        consumers = new StreamConsumers(
                listener, (feed, marketId) -> selectSession(feed).endSubscription(feed, marketId));
        subscriptions = new Subscriptions(group.context.codecs, consumers);
        privateFrames = group.eventBacklogs.createBacklog(this::deliverFrame, this);
    }

    /** Returns the session whose connection carries {@code feed}. */
    ExchangeSession selectSession(FeedKind feed) {
        return feed == FeedKind.MARKET && marketData != null ? marketData : session;
    }

    /** As {@link #selectSession}, and opens the market data connection if {@code feed} needs it. */
    ExchangeSession openSession(FeedKind feed) {
        if (feed == FeedKind.MARKET
                && marketData == null
                && !session.isClosed()
                && !Limits.isMarketDataSession(options.apiKey().keyId(), options.slot())) {
            marketData = group.createSession(
                    options.withSlot(LAST_SLOT - options.slot()).withCancelOnDisconnect(false),
                    new MarketDataListener(listener, consumers, this::handleMarketDataFailure));
            moveMarketData();
        }
        return selectSession(feed);
    }

    /** Requests reveal a frozen or cut-off gateway first, so the market data follows them to each new gateway. */
    private void moveMarketData() {
        if (marketData != null && session.isConnected()) {
            marketData.preferGateway(session.getGatewayIndex());
        }
    }

    private void handleMarketDataFailure() {
        ExchangeSession failed = requireNonNull(marketData);
        marketData = null;
        failed.streams.subscriptions.rejectAll();
    }

    void resumeStreams(Link link) {
        privateFrames.discardFrames();
        subscriptions.resendAll(link);
        moveMarketData();
    }

    void suspendStreams() {
        privateFrames.discardFrames();
        if (marketData != null) {
            marketData.logOut();
        }
    }

    void closeStreams() {
        subscriptions.abortStarts();
        if (marketData != null) {
            marketData.close();
        }
    }

    /** Handles an event, a subscription reply or a stream heartbeat, and returns false for any other frame. */
    boolean handleFrame(int templateId, DirectBuffer buffer, int offset, int length) {
        if (StreamEvents.isPrivateEvent(templateId)) {
            privateFrames.addFrame(buffer, offset, length);
        } else if (StreamEvents.isEvent(templateId)) {
            subscriptions.handleEvent(templateId, buffer, offset, length);
        } else if (templateId != SubscriptionReplyDecoder.TEMPLATE_ID
                && templateId != StreamHeartbeatDecoder.TEMPLATE_ID) {
            return false;
        } else if (Subscriptions.isPrivateFeed(StreamEvents.getFeed(buffer, offset))) {
            privateFrames.addFrame(buffer, offset, length);
        } else {
            deliverFrame(buffer, offset, length);
        }
        return true;
    }

    @Override
    public void pauseFeed() {
        Link link = session.getLink();
        if (link != null && subscriptions.tryPauseAccountFeed(link)) {
            session.scheduleFlush();
        }
    }

    @Override
    public void resumeFeed() {
        Link link = session.getLink();
        if (link != null && subscriptions.tryResumeAccountFeed(link)) {
            session.scheduleFlush();
        }
    }

    private void deliverFrame(DirectBuffer buffer, int offset, int length) {
        // While a full backlog stops the reading, the gateway is not silent.
        session.monitor.recordFrame();
        int templateId = Messages.getTemplateId(buffer, offset);
        if (templateId == SubscriptionReplyDecoder.TEMPLATE_ID) {
            subscriptions.handleReply(Messages.wrapDecoder(new SubscriptionReplyDecoder(), buffer, offset));
        } else if (templateId == StreamHeartbeatDecoder.TEMPLATE_ID) {
            subscriptions.handleHeartbeat(Messages.wrapDecoder(new StreamHeartbeatDecoder(), buffer, offset));
        } else {
            subscriptions.handleEvent(templateId, buffer, offset, length);
        }
    }
}
