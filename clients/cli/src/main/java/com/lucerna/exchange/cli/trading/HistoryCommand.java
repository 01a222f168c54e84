package com.lucerna.exchange.cli.trading;

import static com.lucerna.exchange.client.Decimals.toCashAmount;

import com.lucerna.exchange.client.MarketParameters;
import com.lucerna.exchange.client.history.HistoryClient;
import com.lucerna.exchange.client.history.HistoryQuery;
import com.lucerna.exchange.client.history.PublicTrade;
import com.lucerna.exchange.config.Subcommand;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lucerna history}. */
@Command(
        name = "history",
        description = "Export past orders, fills and trades as CSV.",
        subcommands = {HistoryCommand.Orders.class, HistoryCommand.Fills.class, HistoryCommand.Trades.class})
public final class HistoryCommand implements Subcommand {
    abstract static class MarketExport extends CsvExportCommand {
        @Parameters(paramLabel = "MARKET", arity = "0..1", description = "Default: all markets.")
        @Nullable
        String symbol;
    }

    @Command(name = "orders", description = "The orders that an account placed, in their last state.")
    static final class Orders extends MarketExport {
        @Mixin
        private final AccountOption account = new AccountOption();

        @Option(names = "--order", paramLabel = "ORDER_ID")
        private long orderId;

        @Option(names = "--client-id", paramLabel = "TEXT")
        private String clientOrderId = "";

        @Override
        void printRecords(HistoryClient history, MarketDirectory markets) {
            printRecord(
                    "time",
                    "market",
                    "order_id",
                    "client_order_id",
                    "side",
                    "price",
                    "quantity",
                    "filled",
                    "status",
                    "trigger_price",
                    "cancel_reason");
            readPeriod(
                    history,
                    HistoryQuery.ORDERS
                            .withAccount(account.accountId)
                            .withMarket(markets.getMarketFilter(symbol))
                            .withOrderId(orderId)
                            .withClientOrderId(clientOrderId),
                    order -> {
                        MarketParameters market = markets.getMarket(order.marketId());
                        printRecord(
                                order.createTimeMs() == 0 ? "" : Instant.ofEpochMilli(order.createTimeMs()),
                                market.symbol(),
                                order.orderId(),
                                order.clientOrderId(),
                                order.side(),
                                market.toPrice(order.getLimitPriceTicks()),
                                market.toQuantity(order.quantityLots()),
                                market.toQuantity(order.filledLots()),
                                order.status(),
                                market.toPrice(order.triggerPriceTicks()),
                                order.findCancelReason().map(Enum::name).orElse(""));
                    });
        }
    }

    @Command(name = "fills", description = "An account's side of its trades.")
    static final class Fills extends MarketExport {
        @Mixin
        private final AccountOption account = new AccountOption();

        @Override
        void printRecords(HistoryClient history, MarketDirectory markets) {
            printRecord(
                    "time",
                    "market",
                    "trade_id",
                    "order_id",
                    "side",
                    "kind",
                    "price",
                    "quantity",
                    "fee",
                    "realized_pnl",
                    "position");
            readPeriod(
                    history,
                    HistoryQuery.FILLS.withAccount(account.accountId).withMarket(markets.getMarketFilter(symbol)),
                    fill -> {
                        MarketParameters market = markets.getMarket(fill.marketId());
                        printRecord(
                                Instant.ofEpochMilli(fill.timeMs()),
                                market.symbol(),
                                fill.tradeId(),
                                fill.orderId(),
                                fill.side(),
                                fill.kind(),
                                market.toPrice(fill.priceTicks()),
                                market.toQuantity(fill.lots()),
                                toCashAmount(fill.fee()),
                                toCashAmount(fill.realizedPnl()),
                                market.toQuantity(fill.positionLots()));
                    });
        }
    }

    @Command(name = "trades", description = "Every trade with both accounts, for an auditor. Needs the admin scope.")
    static final class Trades extends MarketExport {
        @Override
        void printRecords(HistoryClient history, MarketDirectory markets) {
            printRecord(
                    "time",
                    "market",
                    "trade_id",
                    "kind",
                    "taker_side",
                    "price",
                    "quantity",
                    "maker_account",
                    "maker_order_id",
                    "maker_fee",
                    "taker_account",
                    "taker_order_id",
                    "taker_fee");
            readPeriod(history, HistoryQuery.AUDITED_TRADES.withMarket(markets.getMarketFilter(symbol)), audited -> {
                PublicTrade trade = audited.trade();
                MarketParameters market = markets.getMarket(trade.marketId());
                printRecord(
                        Instant.ofEpochMilli(trade.timeMs()),
                        market.symbol(),
                        trade.tradeId(),
                        trade.kind(),
                        trade.takerSide(),
                        market.toPrice(trade.priceTicks()),
                        market.toQuantity(trade.lots()),
                        audited.makerAccountId(),
                        trade.makerOrderId(),
                        toCashAmount(audited.makerFee()),
                        audited.takerAccountId(),
                        trade.takerOrderId(),
                        toCashAmount(audited.takerFee()));
            });
        }
    }
}
