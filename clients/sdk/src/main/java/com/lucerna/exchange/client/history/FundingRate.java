package com.lucerna.exchange.client.history;

import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.FundingEventDecoder;
import org.agrona.DirectBuffer;

/** One settlement of a market's funding. Longs pay if {@code ratePpb} is positive. */
public record FundingRate(long timeMs, int marketId, long ratePpb, long indexPriceTicks) {
    static FundingRate decodeRow(DirectBuffer buffer, int offset) {
        FundingEventDecoder row = Messages.wrapDecoder(new FundingEventDecoder(), buffer, offset);
        return new FundingRate(row.timeMs(), row.marketId(), row.ratePpb(), row.indexPriceTicks());
    }
}
