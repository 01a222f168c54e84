package com.lucerna.exchange.archive.history;

import com.lucerna.exchange.archive.index.IndexView;
import com.lucerna.exchange.archive.index.Row;
import com.lucerna.exchange.archive.index.RowKey;
import com.lucerna.exchange.archive.index.Table;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.LedgerKind;
import com.lucerna.exchange.protocol.sbe.LedgerRowDecoder;
import java.util.ArrayList;
import java.util.List;

/** Reads the ledger rows that state an account's cash and sequence number at the end of a gap. */
final class OpeningBalances {
    private OpeningBalances() {}

    /** Returns the last sequence number in an account's row of {@link Table#GAPS}, or {@code Long.MAX_VALUE} if it is unknown. */
    static long readLastSequence(IndexView view, Row gap) {
        long endTimeMs = gap.key().major();
        List<Row> rows = new ArrayList<>();
        view.scanRows(
                new RowKey(Table.CASH_CHANGES, gap.key().owner(), 0, endTimeMs, 0),
                List.of(CashClass.OTHER.getPartition(0)),
                false,
                row -> row.key().major() == endTimeMs && rows.add(row));
        return rows.stream()
                .map(row -> Messages.wrapDecoder(new LedgerRowDecoder(), row.bytes(), 0))
                .filter(entry -> entry.kind() == LedgerKind.OPENING_BALANCE)
                .mapToLong(LedgerRowDecoder::sequence)
                .max()
                .orElse(Long.MAX_VALUE);
    }
}
