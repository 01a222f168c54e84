package com.lucerna.exchange.client.history;

import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.LedgerKind;
import com.lucerna.exchange.protocol.sbe.LedgerRowDecoder;
import org.agrona.DirectBuffer;

/** A change of an account's cash by {@code amount}, to {@code cash}. {@code tradeId} is 0 unless a fill caused it. */
public record LedgerEntry(
        long sequence, long timeMs, int marketId, LedgerKind kind, long amount, long cash, long tradeId) {
    static LedgerEntry decodeRow(DirectBuffer buffer, int offset) {
        LedgerRowDecoder row = Messages.wrapDecoder(new LedgerRowDecoder(), buffer, offset);
        return new LedgerEntry(
                row.sequence(), row.timeMs(), row.marketId(), row.kind(), row.amount(), row.cash(), row.tradeId());
    }
}
