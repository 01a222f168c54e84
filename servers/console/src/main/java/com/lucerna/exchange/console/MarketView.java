package com.lucerna.exchange.console;

import com.lucerna.exchange.client.DeploymentClients;
import com.lucerna.exchange.client.Depth;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.MarketParameters;
import com.lucerna.exchange.client.MarketState;
import com.lucerna.exchange.client.SessionListener;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TradeEventDecoder;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The book and the latest trades of the market that the console shows. It is connected only while someone looks. */
final class MarketView implements AutoCloseable {

    private static final int ROW_COUNT = 10;
    private static final Duration LOGIN_TIMEOUT = Duration.ofSeconds(2);
    private static final long IDLE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

    private record Trade(long timeMs, Side takerSide, long priceTicks, long lots) {}

    /** One connection, subscribed to one market. */
    private static final class TradeRecorder implements SessionListener {
        private final ArrayDeque<Trade> trades = new ArrayDeque<>();
        private final TradeEventDecoder event = new TradeEventDecoder();

        @Override
        public synchronized void onEvent(FeedKind feed, int templateId, DirectBuffer buffer, int offset, int length) {
            if (templateId == TradeEventDecoder.TEMPLATE_ID) {
                Messages.wrapDecoder(event, buffer, offset);
                trades.addFirst(new Trade(event.timeMs(), event.takerSide(), event.priceTicks(), event.lots()));
                if (trades.size() > 2 * ROW_COUNT) {
                    trades.removeLast();
                }
            }
        }

        synchronized List<Trade> listTrades() {
            return List.copyOf(trades);
        }
    }

    private final Deployment deployment;
    private TradeRecorder recorder = new TradeRecorder();
    private @Nullable ExchangeClient client;
    private int marketId;
    private long lastUseNs;

    MarketView(Deployment deployment) {
        this.deployment = deployment;
    }

    synchronized ObjectNode describeMarket(int requestedMarketId) {
        lastUseNs = System.nanoTime();
        ObjectNode view = JsonNodeFactory.instance.objectNode();
        try {
            ExchangeClient connected = connectClient(requestedMarketId);
            ArrayNode markets = view.putArray("markets");
            for (MarketState state : connected.getMarkets()) {
                MarketParameters market = state.parameters();
                markets.addObject().put("id", market.marketId()).put("symbol", market.symbol());
                if (market.marketId() == marketId) {
                    Depth depth = connected.getDepth(marketId, ROW_COUNT);
                    view.put("mode", state.mode().name())
                            .put("mark", market.toPrice(state.markPriceTicks()).toPlainString());
                    depth.bids().forEach(level -> addRow(view, "bids", market, level.priceTicks(), level.lots()));
                    depth.asks().forEach(level -> addRow(view, "asks", market, level.priceTicks(), level.lots()));
                    recorder.listTrades()
                            .forEach(trade -> addRow(view, "trades", market, trade.priceTicks(), trade.lots())
                                    .put("side", trade.takerSide().name())
                                    .put("timeMs", trade.timeMs()));
                }
            }
        } catch (ExchangeException | UserInputException exception) {
            close();
            view.put("error", exception.getMessage());
        }
        return view;
    }

    private static ObjectNode addRow(
            ObjectNode view, String listName, MarketParameters market, long priceTicks, long lots) {
        return view.withArrayProperty(listName)
                .addObject()
                .put("price", market.toPrice(priceTicks).toPlainString())
                .put("quantity", market.toQuantity(lots).toPlainString());
    }

    private ExchangeClient connectClient(int requestedMarketId) {
        if (client == null || marketId != requestedMarketId) {
            close();
            marketId = requestedMarketId;
            recorder = new TradeRecorder();
            var options = SessionOptions.createDefault(
                    DeploymentClients.listGateways(deployment, 0),
                    DeploymentClients.deriveApiKey(deployment, Limits.OBSERVER_KEY_ID));
            client = ExchangeClient.connect(options, deployment.getAuthorityCertificateFile(), recorder, LOGIN_TIMEOUT);
            client.subscribe(FeedKind.MARKET, marketId);
        }
        return client;
    }

    synchronized void closeIfIdle() {
        if (System.nanoTime() - lastUseNs > IDLE_TIMEOUT_NS) {
            close();
        }
    }

    @Override
    public synchronized void close() {
        if (client != null) {
            client.close();
            client = null;
        }
    }
}
