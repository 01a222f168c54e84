package com.lucerna.exchange.archive.history;

import com.lucerna.exchange.archive.index.Row;
import com.lucerna.exchange.archive.index.RowKey;
import com.lucerna.exchange.archive.index.Table;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.LedgerKind;
import java.util.List;
import org.agrona.DirectBuffer;

/** Splits each market's rows of {@link Table#CASH_CHANGES}, so that a query for a rare kind skips the frequent ones. */
@SuppressWarnings("EnumOrdinal")
enum CashClass {
    FILL,
    LIQUIDATION_FILL,
    DELEVERAGE_FILL,
    /** From a gap, so not part of the ledger. See {@link GatewayFillImport}. */
    IMPORTED_FILL,
    FUNDING,
    COLLECTED,
    OTHER,
    /** It leaves the cash unchanged, so it is not part of the ledger. */
    MARGIN_ADJUSTMENT;

    private static final int CLASS_BITS = 8;

    static CashClass classifyFill(FillKind kind) {
        return switch (kind) {
            case LIQUIDATION -> LIQUIDATION_FILL;
            case DELEVERAGE -> DELEVERAGE_FILL;
            default -> FILL;
        };
    }

    /** Returns the classes whose rows can yield a ledger row of {@code kind}. */
    static List<CashClass> listClasses(LedgerKind kind) {
        return switch (kind) {
            case REALIZED_PNL, FEE -> List.of(FILL, LIQUIDATION_FILL, DELEVERAGE_FILL);
            case LIQUIDATION_PENALTY -> List.of(LIQUIDATION_FILL);
            case FUNDING -> List.of(FUNDING);
            case COLLECTED -> List.of(COLLECTED);
            default -> List.of(OTHER);
        };
    }

    int getPartition(int marketId) {
        return marketId << CLASS_BITS | ordinal();
    }

    /** Returns a change's row for its market and its row for all markets, whose id is 0. */
    List<Row> createRows(int accountId, int marketId, long timeMs, long ordinal, DirectBuffer message) {
        var row = new Row(new RowKey(Table.CASH_CHANGES, accountId, getPartition(0), timeMs, ordinal), 0, message);
        return marketId == 0
                ? List.of(row)
                : List.of(row, new Row(row.key().withPartition(getPartition(marketId)), 0, message));
    }
}
