package com.lucerna.exchange.cli.trading;

import com.lucerna.exchange.client.AdminCommands;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.MarketParameters;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.engine.Rules;
import java.math.BigDecimal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code lucerna admin confirm-index}. */
@Command(
        name = "confirm-index",
        description = "Confirm a large move of the index. The sources that report about PRICE set the index at once.")
final class ConfirmIndexCommand extends SignedCommand {
    @Parameters(index = "0", paramLabel = "MARKET")
    private String symbol = "";

    @Parameters(
            index = "1",
            paramLabel = "PRICE",
            description = "The true price. It is INVALID_PRICE unless a fresh source reports about the same.")
    private BigDecimal price = BigDecimal.ZERO;

    @Override
    String addCommands(ExchangeClient client, AdminCommands commands) {
        checkRulesVersion(client, "confirm-index");
        MarketParameters market = MarketDirectory.read(client).getMarket(symbol);
        commands.confirmIndex(market.marketId(), market.toTicks(price));
        return "confirmed " + market.symbol() + " " + price.toPlainString();
    }

    /** Throws unless the exchange's rules have the index guard, which {@code featureName} needs. */
    static void checkRulesVersion(ExchangeClient client, String featureName) {
        int rulesVersion = client.getStatistics().rulesVersion();
        if (!new Rules(rulesVersion).guardsIndex()) {
            throw new UserInputException(
                    featureName + " needs rules version 7, but the exchange has rulesVersion=" + rulesVersion);
        }
    }
}
