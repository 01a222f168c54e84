package com.lucerna.exchange.cli.trading;

import com.lucerna.exchange.client.Depth;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.MarketParameters;
import com.lucerna.exchange.config.ConfigChecks;
import com.lucerna.exchange.config.Subcommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lucerna book}. */
@Command(name = "book", description = "Show the best price levels of a market.")
public final class BookCommand extends TraderCommand implements Subcommand {
    private static final int MAX_LEVEL_COUNT = 1_000;

    @Parameters(paramLabel = "MARKET")
    private String symbol = "";

    @Option(names = "--levels", paramLabel = "COUNT", description = "Default: ${DEFAULT-VALUE}.")
    private int levelCount = 10;

    @Override
    int runCommand(ExchangeClient client) {
        ConfigChecks.checkRange("--levels", levelCount, 1, MAX_LEVEL_COUNT);
        MarketParameters market = MarketDirectory.read(client).getMarket(symbol);
        Depth depth = client.getDepth(market.marketId(), levelCount);
        var table = new TextTable("SIDE", "PRICE", "QUANTITY");
        depth.asks()
                .reversed()
                .forEach(level ->
                        table.addRow("ask", market.toPrice(level.priceTicks()), market.toQuantity(level.lots())));
        depth.bids()
                .forEach(level ->
                        table.addRow("bid", market.toPrice(level.priceTicks()), market.toQuantity(level.lots())));
        table.print(getOutput());
        return 0;
    }
}
