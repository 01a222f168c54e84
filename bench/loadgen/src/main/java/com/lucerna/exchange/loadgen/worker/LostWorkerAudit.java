package com.lucerna.exchange.loadgen.worker;

import com.lucerna.exchange.checker.Balances;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.loadgen.plan.Roles;
import com.lucerna.exchange.loadgen.session.ClientThread;
import com.lucerna.exchange.loadgen.session.FinalState;
import com.lucerna.exchange.loadgen.session.Futures;
import com.lucerna.exchange.loadgen.session.RunContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Reads the balances of a worker that left no result, which complete the sums of P11. */
public final class LostWorkerAudit {
    private static final int MAX_CONCURRENT_LOGINS = 64;

    private LostWorkerAudit() {}

    /** The context then holds the evidence. */
    public static void readAccounts(RunContext context, int workerIndex) {
        double remainingSeconds =
                context.getWorkload().getDurationSeconds() - context.clock().getRunSeconds();
        if (remainingSeconds > 0) {
            throw new UserInputException(
                    "--accounts-only needs a finished run, but remainingSeconds=" + (float) remainingSeconds);
        }
        Roles roles = context.plan().getRoles();
        List<Integer> clientIndexes = IntStream.concat(
                        IntStream.of(context.plan().listWorkerClients(workerIndex))
                                .filter(index -> index < roles.getSessionCount()),
                        workerIndex == 0
                                ? IntStream.range(roles.getSweeperIndex(), roles.getFirstWebTraderIndex())
                                : IntStream.empty())
                .boxed()
                .toList();
        if (clientIndexes.isEmpty()) {
            return;
        }
        var balances = new Balances.Accumulator();
        try (var thread = new ClientThread("accounts", context, /* isCpuPlacementEnabled= */ false)) {
            Supplier<CompletableFuture<Boolean>> stateReader = () -> LoadGroup.visitAccount(
                    thread, clientIndexes.getFirst(), session -> FinalState.recordState(context, session));
            Supplier<CompletableFuture<Boolean>> balanceReader = () -> Futures.runEach(
                    clientIndexes,
                    MAX_CONCURRENT_LOGINS,
                    index -> LoadGroup.visitAccount(
                            thread,
                            index,
                            session -> session.readAccount()
                                    .thenAccept(
                                            account -> AccountAudit.addAccount(account, context.plan(), balances))));
            for (Supplier<CompletableFuture<Boolean>> task : List.of(stateReader, balanceReader, stateReader)) {
                ExchangeClient.awaitResult(CompletableFuture.anyOf(thread.submitTask(task), thread.getFailure()));
            }
        }
        context.evidence().addBalances(balances.getBalances());
    }
}
