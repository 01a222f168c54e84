package com.lucerna.exchange.loadgen.worker;

import com.lucerna.exchange.loadgen.plan.MarketPlan;
import com.lucerna.exchange.loadgen.plan.RandomStreams.Purpose;
import com.lucerna.exchange.loadgen.plan.Roles;
import com.lucerna.exchange.loadgen.plan.RunPlan;
import com.lucerna.exchange.loadgen.session.ClientSession;
import com.lucerna.exchange.loadgen.session.ClientThread;
import com.lucerna.exchange.loadgen.session.Futures;
import com.lucerna.exchange.loadgen.trading.OwnReads;
import com.lucerna.exchange.loadgen.trading.Trader;
import com.lucerna.exchange.loadgen.workload.Flow;
import com.lucerna.exchange.loadgen.workload.Workload;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;

/** One thread's share of the reads, churn, deposits and withdrawals, each a Poisson process. */
final class BackgroundLoad {
    private static final double MIN_WITHDRAWAL_SHARE = 0.05;
    private static final double MAX_WITHDRAWAL_SHARE = 1.10;
    private static final long MAX_WITHDRAWAL_AMOUNT = 50_000 * MarketPlan.CASH_UNITS_PER_QUOTE;

    private final ClientThread thread;
    private final RunPlan plan;
    private final Workload workload;
    private final List<Trader> sessions;
    private final List<Trader> traders;
    private final OwnReads reads;
    private final RegistryTransfers transfers;
    private final SplittableRandom random;

    BackgroundLoad(ClientThread thread, List<Trader> sessions, OwnReads reads, RegistryTransfers transfers) {
        this.thread = thread;
        this.sessions = sessions;
        this.reads = reads;
        this.transfers = transfers;
        plan = thread.getContext().plan();
        workload = plan.getWorkload();
        Roles roles = plan.getRoles();
        traders = sessions.stream()
                .filter(trader -> !roles.isMaker(trader.getClientIndex()))
                .toList();
        random = plan.getStreams()
                .createStream(
                        Purpose.BACKGROUND,
                        sessions.isEmpty() ? -1 : sessions.getFirst().getClientIndex());
    }

    void startProcesses() {
        double sessionShare = (double) sessions.size() / plan.getRoles().getSessionCount();
        double traderShare =
                (double) traders.size() / Math.max(1, workload.population().traderCount());
        scheduleNext(0, Flow::readsPerSecond, sessionShare, this::sendRead);
        scheduleNext(
                0, Flow::churnPerSecond, traderShare, () -> drawOnline(traders).ifPresent(this::reconnectTrader));
        scheduleNext(0, Flow::depositsPerSecond, traderShare, this::depositFunds);
        scheduleNext(
                0,
                Flow::withdrawalsPerSecond,
                traderShare,
                () -> drawOnline(traders).ifPresent(this::withdrawFunds));
    }

    private void scheduleNext(double fromSeconds, ToDoubleFunction<Flow> rateFunction, double share, Runnable action) {
        double dueSeconds = workload.drawArrivalSeconds(fromSeconds, rateFunction, share, random);
        if (Double.isFinite(dueSeconds)) {
            thread.scheduleAt(dueSeconds, () -> {
                action.run();
                scheduleNext(dueSeconds, rateFunction, share, action);
            });
        }
    }

    private Optional<Trader> drawOnline(List<Trader> candidates) {
        Trader trader = candidates.get(random.nextInt(candidates.size()));
        return !trader.isOffline() && trader.getSession().getSession().isConnected()
                ? Optional.of(trader)
                : Optional.empty();
    }

    private void sendRead() {
        if (random.nextBoolean()) {
            reads.requestFollowUp();
        } else {
            drawOnline(sessions).ifPresent(random.nextBoolean() ? reads::readAccount : reads::readOrders);
        }
    }

    private void reconnectTrader(Trader trader) {
        double nowSeconds = thread.getContext().clock().getRunSeconds();
        trader.markAffected(nowSeconds, nowSeconds);
        trader.expectDisconnect();
        trader.getSession().getSession().logOut();
        thread.superviseTask(trader.getSession().connect());
    }

    private void depositFunds() {
        int accountId =
                plan.getAccountId(traders.get(random.nextInt(traders.size())).getClientIndex());
        transfers.depositFunds(accountId, (long)
                Math.ceil(workload.positions().notional().drawAmount(random) * MarketPlan.CASH_UNITS_PER_QUOTE));
    }

    private void withdrawFunds(Trader trader) {
        double share = random.nextDouble(MIN_WITHDRAWAL_SHARE, MAX_WITHDRAWAL_SHARE);
        ClientSession session = trader.getSession();
        thread.superviseTask(session.readAccount().thenCompose(account -> {
            long amount = Math.min(MAX_WITHDRAWAL_AMOUNT, (long) (share * account.withdrawable()));
            if (amount == 0 || thread.getContext().clock().getRunSeconds() >= workload.getDurationSeconds()) {
                return Futures.createCompleted();
            }
            RegistryTransfers.Withdrawal withdrawal = transfers.beginWithdrawal(account.accountId(), amount);
            return session.executeCommand(commands -> commands.withdraw(amount)).thenApply(result -> {
                transfers.finishWithdrawal(withdrawal, result);
                return true;
            });
        }));
    }
}
