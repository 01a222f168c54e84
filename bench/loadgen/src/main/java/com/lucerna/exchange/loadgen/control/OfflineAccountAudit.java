package com.lucerna.exchange.loadgen.control;

import com.lucerna.exchange.checker.Balances;
import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.checker.TransferChecker;
import com.lucerna.exchange.client.AccountPage;
import com.lucerna.exchange.client.Queries;
import com.lucerna.exchange.loadgen.plan.RunPlan;
import com.lucerna.exchange.loadgen.session.ClientSession;
import com.lucerna.exchange.loadgen.session.Futures;
import com.lucerna.exchange.loadgen.session.RunContext;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Makes the final read of every offline account, in pages over one session. */
final class OfflineAccountAudit {
    private static final int ACCOUNTS_PER_RANGE = 20_000;
    private static final int MAX_CONCURRENT_RANGES = 8;
    private static final long PRINT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

    private final RunContext context;
    private final RunPlan plan;
    private final TransferChecker transfers;
    private final AtomicLong pageCount = new AtomicLong();
    private final Balances.Accumulator balances = new Balances.Accumulator();
    private final Consumer<String> progressPrinter;
    private long readCount;
    private long lastPrintNs = System.nanoTime();

    OfflineAccountAudit(RunContext context, Consumer<String> progressPrinter) {
        this.progressPrinter = progressPrinter;
        this.context = context;
        plan = context.plan();
        transfers = new TransferChecker(context.getViolations());
    }

    Balances readAccounts(Administrator administrator) {
        int firstId = plan.getAccountId(plan.getRoles().getSessionCount());
        int endId = plan.getAccountId(plan.getRoles().getSweeperIndex());
        ClientSession session = administrator.openSession(plan.getAuditKeyId(), 0);
        administrator.runTask(
                () -> Futures.runEach(
                        IntStream.iterate(firstId, id -> id < endId, id -> id + ACCOUNTS_PER_RANGE)
                                .boxed()
                                .toList(),
                        MAX_CONCURRENT_RANGES,
                        minId -> readRange(session, minId, Math.min(endId, minId + ACCOUNTS_PER_RANGE) - 1)),
                pageCount::get);
        Balances result = balances.getBalances();
        if (result.accountCount() != endId - firstId) {
            context.getViolations()
                    .report(
                            Promise.P11,
                            "The exchange lists accountCount=" + result.accountCount() + " offline accounts, expected="
                                    + (endId - firstId));
        }
        return result;
    }

    private CompletableFuture<Boolean> readRange(ClientSession session, int minId, int maxId) {
        return session.read(Queries.encodeAccountsQuery(minId, maxId), AccountPage::decode)
                .thenCompose(page -> {
                    addPage(page);
                    printProgressIfDue(page.accounts().size());
                    pageCount.incrementAndGet();
                    return page.nextAccountId() < 0
                            ? Futures.createCompleted()
                            : readRange(session, page.nextAccountId(), maxId);
                });
    }

    private void printProgressIfDue(int pageAccountCount) {
        readCount += pageAccountCount;
        if (System.nanoTime() - lastPrintNs >= PRINT_INTERVAL_NS) {
            lastPrintNs = System.nanoTime();
            progressPrinter.accept("checking the offline accounts: %,d of %,d"
                    .formatted(
                            readCount,
                            plan.getRoles().getSweeperIndex() - plan.getRoles().getSessionCount()));
        }
    }

    private void addPage(AccountPage page) {
        for (AccountPage.Account account : page.accounts()) {
            balances.addAccount(account.equity(), account.depositedTotal(), account.withdrawnTotal());
            transfers.checkAccount(
                    account.accountId(),
                    plan.computeInitialDeposit(account.accountId() - plan.getAccountId(0)),
                    account.depositedTotal(),
                    account.withdrawnTotal());
        }
        for (AccountPage.Position position : page.positions()) {
            int marketIndex = plan.findMarketIndex(position.marketId());
            balances.addPosition(
                    marketIndex + 1,
                    position.lots(),
                    position.markPriceTicks()
                            * plan.getMarkets().get(marketIndex).tickValue());
        }
    }
}
