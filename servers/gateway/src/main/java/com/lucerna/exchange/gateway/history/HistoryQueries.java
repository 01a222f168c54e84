package com.lucerna.exchange.gateway.history;

import com.lucerna.exchange.protocol.HistoryKinds;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.HistoryQueryDecoder;
import com.lucerna.exchange.protocol.sbe.ScopesDecoder;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** What a gateway checks of a {@code HistoryQuery}. The archive checks the values of its fields. */
public final class HistoryQueries {
    private static final int BASE_TOKEN_COUNT = 5;
    private static final int ROWS_PER_TOKEN = 50;

    private HistoryQueries() {}

    /** Returns the query, or null unless the bytes are exactly one. */
    public static @Nullable HistoryQueryDecoder decodeQuery(DirectBuffer buffer, int offset, int length) {
        boolean isQuery = length == Messages.HEADER_BYTES + HistoryQueryDecoder.BLOCK_LENGTH
                && Messages.getTemplateId(buffer, offset) == HistoryQueryDecoder.TEMPLATE_ID
                && Messages.getSchemaId(buffer, offset) == HistoryQueryDecoder.SCHEMA_ID
                && Messages.getBlockLength(buffer, offset) == HistoryQueryDecoder.BLOCK_LENGTH;
        return isQuery ? Messages.wrapDecoder(new HistoryQueryDecoder(), buffer, offset) : null;
    }

    public static boolean isPermitted(HistoryQueryDecoder query, int sessionAccountId, byte scopes) {
        return HistoryKinds.isPublic(query.kind())
                || ScopesDecoder.admin(scopes)
                || (HistoryKinds.hasAccount(query.kind())
                        && ScopesDecoder.read(scopes)
                        && resolveAccountId(query, sessionAccountId) == sessionAccountId);
    }

    public static int resolveAccountId(HistoryQueryDecoder query, int sessionAccountId) {
        return query.accountId() == HistoryKinds.OWN_ACCOUNT ? sessionAccountId : query.accountId();
    }

    /** A negative id names no account; the archive rejects it unless it stands for the session's. */
    public static boolean namesOtherAccount(HistoryQueryDecoder query, int sessionAccountId) {
        return HistoryKinds.hasAccount(query.kind()) && query.accountId() >= 0 && query.accountId() != sessionAccountId;
    }

    /** Returns the query's cost in the account's budget of reads. */
    public static int countTokens(HistoryQueryDecoder query) {
        return BASE_TOKEN_COUNT + Math.min(query.maxCount(), HistoryKinds.MAX_PAGE_SIZE) / ROWS_PER_TOKEN;
    }
}
