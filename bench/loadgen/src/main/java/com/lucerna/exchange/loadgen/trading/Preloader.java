package com.lucerna.exchange.loadgen.trading;

import com.lucerna.exchange.checker.OrderTerms;
import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.loadgen.plan.MarketPlan;
import com.lucerna.exchange.loadgen.plan.PositionPlan;
import com.lucerna.exchange.loadgen.plan.RandomStreams.Purpose;
import com.lucerna.exchange.loadgen.plan.RunPlan;
import com.lucerna.exchange.loadgen.session.ClientSession;
import com.lucerna.exchange.loadgen.session.Futures;
import com.lucerna.exchange.loadgen.workload.Distribution;
import com.lucerna.exchange.loadgen.workload.Flow.OrderKind;
import com.lucerna.exchange.loadgen.workload.Workload;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** Builds the state of time 0 through the ordinary order path, for the clients of one thread. */
public final class Preloader {
    private static final double REFUSAL_DELAY_SECONDS = 0.02;
    /** Each owner's deep-queue orders go in at least this many frames, which interleaves the owners. */
    private static final int MIN_DEEP_QUEUE_FRAME_COUNT = 500;

    private final TradingContext context;
    private final RunPlan plan;
    private final Workload workload;
    private final Distribution markets;
    private final AtomicLong preloadedCount;

    /** Adds the number of orders placed to {@code preloadedCount}. */
    public Preloader(TradingContext context, AtomicLong preloadedCount) {
        this.context = context;
        this.preloadedCount = preloadedCount;
        plan = context.plan;
        workload = plan.getWorkload();
        markets = Distribution.createZipf(
                plan.getMarkets().size(), workload.book().marketZipf());
    }

    /** Sends the orders that open a client's positions, and its stops. Returns the terms of those that rested, by id. */
    public CompletableFuture<Map<Long, Long>> openPositions(ClientSession session, int clientIndex) {
        Map<Long, Long> restingTermsById = new HashMap<>();
        List<CompletableFuture<Boolean>> outcomes = new ArrayList<>();
        for (PositionPlan.Position position : plan.getPositions().listPositions(clientIndex)) {
            MarketPlan market = plan.getMarkets().get(position.marketIndex());
            boolean isLong = position.lots() > 0;
            long lots = Math.abs(position.lots());
            outcomes.add(placeWholeOrder(
                    session,
                    clientIndex,
                    lots,
                    orderLots -> new OrderRequest()
                            .setLimit(
                                    market.marketId(),
                                    isLong ? Side.BUY : Side.SELL,
                                    market.getStartPriceTicks(),
                                    orderLots),
                    result -> restingTermsById.put(
                            result.orderId(),
                            OrderTerms.pack(
                                    isLong,
                                    market.getStartPriceTicks(),
                                    result.filledLots() + result.remainingLots()))));
            if (position.stopPriceTicks() > 0) {
                outcomes.add(placeWholeOrder(
                        session,
                        clientIndex,
                        lots,
                        orderLots -> new OrderRequest()
                                .setMarket(market.marketId(), isLong ? Side.SELL : Side.BUY, orderLots)
                                .setReduceOnly(true)
                                .setTrigger(
                                        isLong ? TriggerKind.MARK_AT_OR_BELOW : TriggerKind.MARK_AT_OR_ABOVE,
                                        position.stopPriceTicks()),
                        _ -> {}));
            }
        }
        return Futures.joinAll(outcomes.stream()).thenApply(_ -> Map.copyOf(restingTermsById));
    }

    /** A large order that meets many small ones stops at the match limit, so its remainder is sent again. */
    private static CompletableFuture<Boolean> placeWholeOrder(
            ClientSession session,
            int clientIndex,
            long lots,
            LongFunction<OrderRequest> orderFactory,
            Consumer<CommandResult> restingOrderConsumer) {
        return session.placeOrder(orderFactory.apply(lots)).thenCompose(result -> {
            boolean isCancelled = result.status() == OrderStatus.CANCELLED;
            if (!result.isOk() || (isCancelled && result.filledLots() == 0)) {
                throw new IllegalStateException(
                        "An order that opens a position of clientIndex=" + clientIndex + " ended as " + result);
            }
            if (result.status() == OrderStatus.OPEN) {
                restingOrderConsumer.accept(result);
            }
            return isCancelled
                    ? placeWholeOrder(
                            session, clientIndex, lots - result.filledLots(), orderFactory, restingOrderConsumer)
                    : CompletableFuture.completedFuture(true);
        });
    }

    /** Places a trader's share of the book, half on each side. */
    public CompletableFuture<Boolean> preloadBook(Trader trader) {
        SplittableRandom random = plan.getStreams().createStream(Purpose.PRELOAD, trader.clientIndex);
        long totalCount = plan.getRoles().getPreloadOrderCount(trader.clientIndex);
        return placeOrders(trader, totalCount, Limits.MAX_COMMANDS_PER_FRAME, isBuy -> {
            int marketIndex = markets.drawIndex(random);
            long startTicks = plan.getMarkets().get(marketIndex).getStartPriceTicks();
            double depthBps = workload.book().depthBps().drawFromBuckets(random);
            addOrder(marketIndex, marketIndex, isBuy, Math.max(1, Math.round(startTicks * depthBps / 1e4)), random);
        });
    }

    public CompletableFuture<Boolean> preloadDeepQueue(Trader trader) {
        SplittableRandom random = plan.getStreams().createStream(Purpose.PRELOAD, -1L - trader.clientIndex);
        long totalCount = 2 * plan.getRoles().getDeepQueueOrderCount(trader.clientIndex);
        int frameSize = Math.clamp(totalCount / MIN_DEEP_QUEUE_FRAME_COUNT, 2, Limits.MAX_COMMANDS_PER_FRAME);
        int listIndex = trader.inventory.getDeepQueueListIndex();
        return placeOrders(
                trader,
                totalCount,
                frameSize,
                isBuy -> addOrder(listIndex, context.deepQueueMarketIndex, isBuy, 1, random));
    }

    /** Sends one frame at a time until {@code totalCount} more orders rest. A refused order is drawn again. */
    private CompletableFuture<Boolean> placeOrders(
            Trader trader, long totalCount, int frameSize, Consumer<Boolean> orderAdder) {
        long targetCount = trader.getOrderCount() + totalCount;
        return Futures.repeatWhile(() -> {
            int initialCount = trader.getOrderCount();
            int orderCount = (int) Math.min(frameSize, targetCount - initialCount);
            if (orderCount == 0) {
                return CompletableFuture.completedFuture(false);
            }
            context.batch.request.scheduledNs = Request.NOT_SCHEDULED;
            for (int index = 0; index < orderCount; index++) {
                orderAdder.accept((trader.clientIndex + initialCount + index) % 2 == 0);
            }
            trader.submitFrame(context.batch.getFrame());
            return trader.waitUntilIdle().thenCompose(_ -> {
                int placedCount = trader.getOrderCount() - initialCount;
                preloadedCount.addAndGet(placedCount);
                return placedCount < orderCount
                        ? context.thread.createDelay(REFUSAL_DELAY_SECONDS)
                        : Futures.createCompleted();
            });
        });
    }

    private void addOrder(int listIndex, int marketIndex, boolean isBuy, long distanceTicks, SplittableRandom random) {
        MarketPlan market = plan.getMarkets().get(marketIndex);
        long priceTicks = Math.min(
                market.getStartPriceTicks() + (isBuy ? -distanceTicks : distanceTicks), market.getMaxPriceTicks());
        long lots =
                workload.defaultFlow().size().drawLots(random, market.market().lotValue());
        context.batch.addOrder(listIndex, marketIndex, OrderTerms.pack(isBuy, priceTicks, lots), OrderKind.POST_ONLY);
    }
}
