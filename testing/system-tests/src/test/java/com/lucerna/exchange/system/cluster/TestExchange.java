package com.lucerna.exchange.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.AdminCommands;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.DeploymentClients;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.MarketParameters;
import com.lucerna.exchange.client.Scope;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.settlement.FundingRequest;
import com.lucerna.exchange.settlement.Grant;
import com.lucerna.exchange.settlement.HttpRegistry;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** An exchange on real processes, with three operators, two gateways and one market that has a price. */
public final class TestExchange implements AutoCloseable {
    public static final int MARKET_ID = 1;
    public static final long PRICE_TICKS = 100_000;
    /** Lets one report of one key apply any price gap. */
    public static final int UNLIMITED_INDEX_MOVE_PPM = 1_000_000;

    /** For the start and the recovery of servers on a slow machine with two cores. */
    public static final Duration TIMEOUT = Duration.ofSeconds(90);

    /** Overrides the cheap options that the pom gives the servers of these tests. */
    static final List<String> PRODUCTION_OPTIONS = List.of(
            "-XX:TieredStopAtLevel=4",
            "-XX:-UseSerialGC",
            "-XX:+UseZGC",
            "-Dlucerna.warmup=true",
            "-Dlucerna.cpu.placement=true");

    private static final long MILLION = 1_000_000;
    private static final int MAX_OPEN_ORDERS = 1_000_000;

    private final LocalCluster cluster;
    private int nextAccountId = 10;

    public TestExchange(Path directory, long epochLengthMs) {
        this(directory, DeploymentPlan.createLocal(3, 2, 1, epochLengthMs));
    }

    TestExchange(Path directory, DeploymentPlan plan) {
        cluster = DeploymentBuilder.createLocalCluster(directory, plan);
    }

    /** Starts the servers and lists the market. */
    public TestExchange start() {
        cluster.start();
        int oracleId = allocateAccountId();
        administer(new AdminCommands()
                .setMarket(createMarket(MARKET_ID, "TEST-USD", /* fundingIntervalMs= */ 0))
                .setAccount(oracleId, MAX_OPEN_ORDERS, 0)
                .issueKey(oracleId, oracleId, Set.of(Scope.ORACLE)));
        try (ExchangeClient oracle = connectClient(oracleId)) {
            Commands report = new Commands().reportPrices(new int[] {MARKET_ID}, new long[] {PRICE_TICKS});
            assertThat(oracle.execute(report).code()).isEqualTo(ResultCode.OK);
        }
        return this;
    }

    /** Creates an account, whose key has the same id, deposits ample funds, and logs in. */
    public ExchangeClient connectNewTrader() {
        int accountId = allocateAccountId();
        administer(new AdminCommands()
                .setAccount(accountId, MAX_OPEN_ORDERS, 0)
                .issueKey(accountId, accountId, Set.of(Scope.READ, Scope.TRADE, Scope.WITHDRAW)));
        HttpRegistry.createClient(getDeployment())
                .fundAccounts(FundingRequest.createFaucetRequest(
                        accountId, List.of(new Grant(accountId, 0, 10 * MILLION * MILLION))));
        ExchangeClient client = connectClient(accountId);
        Waits.waitUntil(
                "the deposit is credited", TIMEOUT, () -> client.getAccount().cash() > 0);
        return client;
    }

    /** Logs in with a derived key. */
    public ExchangeClient connectClient(int keyId) {
        return connectClient(createOptions(keyId));
    }

    /** Returns a client with the SDK's defaults, so a refusal fails the call. */
    public ExchangeClient connectClient(SessionOptions options) {
        return ExchangeClient.connect(options, getDeployment().getAuthorityCertificateFile());
    }

    private SessionOptions createOptions(int keyId) {
        return SessionOptions.createDefault(
                DeploymentClients.listGateways(getDeployment(), keyId),
                DeploymentClients.deriveApiKey(getDeployment(), keyId));
    }

    public void administer(AdminCommands commands) {
        try (ExchangeClient administrator = connectClient(Limits.ADMIN_KEY_ID)) {
            assertThat(administrator
                            .administer(commands, DeploymentClients.createAdminSigner(getDeployment()))
                            .code())
                    .isEqualTo(ResultCode.OK);
        }
    }

    /** Starts every server that is not running, and waits until all operators vote. */
    public void waitUntilRecovered() {
        cluster.start();
    }

    public List<Node> listFollowers(Node leader) {
        return cluster.listOperators().stream()
                .filter(node -> !node.equals(leader))
                .toList();
    }

    public LocalCluster getCluster() {
        return cluster;
    }

    public Deployment getDeployment() {
        return cluster.getDeployment();
    }

    @Override
    public void close() {
        cluster.close();
    }

    private int allocateAccountId() {
        return nextAccountId++;
    }

    public static MarketParameters createMarket(int marketId, String symbol, long fundingIntervalMs) {
        return new MarketParameters(
                marketId,
                symbol,
                /* tickSizeNanos= */ 10_000_000,
                /* lotSizeNanos= */ 1_000_000,
                /* makerFeePpm= */ 100,
                /* takerFeePpm= */ 500,
                /* priceBandPpm= */ 50_000,
                /* liquidationSlippagePpm= */ 50_000,
                /* liquidationPenaltyPpm= */ 10_000,
                /* maxFundingRatePpm= */ 5_000,
                fundingIntervalMs,
                /* indexTimeoutMs= */ 0,
                /* impactNotional= */ 10_000 * MILLION,
                /* maxOrderLots= */ MILLION,
                /* maxPositionLots= */ 10 * MILLION,
                /* maxPriceTicks= */ 0,
                /* maxOpenInterestLots= */ 0,
                /* maxBasisPpm= */ 0,
                /* minSourceCount= */ 1,
                List.of(new MarketParameters.MarginTier(0, 100_000)));
    }

    /** Returns false if {@code gateway} answers a login with {@code BAD_PROOF}. The login takes slot 2 of the key. */
    public boolean acceptsLogin(InetSocketAddress gateway, ApiKey key) {
        try {
            connectClient(SessionOptions.createDefault(List.of(gateway), key).withSlot(2))
                    .close();
            return true;
        } catch (ExchangeException.SessionFailed failure) {
            assertThat(failure).hasMessageContaining("BAD_PROOF");
            return false;
        }
    }
}
