package com.lucerna.exchange.webapi.history;

import com.lucerna.exchange.client.AccountState;
import com.lucerna.exchange.client.history.HistoryQuery;
import com.lucerna.exchange.client.history.LedgerEntry;
import com.lucerna.exchange.protocol.sbe.LedgerKind;
import com.lucerna.exchange.webapi.account.WalletEndpoints;
import com.lucerna.exchange.webapi.account.WebAccount;
import com.lucerna.exchange.webapi.account.WithdrawalEndpoints;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.call.RegistryCalls;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Lists an account's deposits and withdrawals, the newest first, from the archive's ledger. */
public record CapitalHistoryEndpoints(RegistryCalls registry, String quoteAsset) {
    private static final int MAX_LIMIT = 1_000;
    private static final int MAX_WITHDRAWAL_COUNT = 10_000;
    private static final int DEPOSIT_SUCCESS = 1;
    private static final int WITHDRAWAL_PROCESSING = 4;
    private static final int WITHDRAWAL_COMPLETED = 6;
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss").withZone(ZoneOffset.UTC);

    /** Two of an account's lifetime totals of withdrawals. */
    private record Settlement(long paidTotal, long claimableTotal) {}

    public CompletableFuture<JsonNode> listDeposits(WebAccount account, Parameters parameters) {
        checkParameters(parameters);
        int limit = parameters.getLimit(MAX_LIMIT, MAX_LIMIT);
        boolean isSelected = parameters.getLong("status", DEPOSIT_SUCCESS) == DEPOSIT_SUCCESS;
        HistoryWindow<LedgerEntry> window = createWindow(account, _ -> true, limit);
        return account.limitLists(() -> readEntries(
                        window,
                        LedgerKind.DEPOSIT,
                        parameters,
                        parameters.getLong("endTime", Long.MAX_VALUE),
                        _ -> !parameters.has("startTime"))
                .thenCombine(
                        account.session.getFirstLogin(),
                        (entries, accountId) -> Json.writeArray(entries.stream()
                                .filter(_ -> isSelected)
                                .map(entry -> formatEntry(entry, entry.sequence(), accountId)
                                        .put("status", DEPOSIT_SUCCESS)
                                        .put("insertTime", entry.timeMs()))
                                .map(window::markRow))));
    }

    /** A withdrawal's id and status follow from the total after it, so this reads back from the present. */
    public CompletableFuture<JsonNode> listWithdrawals(WebAccount account, Parameters parameters) {
        checkParameters(parameters);
        int limit = parameters.getLimit(MAX_LIMIT, MAX_LIMIT);
        int readCount = parameters.has("endTime") || parameters.has("status") ? MAX_WITHDRAWAL_COUNT : limit;
        return account.limitLists(() -> account.session.readAccount().thenCompose(state -> {
            HistoryWindow<LedgerEntry> window =
                    createWindow(account, entry -> entry.sequence() <= state.sequence(), readCount);
            window.setGapAdvice("choose a later startTime, and for earlier withdrawals use income.");
            return readEntries(
                            window,
                            LedgerKind.WITHDRAWAL,
                            parameters,
                            Long.MAX_VALUE,
                            entries -> isSufficientAfterGap(entries, parameters, limit))
                    .thenCompose(entries -> registry.startRead(client -> {
                        var settlement = new Settlement(
                                client.getWallet(state.accountId()).paidTotal(),
                                WalletEndpoints.getClaimableTotal(client, state.accountId()));
                        List<ObjectNode> rows = selectWithdrawals(entries, state, settlement, parameters);
                        if (rows.size() < limit && entries.size() == MAX_WITHDRAWAL_COUNT) {
                            throw new ApiException(
                                    ApiException.BAD_PERIOD,
                                    "Only the latest " + MAX_WITHDRAWAL_COUNT
                                            + " withdrawals are listed here; use income.");
                        }
                        return Json.writeArray(rows.stream().limit(limit).map(window::markRow));
                    }));
        }));
    }

    /** Returns whether {@code entries}, the withdrawals since the archive's last gap, answer the call. */
    private static boolean isSufficientAfterGap(List<LedgerEntry> entries, Parameters parameters, int limit) {
        long endTimeMs = parameters.getLong("endTime", Long.MAX_VALUE);
        long rowCount =
                entries.stream().filter(entry -> entry.timeMs() <= endTimeMs).count();
        // The status filter runs later, and may drop any number of rows.
        return parameters.has("startTime") ? rowCount >= limit && !parameters.has("status") : rowCount > 0;
    }

    private List<ObjectNode> selectWithdrawals(
            List<LedgerEntry> entries, AccountState state, Settlement settlement, Parameters parameters) {
        List<ObjectNode> rows = new ArrayList<>();
        long endTimeMs = parameters.getLong("endTime", Long.MAX_VALUE);
        long total = state.withdrawnTotal();
        for (LedgerEntry entry : entries) {
            int status = total <= settlement.paidTotal() ? WITHDRAWAL_COMPLETED : WITHDRAWAL_PROCESSING;
            if (entry.timeMs() <= endTimeMs && parameters.getLong("status", status) == status) {
                rows.add(formatEntry(entry, total, state.accountId())
                        .put("status", status)
                        .put("isClaimable", total > settlement.paidTotal() && total <= settlement.claimableTotal())
                        .put("transactionFee", "0")
                        .put("applyTime", TIME_FORMAT.format(Instant.ofEpochMilli(entry.timeMs()))));
            }
            total += entry.amount();
        }
        return rows;
    }

    private void checkParameters(Parameters parameters) {
        parameters.checkNames(Set.of("coin", "status", "startTime", "endTime", "limit"));
        parameters.getChoice("coin", quoteAsset, Map.of(quoteAsset, true));
    }

    private static HistoryWindow<LedgerEntry> createWindow(
            WebAccount account, Predicate<LedgerEntry> filter, int limit) {
        return new HistoryWindow<>(account.session, LedgerEntry::timeMs, filter, 0, limit, /* isFromStart= */ false);
    }

    private static CompletableFuture<List<LedgerEntry>> readEntries(
            HistoryWindow<LedgerEntry> window,
            LedgerKind kind,
            Parameters call,
            long endTimeMs,
            Predicate<List<LedgerEntry>> isSufficient) {
        HistoryQuery<LedgerEntry> query =
                HistoryQuery.LEDGER.withLedgerKinds(Set.of(kind)).withPeriod(call.getLong("startTime", 0), endTimeMs);
        return window.readCompleteRows(query, call, isSufficient).thenApply(List::reversed);
    }

    private ObjectNode formatEntry(LedgerEntry entry, long id, int accountId) {
        return Json.createObject()
                .put("id", Long.toString(id))
                .put("amount", Json.formatCash(Math.abs(entry.amount())))
                .put("coin", quoteAsset)
                .put("address", WithdrawalEndpoints.formatAddress(accountId))
                .put("transferType", 0);
    }
}
