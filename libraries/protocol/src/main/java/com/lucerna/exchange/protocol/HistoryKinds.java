package com.lucerna.exchange.protocol;

import com.lucerna.exchange.protocol.sbe.HistoryKind;

/** Which histories belong to an account. */
public final class HistoryKinds {
    /** The {@code accountId} of a {@code HistoryQuery} that selects the session's account. */
    public static final int OWN_ACCOUNT = -1;

    public static final int MAX_PAGE_SIZE = 1000;

    private HistoryKinds() {}

    public static boolean hasAccount(HistoryKind kind) {
        return !isPublic(kind) && kind != HistoryKind.AUDITED_TRADES;
    }

    public static boolean isPublic(HistoryKind kind) {
        return kind == HistoryKind.TRADES || kind == HistoryKind.FUNDING_RATES || kind == HistoryKind.CANDLES;
    }
}
