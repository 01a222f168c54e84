package com.lucerna.exchange.engine.trading;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.state.BookSide;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.protocol.sbe.SelfTradeMode;

/** Runs the steps of {@link Matcher} without changing anything, to find whether an order would fill whole. */
final class FillOrKillCheck {
    private static final int TAKER = 0;

    private final ExchangeState state;
    private final MarginCalculator margin;
    private final Trade trade;
    // For each party so far: its position, and the simulated changes of its lots and equity.
    private final long[] positions = new long[Matcher.MAX_STEP_COUNT + 1];
    private final int[] pendingLots = new int[positions.length];
    private final long[] pendingEquities = new long[positions.length];
    private int partyCount;

    FillOrKillCheck(ExchangeState state, MarginCalculator margin) {
        this.state = state;
        trade = new Trade();
        this.margin = margin;
    }

    boolean wouldFill(OrderRequest request, long takerPosition, Market market) {
        partyCount = 0;
        findParty(takerPosition);
        int takerSide = request.getSide();
        int makerSide = Sides.getOpposite(takerSide);
        BookSide book = market.getBook(makerSide);
        int remainingLots = request.lots;
        long maker = book.findFirstOrder(book.getBestLevelId());
        for (int step = 0;
                step < Matcher.MAX_STEP_COUNT && remainingLots > 0;
                step++, maker = book.findNextOrder(maker)) {
            if (maker == NO_RECORD || book.isWorsePrice(OrderRecord.PRICE_TICKS.get(maker), request.priceTicks)) {
                return false;
            }
            if (state.openOrders.isVoidedOrExpired(maker, state.getNowMs())) {
                continue;
            }
            int party = findParty(state.openOrders.getPosition(maker));
            if (party == TAKER) {
                if (OrderRecord.unpackSelfTradeMode(request.attributes) != SelfTradeMode.CANCEL_MAKER.value()) {
                    return false;
                }
                continue;
            }
            int makerLots =
                    Matcher.getTradableLots(maker, PositionRecord.LOTS.get(positions[party]) + pendingLots[party]);
            trade.setTerms(market, takerSide, OrderRecord.PRICE_TICKS.get(maker), Math.min(remainingLots, makerLots));
            if (trade.lots > 0 && simulateFill(party, makerSide, trade.computeMakerFee())) {
                if (!simulateFill(TAKER, takerSide, trade.computeTakerFee())) {
                    return false;
                }
                remainingLots -= trade.lots;
            }
        }
        return remainingLots == 0;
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
        for (int party = 0; party < partyCount; party++) {
            if (positions[party] == position) {
                return party;
            }
        }
        positions[partyCount] = position;
        pendingLots[partyCount] = 0;
        pendingEquities[partyCount] = 0;
        return partyCount++;
    }
}
