package com.lucerna.exchange.example;

import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.MarketState;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.client.Queries;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Quotes both sides of one market around its mark price, and leans against its position. */
public final class MarketMaker {
    private static final long QUOTE_LOTS = 10;
    private static final long MAX_POSITION_LOTS = 100;
    private static final long HALF_SPREAD_PPM = 500;
    private static final long DEAD_MAN_TIMEOUT_MS = 10_000;
    private static final Duration QUOTE_INTERVAL = Duration.ofMillis(250);

    private MarketMaker() {}

    /** Takes HOST PORT CA_FILE KEY_ID MARKET_ID, and the key's secret in LUCERNA_API_SECRET. */
    public static void main(String[] arguments) throws InterruptedException {
        String secret = System.getenv("LUCERNA_API_SECRET");
        if (arguments.length != 5 || secret == null) {
            System.err.println("usage: LUCERNA_API_SECRET=... MarketMaker HOST PORT CA_FILE KEY_ID MARKET_ID");
            System.exit(2);
            return;
        }
        var gateway = new InetSocketAddress(arguments[0], Integer.parseInt(arguments[1]));
        var options = SessionOptions.createDefault(List.of(gateway), new ApiKey(Integer.parseInt(arguments[3]), secret))
                .withCancelOnDisconnect(true);
        try (var client = ExchangeClient.connect(options, Path.of(arguments[2]))) {
            while (true) {
                try {
                    replaceQuotes(client, Integer.parseInt(arguments[4]));
                } catch (ExchangeException.Refused | ExchangeException.IncompleteBatch exception) {
                    // The next batch starts with a mass cancel, so it is right whatever became of this one.
                    System.err.println(exception.getMessage());
                }
                Thread.sleep(QUOTE_INTERVAL);
            }
        }
    }

    /** Replaces the account's orders in the market, in one batch. */
    public static void replaceQuotes(ExchangeClient client, int marketId) {
        long markTicks = client.read(
                        session -> session.read(Queries.encodeMarketsQuery(marketId), MarketState::decodeList))
                .getFirst()
                .markPriceTicks();
        long positionLots = client.getAccount().getPositionLots(marketId);
        long halfSpreadTicks = Math.max(1, markTicks * HALF_SPREAD_PPM / 1_000_000);
        long centerTicks = markTicks - halfSpreadTicks * positionLots / MAX_POSITION_LOTS;

        var batch = new Commands()
                .setDeadManSwitch(marketId, DEAD_MAN_TIMEOUT_MS)
                .cancelAllOrders(marketId, SideFilter.BOTH);
        var order = new OrderRequest();
        if (positionLots < MAX_POSITION_LOTS) {
            batch.placeOrder(order.setLimit(marketId, Side.BUY, centerTicks - halfSpreadTicks, QUOTE_LOTS)
                    .setPostOnly(true));
        }
        if (positionLots > -MAX_POSITION_LOTS) {
            batch.placeOrder(order.setLimit(marketId, Side.SELL, centerTicks + halfSpreadTicks, QUOTE_LOTS)
                    .setPostOnly(true));
        }
        for (CommandResult result : client.executeBatch(batch)) {
            if (!result.isOk()) {
                System.err.println("rejected: " + result.code());
            }
        }
    }
}
