package com.lucerna.exchange.registry;

import com.lucerna.exchange.registry.journal.JournaledTables;
import com.lucerna.exchange.settlement.Deposit;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * The request ids that each wallet has used. Of pruned deposits, and of lost ones whose sum an earlier release restored, it has only
 * ranges that include the ids. The caller holds a transaction.
 */
record WalletRequests(JournaledTables tables) {
    /** Ids share a range only if they agree in this many leading bits, so counters, times of any unit and random ids stay apart. */
    private static final int BUCKET_BITS = 7;

    /** The account id of the ranges that hold for every wallet, and for fundings with deposits. */
    private static final int ALL_ACCOUNTS = -1;

    /** After a loss, the maximum difference between a request id and the clock. It covers a client with a wrong time zone. */
    private static final long TIME_TOLERANCE_MS = TimeUnit.DAYS.toMillis(1);

    private record Range(long minRequestId, long maxRequestId) {
        static Range mapRange(ResultSet row) throws SQLException {
            return new Range(row.getLong(1), row.getLong(2));
        }
    }

    Optional<Deposit> findDeposit(int accountId, long requestId) {
        return tables.findRow(
                row -> new Deposit(row.getLong(1), accountId, row.getLong(2)),
                "SELECT number, amount FROM wallet_requests WHERE account_id = ? AND request_id = ?",
                accountId,
                requestId);
    }

    void addPrunedRequest(int accountId, long requestId) {
        Range range = findPrunedRange(accountId, requestId).orElse(new Range(requestId, requestId));
        tables.putRow(
                "pruned_request_ranges",
                accountId,
                computeBucket(requestId),
                Math.min(range.minRequestId(), requestId),
                Math.max(range.maxRequestId(), requestId));
    }

    /** After the loss of deposits with unknown ids, only a time after {@code nowMs}, in milliseconds or microseconds, is a new id. */
    void refuseAllButLaterTimes(long nowMs) {
        tables.putRow("lost_request_ranges", ALL_ACCOUNTS, Long.MIN_VALUE, nowMs - 1);
    }

    /** After {@link #refuseAllButLaterTimes}, throws unless {@code requestId} is a later time within {@link #TIME_TOLERANCE_MS} of the clock. */
    void checkFollowsLoss(long requestId) {
        Optional<Range> refusedTimes = findLostRange(ALL_ACCOUNTS, Long.MIN_VALUE);
        if (refusedTimes.isEmpty()) {
            return;
        }
        long nowMs = System.currentTimeMillis();
        long minTimeMs = Math.max(refusedTimes.get().maxRequestId() + 1, nowMs - TIME_TOLERANCE_MS);
        if (LongStream.of(requestId, requestId / 1000)
                .noneMatch(timeMs -> minTimeMs <= timeMs && timeMs <= nowMs + TIME_TOLERANCE_MS)) {
            throw new RegistryRefusalException(
                    RefusalCode.REQUEST_ID_REUSED,
                    "requestId=" + requestId
                            + " may have executed before the registry lost entries, which the account's"
                            + " statement shows; a new request needs the present Unix time in milliseconds or microseconds as its requestId");
        }
    }

    /** Throws if a deposit that {@link #findDeposit} does not return may have had {@code requestId}. */
    void checkOutsideRanges(int accountId, long requestId) {
        findPrunedRange(accountId, requestId)
                .filter(range -> range.minRequestId() <= requestId && requestId <= range.maxRequestId())
                .ifPresent(range -> refuseRequest(accountId, requestId, range, "pruned old deposits"));
        findLostRange(accountId, requestId)
                .ifPresent(range -> refuseRequest(accountId, requestId, range, "lost entries"));
        checkFollowsLoss(requestId);
    }

    private Optional<Range> findLostRange(int accountId, long requestId) {
        return tables.findRow(Range::mapRange, """
                SELECT min_request_id, max_request_id FROM lost_request_ranges
                WHERE account_id = ? AND ? BETWEEN min_request_id AND max_request_id
                ORDER BY min_request_id, max_request_id DESC""", accountId, requestId);
    }

    private Optional<Range> findPrunedRange(int accountId, long requestId) {
        return tables.findRow(
                Range::mapRange,
                "SELECT min_request_id, max_request_id FROM pruned_request_ranges WHERE account_id = ? AND bucket = ?",
                accountId,
                computeBucket(requestId));
    }

    private static long computeBucket(long requestId) {
        int bitLength = Long.SIZE - Long.numberOfLeadingZeros(requestId < 0 ? ~requestId : requestId);
        return requestId & (-1L << Math.max(0, bitLength - BUCKET_BITS));
    }

    private static void refuseRequest(int accountId, long requestId, Range range, String cause) {
        throw new RegistryRefusalException(
                RefusalCode.REQUEST_ID_REUSED,
                "requestId=" + requestId + " may have executed before the registry " + cause
                        + ", which the statement of accountId=" + accountId
                        + " shows; a new deposit needs a requestId outside [" + range.minRequestId() + ", "
                        + range.maxRequestId() + "]");
    }
}
