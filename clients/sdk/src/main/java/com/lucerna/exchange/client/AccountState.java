package com.lucerna.exchange.client;

import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AccountReplyDecoder;
import com.lucerna.exchange.protocol.sbe.MarginMode;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/**
 * An account after its event with {@code sequence}. Amounts are cash units. {@code cash} and {@code equity} include the isolated
 * positions; the two margins and {@code withdrawable} are those of cross margin.
 *
 * @param margins the markets with a chosen leverage, isolated margin or isolated cash
 */
public record AccountState(
        int accountId,
        long sequence,
        long cash,
        long equity,
        long initialMargin,
        long maintenanceMargin,
        long withdrawable,
        long depositedTotal,
        long withdrawnTotal,
        int openOrderCount,
        List<Position> positions,
        List<Margin> margins) {

    /** A market's setting, and the amounts of its isolated position. A {@code leverage} of 0 selects the margin tiers alone. */
    public record Margin(int marketId, MarginMode mode, int leverage, long cash, long equity, long withdrawable) {
        public static Margin createDefault(int marketId) {
            return new Margin(marketId, MarginMode.CROSS, 0, 0, 0, 0);
        }
    }

    /** {@code lots} and {@code cost} are negative for a short position. */
    public record Position(
            int marketId, long lots, long cost, long markPriceTicks, long openBuyLots, long openSellLots) {}

    public static AccountState decode(DirectBuffer buffer, int offset) {
        AccountReplyDecoder reply = Messages.wrapDecoder(new AccountReplyDecoder(), buffer, offset);
        List<Position> positions = new ArrayList<>();
        for (AccountReplyDecoder.PositionsDecoder position : reply.positions()) {
            positions.add(new Position(
                    position.marketId(),
                    position.lots(),
                    position.cost(),
                    position.markPriceTicks(),
                    position.openBuyLots(),
                    position.openSellLots()));
        }
        List<Margin> margins = new ArrayList<>();
        for (AccountReplyDecoder.MarginsDecoder margin : reply.margins()) {
            margins.add(new Margin(
                    margin.marketId(),
                    margin.marginMode(),
                    margin.leverage(),
                    margin.cash(),
                    margin.equity(),
                    margin.withdrawable()));
        }
        return new AccountState(
                reply.accountId(),
                reply.sequence(),
                reply.cash(),
                reply.equity(),
                reply.initialMargin(),
                reply.maintenanceMargin(),
                reply.withdrawable(),
                reply.depositedTotal(),
                reply.withdrawnTotal(),
                reply.openOrderCount(),
                List.copyOf(positions),
                List.copyOf(margins));
    }

    /** Returns the signed size of the position in a market, 0 if there is none. */
    public long getPositionLots(int marketId) {
        return positions.stream()
                .filter(position -> position.marketId() == marketId)
                .mapToLong(Position::lots)
                .sum();
    }

    public Margin getMargin(int marketId) {
        return margins.stream()
                .filter(margin -> margin.marketId() == marketId)
                .findAny()
                .orElseGet(() -> Margin.createDefault(marketId));
    }

    /** Returns the cash that no isolated position holds. */
    public long computeCrossCash() {
        return cash - margins.stream().mapToLong(Margin::cash).sum();
    }

    public long computeCrossEquity() {
        return equity - margins.stream().mapToLong(Margin::equity).sum();
    }
}
