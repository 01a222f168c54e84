package com.lucerna.exchange.engine.trading.order;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.state.BookSide;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.QuoteGroupRecord;
import com.lucerna.exchange.engine.state.QuoteGroups;
import com.lucerna.exchange.engine.state.RuleClocks;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.state.Trade;
import com.lucerna.exchange.engine.trading.account.MarginCalculator;
import com.lucerna.exchange.engine.trading.wire.CommandResult;
import com.lucerna.exchange.protocol.QuoteLimits;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.SelfTradeMode;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Runs the steps of {@link Matcher} without changing anything, to find whether an order would fill whole, or fail its fill check. */
final class MatchSimulator {
    private static final int TAKER = 0;
    private static final int SLOT_BITS = 11;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final ExchangeState state;
    private final MarginCalculator margin;
    private final CommandResult result;
    private final StepBudget budget;
    private final Trade trade;
    private final RestingFillCheck restingCheck;
    // For each party so far: its position, and the simulated changes of its lots and equity.
    private final long[] positions = new long[StepBudget.MAX_ORDER_STEPS + 1];
    private final int[] pendingLots = new int[positions.length];
    private final long[] pendingEquities = new long[positions.length];
    private int partyCount;

    /** The simulated fills of each party's quote groups. */
    private final long[] pendingNotionals = new long[positions.length * QuoteLimits.GROUP_COUNT];

    /** An open-addressed table of parties by position. An entry is valid only if {@link #partySlots} points back at it. */
    private final int[] partyBySlot = new int[1 << SLOT_BITS];

    private final int[] partySlots = new int[positions.length];
    /** The live orders that the order's steps reach. */
    private final long[] makers = new long[StepBudget.MAX_ORDER_STEPS];

    private int makerCount;
    private int remainingLots;
    private int stepCount;

    MatchSimulator(ExchangeState state, MarginCalculator margin, CommandResult result, StepBudget budget) {
        this.state = state;
        this.margin = margin;
        this.result = result;
        this.budget = budget;
        trade = new Trade();
        restingCheck = new RestingFillCheck(margin, state.feeTiers);
    }

    /** If it returns false, it charges the command one step for each order within reach. */
    boolean wouldFill(OrderRequest request, long takerPosition, Market market) {
        // The first attempt reads only as many orders as cover the quantity, which is enough unless a maker drops out.
        if (collectMakers(request, market, request.lots) >= request.lots) {
            if (simulateSteps(request, takerPosition, market)) {
                return true;
            }
            int triedCount = makerCount;
            collectMakers(request, market, Long.MAX_VALUE);
            if (makerCount > triedCount && simulateSteps(request, takerPosition, market)) {
                return true;
            }
        }
        result.setWorkCount(makerCount);
        budget.chargeOrder(request.accountId, request.attributes, makerCount);
        return false;
    }

    /**
     * Returns whether the order would stop with {@code MARGIN} after at most {@code maxFilledLots}. If so, it adds the steps
     * up to that stop to the result's work count.
     */
    boolean wouldFailFillCheck(OrderRequest request, long takerPosition, Market market, int maxFilledLots) {
        boolean wouldFail = simulateUntilMargin(request, takerPosition, market, maxFilledLots);
        if (wouldFail) {
            result.setWorkCount(result.getWorkCount() + stepCount);
        }
        return wouldFail;
    }

    /** Returns whether the order would have a fill that opens lots. */
    boolean wouldOpenLots(OrderRequest request, long takerPosition, Market market) {
        int reducibleLots = Sides.getReducibleLots(PositionRecord.LOTS.get(takerPosition), request.getSide());
        if (request.lots <= reducibleLots) {
            return false;
        }
        simulateUntilMargin(request, takerPosition, market, reducibleLots);
        return request.lots - remainingLots > reducibleLots;
    }

    private boolean simulateUntilMargin(OrderRequest request, long takerPosition, Market market, int maxFilledLots) {
        BookSide book = market.getBook(Sides.getOpposite(request.getSide()));
        beginSimulation(request, takerPosition);
        long maker = book.isReachedBy(request.priceTicks) ? book.findFirstOrder(book.getBestLevelId()) : NO_RECORD;
        for (; ; maker = book.findNextOrder(maker)) {
            maker = book.findLiveOrderFrom(maker, state.openOrders, RuleClocks.getLatestMs(state.global));
            if (maker == NO_RECORD || book.isWorsePrice(OrderRecord.PRICE_TICKS.get(maker), request.priceTicks)) {
                break;
            }
            if (!budget.allowsStep(request, stepCount)) {
                return false;
            }
            OrderReason stopReason = simulateStep(request, maker, market);
            if (stopReason != null || request.lots - remainingLots > maxFilledLots) {
                return stopReason == OrderReason.MARGIN;
            }
        }
        return state.getRules().checksFillsOnEntry()
                && budget.allowsStep(request, stepCount - 1)
                && OrderRecord.canRest(request.attributes)
                && !restingCheck.passesAnyFill(
                        takerPosition,
                        market,
                        request.getSide(),
                        request.priceTicks,
                        remainingLots,
                        pendingLots[TAKER],
                        pendingEquities[TAKER]);
    }

    /** Lists the orders within reach until they have {@code neededLots}, and returns their lots. */
    private long collectMakers(OrderRequest request, Market market, long neededLots) {
        BookSide book = market.getBook(Sides.getOpposite(request.getSide()));
        long nowMs = RuleClocks.getLatestMs(state.global);
        long totalLots = 0;
        makerCount = 0;
        long maker = book.findFirstOrder(book.getBestLevelId());
        for (int count = 0; totalLots < neededLots && budget.allowsStep(request, count); count++) {
            boolean isLapsed = maker != NO_RECORD && !state.openOrders.canTrade(maker, nowMs);
            if (isLapsed && state.getRules().skipsLapsedMakers()) {
                maker = book.getLiveOrders().findLiveOrderAfter(maker, state.openOrders, nowMs);
                isLapsed = false;
            }
            if (maker == NO_RECORD || book.isWorsePrice(OrderRecord.PRICE_TICKS.get(maker), request.priceTicks)) {
                break;
            }
            if (!isLapsed) {
                makers[makerCount++] = maker;
                totalLots += OrderRecord.getRemainingLots(maker);
            }
            maker = book.findNextOrder(maker);
        }
        return totalLots;
    }

    private boolean simulateSteps(OrderRequest request, long takerPosition, Market market) {
        beginSimulation(request, takerPosition);
        OrderReason stopReason = null;

        for (int i = 0; i < makerCount && stopReason == null && budget.allowsStep(request, stepCount); i++) {
            stopReason = simulateStep(request, makers[i], market);
        }
        return stopReason == OrderReason.TRADED;
    }

    private void beginSimulation(OrderRequest request, long takerPosition) {
        partyCount = 0;
        stepCount = 0;
        findParty(takerPosition);
        remainingLots = request.lots;
    }

    /** Returns the reason for which the order would close, or null if it would go on. */
    private @Nullable OrderReason simulateStep(OrderRequest request, long maker, Market market) {
        stepCount++;
        int party = findParty(state.openOrders.getPosition(maker));
        if (state.owners.isSelfTrade(request.accountId, OrderRecord.ACCOUNT_ID.get(maker))) {
            return OrderRecord.unpackSelfTradeMode(request.attributes) == SelfTradeMode.CANCEL_MAKER.value()
                    ? null
                    : OrderReason.SELF_TRADE;
        }
        int takerSide = request.getSide();
        long group = state.ownedOrders.getGroup(maker);
        int groupSlot = party * QuoteLimits.GROUP_COUNT + QuoteGroupRecord.KEY.get(group) % QuoteLimits.GROUP_COUNT;
        if (pendingNotionals[groupSlot] > 0
                && QuoteGroups.reachesLimit(
                        group, Sides.getOpposite(takerSide), pendingNotionals[groupSlot], state.getSteadyMs())) {
            // The matcher removes this quote without a step, so it never needs more steps than the dry run.
            return null;
        }
        if (Matcher.findRestriction(state, maker) != null) {
            return null;
        }
        int makerLots = Matcher.getTradableLots(maker, PositionRecord.LOTS.get(positions[party]) + pendingLots[party]);
        trade.setTerms(market, takerSide, OrderRecord.PRICE_TICKS.get(maker), Math.min(remainingLots, makerLots));
        trade.makerFee = trade.computeFee(state.feeTiers.getMakerFeePpm(OrderRecord.ACCOUNT_ID.get(maker), market));
        if (trade.lots > 0 && simulateFill(party, Sides.getOpposite(takerSide), trade.makerFee)) {
            if (!simulateFill(
                    TAKER, takerSide, trade.computeFee(state.feeTiers.getTakerFeePpm(request.accountId, market)))) {
                return OrderReason.MARGIN;
            }
            remainingLots -= trade.lots;
            pendingNotionals[groupSlot] +=
                    QuoteGroups.isPresent(group) ? market.getNotional(trade.lots, trade.priceTicks) : 0;
            if (remainingLots > 0
                    && trade.lots < OrderRecord.getRemainingLots(maker)
                    && state.getRules().countsTrimmedMakersInDryRun()) {
                // The next step removes the rest of this reduce-only maker order.
                stepCount++;
            }
        }
        return remainingLots == 0 ? OrderReason.TRADED : null;
    }

    /** Returns whether the party passes the fill check, and if so records the fill. */
    private boolean simulateFill(int party, int side, long fee) {
        if (!margin.passesFillCheck(trade, positions[party], side, fee, pendingLots[party], pendingEquities[party])) {
            return false;
        }
        pendingLots[party] += Sides.getSign(side) * trade.lots;
        pendingEquities[party] += trade.computeEquityChange(side) - fee;
        return true;
    }

    private int findParty(long position) {
        int slot = (int) ((position * HASH_MULTIPLIER) >>> (Long.SIZE - SLOT_BITS));
        for (int party; (party = partyBySlot[slot]) < partyCount && partySlots[party] == slot; ) {
            if (positions[party] == position) {
                return party;
            }
            slot = (slot + 1) % partyBySlot.length;
        }
        partyBySlot[slot] = partyCount;
        partySlots[partyCount] = slot;
        positions[partyCount] = position;
        pendingLots[partyCount] = 0;
        pendingEquities[partyCount] = 0;
        Arrays.fill(
                pendingNotionals, partyCount * QuoteLimits.GROUP_COUNT, (partyCount + 1) * QuoteLimits.GROUP_COUNT, 0);
        return partyCount++;
    }
}
