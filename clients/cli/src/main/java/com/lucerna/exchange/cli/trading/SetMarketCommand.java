package com.lucerna.exchange.cli.trading;

import com.lucerna.exchange.client.AdminCommands;
import com.lucerna.exchange.client.Decimals;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.MarketParameters;
import com.lucerna.exchange.client.MarketParameters.MarginTier;
import com.lucerna.exchange.client.MarketState;
import com.lucerna.exchange.config.ConfigChecks;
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
        commands.setMarket(TomlFiles.convertTree(fields, MarketParameters.class, "market " + symbol));
        return fields.toPrettyString();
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
                /* minSourceCount= */ 1,
                List.of(createTier(BigDecimal.ZERO, 10)));
    }
}
