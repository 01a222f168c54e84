package com.lucerna.exchange.cli.trading;

import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.MarketState;
import com.lucerna.exchange.client.OwnerState;
import com.lucerna.exchange.config.Subcommand;
import picocli.CommandLine.Command;

/** {@code lucerna fees}. */
@Command(name = "fees", description = "Show the fee tiers, and the rates that the account pays in each market.")
public final class FeesCommand extends OwnerCommand implements Subcommand {
    @Override
    int runOwnerCommand(ExchangeClient client, OwnerState owner) {
        var tiers = new TextTable("TIER", "MAKER_FEE_PPM", "TAKER_FEE_PPM", "IS_ASSIGNED");
        owner.feeTiers()
                .forEach(tier -> tiers.addRow(
                        tier.feeTier(), tier.makerFeePpm(), tier.takerFeePpm(), tier.feeTier() == owner.feeTier()));
        tiers.print(getOutput());
        var markets = new TextTable("MARKET", "MAKER_FEE_PPM", "TAKER_FEE_PPM");
        for (MarketState market : client.getMarkets()) {
            OwnerState.FeeTier rates = owner.computeRates(market.parameters());
            markets.addRow(market.parameters().symbol(), rates.makerFeePpm(), rates.takerFeePpm());
        }
        getOutput().println();
        markets.print(getOutput());
        return 0;
    }
}
