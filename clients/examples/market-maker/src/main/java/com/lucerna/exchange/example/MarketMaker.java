package com.lucerna.exchange.example;

import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.Ladder;
import com.lucerna.exchange.client.MarketState;
import com.lucerna.exchange.client.Queries;
import com.lucerna.exchange.client.QuoteProtection;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.sbe.DisconnectScope;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Quotes both sides of one market around its mark price, and leans against its position. */
public final class MarketMaker {
    private static final int GROUP_ID = 0;
    private static final int LEVEL_COUNT = 3;
    private static final long QUOTE_LOTS = 10;
    private static final long MAX_POSITION_LOTS = 100;
    private static final long HALF_SPREAD_PPM = 500;
    private static final long DEAD_MAN_TIMEOUT_MS = 10_000;
    private static final Duration QUOTE_INTERVAL = Duration.ofMillis(250);

    /** Fills of 10,000 in the quote currency within a second stop the quoting for five seconds. */
    private static final QuoteProtection PROTECTION = new QuoteProtection(1_000, 5_000, 10_000_000_000L, 0);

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
            protectQuotes(client);
            while (true) {
                try {
                    replaceQuotes(client, Integer.parseInt(arguments[4]));
                } catch (ExchangeException.Refused | ExchangeException.IncompleteBatch exception) {
                    // The next batch replaces every quote, so it is right whatever became of this one.
                    System.err.println(exception.getMessage());
                }
                Thread.sleep(QUOTE_INTERVAL);
            }
        }
    }

    /** Makes a disconnect cancel only this session's quotes, and a sweep cancel the quotes that are left. */
    public static void protectQuotes(ExchangeClient client) {
        var batch = new Commands()
                .setDisconnectScope(DisconnectScope.SESSION, /* sparesStops= */ true)
                .setQuoteProtection(GROUP_ID, PROTECTION);
        for (CommandResult result : client.executeBatch(batch)) {
            if (!result.isOk()) {
                throw new IllegalStateException("the setup was rejected with code=" + result.code());
            }
        }
    }

    /** Replaces the group's quotes in the market, and renews a dead-man switch that leaves the account's stops open. */
    public static void replaceQuotes(ExchangeClient client, int marketId) {
        long markTicks = client.read(
                        session -> session.read(Queries.encodeMarketsQuery(marketId), MarketState::decodeList))
                .getFirst()
                .markPriceTicks();
        long positionLots = client.getAccount().getPositionLots(marketId);
        long halfSpreadTicks = Math.max(1, markTicks * HALF_SPREAD_PPM / 1_000_000);
        long centerTicks = markTicks - halfSpreadTicks * positionLots / MAX_POSITION_LOTS;

        var ladder = new Ladder();
        for (int level = 1; level <= LEVEL_COUNT && level * halfSpreadTicks < centerTicks; level++) {
            if (positionLots + level * QUOTE_LOTS <= MAX_POSITION_LOTS) {
                ladder.addBid(centerTicks - level * halfSpreadTicks, QUOTE_LOTS);
            }
            if (positionLots - level * QUOTE_LOTS >= -MAX_POSITION_LOTS) {
                ladder.addAsk(centerTicks + level * halfSpreadTicks, QUOTE_LOTS);
            }
        }
        var batch = new Commands()
                .setDeadManSwitchSparingStops(marketId, DEAD_MAN_TIMEOUT_MS)
                .replaceQuotes(marketId, GROUP_ID, ladder);
        for (CommandResult result : client.executeBatch(batch)) {
            if (!result.isOk()) {
                // A rejection leaves the old quotes, whose prices are stale.
                System.err.println("rejected: " + result.code());
                client.execute(new Commands().replaceQuotes(marketId, GROUP_ID, new Ladder()));
            }
        }
    }
}
