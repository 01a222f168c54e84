package com.lucerna.exchange.client;

import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AccountReplyDecoder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/** An account after its event with {@code sequence}. Amounts are cash units. */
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
        List<Position> positions) {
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
                List.copyOf(positions));
    }

    /** Returns the signed size of the position in a market, 0 if there is none. */
    public long getPositionLots(int marketId) {
        return positions.stream()
                .filter(position -> position.marketId() == marketId)
                .mapToLong(Position::lots)
                .sum();
    }
}
