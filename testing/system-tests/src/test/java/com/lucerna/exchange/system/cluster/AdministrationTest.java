package com.lucerna.exchange.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.AdminCommands;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.DeploymentClients;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.MarketState;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.system.settlement.CommandRun;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Administration does what was asked, or fails and does nothing. */
final class AdministrationTest {
    private static final String NEW_MARKET_OPTIONS = " --tick 0.01 --lot 0.001";

    @TempDir
    private static Path directory;

    private static TestExchange exchange;
    private static ExchangeClient administrator;

    @BeforeAll
    static void startExchange() {
        exchange = new TestExchange(directory.resolve("exchange"), 600_000);
        administrator = DeploymentClients.connectClient(exchange.start().getDeployment(), Limits.ADMIN_KEY_ID, 1);
    }

    @AfterAll
    static void stopExchange() {
        administrator.close();
        exchange.close();
    }

    @Test
    void concurrentListingsCreateOneMarketEach() {
        List<String> symbols =
                IntStream.range(0, 24).mapToObj(index -> "LISTED" + index).toList();
        runConcurrently(symbols.stream().map(symbol -> "admin set-market " + symbol + NEW_MARKET_OPTIONS));
        assertThat(listSymbols()).containsAll(symbols).contains("TEST-USD");
    }

    @Test
    void concurrentChangesOfOneMarketAllApply() {
        runCommand("admin set-market CHANGED" + NEW_MARKET_OPTIONS).expectSuccess();
        for (int value = 11; value < 15; value++) {
            String suffix = "=" + value;
            runConcurrently(Stream.of("maker_fee_ppm", "taker_fee_ppm", "max_basis_ppm", "min_source_count")
                    .map(name -> "admin set-market CHANGED " + name + suffix));
            var market = getMarket("CHANGED").parameters();
            assertThat(List.of(
                            market.makerFeePpm(), market.takerFeePpm(), market.maxBasisPpm(), market.minSourceCount()))
                    .containsOnly(value);
        }
    }

    @Test
    void concurrentCreationsReturnDistinctAccounts() {
        int accountCount = administrator.getStatistics().accountCount();
        assertThat(runConcurrently(Stream.generate(() -> "admin create-account").limit(12)))
                .map(output -> output.substring(0, output.indexOf(' ')))
                .doesNotHaveDuplicates();
        assertThat(administrator.getStatistics().accountCount()).isEqualTo(accountCount + 12);
    }

    @Test
    void mistypedOrEmptySymbolChangesNothing() {
        assertThat(runCommand("admin set-market TEST-UDS taker_fee_ppm=400").expectFailure())
                .contains("market=TEST-UDS is not listed");
        assertThat(listSymbols()).doesNotContain("TEST-UDS");
        assertThat(runCommand("admin set-mode halted ").expectFailure()).contains("market= is not listed");
        assertThat(runCommand("order cancel-all ").expectFailure()).contains("market= is not listed");
    }

    @Test
    void modeOfAllMarketsLeavesASingleHaltInForce() {
        runCommand("admin set-market STOPPED" + NEW_MARKET_OPTIONS).expectSuccess();
        runCommand("admin set-mode halted STOPPED").expectSuccess();
        runCommand("admin set-mode cancel-only").expectSuccess();
        assertThat(runCommand("admin set-mode open").expectSuccess())
                .contains("STOPPED stays halted", "TEST-USD is open (was cancel-only)");
        assertThat(getMarket("STOPPED").mode()).isEqualTo(MarketMode.HALTED);

        runCommand("admin set-mode halted").expectSuccess();
        assertThat(getMarket("TEST-USD").mode()).isEqualTo(MarketMode.HALTED);
        runCommand("admin set-mode open").expectSuccess();
        assertThat(getMarket("TEST-USD").mode()).isEqualTo(MarketMode.OPEN);
    }

    @Test
    void insuranceCapIsShownAndSet() {
        assertThat(runCommand("admin show-insurance").expectSuccess()).contains("cap_ppm=500000 window_s=86400");
        assertThat(runCommand("admin set-insurance-cap 0").expectExitCode(3)).contains("cap_ppm");
        runCommand("admin set-insurance-cap 100000 --window-s 60").expectSuccess();
        runCommand("admin set-insurance-cap 200000").expectSuccess();
        assertThat(runCommand("admin show-insurance").expectSuccess()).contains("cap_ppm=200000 window_s=60");
    }

    @Test
    void settledMarketIsDelistedAtItsPrice() {
        runCommand("admin set-market SETTLED" + NEW_MARKET_OPTIONS).expectSuccess();
        assertThat(runCommand("admin settle-market SETTLED 1 SETTLED 2").expectFailure())
                .contains("twice");
        assertThat(runCommand("admin settle-market SETTLED 1 TEST-USD").expectExitCode(2))
                .contains("PRICE");
        assertThat(runCommand("admin settle-market SETTLED 1 TEST-USD 0 --outside-band")
                        .expectFailure())
                .contains("price=0");
        runCommand("admin settle-market SETTLED 12.345").expectFailure();
        runCommand("admin settle-market SETTLED 12.34").expectSuccess();
        assertThat(getMarket("SETTLED").mode()).isEqualTo(MarketMode.DELISTED);
        assertThat(getMarket("SETTLED").markPriceTicks()).isEqualTo(1234);
    }

    @Test
    void settlementFarFromTheMarkNeedsConfirmation() {
        assertThat(runCommand("admin settle-market TEST-USD 100").expectFailure())
                .contains("--outside-band");
        assertThat(getMarket("TEST-USD").mode()).isNotIn(MarketMode.SETTLING, MarketMode.DELISTED);
    }

    @Test
    void repeatedFundingWithOneRequestIdCreatesMoneyOnce() {
        runCommand("wallet --account 77 --fund 5 --request-id 1234").expectSuccess();
        assertThat(runCommand("wallet --account 77 --fund 5 --request-id 1234").expectSuccess())
                .contains("wallet_balance=5.000000");
    }

    @Test
    void commandFromAClockADayAheadBlocksNoLaterOne() {
        var command = new Commands()
                .administer(
                        new AdminCommands().setWithdrawalsPaused(false),
                        DeploymentClients.createAdminSigner(exchange.getDeployment()),
                        (System.currentTimeMillis() + 86_400_000) * 1000);
        assertThat(administrator.execute(command).isOk()).isTrue();
        runCommand("admin revoke-key 10").expectSuccess();
    }

    @Test
    void copyOfTheDirectoryDoesNotControlTheOriginalServers() throws Exception {
        LocalCluster cluster = exchange.getCluster();
        Path copy = directory.resolve("copy");
        new ProcessBuilder("cp", "-a", exchange.getDeployment().directory().toString(), copy.toString())
                .start()
                .waitFor();
        assertThat(copy.resolve("run/registry.pid")).exists();
        CommandRun.runCommand(copy, "cluster", "down").expectSuccess();
        cluster.listNodes().forEach(cluster::checkRunning);
        assertThat(CommandRun.runCommand(copy, "cluster", "up").expectFailure()).contains("was not started from");
    }

    @Test
    void limitsOfAnUnknownAccountDoNotCreateIt() {
        int accountCount = administrator.getStatistics().accountCount();
        CommandRun run = runCommand("admin set-limits 4194000 --max-open-orders 5 --requests-per-second 5");
        assertThat(run.exitCode()).isEqualTo(3);
        assertThat(run.output()).contains("UNKNOWN_ACCOUNT");
        runCommand("admin set-limits 10 --max-open-orders 5 --requests-per-second 5")
                .expectSuccess();
        assertThat(administrator.getStatistics().accountCount()).isEqualTo(accountCount);
    }

    @Test
    void createsAccountsAfterTheLastIdIsTaken() {
        exchange.administer(new AdminCommands().setAccount(67_108_863, 0, 0));
        assertThat(runCommand("admin create-account").expectSuccess()).startsWith("account=67108862 ");
    }

    @Test
    void acceptsTiersInAnyOrder() {
        assertThat(runCommand("admin set-market TEST-USD --tier 1000000000=5 --tier 0=10")
                        .expectSuccess())
                .containsSubsequence("100000", "200000");
    }

    @ParameterizedTest
    @CsvSource({
        "set-market TEST-USD taker_fee_ppm=10001, taker_fee_ppm",
        "set-market TEST-USD --tick 0.1, tick_size_nanos",
        "set-market TEST-USD max_position_lots=2000000000, max_position_lots",
        "set-market TEST-USD --tier 0=5 --tier 1000=10, initial_margin_ppm",
        "set-epoch-length 0, epoch_length_ms",
        "revoke-key 1, key_id"
    })
    void rejectionNamesTheField(String command, String fieldName) {
        assertThat(runCommand("admin " + command).output())
                .startsWith("rejected: INVALID_PARAMETER; " + fieldName + " ");
    }

    private static List<String> runConcurrently(Stream<String> commands) {
        try (var executor = Executors.newFixedThreadPool(4)) {
            return commands
                    .map(command -> CompletableFuture.supplyAsync(() -> runCommand(command), executor))
                    .toList()
                    .stream()
                    .map(run -> run.join().expectSuccess())
                    .toList();
        }
    }

    /** Splits {@code command} at each space, so a trailing space adds an empty argument. */
    private static CommandRun runCommand(String command) {
        return CommandRun.runCommand(exchange.getDeployment().directory(), (Object[]) command.split(" ", -1));
    }

    private static List<String> listSymbols() {
        return administrator.getMarkets().stream()
                .map(market -> market.parameters().symbol())
                .toList();
    }

    private static MarketState getMarket(String symbol) {
        return administrator.getMarkets().get(listSymbols().indexOf(symbol));
    }
}
