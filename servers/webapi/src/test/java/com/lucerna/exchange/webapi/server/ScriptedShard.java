package com.lucerna.exchange.webapi.server;

import static com.lucerna.exchange.protocol.Messages.wrapDecoder;

import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AccountQueryDecoder;
import com.lucerna.exchange.protocol.sbe.AccountReplyEncoder;
import com.lucerna.exchange.protocol.sbe.BalanceEventEncoder;
import com.lucerna.exchange.protocol.sbe.BalanceReason;
import com.lucerna.exchange.protocol.sbe.DepthQueryDecoder;
import com.lucerna.exchange.protocol.sbe.DepthReplyEncoder;
import com.lucerna.exchange.protocol.sbe.ExchangeQueryDecoder;
import com.lucerna.exchange.protocol.sbe.ExchangeReplyEncoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.HeartbeatDecoder;
import com.lucerna.exchange.protocol.sbe.HeartbeatEncoder;
import com.lucerna.exchange.protocol.sbe.HelloEncoder;
import com.lucerna.exchange.protocol.sbe.HistoryRefusalReason;
import com.lucerna.exchange.protocol.sbe.HistoryRefusedEncoder;
import com.lucerna.exchange.protocol.sbe.LoginDecoder;
import com.lucerna.exchange.protocol.sbe.LoginReplyEncoder;
import com.lucerna.exchange.protocol.sbe.LoginStatus;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.MarketsQueryDecoder;
import com.lucerna.exchange.protocol.sbe.MarketsReplyEncoder;
import com.lucerna.exchange.protocol.sbe.OrderQueryDecoder;
import com.lucerna.exchange.protocol.sbe.OrdersQueryDecoder;
import com.lucerna.exchange.protocol.sbe.OutcomeUnknownEncoder;
import com.lucerna.exchange.protocol.sbe.OwnerQueryDecoder;
import com.lucerna.exchange.protocol.sbe.OwnerReplyEncoder;
import com.lucerna.exchange.protocol.sbe.QueryErrorEncoder;
import com.lucerna.exchange.protocol.sbe.ReadDecoder;
import com.lucerna.exchange.protocol.sbe.ReadRefusedEncoder;
import com.lucerna.exchange.protocol.sbe.ReadReplyEncoder;
import com.lucerna.exchange.protocol.sbe.RefusalReason;
import com.lucerna.exchange.protocol.sbe.RequestsDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultEncoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.StopsQueryDecoder;
import com.lucerna.exchange.protocol.sbe.StreamHeartbeatEncoder;
import com.lucerna.exchange.protocol.sbe.SubscribeDecoder;
import com.lucerna.exchange.protocol.sbe.SubscriptionReplyEncoder;
import com.lucerna.exchange.protocol.sbe.SubscriptionStatus;
import com.lucerna.exchange.protocol.sbe.TradeEventEncoder;
import com.lucerna.exchange.protocol.sbe.UnsubscribeDecoder;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkListener;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.IntUnaryOperator;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.jspecify.annotations.Nullable;

/**
 * The binary protocol of a gateway's shard that has not heard a leader's time, over {@link ScriptedOrders}. It lists the
 * markets M1 and M2. Its methods run on the shard's thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed task shows as a missing reply.
final class ScriptedShard implements LinkListener {
    private static final int DELAY_MS = 50;

    /** The templates of the client frames that are handled late, so that the others overtake them. */
    final Set<Short> delayedTemplates = ConcurrentHashMap.newKeySet();

    /** The templates of the client frames that wait for {@link #releaseHeldFrames}. */
    final Set<Short> heldTemplates = ConcurrentHashMap.newKeySet();

    private final List<Runnable> heldFrames = new ArrayList<>();

    /** The feeds whose next subscription is rejected. */
    final Set<FeedKind> rejectedFeeds = ConcurrentHashMap.newKeySet();

    /** The logins of API keys. */
    final AtomicInteger loginCount = new AtomicInteger();

    final Set<Integer> revokedKeyIds = ConcurrentHashMap.newKeySet();
    final ScriptedOrders orders = new ScriptedOrders();
    volatile boolean isCutOff;
    volatile boolean isOutcomeUnknown;

    /** Whether a request executes after its outcome was reported as unknown. */
    volatile boolean hasLateResults;

    /** Whether the feeds send no heartbeats, while reads succeed. */
    volatile boolean isFeedFrozen;

    volatile boolean hasReadScope = true;
    volatile @Nullable RefusalReason readRefusal;
    volatile int marketCount = 2;
    volatile long markPriceTicks = 7;

    /** Gives the account, which is its own owner, of a key id. */
    volatile IntUnaryOperator accountIdFunction = _ -> 2;

    final Set<Link> accountLinks = new HashSet<>();

    /** The most frames that were delayed at one time. */
    final AtomicInteger maxDelayedCount = new AtomicInteger();

    private int delayedCount;

    private final Map<FeedKind, Link> linksByFeed = new HashMap<>();
    private final Map<FeedKind, Long> nextSequencesByFeed = new HashMap<>();
    private final MessageWriter writer = new MessageWriter();
    private final MessageWriter replyWriter = new MessageWriter();
    private final ScheduledExecutorService thread;

    /** The last sequence number of the account and of each market. */
    private long sequence = 1;

    private long fillsPosition;

    volatile FillKind tradeKind = FillKind.TAKER;

    ScriptedShard(ScheduledExecutorService thread) {
        this.thread = thread;
        var _ = thread.scheduleAtFixedRate(this::sendStreamHeartbeats, 1, 1, TimeUnit.SECONDS);
    }

    private void sendStreamHeartbeats() {
        linksByFeed.forEach((feed, link) -> {
            if (!isCutOff && !isFeedFrozen && feed != FeedKind.FILLS) {
                send(
                        link,
                        writer.begin(new StreamHeartbeatEncoder())
                                .feed(feed)
                                .marketId(feed == FeedKind.ACCOUNT ? 0 : 1)
                                .nextSequence(nextSequencesByFeed.getOrDefault(feed, 0L)));
            }
        });
    }

    /** Creates the next event of every feed, and sends it to the present subscribers. */
    void publishEvents() {
        sequence++;
        linksByFeed.keySet().forEach(this::sendEvent);
    }

    /** Sends the next account event to each link that has subscribed, and not only to the last. */
    void publishToAccountSubscribers() {
        sequence++;
        for (Link link : accountLinks) {
            linksByFeed.put(FeedKind.ACCOUNT, link);
            sendEvent(FeedKind.ACCOUNT);
        }
    }

    /** Sends the event that {@code encoder} writes for the account's next sequence number. */
    void publishAccountEvent(BiFunction<MessageWriter, Long, MessageEncoderFlyweight> encoder) {
        publishEvent(FeedKind.ACCOUNT, encoder);
    }

    void publishEvent(FeedKind feed, BiFunction<MessageWriter, Long, MessageEncoderFlyweight> encoder) {
        var eventWriter = new MessageWriter();
        int length = MessageWriter.getMessageLength(encoder.apply(eventWriter, ++sequence));
        eventWriter.getBuffer().checkLimit(length);
        Link link = linksByFeed.get(feed);
        nextSequencesByFeed.put(feed, sequence + 1);
        link.send(eventWriter.getBuffer(), 0, length);
        link.flush();
    }

    void reportFillsProgress(long position) {
        fillsPosition = position;
        sendStatus(linksByFeed.get(FeedKind.FILLS), FeedKind.FILLS, SubscriptionStatus.ACTIVE);
    }

    void scheduleTask(Runnable task) {
        thread.execute(task);
    }

    void closeLink(FeedKind feed) {
        linksByFeed.remove(feed).close();
    }

    void reportGap(FeedKind feed) {
        sendStatus(linksByFeed.get(feed), feed, SubscriptionStatus.GAP);
    }

    void rejectSubscription(FeedKind feed) {
        sendStatus(linksByFeed.remove(feed), feed, SubscriptionStatus.REJECTED);
    }

    private void sendEvent(FeedKind feed) {
        Link link = linksByFeed.get(feed);
        nextSequencesByFeed.put(feed, sequence + 1);
        switch (feed) {
            case MARKET ->
                send(
                        link,
                        writer.begin(new TradeEventEncoder())
                                .sequence(sequence)
                                .marketId(1)
                                .takerSide(Side.BUY)
                                .kind(tradeKind)
                                .priceTicks(100)
                                .lots(1));
            case ACCOUNT ->
                send(
                        link,
                        writer.begin(new BalanceEventEncoder())
                                .sequence(sequence)
                                .marketId(0)
                                .reason(BalanceReason.DEPOSIT)
                                .amount(1)
                                .cash(sequence));
            case DEPTH -> send(link, encodeDepth(writer, 1));
            default -> {}
        }
    }

    private DepthReplyEncoder encodeDepth(MessageWriter target, int marketId) {
        DepthReplyEncoder depth =
                target.begin(new DepthReplyEncoder()).sequence(sequence).marketId(marketId);
        depth.bidsCount(1).next().priceTicks(marketId).lots(sequence);
        depth.asksCount(0);
        return depth;
    }

    @Override
    public void onOpen(Link link) {
        send(link, writer.begin(new HelloEncoder()).gatewayIndex(0).historyId(0));
    }

    @Override
    public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
        var frame = new UnsafeBuffer(new byte[length]);
        frame.putBytes(0, buffer, offset, length);
        if (heldTemplates.contains((short) Messages.getTemplateId(frame, 0))) {
            heldFrames.add(() -> handleFrame(link, frame));
        } else if (delayedTemplates.contains((short) Messages.getTemplateId(frame, 0))) {
            maxDelayedCount.accumulateAndGet(++delayedCount, Math::max);
            thread.schedule(
                    () -> {
                        delayedCount--;
                        handleFrame(link, frame);
                    },
                    DELAY_MS,
                    TimeUnit.MILLISECONDS);
        } else {
            handleFrame(link, frame);
        }
    }

    void releaseHeldFrames() {
        heldTemplates.clear();
        heldFrames.forEach(Runnable::run);
        heldFrames.clear();
    }

    private void handleFrame(Link link, DirectBuffer frame) {
        switch (Messages.getTemplateId(frame, 0)) {
            case LoginDecoder.TEMPLATE_ID -> handleLogin(link, wrapDecoder(new LoginDecoder(), frame, 0));
            case RequestsDecoder.TEMPLATE_ID -> executeRequests(link, wrapDecoder(new RequestsDecoder(), frame, 0));
            case ReadDecoder.TEMPLATE_ID -> answerRead(link, wrapDecoder(new ReadDecoder(), frame, 0));
            case SubscribeDecoder.TEMPLATE_ID ->
                startFeed(link, wrapDecoder(new SubscribeDecoder(), frame, 0).feed());
            case UnsubscribeDecoder.TEMPLATE_ID -> {
                FeedKind feed = wrapDecoder(new UnsubscribeDecoder(), frame, 0).feed();
                linksByFeed.remove(feed);
                accountLinks.removeIf(other -> feed == FeedKind.ACCOUNT && other.equals(link));
            }
            case HeartbeatDecoder.TEMPLATE_ID ->
                send(link, writer.begin(new HeartbeatEncoder()).timeMs(0));
            default -> {}
        }
    }

    private void handleLogin(Link link, LoginDecoder login) {
        if (login.keyId() != Limits.OBSERVER_KEY_ID) {
            loginCount.incrementAndGet();
        }
        LoginReplyEncoder reply = writer.begin(new LoginReplyEncoder())
                .status(LoginStatus.ACCEPTED)
                .accountId(accountIdFunction.applyAsInt(login.keyId()))
                .ownerId(accountIdFunction.applyAsInt(login.keyId()))
                .windowSize(16_384)
                .connectionNumber(login.connectionNumber())
                .lastSequence(0)
                .timeMs(0);
        if (revokedKeyIds.contains(login.keyId())) {
            reply.status(LoginStatus.UNKNOWN_KEY);
        }
        reply.scopes().read(hasReadScope);
        send(link, reply);
    }

    private void startFeed(Link link, FeedKind feed) {
        if (rejectedFeeds.remove(feed) || (feed == FeedKind.ACCOUNT && !hasReadScope)) {
            sendStatus(link, feed, SubscriptionStatus.REJECTED);
        } else if (!isCutOff) {
            linksByFeed.put(feed, link);
            if (feed == FeedKind.ACCOUNT) {
                accountLinks.add(link);
            }
            sendStatus(link, feed, SubscriptionStatus.ACTIVE);
            if (feed == FeedKind.DEPTH) {
                sendEvent(feed);
            }
        }
    }

    private void sendStatus(Link link, FeedKind feed, SubscriptionStatus status) {
        nextSequencesByFeed.remove(feed);
        int marketId = feed == FeedKind.MARKET || feed == FeedKind.DEPTH ? 1 : 0;
        send(
                link,
                writer.begin(new SubscriptionReplyEncoder())
                        .feed(feed)
                        .marketId(marketId)
                        .status(status)
                        .nextSequence(feed == FeedKind.FILLS ? fillsPosition + 1 : 0));
    }

    private void executeRequests(Link link, RequestsDecoder requests) {
        DirectBuffer frame = requests.buffer();
        long requestSequence = requests.firstSequence();
        if (isOutcomeUnknown) {
            send(
                    link,
                    writer.begin(new OutcomeUnknownEncoder())
                            .firstSequence(requestSequence)
                            .count(1));
            if (!hasLateResults) {
                return;
            }
        }
        for (int offset = requests.limit() + RequestsDecoder.commandsHeaderLength();
                offset < frame.capacity();
                offset = MessageList.getNextItemOffset(frame, offset)) {
            ResultEncoder result = writer.begin(new ResultEncoder()).sequence(requestSequence++);
            orders.executeCommand(frame, offset + MessageList.LENGTH_BYTES, result);
            send(link, result);
        }
    }

    private void answerRead(Link link, ReadDecoder read) {
        if (read.queryLength() == 0) {
            sendReadReply(link, read, replyWriter.begin(new QueryErrorEncoder()).code(ResultCode.MALFORMED));
            return;
        }
        RefusalReason reason = isCutOff ? RefusalReason.NO_MAJORITY : readRefusal;
        if (reason != null) {
            send(
                    link,
                    writer.begin(new ReadRefusedEncoder()).readId(read.readId()).reason(reason));
            return;
        }
        sendReadReply(link, read, answerQuery(read.buffer(), read.limit() + ReadDecoder.queryHeaderLength()));
    }

    private void sendReadReply(Link link, ReadDecoder read, MessageEncoderFlyweight reply) {
        int length = MessageWriter.getMessageLength(reply);
        send(
                link,
                writer.begin(new ReadReplyEncoder())
                        .readId(read.readId())
                        .putReply(replyWriter.getBuffer(), 0, length));
    }

    private MessageEncoderFlyweight answerQuery(DirectBuffer frame, int offset) {
        int templateId = Messages.getTemplateId(frame, offset);
        if (!hasReadScope
                && (templateId <= OrderQueryDecoder.TEMPLATE_ID || templateId == StopsQueryDecoder.TEMPLATE_ID)) {
            return replyWriter.begin(new QueryErrorEncoder()).code(ResultCode.NOT_PERMITTED);
        }
        return switch (templateId) {
            case MarketsQueryDecoder.TEMPLATE_ID -> encodeMarkets();
            case DepthQueryDecoder.TEMPLATE_ID ->
                encodeDepth(
                        replyWriter,
                        wrapDecoder(new DepthQueryDecoder(), frame, offset).marketId());
            case OrderQueryDecoder.TEMPLATE_ID, OrdersQueryDecoder.TEMPLATE_ID, StopsQueryDecoder.TEMPLATE_ID ->
                orders.answerQuery(frame, offset, replyWriter);
            case OwnerQueryDecoder.TEMPLATE_ID -> {
                OwnerReplyEncoder owner =
                        replyWriter.begin(new OwnerReplyEncoder()).ownerId(2).feeTier(0);
                owner.feeTiersCount(0);
                owner.subAccountsCount(0);
                owner.keysCount(0);
                owner.controlsCount(0);
                yield owner;
            }
            case AccountQueryDecoder.TEMPLATE_ID -> {
                AccountReplyEncoder account =
                        replyWriter.begin(new AccountReplyEncoder()).sequence(sequence);
                account.positionsCount(0);
                account.marginsCount(0);
                yield account;
            }
            case ExchangeQueryDecoder.TEMPLATE_ID ->
                replyWriter.begin(new ExchangeReplyEncoder()).rulesVersion(orders.rulesVersion);
            default -> replyWriter.begin(new HistoryRefusedEncoder()).reason(HistoryRefusalReason.NO_ARCHIVE);
        };
    }

    private MarketsReplyEncoder encodeMarkets() {
        MarketsReplyEncoder reply = replyWriter.begin(new MarketsReplyEncoder());
        MarketsReplyEncoder.MarketsEncoder markets = reply.marketsCount(marketCount);
        for (int marketId = 1; marketId <= marketCount; marketId++) {
            markets.next()
                    .marketId(marketId)
                    .mode(MarketMode.OPEN)
                    .symbol("M" + marketId)
                    .tickSizeNanos(1_000_000_000)
                    .lotSizeNanos(1_000_000_000)
                    .maxPriceTicks(1_000)
                    .markPriceTicks(markPriceTicks)
                    .maxPositionLots(1_000)
                    .sequence(sequence);
        }
        MarketsReplyEncoder.TiersEncoder tiers = reply.tiersCount(marketCount);
        for (int marketId = 1; marketId <= marketCount; marketId++) {
            tiers.next().marketId(marketId).minNotional(0).initialMarginPpm(100_000);
        }
        return reply;
    }

    private void send(Link link, MessageEncoderFlyweight encoder) {
        link.send(writer.getBuffer(), 0, MessageWriter.getMessageLength(encoder));
        link.flush();
    }

    @Override
    public void onClose(Link link, String reason) {
        accountLinks.remove(link);
    }
}
