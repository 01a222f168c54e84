package com.lucerna.exchange.loadgen.control;

import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.client.AdminCommands;
import com.lucerna.exchange.client.DeploymentClients;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.ExchangeStatistics;
import com.lucerna.exchange.client.Scope;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.loadgen.plan.MarketPlan;
import com.lucerna.exchange.loadgen.plan.RunPlan;
import com.lucerna.exchange.loadgen.session.RegistryCalls;
import com.lucerna.exchange.loadgen.session.RunContext;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.settlement.DeploymentIdentities;
import com.lucerna.exchange.settlement.FundingRequest;
import com.lucerna.exchange.settlement.Grant;
import com.lucerna.exchange.settlement.Registry;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Lists the markets of a run, and creates and funds its accounts. */
public final class ExchangeSetup {
    private static final Set<Scope> TRADER_SCOPES = Set.of(Scope.READ, Scope.TRADE, Scope.WITHDRAW);
    private static final int MAX_OPEN_ORDER_COUNT = 1 << 28;
    private static final int MAX_REQUESTS_PER_SECOND = 10_000_000;
    private static final int MAX_GRANTS_PER_REQUEST = 20_000;
    private static final long WALLET_AMOUNT = 10_000_000 * MarketPlan.CASH_UNITS_PER_QUOTE;
    private static final long MAX_WALLET_TOTAL = 1L << 56;
    private static final long MIN_INDEX_TIMEOUT_MS = 10_000;
    private static final int INDEX_TIMEOUT_INTERVAL_COUNT = 5;
    /** The registry funds a higher id only after a checkpoint has shown that the rules allow it. */
    private static final int MAX_ID_WITHOUT_CHECKPOINT = (1 << 22) - 1;

    private static final long FIRST_EPOCH_MS = 2_500;
    private static final Duration CREDIT_TIMEOUT = Duration.ofMinutes(5);

    private final RunPlan plan;
    private final Deployment deployment;
    private final Administrator administrator;
    private final Registry registry;
    private long lastFundingRequestId = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());

    ExchangeSetup(RunContext context, Administrator administrator, Registry registry) {
        this.plan = context.plan();
        this.deployment = context.deployment();
        this.administrator = administrator;
        this.registry = registry;
    }

    /** Creates an account beside those of the workload, for a person to trade with, and returns its key. */
    public ApiKey createGuestAccount(long deposit) {
        ExchangeStatistics statistics = administrator.readStatistics();
        int accountId = statistics.maxAccountId() + 1;
        int keyId = Math.max(statistics.maxKeyId(), plan.getReaderKeyId(getReaderCount())) + 1;
        administrator.administer(
                new AdminCommands().setAccount(accountId, 0, 0).issueKey(keyId, accountId, TRADER_SCOPES));
        grantFunds(List.of(new Grant(accountId, deposit, deposit)));
        awaitCredits();
        return DeploymentClients.deriveApiKey(deployment, keyId);
    }

    void listMarkets(List<MarketPlan.Listing> listings) {
        long indexTimeoutMs = Math.max(MIN_INDEX_TIMEOUT_MS, (long)
                (INDEX_TIMEOUT_INTERVAL_COUNT * plan.getWorkload().oracle().intervalMs()));
        administrator.administerEach(
                listings.size(),
                (commands, index) -> commands.setMarket(
                        plan.getMarkets().get(index).createParameters(listings.get(index), indexTimeoutMs)));
    }

    /** Creates and funds the accounts, with limits that admit any load. The exchange credits a group while the next is created. */
    void createAccounts() {
        int accountCount = plan.getRoles().getAccountCount();
        if (plan.getAccountId(accountCount) > MAX_ID_WITHOUT_CHECKPOINT) {
            awaitFirstCheckpoint();
        }
        CompletableFuture<Void> funding = CompletableFuture.allOf();
        for (int start = 0; start < accountCount; start += MAX_GRANTS_PER_REQUEST) {
            int[] indexes = IntStream.range(start, Math.min(accountCount, start + MAX_GRANTS_PER_REQUEST))
                    .toArray();
            administrator.administerEach(indexes.length, (commands, ordinal) -> addAccount(commands, indexes[ordinal]));
            funding = funding.thenRunAsync(() ->
                    grantFunds(IntStream.of(indexes).mapToObj(this::createGrant).toList()));
        }
        ExchangeClient.awaitResult(funding);
        if (plan.getPositions().getInsuranceDeposit() > 0) {
            grantFunds(List.of(new Grant(
                    Limits.INSURANCE_ACCOUNT_ID, 0, plan.getPositions().getInsuranceDeposit())));
        }
        awaitCredits();
        var commands = new AdminCommands()
                .setAccount(plan.getReaderAccountId(), 0, MAX_REQUESTS_PER_SECOND)
                .issueKey(plan.getAuditKeyId(), plan.getReaderAccountId(), Set.of(Scope.ADMIN))
                .issueKey(plan.getInsuranceKeyId(), Limits.INSURANCE_ACCOUNT_ID, Set.of(Scope.READ));
        for (int sourceIndex = 0; sourceIndex < RunPlan.PRICE_SOURCE_COUNT; sourceIndex++) {
            commands.issueKey(plan.getOracleKeyId(sourceIndex), plan.getReaderAccountId(), Set.of(Scope.ORACLE));
        }
        administrator.administer(commands);
    }

    private void addAccount(AdminCommands commands, int clientIndex) {
        commands.setAccount(plan.getAccountId(clientIndex), MAX_OPEN_ORDER_COUNT, MAX_REQUESTS_PER_SECOND)
                .issueKey(plan.getKeyId(clientIndex), plan.getAccountId(clientIndex), TRADER_SCOPES);
    }

    private Grant createGrant(int clientIndex) {
        int sessionCount = plan.getRoles().getSessionCount();
        return new Grant(
                plan.getAccountId(clientIndex),
                clientIndex < sessionCount ? Math.min(WALLET_AMOUNT, MAX_WALLET_TOTAL / sessionCount) : 0,
                plan.computeInitialDeposit(clientIndex));
    }

    private void awaitFirstCheckpoint() {
        administrator.administer(new AdminCommands()
                .setEpochSchedule(
                        administrator.readStatistics().timeMs() + FIRST_EPOCH_MS,
                        Math.round(plan.getWorkload().cluster().epochSeconds() * 1e3)));
        Waits.waitUntil(
                "a checkpoint is registered",
                CREDIT_TIMEOUT,
                () -> RegistryCalls.callWithRetries(registry::findLatestCheckpoint)
                        .isPresent());
    }

    /** Issues the read-only keys. A worker starts its preload when its own key is accepted. */
    void issueReaderKeys() {
        administrator.administerEach(
                getReaderCount(),
                (commands, index) ->
                        commands.issueKey(plan.getReaderKeyId(index), plan.getReaderAccountId(), Set.of(Scope.READ)));
    }

    private int getReaderCount() {
        return plan.getLateSubscriberCount() + plan.getWorkerCount();
    }

    private void grantFunds(List<Grant> grants) {
        SigningKey key = DeploymentIdentities.loadSigningKey(deployment, Deployment.ADMINISTRATOR_NAME);
        var request = FundingRequest.createSignedRequest(
                deployment.exchange().exchangeId(), ++lastFundingRequestId, grants, key);
        RegistryCalls.runWithRetries(() -> registry.fundAccounts(request));
    }

    private void awaitCredits() {
        long lastNumber = RegistryCalls.callWithRetries(registry::getStatus).lastDepositNumber();
        for (long cursor; (cursor = administrator.readStatistics().depositCursor()) < lastNumber; ) {
            long depositNumber = Math.min(lastNumber, cursor + MAX_GRANTS_PER_REQUEST);
            Waits.waitUntil(
                    "the exchange has credited depositNumber=" + depositNumber,
                    CREDIT_TIMEOUT,
                    () -> administrator.readStatistics().depositCursor() >= depositNumber);
        }
    }
}
