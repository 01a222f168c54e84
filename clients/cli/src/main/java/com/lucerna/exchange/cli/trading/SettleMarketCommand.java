package com.lucerna.exchange.cli.trading;

import com.lucerna.exchange.client.AdminCommands;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.MarketParameters;
import com.lucerna.exchange.client.MarketState;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lucerna admin settle-market}. */
@Command(
        name = "settle-market",
        description =
                "Close every position of each MARKET at its PRICE, cancel its orders and delist it. It cannot be undone.")
final class SettleMarketCommand extends SignedCommand {
    /** One market and its price. */
    static final class Settlement {
        @Parameters(index = "0", paramLabel = "MARKET")
        private String symbol = "";

        @Parameters(index = "1", paramLabel = "PRICE")
        private BigDecimal price = BigDecimal.ZERO;
    }

    /** All prices take effect in one input, so no hedged account has a deficit between two of them. */
    @ArgGroup(exclusive = false, multiplicity = "1..*")
    private List<Settlement> settlements = new ArrayList<>();

    @Option(names = "--outside-band", description = "Confirms a PRICE that is outside the price band around the mark.")
    private boolean isOutsideBandAllowed;

    @Override
    String addCommands(ExchangeClient client, AdminCommands commands) {
        MarketDirectory directory = MarketDirectory.read(client);
        var message = new StringJoiner(System.lineSeparator());
        Set<MarketState> markets = new HashSet<>();
        for (Settlement settlement : settlements) {
            MarketState market = directory.getMarketState(settlement.symbol);
            if (!markets.add(market)) {
                throw new UserInputException("market=" + settlement.symbol + " is given twice");
            }
            addSettlement(commands, market, settlement.price);
            message.add(settlement.symbol + " is settling at " + settlement.price.toPlainString());
        }
        return message.toString();
    }

    /** Repeats the engine's checks, because a rejection there would leave the earlier markets settled. */
    private void addSettlement(AdminCommands commands, MarketState state, BigDecimal price) {
        MarketParameters market = state.parameters();
        if (state.mode() == MarketMode.SETTLING || state.mode() == MarketMode.DELISTED) {
            throw new UserInputException("market=" + market.symbol() + " has mode=" + state.mode() + " already");
        }
        if (market.toTicks(price) < 1 || market.toTicks(price) > market.maxPriceTicks()) {
            throw new UserInputException("price=" + price.toPlainString() + " must be positive and at most "
                    + market.toPrice(market.maxPriceTicks()).toPlainString());
        }
        long markTicks = state.markPriceTicks();
        if (markTicks != 0
                && !isOutsideBandAllowed
                && Math.abs(market.toTicks(price) - markTicks) > markTicks * market.priceBandPpm() / 1_000_000) {
            throw new UserInputException("price=" + price.toPlainString() + " is outside the price band around mark="
                    + market.toPrice(markTicks).toPlainString() + "; if it is intended, add --outside-band");
        }
        commands.settleMarket(market.marketId(), market.toTicks(price));
    }
}
