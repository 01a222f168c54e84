package com.lucerna.exchange.cli.trading;

import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.MarketParameters;
import com.lucerna.exchange.config.Subcommand;
import java.math.BigDecimal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code lucerna price}. */
@Command(name = "price", description = "Report an index price, with a key that has the oracle scope.")
public final class PriceCommand extends TraderCommand implements Subcommand {
    @Parameters(index = "0", paramLabel = "MARKET")
    private String symbol = "";

    @Parameters(index = "1", paramLabel = "PRICE")
    private BigDecimal price = BigDecimal.ZERO;

    @Override
    int runCommand(ExchangeClient client) {
        MarketParameters market = MarketDirectory.read(client).getMarket(symbol);
        var report = new Commands().reportPrices(new int[] {market.marketId()}, new long[] {market.toTicks(price)});
        CommandResult result = client.execute(report);
        String message = "reported " + market.symbol() + " " + price.toPlainString();
        if (result.isOk() && MarketDirectory.read(client).getMarketState(symbol).unconfirmedPriceTicks() != 0) {
            message += "; the move counts once a second key reports it, the only key repeats it after 3 s,"
                    + " or 'lucerna admin confirm-index' confirms it";
        }
        return reportResult(result, message);
    }
}
