package com.lucerna.exchange.engine.trading.risk;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.PagedHeap;
import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.AccountState;
import com.lucerna.exchange.engine.state.Arithmetic;
import com.lucerna.exchange.engine.state.BookSide;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.PositionRows;
import com.lucerna.exchange.engine.state.RuleClocks;
import com.lucerna.exchange.engine.state.ScanLevels;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.state.StaleMarks;
import com.lucerna.exchange.engine.state.Trade;
import com.lucerna.exchange.engine.trading.account.Ledger;
import com.lucerna.exchange.engine.trading.account.MarginCalculator;
import com.lucerna.exchange.engine.trading.order.MakerPrefetcher;
import com.lucerna.exchange.engine.trading.order.Matcher;
import com.lucerna.exchange.engine.trading.order.OrderRemover;
import com.lucerna.exchange.engine.trading.wire.EventWriter;
import com.lucerna.exchange.protocol.sbe.FillKind;

/** Reduces a position of an account under maintenance margin, in the book or by deleveraging, or closes a settled one. */
public final class Liquidator {
    private static final int MAX_STEP_COUNT = 64;

    /** The first entry of a queue and its children. */
    private static final int PREFETCHED_ENTRY_COUNT = 5;

    private final ExchangeState state;
    private final AccountState accounts;
    private final MarginCalculator margin;
    private final Ledger ledger;
    private final Matcher matcher;
    private final OrderRemover remover;
    private final EventWriter events;
    private final Trade trade;
    private final MakerPrefetcher makers;

    // The order in progress. Equity and margin are exact, and are updated after each fill.
    private long account;
    private long position;
    private int positionSide;
    private int bankruptcyPriceTicks;
    private long equity;
    private long maintenanceMargin;
    private boolean isSettlement;

    public Liquidator(
            ExchangeState state,
            MarginCalculator margin,
            Ledger ledger,
            Matcher matcher,
            OrderRemover remover,
            EventWriter events) {
        this.state = state;
        trade = new Trade();
        makers = new MakerPrefetcher(state);
        this.margin = margin;
        this.ledger = ledger;
        this.matcher = matcher;
        this.remover = remover;
        this.events = events;
        accounts = state.accounts;
    }

    /** Sends one order for the account that was evaluated last. Returns the number of steps, which is 0 if blocked. */
    int liquidatePosition(long liquidatedPosition) {
        Market market = beginOrder(liquidatedPosition, false);
        equity = margin.equity;
        maintenanceMargin = margin.maintenanceMargin;
        return endOrder(
                market,
                state.getRules().liquidatesWithinEquityShare() ? tradeWithinShare(market) : tradeWithinFund(market));
    }

    /** Closes a position of a settling market at the mark. Returns the number of steps, which is 0 if blocked. */
    int settlePosition(long settledPosition) {
        Market market = beginOrder(settledPosition, true);
        bankruptcyPriceTicks = market.getMarkTicks();
        margin.evaluateAccount(account);
        equity = margin.equity;
        return endOrder(market, deleveragePosition(market, market.getMarkTicks()));
    }

    private Market beginOrder(long orderPosition, boolean isSettlementOrder) {
        position = orderPosition;
        isSettlement = isSettlementOrder;
        account = accounts.getAccount(PositionRecord.ACCOUNT_ID.get(position));
        positionSide = Sides.getPositionSide(PositionRecord.LOTS.get(position));
        return state.markets.getMarket(PositionRecord.MARKET_ID.get(position));
    }

    private int endOrder(Market market, int stepCount) {
        if (stepCount == 0) {
            requestQueues();
        }
        matcher.trimCounterparties(market);
        return stepCount;
    }

    /** Limits the slippage to the position's share of the equity, so that a liquidation never creates a deficit. */
    private int tradeWithinShare(Market market) {
        int sign = Sides.getSign(positionSide);
        int markTicks = market.getMarkTicks();
        long size = market.getNotional(getPositionLots(), 1);
        long share = maintenanceMargin == 0
                ? 0
                : Arithmetic.multiplyDivideDown(
                        Math.abs(equity),
                        market.computeMaintenanceMargin(getPositionLots(), markTicks),
                        maintenanceMargin);
        if (equity > 0) {
            share = Math.clamp(equity - StaleMarks.computeStaleMargin(state, account, market), 0, share);
        }
        long allowance = computeAllowance(share);
        bankruptcyPriceTicks = market.clampPrice(markTicks - sign * Math.floorDiv(Long.signum(equity) * share, size));
        long gainTicks = Math.max(-(allowance / size), computeMinGainTicks(market, size));
        return tradeWithinLimit(
                market,
                market.clampPrice(markTicks + sign * gainTicks),
                market.clampPrice(markTicks + sign * Math.max(0, gainTicks)));
    }

    /**
     * Returns by how much the price must be better than the mark, which traders can steer, so that the collateral of positions that
     * cannot be liquidated stays in the account at index prices. A negative value allows a loss.
     */
    private long computeMinGainTicks(Market market, long size) {
        long nonLiveNotional =
                state.getRules().protectsNonLiveCollateral() ? margin.computeNonLiveNotional(account) : 0;
        if (nonLiveNotional == 0) {
            return Long.MIN_VALUE;
        }
        long freeEquity = Math.max(0, equity - margin.computeBasisGain(account) - nonLiveNotional);
        long basisLossTicks = (long) Sides.getSign(positionSide)
                * (MarketRecord.INDEX_PRICE_TICKS.get(market.record) - market.getMarkTicks());
        return Math.min(basisLossTicks - freeEquity / size, nonLiveNotional / size);
    }

    /**
     * Returns the most that the order may lose to slippage. The account's owner can place the opposite order, so it gets
     * neither the fund's cash nor the collateral of positions that cannot be liquidated.
     */
    private long computeAllowance(long share) {
        if (state.getRules().protectsNonLiveCollateral()) {
            return Math.clamp(equity - margin.computeNonLiveNotional(account), 0, share);
        }
        return equity >= 0 ? share : Math.clamp(ledger.getInsuranceCash() + equity, 0, share);
    }

    /** The prices of rules version 2, under which slippage can use up the fund and deleveraging passes on a deficit. */
    private int tradeWithinFund(Market market) {
        int sign = Sides.getSign(positionSide);
        int markTicks = market.getMarkTicks();
        long size = market.getNotional(getPositionLots(), 1);
        long deficitTicks =
                Arithmetic.multiplyDivideUp(Math.max(0, -equity), markTicks, margin.computeGrossNotional(account));
        bankruptcyPriceTicks = market.clampPrice(markTicks + sign * Math.min(deficitTicks, Integer.MAX_VALUE));
        int lossLimitTicks = market.clampPrice(
                bankruptcyPriceTicks - sign * ((Math.max(0, equity) + ledger.getInsuranceCash()) / size));
        boolean isFundSufficient = ledger.getInsuranceCash() >= Math.abs(bankruptcyPriceTicks - markTicks) * size;
        return tradeWithinLimit(market, lossLimitTicks, isFundSufficient ? markTicks : bankruptcyPriceTicks);
    }

    private int tradeWithinLimit(Market market, int lossLimitTicks, int deleveragingTicks) {
        int sign = Sides.getSign(positionSide);
        int markTicks = market.getMarkTicks();
        int slippageLimitTicks = market.clampPrice(markTicks
                - sign * Arithmetic.scalePpmDown(markTicks, MarketRecord.LIQUIDATION_SLIPPAGE_PPM.get(market.record)));
        int limitTicks = sign * Math.max(sign * lossLimitTicks, sign * slippageLimitTicks);
        return findMaker(market.getBook(positionSide), limitTicks) != NO_RECORD
                ? tradeInBook(market, limitTicks)
                : deleveragePosition(market, deleveragingTicks);
    }

    private int tradeInBook(Market market, int limitTicks) {
        BookSide book = market.getBook(positionSide);
        int stepCount = 0;
        for (long maker; needsStep(stepCount) && (maker = findMaker(book, limitTicks)) != NO_RECORD; stepCount++) {
            makers.prefetchSuccessors(book, maker);
            // The account's own orders were voided when its liquidation began, so there is no self-trade.
            if (!state.openOrders.canTrade(maker, RuleClocks.getLatestMs(state.global))) {
                remover.removeVoidedOrExpired(maker, market);
            } else if (matcher.prepareTrade(trade, maker, market, getPositionLots(), 0)) {
                long fullPenalty = ledger.getInsuranceCash() > EngineLimits.BALANCE_LIMIT
                        ? 0
                        : trade.computeFee(MarketRecord.LIQUIDATION_PENALTY_PPM.get(market.record));
                if (state.getRules().capsPenaltyAtSurplus()) {
                    fullPenalty = Math.clamp(-computeShortfall(), 0, fullPenalty);
                }
                long penalty = Math.clamp(equity + trade.computeEquityChange(trade.takerSide), 0, fullPenalty);
                if (state.getRules().paysRebatesInLiquidations()) {
                    // A rebate above the penalty would let one owner of both accounts draw on the exchange's cash.
                    trade.makerFee = Math.max(
                            trade.computeFee(state.feeTiers.getMakerFeePpm(OrderRecord.ACCOUNT_ID.get(maker), market)),
                            -Math.clamp(ledger.publishFeeCash(), 0, penalty));
                }
                matcher.fillMaker(trade, maker, FillKind.LIQUIDATION, 0);
                fillAccount(FillKind.LIQUIDATION, penalty);
            }
        }
        return stepCount;
    }

    /** Returns the order of the next step, or no record. From an order that an unconfirmed step withholds, only a live one counts. */
    private long findMaker(BookSide book, int limitTicks) {
        long maker = book.findFirstOrder(book.getBestLevelId());
        if (maker != NO_RECORD && !state.openOrders.isVoidedOrExpired(maker, RuleClocks.getConfirmedMs(state))) {
            maker = book.findLiveOrderFrom(maker, state.openOrders, RuleClocks.getLatestMs(state.global));
        }
        return maker == NO_RECORD || book.isWorsePrice(OrderRecord.PRICE_TICKS.get(maker), limitTicks)
                ? NO_RECORD
                : maker;
    }

    private int deleveragePosition(Market market, int priceTicks) {
        int orderSide = Sides.getOpposite(positionSide);
        PagedHeap queue = market.getDeleveragingQueue(orderSide);
        int stepCount = 0;
        for (long counterparty;
                needsStep(stepCount) && (counterparty = findCounterparty(queue, market)) != NO_RECORD;
                stepCount++) {
            trade.setTerms(
                    market,
                    orderSide,
                    priceTicks,
                    Math.min(getPositionLots(), Math.abs(PositionRecord.LOTS.get(counterparty))));
            events.emitTradeEvent(trade, FillKind.DELEVERAGE, 0, 0, 0);
            ledger.getInsuranceFund().updateClaim(accounts.getAccount(PositionRecord.ACCOUNT_ID.get(counterparty)));
            ledger.applyFill(trade, counterparty, positionSide, FillKind.DELEVERAGE, 0, 0);
            if (priceTicks != market.getMarkTicks()) {
                margin.holdGainsIfUnderMargin(counterparty);
            }
            matcher.addCounterparty(counterparty);
            if (PositionRecord.LOTS.get(counterparty) == 0) {
                removeCounterparty(queue);
            }
            fillAccount(FillKind.DELEVERAGE, 0);
            GlobalRecord.DELEVERAGE_COUNT.add(state.global, isSettlement ? 0 : 1);
            state.requestRiskScan(ScanLevels.AT_RISK);
        }
        return stepCount;
    }

    /** Returns the queue's first position that is still ranked, or no record. */
    private long findCounterparty(PagedHeap queue, Market market) {
        while (!queue.isEmpty()) {
            // The record of a position that has closed may now be another's.
            long candidate = accounts.getPositionAt(queue.getValue(0));
            if (PositionRecord.RANKING_NUMBER.get(candidate) == GlobalRecord.RANKING_NUMBER.get(state.global)
                    && PositionRecord.ACCOUNT_ID.get(candidate) == queue.getMinor(0)
                    && PositionRecord.MARKET_ID.get(candidate) == market.id) {
                return candidate;
            }
            removeCounterparty(queue);
        }
        return NO_RECORD;
    }

    /** Also prefetches in two stages: the records of the possible second counterparties, and what those of the first point to. */
    private void removeCounterparty(PagedHeap queue) {
        queue.removeFirstEntry();
        for (int index = 1; index < Math.min(PREFETCHED_ENTRY_COUNT, queue.getEntryCount()); index++) {
            AccountRecord.prefetchBothLines(accounts.getAccount(queue.getMinor(index)));
            PositionRecord.prefetchBothLines(accounts.getPositionAt(queue.getValue(index)));
        }
        if (!queue.isEmpty()) {
            state.driftOffsets.prefetchRecord(queue.getValue(0));
            Prefetcher.touchRecord(accounts.getExtension(queue.getMinor(0)));
            PositionRows.prefetchRows(accounts.getAccount(queue.getMinor(0)));
        }
    }

    /** Books the liquidated account's side of the trade, and what the insurance fund pays for it. */
    private void fillAccount(FillKind kind, long penalty) {
        Market market = trade.market;
        equity += trade.computeEquityChange(trade.takerSide) - penalty;
        ledger.getInsuranceFund().setClaim(account, -equity);
        maintenanceMargin -= market.computeMaintenanceMargin(getPositionLots(), market.getMarkTicks());
        ledger.applyFill(trade, position, trade.takerSide, kind, 0, penalty);
        maintenanceMargin += market.computeMaintenanceMargin(getPositionLots(), market.getMarkTicks());
        equity += ledger.payInsurance(account, market.id, Math.min(-equity, computeShortfall()));
    }

    /** Returns by how much the trade is worse for the account than one at the bankruptcy price. */
    private long computeShortfall() {
        return Sides.getSign(positionSide)
                * trade.market.getNotional(trade.lots, bankruptcyPriceTicks - trade.priceTicks);
    }

    private boolean needsStep(int stepCount) {
        return stepCount < MAX_STEP_COUNT && getPositionLots() > 0 && (isSettlement || equity < maintenanceMargin);
    }

    private int getPositionLots() {
        return Math.abs(PositionRecord.LOTS.get(position));
    }

    /** Returns the largest position in a live market whose mark is not stale, or no record. Before rules version 3 all markets must be live. */
    long findLiquidatablePosition(long account) {
        long largestRow = NO_RECORD;
        long largestNotional = 0;
        for (long row = PositionRows.findFirstNonzeroRow(account);
                row != NO_RECORD;
                row = PositionRows.findNextNonzeroRow(account, row)) {
            Market market = state.markets.getRowMarket(row);
            if (!market.isLive(state.getSteadyMs()) || StaleMarks.isStale(state, market)) {
                if (state.getRules().liquidatesBesideNonLiveMarkets()) {
                    continue;
                }
                return NO_RECORD;
            }
            long notional = market.getNotional(Math.abs(PositionRows.LOTS.get(row)), market.getMarkTicks());
            if (notional > largestNotional) {
                largestRow = row;
                largestNotional = notional;
            }
        }
        return largestRow == NO_RECORD ? NO_RECORD : accounts.getRowPosition(account, largestRow);
    }

    private void requestQueues() {
        for (long row = PositionRows.findFirstNonzeroRow(account);
                row != NO_RECORD;
                row = PositionRows.findNextNonzeroRow(account, row)) {
            Market market = state.markets.getRowMarket(row);
            int lots = PositionRows.LOTS.get(row);
            int queueBit = 1 << Sides.getOpposite(Sides.getPositionSide(lots));
            market.prepareWrite();
            MarketRecord.REQUESTED_QUEUES.set(
                    market.record, MarketRecord.REQUESTED_QUEUES.get(market.record) | queueBit);
            state.markets.changedMarkets.addMarket(market);
        }
    }
}
