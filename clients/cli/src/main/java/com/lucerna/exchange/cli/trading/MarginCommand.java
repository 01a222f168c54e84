package com.lucerna.exchange.cli.trading;

import static com.lucerna.exchange.client.Decimals.toCashAmount;

import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.Decimals;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.MarginMode;
import java.math.BigDecimal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lucerna margin}. */
@Command(
        name = "margin",
        description = "Choose a market's leverage and margin mode, and adjust the margin of an isolated position.",
        subcommands = {
            MarginCommand.SetLeverage.class,
            MarginCommand.SetMode.class,
            MarginCommand.Add.class,
            MarginCommand.Remove.class
        })
public final class MarginCommand implements Subcommand {
    abstract static class MarketCommand extends TraderCommand {
        @Parameters(index = "0", paramLabel = "MARKET")
        private String symbol = "";

        final int readMarketId(ExchangeClient client) {
            return MarketDirectory.read(client).getMarket(symbol).marketId();
        }

        @Override
        final String explainRejection(CommandResult result) {
            return switch (result.code()) {
                case INVALID_PARAMETER -> "; LEVERAGE is from 0 to the market's maximum";
                case POSITION_OPEN -> "; close the position in this market first";
                case ORDERS_OPEN -> "; cancel the orders in this market first";
                case MARGIN_MODE -> "; this market has no isolated position";
                case INSUFFICIENT_FUNDS -> "; see WITHDRAWABLE in 'lucerna account'";
                default -> super.explainRejection(result);
            };
        }
    }

    @Command(name = "set-leverage", description = "Make the initial margin at least the notional divided by LEVERAGE.")
    static final class SetLeverage extends MarketCommand {
        @Parameters(index = "1", paramLabel = "LEVERAGE", description = "0 selects the market's margin tiers alone.")
        private int leverage;

        @Override
        int runCommand(ExchangeClient client) {
            return reportResult(
                    client.execute(new Commands().setLeverage(readMarketId(client), leverage)), "leverage=" + leverage);
        }
    }

    @Command(
            name = "set-mode",
            description = "Choose cross or isolated margin, in a market without a position or an order.")
    static final class SetMode extends MarketCommand {
        enum Mode {
            CROSS,
            ISOLATED
        }

        @Parameters(index = "1", paramLabel = "cross|isolated")
        private Mode mode = Mode.CROSS;

        @Override
        int runCommand(ExchangeClient client) {
            return reportResult(
                    client.execute(new Commands().setMarginMode(readMarketId(client), MarginMode.valueOf(mode.name()))),
                    "mode=" + mode);
        }
    }

    abstract static class Adjust extends MarketCommand {
        @Parameters(index = "1", paramLabel = "AMOUNT", converter = OrderCommand.PositiveDecimalConverter.class)
        private BigDecimal amount = BigDecimal.ZERO;

        @Option(
                names = "--client-id",
                paramLabel = "TEXT",
                description = "A repeat moves nothing, and gets the first outcome.")
        private String clientTransferId = "";

        final int adjustMargin(ExchangeClient client, int sign) {
            CommandResult result = client.execute(new Commands()
                    .adjustMargin(readMarketId(client), sign * Decimals.toCashUnits(amount), clientTransferId));
            return reportResult(
                    result,
                    "isolated_cash=" + toCashAmount(result.value()).toPlainString()
                            + (result.retryFlag() == Flag.YES ? " had executed already" : ""));
        }
    }

    @Command(name = "add", description = "Move withdrawable cash to an isolated position.")
    static final class Add extends Adjust {
        @Override
        int runCommand(ExchangeClient client) {
            return adjustMargin(client, 1);
        }
    }

    @Command(name = "remove", description = "Move withdrawable cash out of an isolated position.")
    static final class Remove extends Adjust {
        @Override
        int runCommand(ExchangeClient client) {
            return adjustMargin(client, -1);
        }
    }
}
