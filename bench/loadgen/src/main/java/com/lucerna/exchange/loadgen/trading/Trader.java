package com.lucerna.exchange.loadgen.trading;

import com.lucerna.exchange.checker.OpenOrderAudit;
import com.lucerna.exchange.checker.OrderTerms;
import com.lucerna.exchange.client.AccountState;
import com.lucerna.exchange.client.ExchangeSession;
import com.lucerna.exchange.client.Queries;
import com.lucerna.exchange.client.Refusal;
import com.lucerna.exchange.client.SessionListener;
import com.lucerna.exchange.loadgen.plan.RandomStreams.Purpose;
import com.lucerna.exchange.loadgen.plan.RunPlan;
import com.lucerna.exchange.loadgen.result.Count;
import com.lucerna.exchange.loadgen.result.Timing;
import com.lucerna.exchange.loadgen.session.ClientSession;
import com.lucerna.exchange.loadgen.session.Futures;
import com.lucerna.exchange.loadgen.workload.Workload;
import com.lucerna.exchange.protocol.sbe.LoginReplyDecoder;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A maker or a trader: its session and what it knows of its orders and positions, kept up to date from its results. */
public final class Trader {
    final int clientIndex;
    final boolean isMaker;
    final SplittableRandom random;
    final OrderInventory inventory;

    private final TradingContext context;
    private final ClientSession session;
    private final PendingRequests pending = new PendingRequests();
    private final int[] positionLots;
    private final BitSet affectedPhases = new BitSet(0);
    private @Nullable CompletableFuture<Boolean> idle;
    private Map<Long, Long> openingTermsById = Map.of();
    private long lastClosedOrderId;
    private long watchedOrderId;
    private int watchCount;
    /** Since when a request has been outstanding with no answer. */
    private long waitStartNs;
    /** Messages answered after the first time and scheduled before the second are left out of the timings. */
    private long untimedStartNs = Long.MAX_VALUE;

    private long untimedEndNs;
    private int drawnFrameCount;
    private int offlineDepth;
    private int loginCount;
    private boolean isLoggedIn;

    public Trader(TradingContext context, int clientIndex) {
        this.context = context;
        this.clientIndex = clientIndex;
        RunPlan plan = context.plan;
        isMaker = plan.getRoles().isMaker(clientIndex);
        random = plan.getStreams().createStream(Purpose.MESSAGES, clientIndex);
        inventory = new OrderInventory(plan.getMarkets().size());
        positionLots = new int[plan.getMarkets().size()];
        plan.getPositions()
                .listPositions(clientIndex)
                .forEach(position -> positionLots[position.marketIndex()] = Math.toIntExact(position.lots()));
        session = context.thread.createClientSession(clientIndex);
        session.setRequestListener(new Listener());
    }

    public int getClientIndex() {
        return clientIndex;
    }

    public ClientSession getSession() {
        return session;
    }

    /**
     * Records the resting orders that open the trader's positions. They fill before the feed is observed, unless the
     * worker of a counterparty is missing, so they are audited but are in neither the inventory nor the ledger.
     */
    public void setOpeningOrders(Map<Long, Long> termsById) {
        openingTermsById = termsById;
    }

    /** Returns whether an event keeps the trader offline. */
    public boolean isOffline() {
        return offlineDepth > 0;
    }

    public void setOffline(boolean isOffline) {
        offlineDepth += isOffline ? 1 : -1;
    }

    /** Excludes the trader from {@code unaffected_p99_ms} in the phases that overlap an interval. */
    public void markAffected(double startSeconds, double endSeconds) {
        Workload workload = context.plan.getWorkload();
        affectedPhases.set(workload.findPhaseIndex(startSeconds), workload.findPhaseIndex(endSeconds) + 1);
    }

    /** Leaves the trader's messages of an interval out of all timings. */
    public void excludeFromTimings(double startSeconds, double endSeconds) {
        untimedStartNs = Math.min(untimedStartNs, (long) (startSeconds * 1e9));
        untimedEndNs = Math.max(untimedEndNs, (long) (endSeconds * 1e9));
    }

    /** Notes that the trader itself ends its connection. */
    public void expectDisconnect() {
        isLoggedIn = false;
    }

    /** Returns a future that completes when no order, cancel or amend is in flight. */
    public CompletableFuture<Boolean> waitUntilIdle() {
        if (pending.getCount() + drawnFrameCount == 0) {
            return Futures.createCompleted();
        }
        if (idle == null) {
            idle = new CompletableFuture<>();
        }
        return idle;
    }

    /** Gives each request in flight an infinite latency, and returns their count. */
    public int recordUnanswered() {
        pending.forEachRequest(request -> {
            context.recorder.addCount(request.phaseIndex, Count.UNANSWERED, 1);
            recordTimings(request, Long.MAX_VALUE);
        });
        return pending.getCount();
    }

    /** Records that a mass cancel has closed the orders of a market. */
    public void closeOrders(int marketIndex) {
        closeList(marketIndex);
        if (marketIndex == context.deepQueueMarketIndex) {
            closeList(inventory.getDeepQueueListIndex());
        }
    }

    /** The ledger follows in a duty cycle of its own, so that a mass cancel does not stall the thread's other traders. */
    private void closeList(int listIndex) {
        OrderList list = inventory.detachList(listIndex);
        if (list != null) {
            int marketIndex = getMarketIndex(listIndex);
            context.thread.scheduleAfter(0, () -> list.drainOrders((orderId, _) -> closeOrder(marketIndex, orderId)));
        }
    }

    /**
     * Reads the open orders, with no request in flight, checks them against the results, and forgets those that have
     * closed. Yields the number forgotten. {@code otherOrderId} is an open order that was placed directly, or 0.
     */
    public CompletableFuture<Integer> auditOrders(long otherOrderId) {
        OpenOrderAudit audit = session.getChecker().createOrderAudit();
        return session.readPages(
                        cursor -> Queries.encodeOrdersQuery(0, Queries.MAX_PAGE_SIZE, cursor),
                        (buffer, offset) -> OrderPages.decodePage(buffer, offset, (orderId, terms) -> {
                            if (orderId != otherOrderId) {
                                audit.recordReadOrder(orderId, terms);
                            }
                        }))
                .thenApply(_ -> {
                    int initialCount = getOrderCount();
                    for (int marketIndex = 0; marketIndex < positionLots.length; marketIndex++) {
                        filterOrders(marketIndex, audit::matchAcknowledgedOrder);
                    }
                    openingTermsById.forEach(audit::matchAcknowledgedOrder);
                    audit.finishAudit();
                    return initialCount - getOrderCount();
                });
    }

    public int getOrderCount() {
        return inventory.getMarketOrderCount() + inventory.getCount(inventory.getDeepQueueListIndex());
    }

    public void updatePositions(AccountState account) {
        Arrays.fill(positionLots, 0);
        account.positions()
                .forEach(position -> positionLots[context.plan.findMarketIndex(position.marketId())] =
                        Math.toIntExact(position.lots()));
    }

    /** Submits and empties a frame, or counts it as refused if the SDK's queue is full. */
    void submitFrame(DrawnFrame frame) {
        int requestCount = frame.commands.getCount();
        Request.setPositionAtSend(
                frame.words, requestCount, context.thread.getHistory().getAcknowledgedPosition());
        if (pending.getCount() == 0) {
            waitStartNs = frame.scheduledNs;
        }
        long firstSequence = session.getSession().submit(frame.commands);
        if (firstSequence == ExchangeSession.NOT_SUBMITTED) {
            for (int index = 0; index < requestCount; index++) {
                context.answered.readFrom(frame.words, index * Request.WORD_COUNT);
                recordRefusal(context.answered, Refusal.QUEUE_FULL);
            }
            return;
        }
        pending.addRequests(
                firstSequence, frame.words, requestCount, session.getSession().getPendingCount());
    }

    /** Empties a frame that was drawn before the trader went offline. */
    void discardFrame(DrawnFrame frame) {
        for (int index = 0; index < frame.commands.getCount(); index++) {
            context.answered.readFrom(frame.words, index * Request.WORD_COUNT);
            returnOrder(context.answered);
        }
        frame.commands.getList().clear();
    }

    /** Counts frames that are drawn and not yet submitted. Their orders are out of the inventory, as if in flight. */
    void addDrawnFrames(int frameCount) {
        drawnFrameCount += frameCount;
        notifyIfIdle();
    }

    private void recordRefusal(Request request, Refusal refusal) {
        returnOrder(request);
        if (request.scheduledNs != Request.NOT_SCHEDULED) {
            context.recorder.addCount(request.phaseIndex, Count.RISK_REDUCING_ANSWERED, request.isRiskReducing ? 1 : 0);
            context.recorder.recordRefusal(request.phaseIndex, request.scheduledNs, refusal, request.isRiskReducing);
        }
    }

    /** Puts the order of a request that has no effect back into the inventory. */
    private void returnOrder(Request request) {
        if (request.kind == Request.Kind.CANCEL || request.kind == Request.Kind.AMEND) {
            inventory.addOrder(request.listIndex, request.orderId, request.oldTerms);
        }
    }

    int getMarketIndex(int listIndex) {
        return listIndex < positionLots.length ? listIndex : context.deepQueueMarketIndex;
    }

    long getLastClosedOrderId() {
        return lastClosedOrderId;
    }

    /** Returns the position as of the last read, plus the fills of the trader's own IOC orders since. */
    long getPositionLots(int marketIndex) {
        return positionLots[marketIndex];
    }

    /** Returns {@code marketIndex} if the trader has a position there, else its most popular market with one, or -1. */
    int findPosition(int marketIndex, int excludedMarketIndex) {
        if (positionLots[marketIndex] != 0) {
            return marketIndex;
        }
        for (int index = 0; index < positionLots.length; index++) {
            if (positionLots[index] != 0 && index != excludedMarketIndex) {
                return index;
            }
        }
        return -1;
    }

    /** Starts a watch, which is valid until the next one starts or a request names the order. Returns its number. */
    int watchOrder(long orderId) {
        watchedOrderId = orderId;
        return ++watchCount;
    }

    boolean isWatchValid(int watchNumber) {
        return watchNumber == watchCount && watchedOrderId != 0;
    }

    void markOrderChanged(long orderId) {
        if (watchedOrderId == orderId) {
            watchedOrderId = 0;
        }
    }

    private void filterOrders(int marketIndex, OrderInventory.OrderFilter filter) {
        OrderInventory.OrderFilter closingFilter = (orderId, terms) -> {
            boolean shouldKeep = filter.shouldKeep(orderId, terms);
            if (!shouldKeep) {
                closeOrder(marketIndex, orderId);
            }
            return shouldKeep;
        };
        inventory.filterOrders(marketIndex, closingFilter);
        if (marketIndex == context.deepQueueMarketIndex) {
            inventory.filterOrders(inventory.getDeepQueueListIndex(), closingFilter);
        }
    }

    private void closeOrder(int marketIndex, long orderId) {
        context.ledger.recordClosed(marketIndex, orderId);
        lastClosedOrderId = orderId;
    }

    /** Applies a result to the orders, and returns the terms that it leaves the order with. */
    private long applyResult(Request request, ResultDecoder result, long nowNs) {
        boolean isAccepted = result.code() == ResultCode.OK;
        boolean isOpen = isAccepted && result.status() == OrderStatus.OPEN;
        int marketIndex = getMarketIndex(request.listIndex);
        if (request.kind == Request.Kind.CLOSED_TARGET) {
            session.getChecker().checkClosedOrderResult(request.orderId, isAccepted);
        } else if (request.kind == Request.Kind.PLACE) {
            request.orderId = isAccepted ? result.orderId() : 0;
            if (!isAccepted && result.orderId() != 0 && result.status() == OrderStatus.NONE) {
                session.getChecker().checkTakenIds(result.sequence(), result.orderId(), 1);
            }
            if (isAccepted) {
                session.getChecker().checkAcceptedOrder(result.sequence(), request.orderId);
                positionLots[marketIndex] +=
                        (int) (OrderTerms.isBuy(request.newTerms) ? result.filledLots() : -result.filledLots());
            } else if (request.scheduledNs == Request.NOT_SCHEDULED) {
                throw new IllegalStateException("A preloaded order of clientIndex=" + clientIndex + " in market="
                        + (marketIndex + 1) + " was rejected with code=" + result.code());
            }
            if (isOpen && request.scheduledNs != Request.NOT_SCHEDULED) {
                context.feedLatency.recordAcknowledgment(request.orderId, nowNs);
            } else if (isOpen) {
                context.countPreloadedOrder(marketIndex, OrderTerms.getPriceTicks(request.newTerms));
            }
        } else if (!isAccepted && result.code() != ResultCode.ORDER_NOT_OPEN) {
            inventory.addOrder(request.listIndex, request.orderId, request.oldTerms);
            return request.oldTerms;
        } else if (!isOpen) {
            closeOrder(marketIndex, request.orderId);
        }
        if (!isOpen || request.kind == Request.Kind.CLOSED_TARGET) {
            return OrderTerms.CLOSED;
        }
        inventory.addOrder(request.listIndex, request.orderId, request.newTerms);
        if (request.scheduledNs != Request.NOT_SCHEDULED && joinsQueue(request)) {
            context.ledger.recordQueued(
                    marketIndex, request.orderId, OrderTerms.getPriceTicks(request.newTerms), result.remainingLots());
        }
        return request.newTerms;
    }

    /** An amend keeps the order's priority unless it changes the price or raises the quantity. */
    private static boolean joinsQueue(Request request) {
        return request.kind == Request.Kind.PLACE
                || OrderTerms.getPriceTicks(request.newTerms) != OrderTerms.getPriceTicks(request.oldTerms)
                || OrderTerms.getQuantityLots(request.newTerms) > OrderTerms.getQuantityLots(request.oldTerms);
    }

    private void recordTimings(Request request, long nowNs) {
        if (nowNs > untimedStartNs && request.scheduledNs < untimedEndNs) {
            return;
        }
        int hotMarketIndex = context.hotMarketIndexes[request.phaseIndex];
        boolean isUnaffected = hotMarketIndex < 0
                ? !affectedPhases.get(request.phaseIndex)
                : getMarketIndex(request.listIndex) != hotMarketIndex;
        context.recorder.recordLatency(
                request.phaseIndex,
                request.scheduledNs,
                nowNs - request.scheduledNs,
                request.isRiskReducing,
                isUnaffected);
        if (isMaker) {
            context.recorder.recordTiming(request.phaseIndex, Timing.MAKER_GAP, nowNs - waitStartNs, 1);
        }
    }

    private void notifyIfIdle() {
        CompletableFuture<Boolean> waiter = idle;
        if (waiter != null && pending.getCount() + drawnFrameCount == 0) {
            idle = null;
            waiter.complete(true);
        }
    }

    private final class Listener implements SessionListener {
        @Override
        public void onResult(ResultDecoder result) {
            long nowNs = context.clock.getRunNs();
            Request request = context.answered;
            pending.removeRequest(result.sequence(), request);
            session.getChecker().checkResult(result.sequence(), result.position(), request.positionAtSend);
            long terms = applyResult(request, result, nowNs);
            if (request.scheduledNs != Request.NOT_SCHEDULED) {
                context.recorder.recordAcknowledgment(request.phaseIndex, nowNs, result.code());
                context.recorder.addCount(
                        request.phaseIndex, Count.RISK_REDUCING_ANSWERED, request.isRiskReducing ? 1 : 0);
                recordTimings(request, nowNs);
                waitStartNs = nowNs;
                context.reads.handleAcknowledgment(Trader.this, request.orderId, terms);
            }
            notifyIfIdle();
        }

        @Override
        public void onRefused(long sequence, Refusal refusal, int retryAfterMs) {
            Request request = context.answered;
            pending.removeRequest(sequence, request);
            recordRefusal(request, refusal);
            notifyIfIdle();
        }

        @Override
        public void onLogin(LoginReplyDecoder reply) {
            isLoggedIn = true;
            if (loginCount++ > 0 && !isOffline()) {
                context.reads.readOwnState(Trader.this);
            }
        }

        @Override
        public void onDisconnect(String reason) {
            if (isLoggedIn) {
                isLoggedIn = false;
                context.unexpectedDisconnectCount++;
            }
        }
    }
}
