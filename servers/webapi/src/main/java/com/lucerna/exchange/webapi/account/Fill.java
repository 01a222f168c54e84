package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.Side;

/** One side of a trade. */
public record Fill(
        int accountId,
        int marketId,
        Side side,
        FillKind kind,
        long tradeId,
        long orderId,
        long priceTicks,
        long lots,
        long fee,
        long realizedPnl,
        long timeMs) {
    public static Fill decode(FillEventDecoder event) {
        return new Fill(
                event.accountId(),
                event.marketId(),
                event.side(),
                event.kind(),
                event.tradeId(),
                event.orderId(),
                event.priceTicks(),
                event.lots(),
                event.fee(),
                event.realizedPnl(),
                event.timeMs());
    }
}
