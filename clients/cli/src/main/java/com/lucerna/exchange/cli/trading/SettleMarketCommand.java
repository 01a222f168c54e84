package com.lucerna.exchange.cli.trading;

import com.lucerna.exchange.client.AdminCommands;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.MarketParameters;
import com.lucerna.exchange.client.MarketState;
import com.lucerna.exchange.config.UserInputException;
import java.math.BigDecimal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lucerna admin settle-market}. */
@Command(
        name = "settle-market",
        description =
                "Close every position of a market at one price, cancel its orders and delist it. It cannot be undone.")
final class SettleMarketCommand extends SignedCommand {
    @Parameters(index = "0", paramLabel = "MARKET")
    private String symbol = "";

    @Parameters(index = "1", paramLabel = "PRICE")
    private BigDecimal price = BigDecimal.ZERO;

    @Option(names = "--outside-band", description = "Confirms a PRICE that is outside the price band around the mark.")
    private boolean isOutsideBandAllowed;

    @Override
    String addCommands(ExchangeClient client, AdminCommands commands) {
        MarketState state = MarketDirectory.read(client).getMarketState(symbol);
        MarketParameters market = state.parameters();
        long markTicks = state.markPriceTicks();
        if (markTicks != 0
                && !isOutsideBandAllowed
                && Math.abs(market.toTicks(price) - markTicks) > markTicks * market.priceBandPpm() / 1_000_000) {
            throw new UserInputException("price=" + price.toPlainString() + " is outside the price band around mark="
                    + market.toPrice(markTicks).toPlainString() + "; if it is intended, add --outside-band");
        }
        commands.settleMarket(market.marketId(), market.toTicks(price));
        return symbol + " is settling at " + price.toPlainString();
    }
}
