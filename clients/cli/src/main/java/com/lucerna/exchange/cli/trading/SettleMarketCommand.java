package com.lucerna.exchange.cli.trading;

import com.lucerna.exchange.client.AdminCommands;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.MarketParameters;
import java.math.BigDecimal;
import picocli.CommandLine.Command;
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

    @Override
    String addCommands(ExchangeClient client, AdminCommands commands) {
        MarketParameters market = MarketDirectory.read(client).getMarket(symbol);
        commands.settleMarket(market.marketId(), market.toTicks(price));
        return symbol + " is settling at " + price.toPlainString();
    }
}
