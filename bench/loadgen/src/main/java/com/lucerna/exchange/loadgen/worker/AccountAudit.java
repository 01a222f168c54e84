package com.lucerna.exchange.loadgen.worker;

import com.lucerna.exchange.checker.Balances;
import com.lucerna.exchange.checker.TransferChecker;
import com.lucerna.exchange.client.AccountState;
import com.lucerna.exchange.loadgen.plan.RunPlan;
import com.lucerna.exchange.loadgen.session.ClientSession;
import com.lucerna.exchange.loadgen.session.RunContext;
import java.util.concurrent.CompletableFuture;

/** Sums the final reads of the accounts of one thread. */
final class AccountAudit {
    private final RunContext context;
    private final TransferChecker transfers;
    private final Balances.Accumulator balances = new Balances.Accumulator();

    AccountAudit(RunContext context, TransferChecker transfers) {
        this.context = context;
        this.transfers = transfers;
    }

    /** Adds an account whose positions are all in the run's markets. */
    static void addAccount(AccountState account, RunPlan plan, Balances.Accumulator balances) {
        balances.addAccount(account.equity(), account.depositedTotal(), account.withdrawnTotal());
        for (AccountState.Position position : account.positions()) {
            int marketIndex = plan.findMarketIndex(position.marketId());
            balances.addPosition(
                    marketIndex + 1,
                    position.lots(),
                    position.markPriceTicks()
                            * plan.getMarkets().get(marketIndex).tickValue());
        }
    }

    CompletableFuture<Boolean> auditAccount(ClientSession session, int clientIndex) {
        return session.readAccount().thenApply(account -> {
            addAccount(account, context.plan(), balances);
            transfers.checkAccount(
                    account.accountId(),
                    context.plan().computeInitialDeposit(clientIndex),
                    account.depositedTotal(),
                    account.withdrawnTotal());
            return true;
        });
    }

    boolean addEvidence() {
        context.evidence().addBalances(balances.getBalances());
        return true;
    }
}
