package com.lucerna.exchange.cli.trading;

import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.MarketParameters;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

/** {@code lucerna order}. */
@Command(
        name = "order",
        description = "Place, amend, cancel and list orders.",
        subcommands = {
            PlaceOrderCommand.class,
            OrderCommand.Amend.class,
            OrderCommand.Cancel.class,
            OrderCommand.CancelAll.class,
            OrderCommand.ListOpen.class
        })
public final class OrderCommand implements Subcommand {
    static String describeOrder(CommandResult result, MarketParameters market) {
        return "order " + result.orderId() + " " + result.status() + " filled="
                + market.toQuantity(result.filledLots()).toPlainString() + " remaining="
                + market.toQuantity(result.remainingLots()).toPlainString()
                + (result.status() == OrderStatus.CANCELLED && result.reason() != OrderReason.NULL_VAL
                        ? " reason=" + result.reason()
                        : "");
    }

    @Command(name = "amend", description = "Change the price or the total quantity of an order.")
    static final class Amend extends TraderCommand {
        @Parameters(paramLabel = "ORDER_ID")
        private long orderId;

        @Option(names = "--price", converter = PositiveDecimalConverter.class)
        private BigDecimal price = BigDecimal.ZERO;

        @Option(
                names = "--quantity",
                converter = PositiveDecimalConverter.class,
                description = "The new total, fills included.")
        private BigDecimal quantity = BigDecimal.ZERO;

        @Override
        int runCommand(ExchangeClient client) {
            OrderState order = client.read(session -> session.readOrder(orderId, ""))
                    .orElseThrow(() ->
                            new UserInputException("orderId=" + orderId + " is not an open order of this account"));
            MarketParameters market = MarketDirectory.read(client).getMarket(order.marketId());
            CommandResult result =
                    client.execute(new Commands().amendOrder(orderId, market.toTicks(price), market.toLots(quantity)));
            return reportResult(result, describeOrder(result, market));
        }
    }

    /** The protocol reads 0 as "keep the present value", so only an absent option may give it. */
    static final class PositiveDecimalConverter implements ITypeConverter<BigDecimal> {
        @Override
        public BigDecimal convert(String text) {
            var value = new BigDecimal(text);
            if (value.signum() <= 0) {
                throw new TypeConversionException("value=" + text + " is not positive");
            }
            return value;
        }
    }

    @Command(name = "cancel", description = "Cancel one order.")
    static final class Cancel extends TraderCommand {
        @Parameters(paramLabel = "ORDER_ID")
        private long orderId;

        @Override
        int runCommand(ExchangeClient client) {
            return reportResult(client.cancelOrder(orderId), "order " + orderId + " CANCELLED");
        }
    }

    @Command(name = "cancel-all", description = "Cancel all orders of the account, or those in one market.")
    static final class CancelAll extends TraderCommand {
        @Option(names = "--spare-stops", description = "Leave the orders with a trigger open.")
        private boolean sparesStops;

        @Parameters(paramLabel = "MARKET", arity = "0..1")
        private @Nullable String symbol;

        @Override
        int runCommand(ExchangeClient client) {
            // The account's programs may have used up its reads.
            int marketId = symbol == null ? 0 : MarketDirectory.read(client).getMarketFilter(symbol);
            CommandResult result = client.execute(
                    sparesStops
                            ? new Commands().cancelAllOrdersSparingStops(marketId, SideFilter.BOTH)
                            : new Commands().cancelAllOrders(marketId, SideFilter.BOTH));
            return reportResult(result, "cancelled " + result.value() + " orders");
        }
    }

    @Command(name = "list", description = "List the open orders of the account, or those in one market.")
    static final class ListOpen extends TraderCommand {
        @Parameters(paramLabel = "MARKET", arity = "0..1")
        private @Nullable String symbol;

        @Override
        int runCommand(ExchangeClient client) {
            MarketDirectory markets = MarketDirectory.read(client);
            var table = new TextTable(
                    "ORDER", "MARKET", "SIDE", "PRICE", "QUANTITY", "FILLED", "STATUS", "CLIENT_ID", "TRIGGER");
            for (OrderState order : client.getOpenOrders(markets.getMarketFilter(symbol))) {
                MarketParameters market = markets.getMarket(order.marketId());
                table.addRow(
                        order.orderId(),
                        market.symbol(),
                        order.side(),
                        market.toPrice(order.getLimitPriceTicks()),
                        market.toQuantity(order.quantityLots()),
                        market.toQuantity(order.filledLots()),
                        order.status(),
                        order.clientOrderId(),
                        order.triggerPriceTicks() == 0 ? "" : market.toPrice(order.computeFiringPriceTicks()));
            }
            table.print(getOutput());
            return 0;
        }
    }
}
