package com.lucerna.exchange.cli.trading;

import static com.lucerna.exchange.client.Decimals.toCashAmount;

import com.lucerna.exchange.client.history.HistoryClient;
import com.lucerna.exchange.client.history.HistoryQuery;
import com.lucerna.exchange.client.history.LedgerEntry;
import com.lucerna.exchange.config.Subcommand;
import java.time.Instant;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code lucerna statement}. */
@Command(
        name = "statement",
        description = "Print an account's opening cash, every change of it and its closing cash as CSV.")
public final class StatementCommand extends CsvExportCommand implements Subcommand {
    @Mixin
    private final AccountOption account = new AccountOption();

    private boolean hasOpened;
    private long cash;

    @Override
    void printRecords(HistoryClient history, MarketDirectory markets) {
        HistoryQuery<LedgerEntry> ledger = HistoryQuery.LEDGER.withAccount(account.accountId);
        HistoryQuery<LedgerEntry> earlier = ledger.withPeriod(0, Math.max(0, fromTime.toEpochMilli() - 1))
                .withNewestFirst()
                .withPageSize(1);
        boolean startsInGap =
                history.readPage(earlier).gaps().stream().anyMatch(gap -> gap.toTimeMs() >= fromTime.toEpochMilli());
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
        if (!hasOpened && !startsInGap) {
            findEarlierCash(history, earlier).ifPresent(this::printOpeningCash);
        }
        if (hasOpened) {
            printRecord("", "CLOSING", "", "", "", toCashAmount(cash));
        }
    }

    /** An account without any earlier change had no cash, unless a gap hides one. */
    private static Optional<Long> findEarlierCash(HistoryClient history, HistoryQuery<LedgerEntry> earlier) {
        return history.readPages(earlier)
                .flatMap(page -> page.rows().stream())
                .findFirst()
                .map(LedgerEntry::cash)
                .or(() -> Optional.of(0L)
                        .filter(_ -> history.readPage(earlier).gaps().isEmpty()));
    }

    private void printOpeningCash(long openingCash) {
        if (!hasOpened) {
            hasOpened = true;
            cash = openingCash;
            printRecord("", "OPENING", "", "", "", toCashAmount(cash));
        }
    }
}
