package com.lucerna.exchange.cli.trading;

import static com.lucerna.exchange.client.Decimals.toCashAmount;

import com.lucerna.exchange.client.history.HistoryClient;
import com.lucerna.exchange.client.history.HistoryPage;
import com.lucerna.exchange.client.history.HistoryQuery;
import com.lucerna.exchange.client.history.LedgerEntry;
import com.lucerna.exchange.config.Subcommand;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code lucerna statement}. */
@Command(
        name = "statement",
        description = "Print an account's opening cash, every change of it and its closing cash as CSV.")
public final class StatementCommand extends CsvExportCommand implements Subcommand {
    /** The cash after the last known change before the period, or 0, and the gaps that may hide a later change. */
    private record EarlierCash(long cash, Set<HistoryPage.Gap> laterGaps) {}

    @Mixin
    private final AccountOption account = new AccountOption();

    private boolean hasOpened;
    private long cash;

    @Override
    void printRecords(HistoryClient history, MarketDirectory markets) {
        HistoryQuery<LedgerEntry> ledger = HistoryQuery.LEDGER.withAccount(account.accountId);
        // This read also rejects an unknown account before anything is printed.
        EarlierCash earlier = readEarlierCash(history, ledger);
        printRecord("time", "kind", "market", "trade_id", "amount", "cash");
        readPeriod(history, ledger, entry -> {
            printOpeningCash(entry.cash() - entry.amount());
            cash = entry.cash();
            printRecord(
                    Instant.ofEpochMilli(entry.timeMs()),
                    entry.kind(),
                    entry.marketId() == 0
                            ? ""
                            : markets.getMarket(entry.marketId()).symbol(),
                    entry.tradeId() == 0 ? "" : entry.tradeId(),
                    toCashAmount(entry.amount()),
                    toCashAmount(cash));
        });
        if (!hasOpened && earlier.laterGaps().isEmpty()) {
            printOpeningCash(earlier.cash());
        } else if (!hasOpened) {
            noteGaps(earlier.laterGaps());
        }
        if (hasOpened) {
            printRecord("", "CLOSING", "", "", "", toCashAmount(cash));
        }
    }

    private EarlierCash readEarlierCash(HistoryClient history, HistoryQuery<LedgerEntry> ledger) {
        HistoryQuery<LedgerEntry> query = ledger.withPeriod(0, Math.max(0, fromTime.toEpochMilli() - 1))
                .withNewestFirst()
                .withPageSize(1);
        Set<HistoryPage.Gap> gaps = new LinkedHashSet<>();
        while (query != null) {
            HistoryPage<LedgerEntry> page = history.readPage(query);
            gaps.addAll(page.gaps());
            if (!page.rows().isEmpty()) {
                LedgerEntry last = page.rows().getFirst();
                gaps.removeIf(gap -> gap.toTimeMs() <= last.timeMs());
                return new EarlierCash(last.cash(), gaps);
            }
            query = page.nextQuery();
        }
        return new EarlierCash(0, gaps);
    }

    private void printOpeningCash(long openingCash) {
        if (!hasOpened) {
            hasOpened = true;
            cash = openingCash;
            printRecord("", "OPENING", "", "", "", toCashAmount(cash));
        }
    }
}
