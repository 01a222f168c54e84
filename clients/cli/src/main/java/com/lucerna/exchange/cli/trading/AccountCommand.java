package com.lucerna.exchange.cli.trading;

import static com.lucerna.exchange.client.Decimals.toCashAmount;

import com.lucerna.exchange.client.AccountState;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.MarketParameters;
import com.lucerna.exchange.config.Subcommand;
import picocli.CommandLine.Command;

/** {@code lucerna account}. */
@Command(name = "account", description = "Show the balance, margin and positions of the account.")
public final class AccountCommand extends TraderCommand implements Subcommand {
    @Override
    int runCommand(ExchangeClient client) {
        AccountState account = client.getAccount();
        var balance =
                new TextTable("ACCOUNT", "CASH", "EQUITY", "INITIAL_MARGIN", "MAINTENANCE_MARGIN", "WITHDRAWABLE");
        balance.addRow(
                account.accountId(),
                toCashAmount(account.cash()),
                toCashAmount(account.equity()),
                toCashAmount(account.initialMargin()),
                toCashAmount(account.maintenanceMargin()),
                toCashAmount(account.withdrawable()));
        balance.print(getOutput());
        MarketDirectory markets = MarketDirectory.read(client);
        var positions = new TextTable("MARKET", "POSITION", "COST", "MARK", "OPEN_BUYS", "OPEN_SELLS");
        for (AccountState.Position position : account.positions()) {
            MarketParameters market = markets.getMarket(position.marketId());
            positions.addRow(
                    market.symbol(),
                    market.toQuantity(position.lots()),
                    toCashAmount(position.cost()),
                    market.toPrice(position.markPriceTicks()),
                    market.toQuantity(position.openBuyLots()),
                    market.toQuantity(position.openSellLots()));
        }
        getOutput().println();
        positions.print(getOutput());
        if (!account.margins().isEmpty()) {
            printMargins(account, markets);
        }
        return 0;
    }

    private void printMargins(AccountState account, MarketDirectory markets) {
        var table = new TextTable("MARKET", "MODE", "LEVERAGE", "ISOLATED_CASH", "ISOLATED_EQUITY", "WITHDRAWABLE");
        for (AccountState.Margin margin : account.margins()) {
            table.addRow(
                    markets.getMarket(margin.marketId()).symbol(),
                    margin.mode(),
                    margin.leverage(),
                    toCashAmount(margin.cash()),
                    toCashAmount(margin.equity()),
                    toCashAmount(margin.withdrawable()));
        }
        getOutput().println();
        table.print(getOutput());
    }
}
