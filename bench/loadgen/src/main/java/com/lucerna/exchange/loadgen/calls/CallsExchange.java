package com.lucerna.exchange.loadgen.calls;

import com.lucerna.exchange.client.AdminCommands;
import com.lucerna.exchange.client.AdminSigner;
import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.DeploymentClients;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.client.Scope;
import com.lucerna.exchange.client.SessionListener;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.client.SessionThread;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.JavaLauncher;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.loadgen.session.Futures;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.settlement.FundingRequest;
import com.lucerna.exchange.settlement.Grant;
import com.lucerna.exchange.settlement.HttpRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Fills a new exchange with one trader's orders in one market, and with accounts that have a withdrawal to claim. */
public final class CallsExchange {
    static final String SYMBOL = "BTCUSDT";
    static final int MARKET_ID = 1;

    /** The trader's account and key. Those of the withdrawing accounts follow. */
    static final int TRADER_ID = 2;

    static final long PRICE_TICKS = 1_000_000;
    private static final int LEVEL_COUNT_PER_SIDE = 10_000;
    private static final int SPARE_ORDER_COUNT = 10_000;
    private static final long TRADER_DEPOSIT = 1L << 50;
    private static final int MAX_CONCURRENT_FRAMES = 32;
    private static final int MAX_CONCURRENT_LOGINS = 256;
    private static final long EPOCH_LENGTH_MS = 3_600_000;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    final Deployment deployment;
    final int orderCount;
    final int accountCount;
    private final AdminSigner signer;
    private final List<String> launcher;

    public CallsExchange(Deployment deployment, int orderCount, int accountCount, List<String> launcher) {
        this.launcher = launcher;
        this.deployment = deployment;
        this.orderCount = orderCount;
        this.accountCount = accountCount;
        signer = DeploymentClients.createAdminSigner(deployment);
    }

    /** Returns once a registered checkpoint covers every withdrawal. */
    public void createState() {
        runCommand("admin", "set-market", SYMBOL, "--tick=0.01", "--lot=0.001", "index_timeout_ms=0");
        try (ExchangeClient administrator = DeploymentClients.connectClient(deployment, Limits.ADMIN_KEY_ID, 0);
                HttpRegistry registry = HttpRegistry.createClient(deployment, Deployment.ADMINISTRATOR_NAME)) {
            createAccounts(administrator);
            long depositNumber = registry.fundAccounts(FundingRequest.createFaucetRequest(
                            1,
                            IntStream.rangeClosed(TRADER_ID, getLastAccountId())
                                    .mapToObj(id -> new Grant(id, 0, id == TRADER_ID ? TRADER_DEPOSIT : 1))
                                    .toList()))
                    .lastDepositNumber();
            Waits.waitUntil(
                    "the deposits are credited",
                    TIMEOUT,
                    () -> administrator.getStatistics().depositCursor() >= depositNumber);
            placeOrders();
            withdrawFunds();
            administer(
                    administrator,
                    new AdminCommands()
                            .setEpochSchedule(administrator.getStatistics().timeMs() + 1_000, EPOCH_LENGTH_MS));
            Waits.waitUntil(
                    "a checkpoint is registered",
                    TIMEOUT,
                    () -> registry.findWithdrawalProof(getLastAccountId()).isPresent());
        }
    }

    int getLastAccountId() {
        return TRADER_ID + accountCount;
    }

    /** Runs a command through {@code launcher}, or in a plain JVM of this build if that is empty, and discards its output. */
    void runCommand(String... arguments) {
        List<String> argumentList = new ArrayList<>(
                launcher.isEmpty() ? JavaLauncher.forThisBuild().createCommandLine(List.of()) : launcher);
        argumentList.addAll(List.of(arguments));
        argumentList.add("--dir=" + deployment.directory());
        try {
            Process process = new ProcessBuilder(argumentList)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            if (process.onExit().join().exitValue() != 0) {
                throw new UserInputException(
                        "arguments=" + argumentList + " ended with exitCode=" + process.exitValue());
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void createAccounts(ExchangeClient administrator) {
        var commands = new AdminCommands()
                .setAccount(TRADER_ID, orderCount + SPARE_ORDER_COUNT, Integer.MAX_VALUE / 1_000)
                .issueKey(
                        TRADER_ID,
                        TRADER_ID,
                        Set.of(Scope.READ, Scope.TRADE, Scope.ORACLE, Scope.WITHDRAW, Scope.RISK, Scope.MANAGE));
        for (int id = TRADER_ID + 1; id <= getLastAccountId(); id++) {
            if (commands.setAccount(id, 0, 0)
                            .issueKey(id, id, Set.of(Scope.WITHDRAW))
                            .isFull()
                    || id == getLastAccountId()) {
                administer(administrator, commands);
                commands = new AdminCommands();
            }
        }
    }

    private void administer(ExchangeClient administrator, AdminCommands commands) {
        checkResult(administrator.administer(commands, signer));
    }

    private void placeOrders() {
        try (ExchangeClient trader = DeploymentClients.connectClient(deployment, TRADER_ID, 0)) {
            checkResult(trader.execute(new Commands().reportPrices(new int[] {MARKET_ID}, new long[] {PRICE_TICKS})));
            List<Integer> firstIndexes = IntStream.iterate(
                            0, index -> index < orderCount, index -> index + Limits.MAX_COMMANDS_PER_FRAME)
                    .boxed()
                    .toList();
            trader.call(session -> Futures.runEach(firstIndexes, MAX_CONCURRENT_FRAMES, firstIndex -> {
                var commands = new Commands();
                for (int index = firstIndex;
                        index < Math.min(orderCount, firstIndex + Limits.MAX_COMMANDS_PER_FRAME);
                        index++) {
                    long distanceTicks = 1L + index / 2 % LEVEL_COUNT_PER_SIDE;
                    commands.placeOrder(
                            index % 2 == 0
                                    ? new OrderRequest().setLimit(MARKET_ID, Side.BUY, PRICE_TICKS - distanceTicks, 1)
                                    : new OrderRequest()
                                            .setLimit(MARKET_ID, Side.SELL, PRICE_TICKS + distanceTicks, 1));
                }
                return Futures.joinAll(session.submit(commands).stream().map(CallsExchange::checkFinalResult));
            }));
        }
    }

    private void withdrawFunds() {
        List<Integer> ids =
                IntStream.rangeClosed(TRADER_ID + 1, getLastAccountId()).boxed().toList();
        try (var thread = new SessionThread("withdrawals", deployment.getAuthorityCertificateFile())) {
            ExchangeClient.awaitResult(thread.submitTask(group -> Futures.runEach(ids, MAX_CONCURRENT_LOGINS, id -> {
                ApiKey key = DeploymentClients.deriveApiKey(deployment, id);
                var session = new AsyncSession(
                        group,
                        SessionOptions.createDefault(DeploymentClients.listGateways(deployment, id), key),
                        new SessionListener() {});
                return session.getFirstLogin()
                        .thenCompose(_ -> checkFinalResult(
                                session.submit(new Commands().withdraw(1)).getFirst()))
                        .thenRun(() -> group.scheduleTask(1, session::close));
            })));
        }
    }

    /** On a slow machine a result may come after the outcome was reported as unknown. */
    private static CompletableFuture<Void> checkFinalResult(CompletableFuture<CommandResult> result) {
        return result.exceptionallyCompose(failure -> failure instanceof ExchangeException.OutcomeUnknown unknown
                        ? unknown.getFinalOutcome()
                        : result)
                .thenAccept(CallsExchange::checkResult);
    }

    static void checkResult(CommandResult result) {
        if (!result.isOk()) {
            throw new UserInputException("the set-up was rejected with code=" + result.code());
        }
    }
}
