package com.lucerna.exchange.client.history;

import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TradeEventDecoder;
import org.agrona.DirectBuffer;

/** A trade as the market's stream shows it. */
public record PublicTrade(
        long timeMs,
        int marketId,
        long tradeId,
        Side takerSide,
        FillKind kind,
        long priceTicks,
        long lots,
        long makerOrderId,
        long takerOrderId) {
    static PublicTrade decodeRow(DirectBuffer buffer, int offset) {
        TradeEventDecoder row = Messages.wrapDecoder(new TradeEventDecoder(), buffer, offset);
        return new PublicTrade(
                row.timeMs(),
                row.marketId(),
                row.sequence(),
                row.takerSide(),
                row.kind(),
                row.priceTicks(),
                row.lots(),
                row.makerOrderId(),
                row.takerOrderId());
    }
}
