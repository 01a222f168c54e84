package com.lucerna.exchange.cli.trading;

import com.lucerna.exchange.client.AdminCommands;
import com.lucerna.exchange.client.Decimals;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.MarketParameters;
import com.lucerna.exchange.client.MarketParameters.MarginTier;
import com.lucerna.exchange.client.MarketState;
import com.lucerna.exchange.config.ConfigChecks;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.Hosts;
import com.lucerna.exchange.config.TomlFiles;
import com.lucerna.exchange.config.UserInputException;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

/** {@code lucerna admin set-market}. */
@Command(
        name = "set-market",
        description = "Change a market's parameters, or with --tick and --lot list a new one, and print them all.")
final class SetMarketCommand extends SignedCommand {
    private static final BigDecimal NANO = new BigDecimal("0.000000001");
    private static final int MILLION = 1_000_000;
    private static final String MAX_INDEX_MOVE_KEY = "max_index_move_ppm";

    @Parameters(index = "0", paramLabel = "MARKET")
    private String symbol = "";

    @Parameters(
            index = "1..*",
            paramLabel = "KEY=INTEGER",
            description = "Parameters in snake case, such as taker_fee_ppm=500. Others keep their values.")
    private Map<String, Long> overrides = new LinkedHashMap<>();

    @Option(names = "--tick", paramLabel = "PRICE", description = "The price step of a new market.")
    private @Nullable BigDecimal tickSize;

    @Option(names = "--lot", paramLabel = "QUANTITY", description = "The size step of a new market.")
    private @Nullable BigDecimal lotSize;

    @Option(
            names = "--tier",
            paramLabel = "NOTIONAL=LEVERAGE",
            description = "The highest leverage from this notional on; repeat it, starting at 0. Default: 0=10.")
    private Map<BigDecimal, Integer> leverageByNotional = new LinkedHashMap<>();

    @Override
    String addCommands(ExchangeClient client, AdminCommands commands) {
        MarketDirectory markets = MarketDirectory.read(client);
        ObjectNode fields = TomlFiles.toTree(markets.findMarket(symbol)
                .map(MarketState::parameters)
                .orElseGet(() -> createDefaults(markets.getNextMarketId())));
        if (overrides.containsKey("market_id") || overrides.containsKey("symbol")) {
            throw new UserInputException("market_id and symbol follow from the MARKET argument");
        }
        overrides.forEach(fields::put);
        if (tickSize != null) {
            fields.put("tick_size_nanos", Decimals.divideExactly("tick", tickSize, NANO));
        }
        if (lotSize != null) {
            fields.put("lot_size_nanos", Decimals.divideExactly("lot", lotSize, NANO));
        }
        if (!leverageByNotional.isEmpty()) {
            var tiers = fields.putArray("tiers");
            // Picocli replaces the field with a map in the order of the arguments.
            new TreeMap<>(leverageByNotional)
                    .forEach((notional, leverage) -> tiers.add(TomlFiles.toTree(createTier(notional, leverage))));
        }
        fields.remove(MAX_INDEX_MOVE_KEY);
        MarketParameters parameters = TomlFiles.convertTree(fields, MarketParameters.class, "market " + symbol);
        commands.setMarket(parameters);
        long maxIndexMovePpm = overrides.getOrDefault(MAX_INDEX_MOVE_KEY, (long)
                markets.findMarket(symbol).map(MarketState::maxIndexMovePpm).orElse(0));
        if (overrides.containsKey(MAX_INDEX_MOVE_KEY)) {
            // These checks precede both commands, because a rejection of the second would not undo the first.
            ConfigChecks.checkRange(MAX_INDEX_MOVE_KEY, maxIndexMovePpm, 0, MILLION);
            ConfirmIndexCommand.checkRulesVersion(client, MAX_INDEX_MOVE_KEY);
            commands.setMaxIndexMove(parameters.marketId(), (int) maxIndexMovePpm);
        }
        return fields.put(MAX_INDEX_MOVE_KEY, maxIndexMovePpm).toPrettyString();
    }

    /** An exchange on separate hosts is a real one, whose prices must not depend on one source. */
    static int selectMinSourceCount(Deployment deployment) {
        List<String> operatorHosts = deployment.listGenerations().stream()
                .flatMap(generation -> deployment.loadCluster(generation).operators().stream())
                .map(operator -> operator.host())
                .toList();
        return Hosts.isSingleMachine(deployment.exchange().registry().host(), operatorHosts) ? 1 : 2;
    }

    private static MarginTier createTier(BigDecimal minNotional, int leverage) {
        ConfigChecks.checkRange("leverage", leverage, 1, 1_000);
        return new MarginTier(Decimals.toCashUnits(minNotional), Math.ceilDiv(MILLION, leverage));
    }

    private MarketParameters createDefaults(int marketId) {
        if (tickSize == null || lotSize == null) {
            throw new UserInputException("market=" + symbol + " is not listed; to list it, give both --tick and --lot");
        }
        return new MarketParameters(
                marketId,
                symbol,
                /* tickSizeNanos= */ 0,
                /* lotSizeNanos= */ 0,
                /* makerFeePpm= */ 100,
                /* takerFeePpm= */ 500,
                /* priceBandPpm= */ 50_000,
                /* liquidationSlippagePpm= */ 50_000,
                /* liquidationPenaltyPpm= */ 10_000,
                /* maxFundingRatePpm= */ 5_000,
                /* fundingIntervalMs= */ 3_600_000,
                /* indexTimeoutMs= */ 10_000,
                /* impactNotional= */ 10_000L * MILLION,
                /* maxOrderLots= */ MILLION,
                /* maxPositionLots= */ 10L * MILLION,
                /* maxPriceTicks= */ 0,
                /* maxOpenInterestLots= */ 0,
                /* maxBasisPpm= */ 5_000,
                selectMinSourceCount(deploymentOption.loadDeployment()),
                List.of(createTier(BigDecimal.ZERO, 10)));
    }
}
