package com.lucerna.exchange.loadgen.worker;

import com.lucerna.exchange.checker.BookLedger;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.ExchangeSession;
import com.lucerna.exchange.client.Ladder;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.client.Refusal;
import com.lucerna.exchange.client.SessionListener;
import com.lucerna.exchange.loadgen.plan.OraclePrices;
import com.lucerna.exchange.loadgen.plan.RunPlan;
import com.lucerna.exchange.loadgen.result.Count;
import com.lucerna.exchange.loadgen.result.Timing;
import com.lucerna.exchange.loadgen.session.ClientSession;
import com.lucerna.exchange.loadgen.session.ClientThread;
import com.lucerna.exchange.loadgen.session.Futures;
import com.lucerna.exchange.loadgen.workload.Workload;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * A maker of the table {@code quoting}. It replaces its ladders in turn, whatever the replies do. The result of a mass quote
 * names no order, so the account's stream fills the ledger that is compared with the market feed.
 */
final class Quoter implements SessionListener {
    /** One replacement of a ladder. */
    private static final class Requote {
        long scheduledNs;
        long positionAtSend;
        int phaseIndex;
        int pendingCount;
        int levelCount;
        boolean hasFailed;
    }

    final ClientThread thread;
    private final int clientIndex;
    private final RunPlan plan;
    private final Workload.Quoting quoting;
    private final OraclePrices oracle;
    private final Commands commands = new Commands();
    private final Ladder ladder = new Ladder();
    private final OrderRequest order = new OrderRequest();
    private final OrderEventDecoder event = new OrderEventDecoder();
    private final Long2ObjectHashMap<Requote> requotesBySequence = new Long2ObjectHashMap<>();
    private final LongHashSet restingOrderIds = new LongHashSet();
    private @Nullable ClientSession session;
    private long requoteCount;
    private long orderCount;
    private long lastEventSequence;

    Quoter(ClientThread thread, int clientIndex) {
        this.thread = thread;
        this.clientIndex = clientIndex;
        plan = thread.getContext().plan();
        quoting = plan.getWorkload().quoting();
        oracle = new OraclePrices(plan);
    }

    CompletableFuture<Boolean> prepareSession() {
        session = thread.createClientSession(clientIndex);
        session.setRequestListener(this);
        session.setFeedListener(this);
        return session.connect()
                .thenCompose(_ ->
                        getSession().executeCommand(command -> command.setQuoteProtection(0, quoting.protection())))
                .thenCompose(_ -> getSession().readAccount())
                .thenApply(account -> {
                    lastEventSequence = account.sequence();
                    getSession().getSession().subscribe(FeedKind.ACCOUNT, 0, account.sequence() + 1);
                    return true;
                });
    }

    /** Quotes until the end of the run. Then it cancels the orders, and waits for their events. */
    CompletableFuture<Boolean> runRequotes() {
        return Futures.repeatWhile(
                        () -> thread.createDelayUntil(getNextSeconds()).thenApply(_ -> {
                            sendRequote();
                            return getNextSeconds() < plan.getWorkload().getDurationSeconds();
                        }))
                .thenCompose(_ -> getSession().executeCommand(command -> command.cancelAllOrders(0, SideFilter.BOTH)))
                .thenCompose(_ -> Futures.repeatWhile(() -> thread.createDelay(0.1)
                        .thenCompose(_ -> getSession().readAccount())
                        .thenApply(account -> lastEventSequence < account.sequence() || !restingOrderIds.isEmpty())));
    }

    CompletableFuture<Boolean> auditAccount(AccountAudit audit) {
        return audit.auditAccount(getSession(), clientIndex).thenApply(_ -> audit.addEvidence());
    }

    private ClientSession getSession() {
        return Objects.requireNonNull(session);
    }

    /** The requotes of all quoters and markets are evenly spaced. */
    private double getNextSeconds() {
        double offset = (double) (clientIndex % quoting.quoterCount()) / quoting.quoterCount();
        return ((double) requoteCount + offset) / quoting.marketCount() / quoting.requotesPerSecond();
    }

    /** Every second ladder of a market is {@code changedLevelCount} ticks wider on each side. */
    private void sendRequote() {
        var requote = new Requote();
        requote.scheduledNs = (long) (getNextSeconds() * 1e9);
        requote.phaseIndex = plan.getWorkload().findPhaseIndex(getNextSeconds());
        requote.positionAtSend = thread.getHistory().getAcknowledgedPosition();
        oracle.advanceTo(requote.scheduledNs);
        int marketIndex = (int) (requoteCount % quoting.marketCount());
        long centerTicks = oracle.getPriceTicks(marketIndex);
        long distanceTicks = Math.max(1, Math.round(centerTicks * quoting.distanceBps() / 1e4))
                + requoteCount / quoting.marketCount() % 2 * quoting.changedLevelCount();
        requoteCount++;
        encodeRequote(plan.getMarketId(marketIndex), centerTicks, distanceTicks);
        requote.levelCount = 2 * Math.clamp(centerTicks - distanceTicks, 0, quoting.levelCount());
        int commandCount = commands.getCount();
        requote.pendingCount = commandCount;
        thread.getRecorder().addCount(requote.phaseIndex, Count.REQUOTES, 1);
        long firstSequence = getSession().getSession().submit(commands);
        commands.getList().clear();
        if (firstSequence == ExchangeSession.NOT_SUBMITTED) {
            thread.getRecorder().addCount(requote.phaseIndex, Count.REQUOTES_FAILED, 1);
            return;
        }
        for (int index = 0; index < commandCount; index++) {
            requotesBySequence.put(firstSequence + index, requote);
        }
    }

    private void encodeRequote(int marketId, long centerTicks, long distanceTicks) {
        ladder.clearLevels();
        if (!quoting.usesMassQuotes()) {
            commands.cancelAllOrders(marketId, SideFilter.BOTH);
        }
        for (long ticks = distanceTicks; ticks < Math.min(centerTicks, distanceTicks + quoting.levelCount()); ticks++) {
            if (quoting.usesMassQuotes()) {
                ladder.addBid(centerTicks - ticks, quoting.levelLots())
                        .addAsk(centerTicks + ticks, quoting.levelLots());
            } else {
                encodeOrder(marketId, Side.BUY, centerTicks - ticks);
                encodeOrder(marketId, Side.SELL, centerTicks + ticks);
            }
        }
        if (quoting.usesMassQuotes()) {
            commands.replaceQuotes(marketId, 0, ladder);
        }
    }

    private void encodeOrder(int marketId, Side side, long priceTicks) {
        commands.placeOrder(order.setLimit(marketId, side, priceTicks, quoting.levelLots())
                .setPostOnly(true)
                .setClientOrderId(plan.getWorkload().clients().hasClientOrderIds() ? "order-" + ++orderCount : ""));
    }

    @Override
    public void onResult(ResultDecoder result) {
        Requote requote = requotesBySequence.remove(result.sequence());
        getSession().getChecker().checkResult(result.sequence(), result.position(), requote.positionAtSend);
        if (result.orderId() != 0) {
            getSession()
                    .getChecker()
                    .checkTakenIds(
                            result.sequence(), result.orderId(), quoting.usesMassQuotes() ? requote.levelCount : 1);
        }
        thread.getRecorder()
                .addCount(
                        requote.phaseIndex,
                        Count.QUOTE_CHANGES,
                        quoting.usesMassQuotes()
                                ? result.value()
                                : result.code() == ResultCode.OK ? Long.signum(result.orderId()) : 0);
        recordOutcome(requote, result.code() != ResultCode.OK);
    }

    @Override
    public void onRefused(long sequence, Refusal refusal, int retryAfterMs) {
        recordOutcome(requotesBySequence.remove(sequence), true);
    }

    private void recordOutcome(Requote requote, boolean hasFailed) {
        requote.hasFailed |= hasFailed;
        if (--requote.pendingCount == 0) {
            thread.getRecorder().addCount(requote.phaseIndex, Count.REQUOTES_FAILED, requote.hasFailed ? 1 : 0);
            thread.getRecorder()
                    .recordTiming(
                            requote.phaseIndex,
                            Timing.REQUOTE,
                            thread.getContext().clock().getRunNs() - requote.scheduledNs,
                            1);
        }
    }

    @Override
    public void onEvent(FeedKind feed, int templateId, DirectBuffer buffer, int offset, int length) {
        // Every event starts with its sequence number.
        lastEventSequence = Math.max(
                lastEventSequence, Messages.wrapDecoder(event, buffer, offset).sequence());
        if (templateId != OrderEventDecoder.TEMPLATE_ID) {
            return;
        }
        BookLedger ledger = thread.getHistory().getLedger();
        int marketIndex = plan.findMarketIndex(event.marketId());
        if (event.status() != OrderStatus.OPEN) {
            if (restingOrderIds.remove(event.orderId())) {
                ledger.recordClosed(marketIndex, event.orderId());
            }
        } else if (event.reason() != OrderReason.TRADED) {
            // No quote shrinks, so each change joins a queue.
            restingOrderIds.add(event.orderId());
            ledger.recordQueued(marketIndex, event.orderId(), event.priceTicks(), event.quantityLots());
        }
    }

    @Override
    public void onStreamGap(FeedKind feed, int marketId, boolean isMarked) {
        thread.getContext().evidence().addOmission("the stream of a quoter had a gap");
        restingOrderIds.clear();
        lastEventSequence = Long.MAX_VALUE;
    }
}
