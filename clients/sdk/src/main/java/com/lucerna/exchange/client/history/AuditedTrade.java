package com.lucerna.exchange.client.history;

import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AuditedTradeRowDecoder;
import org.agrona.DirectBuffer;

/** A trade with the accounts and fees of both parties. */
public record AuditedTrade(PublicTrade trade, int makerAccountId, long makerFee, int takerAccountId, long takerFee) {
    static AuditedTrade decodeRow(DirectBuffer buffer, int offset) {
        AuditedTradeRowDecoder row = Messages.wrapDecoder(new AuditedTradeRowDecoder(), buffer, offset);
        return new AuditedTrade(
                PublicTrade.decodeRow(buffer, row.limit() + AuditedTradeRowDecoder.tradeHeaderLength()),
                row.makerAccountId(),
                row.makerFee(),
                row.takerAccountId(),
                row.takerFee());
    }
}
