package com.lucerna.exchange.cli.trading;

import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.MarketParameters;
import com.lucerna.exchange.client.MarketState;
import com.lucerna.exchange.config.Subcommand;
import picocli.CommandLine.Command;

/** {@code lucerna markets}. */
@Command(name = "markets", description = "List the markets.")
public final class MarketsCommand extends TraderCommand implements Subcommand {
    @Override
    int runCommand(ExchangeClient client) {
        var table = new TextTable("ID", "MARKET", "MODE", "TICK", "LOT", "INDEX", "MARK", "OPEN_INTEREST", "ORDERS");
        for (MarketState state : client.getMarkets()) {
            MarketParameters market = state.parameters();
            table.addRow(
                    market.marketId(),
                    market.symbol(),
                    state.mode(),
                    market.toPrice(1),
                    market.toQuantity(1),
                    market.toPrice(state.indexPriceTicks()),
                    market.toPrice(state.markPriceTicks()),
                    market.toQuantity(state.openInterestLots()),
                    state.restingOrderCount());
        }
        table.print(getOutput());
        return 0;
    }
}
