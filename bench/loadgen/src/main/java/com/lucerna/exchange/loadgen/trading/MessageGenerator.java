package com.lucerna.exchange.loadgen.trading;

import com.lucerna.exchange.checker.OrderTerms;
import com.lucerna.exchange.loadgen.feed.BestPrices;
import com.lucerna.exchange.loadgen.plan.OraclePrices;
import com.lucerna.exchange.loadgen.plan.PhasePlan;
import com.lucerna.exchange.loadgen.plan.RunPlan;
import com.lucerna.exchange.loadgen.workload.Flow;
import com.lucerna.exchange.loadgen.workload.Flow.Action;
import com.lucerna.exchange.loadgen.workload.Flow.AmendKind;
import com.lucerna.exchange.loadgen.workload.Flow.OrderKind;
import com.lucerna.exchange.loadgen.workload.Flow.Target;
import java.util.SplittableRandom;

/** Draws the content of scheduled messages for the traders of one thread. It allocates nothing. */
final class MessageGenerator {
    private static final Action[] ACTIONS = Action.values();
    private static final OrderKind[] ORDER_KINDS = OrderKind.values();
    private static final Target[] TARGETS = Target.values();
    private static final AmendKind[] AMEND_KINDS = AmendKind.values();
    private static final double MAX_MID_DISTANCE_BPS = 10;
    private static final int MAX_MID_DISTANCE_TICKS = 2;
    private static final int MAX_MARKET_DRAW_COUNT = 64;

    private final RunPlan plan;
    private final RequestBatch batch;
    private final Request request;
    private final BestPrices bestPrices;
    private final OraclePrices oracle;
    private final double[] lotValues;
    private final int passiveMarketIndex;
    private PhasePlan phase;
    private Flow flow;

    MessageGenerator(RunPlan plan, RequestBatch batch, BestPrices bestPrices) {
        this.plan = plan;
        this.batch = batch;
        this.request = batch.request;
        this.bestPrices = bestPrices;
        oracle = new OraclePrices(plan);
        lotValues = plan.getMarkets().stream()
                .mapToDouble(market -> market.market().lotValue())
                .toArray();
        passiveMarketIndex = plan.getPositions().getSingleLongMarketIndex();
        phase = plan.getPhases().getFirst();
        flow = phase.getPhase().flow();
    }

    /** Sets the time and the phase of the messages that follow. */
    void startArrival(long scheduledNs, int phaseIndex) {
        oracle.advanceTo(scheduledNs);
        phase = plan.getPhases().get(phaseIndex);
        flow = phase.getPhase().flow();
        request.scheduledNs = scheduledNs;
        request.phaseIndex = phaseIndex;
    }

    /** Adds one message that is not for the deep queue. */
    void addMessage(Trader trader) {
        SplittableRandom random = trader.random;
        Action action;
        OrderKind kind;
        do {
            action = ACTIONS[flow.mix().drawIndex(random)];
            kind = ORDER_KINDS[flow.types().drawIndex(random)];
            // The deep queue's owners send its share of these messages, as arrivals of their own.
        } while (flow.deepQueueShare() > 0
                && canAimAtDeepQueue(action, kind)
                && random.nextDouble() < flow.deepQueueShare());
        int marketIndex = phase.getMarkets().drawIndex(random);
        if (action == Action.NEW || !addChange(trader, action, marketIndex)) {
            addOrder(trader, kind, marketIndex);
        }
    }

    void addDeepQueueMessage(Trader trader) {
        SplittableRandom random = trader.random;
        Action action;
        OrderKind kind;
        do {
            action = ACTIONS[flow.mix().drawIndex(random)];
            kind = ORDER_KINDS[flow.types().drawIndex(random)];
        } while (!canAimAtDeepQueue(action, kind));
        int listIndex = trader.inventory.getDeepQueueListIndex();
        int marketIndex = trader.getMarketIndex(listIndex);
        if (action == Action.NEW || !trader.inventory.takeDeepQueueOrder(random, request)) {
            boolean isBuy = random.nextDouble() < flow.buyShare();
            long terms =
                    OrderTerms.pack(isBuy, getDeepQueuePrice(marketIndex, isBuy, 1), drawLots(marketIndex, random));
            boolean mayTrade = kind == OrderKind.GTC && marketIndex != passiveMarketIndex;
            batch.addOrder(listIndex, marketIndex, terms, mayTrade ? OrderKind.GTC : OrderKind.POST_ONLY);
        } else {
            changeOrder(trader, action);
        }
    }

    private static boolean canAimAtDeepQueue(Action action, OrderKind kind) {
        return action != Action.NEW || kind == OrderKind.POST_ONLY || kind == OrderKind.GTC;
    }

    /** Adds a cancel or an amend, or returns false if the trader has no order to name. */
    private boolean addChange(Trader trader, Action action, int marketIndex) {
        OrderInventory inventory = trader.inventory;
        Target target = TARGETS[flow.target().drawIndex(trader.random)];
        if (target == Target.CLOSED) {
            return addClosedTarget(trader, action, marketIndex);
        }
        boolean hasOrder = inventory.takeWrongSideOrder(marketIndex, oracle.getPriceTicks(marketIndex), request)
                || (target == Target.RECENT
                        ? inventory.takeRecentOrder(marketIndex, trader.random, request)
                        : inventory.takeColdOrder(trader.random, request));
        if (hasOrder) {
            changeOrder(trader, action);
        }
        return hasOrder;
    }

    private boolean addClosedTarget(Trader trader, Action action, int marketIndex) {
        request.orderId = trader.getLastClosedOrderId();
        request.listIndex = marketIndex;
        if (request.orderId == 0) {
            return false;
        }
        if (action == Action.CANCEL) {
            batch.addCancel(Request.Kind.CLOSED_TARGET);
        } else {
            batch.addAmend(Request.Kind.CLOSED_TARGET, OrderTerms.pack(true, oracle.getPriceTicks(marketIndex), 1));
        }
        return true;
    }

    /** Cancels or amends the order that the inventory has put into the request. */
    private void changeOrder(Trader trader, Action action) {
        trader.markOrderChanged(request.orderId);
        if (action == Action.CANCEL) {
            batch.addCancel(Request.Kind.CANCEL);
            return;
        }
        int marketIndex = trader.getMarketIndex(request.listIndex);
        boolean isBuy = OrderTerms.isBuy(request.oldTerms);
        long priceTicks = OrderTerms.getPriceTicks(request.oldTerms);
        long lots = OrderTerms.getQuantityLots(request.oldTerms);
        switch (AMEND_KINDS[flow.amends().drawIndex(trader.random)]) {
            case PRICE -> {
                if (request.listIndex == trader.inventory.getDeepQueueListIndex()) {
                    boolean isInQueue = priceTicks == getDeepQueuePrice(marketIndex, isBuy, 1);
                    priceTicks = getDeepQueuePrice(marketIndex, isBuy, isInQueue ? 2 : 1);
                } else {
                    priceTicks = drawRestingPrice(marketIndex, isBuy, trader.random);
                }
            }
            case SIZE_DOWN -> lots /= 2;
            case SIZE_UP -> lots += drawLots(marketIndex, trader.random);
        }
        batch.addAmend(Request.Kind.AMEND, OrderTerms.pack(isBuy, priceTicks, lots));
    }

    private void addOrder(Trader trader, OrderKind kind, int marketIndex) {
        SplittableRandom random = trader.random;
        if (kind == OrderKind.IOC || kind == OrderKind.REDUCE_ONLY) {
            int activeMarketIndex = marketIndex;
            for (int draw = 0; activeMarketIndex == passiveMarketIndex && draw < MAX_MARKET_DRAW_COUNT; draw++) {
                activeMarketIndex = phase.getMarkets().drawIndex(random);
            }
            if (activeMarketIndex != passiveMarketIndex) {
                addAggressiveOrder(trader, kind, activeMarketIndex);
                return;
            }
        }
        boolean isBuy = random.nextDouble() < flow.buyShare();
        long priceTicks = kind == OrderKind.POST_ONLY_CROSSING
                ? getOppositeBest(marketIndex, isBuy)
                : drawRestingPrice(marketIndex, isBuy, random);
        long terms = OrderTerms.pack(isBuy, priceTicks, drawLots(marketIndex, random));
        batch.addOrder(marketIndex, marketIndex, terms, marketIndex == passiveMarketIndex ? OrderKind.POST_ONLY : kind);
    }

    /** A trader without any position sends an ordinary IOC order instead of a reduce-only one. */
    private void addAggressiveOrder(Trader trader, OrderKind kind, int drawnMarketIndex) {
        SplittableRandom random = trader.random;
        int positionIndex =
                kind == OrderKind.REDUCE_ONLY ? trader.findPosition(drawnMarketIndex, passiveMarketIndex) : -1;
        int marketIndex = positionIndex < 0 ? drawnMarketIndex : positionIndex;
        long lots = drawLots(marketIndex, random);
        boolean isBuy;
        if (positionIndex < 0) {
            isBuy = drawTakerSide(marketIndex, random);
        } else {
            isBuy = trader.getPositionLots(marketIndex) < 0;
            lots = Math.min(lots, Math.abs(trader.getPositionLots(marketIndex)));
        }
        long bestTicks = getOppositeBest(marketIndex, isBuy);
        long throughTicks =
                random.nextDouble() < flow.takerHitShare() ? Math.round(bestTicks * flow.slippageBps() / 1e4) : -1;
        long terms = OrderTerms.pack(isBuy, bestTicks + (isBuy ? throughTicks : -throughTicks), lots);
        batch.addOrder(marketIndex, marketIndex, terms, positionIndex < 0 ? OrderKind.IOC : OrderKind.REDUCE_ONLY);
    }

    private boolean drawTakerSide(int marketIndex, SplittableRandom random) {
        long oracleTicks = oracle.getPriceTicks(marketIndex);
        double gapTicks =
                oracleTicks - (getOppositeBest(marketIndex, true) + getOppositeBest(marketIndex, false)) / 2.0;
        boolean isFar = Math.abs(gapTicks) > Math.max(MAX_MID_DISTANCE_TICKS, oracleTicks * MAX_MID_DISTANCE_BPS / 1e4);
        return isFar ? gapTicks > 0 : random.nextDouble() < flow.buyShare();
    }

    private long drawRestingPrice(int marketIndex, boolean isBuy, SplittableRandom random) {
        long oracleTicks = oracle.getPriceTicks(marketIndex);
        long distanceTicks =
                Math.max(1, Math.round(oracleTicks * flow.distanceBps().drawFromBuckets(random) / 1e4));
        long bestTicks = getOppositeBest(marketIndex, isBuy);
        return isBuy
                ? Math.min(oracleTicks - distanceTicks, bestTicks - 1)
                : Math.max(oracleTicks + distanceTicks, bestTicks + 1);
    }

    /** Returns the last seen best price of the other side, or the oracle price if that side is empty. */
    private long getOppositeBest(int marketIndex, boolean isBuy) {
        long priceTicks = bestPrices.getBestTicks(marketIndex, !isBuy);
        return priceTicks == 0 ? oracle.getPriceTicks(marketIndex) : priceTicks;
    }

    private long getDeepQueuePrice(int marketIndex, boolean isBuy, int distanceTicks) {
        return plan.getMarkets().get(marketIndex).getStartPriceTicks() + (isBuy ? -distanceTicks : distanceTicks);
    }

    private long drawLots(int marketIndex, SplittableRandom random) {
        return flow.size().drawLots(random, lotValues[marketIndex]);
    }
}
