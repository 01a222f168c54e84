package com.lucerna.exchange.webapi.server;

import static com.lucerna.exchange.webapi.server.WebFixture.ORDER;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.MarketParameters.MarginTier;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AccountQueryDecoder;
import com.lucerna.exchange.protocol.sbe.AccountReplyEncoder;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.MarketsQueryDecoder;
import com.lucerna.exchange.protocol.sbe.MarketsReplyEncoder;
import com.lucerna.exchange.protocol.sbe.ReadDecoder;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Calls after a change of the markets that the gateway has cached. */
class MarketChangeTest {
    private static final String BATCH_ORDER = """
            {"symbol":"%s","side":"BUY","type":"LIMIT","quantity":"1","price":"5","newClientOrderId":"%s"}""";

    @AutoClose
    private final WebFixture fixture = new WebFixture();

    private final Semaphore marketReads = new Semaphore(0);
    private final List<Integer> singlyReadMarketIds = new CopyOnWriteArrayList<>();
    private volatile boolean isListedInReverse;
    private TestConnection connection;

    @BeforeEach
    void cacheFirstMarket() throws Exception {
        setMarkets(500_000, "M1");
        connection = fixture.connectTrader();
    }

    @Test
    void givesEachMarketItsOwnBaseAsset() throws Exception {
        setMarkets(500_000, "M1", "M1USDT");
        marketReads.drainPermits();
        assertThat(marketReads.tryAcquire(2, 60, TimeUnit.SECONDS)).isTrue();

        assertThat(connection
                        .call("GET /fapi/v1/exchangeInfo HTTP/1.1\r\n\r\n")
                        .body()
                        .findValuesAsString("baseAsset"))
                .hasSize(2)
                .as("the base assets")
                .doesNotHaveDuplicates();
    }

    @Test
    void laterListingWithALowerIdTakesNoName() throws IOException {
        isListedInReverse = true;
        setMarkets(500_000, "M1", "M1USDT");

        JsonNode info =
                connection.call("GET /fapi/v1/exchangeInfo HTTP/1.1\r\n\r\n").body();

        assertThat(info.findValuesAsString("symbol")).containsExactly("M1USDT", "M1");
        assertThat(info.findValuesAsString("baseAsset")).containsExactly("M1", "M1_1");
    }

    /** CCXT converts a base asset to upper case, and reads XBT as BTC. */
    @Test
    void keepsEachBaseAssetWhenLaterMarketsAreListed() throws IOException {
        List<String> symbols = List.of("BTC-USDT", "BTC_3USDT", "BTCUSDT", "btc", "XBTUSDT", "SOL/USDT", "SOLUSDT");
        List<String> expectedAssets = List.of("BTC", "BTC_3", "BTC_3_3", "btc_4", "XBT_5", "SOL/", "SOL");

        for (int count = 1; count <= symbols.size(); count++) {
            setMarkets(500_000, symbols.subList(0, count).toArray(String[]::new));

            assertThat(sendCall("GET", "v1/exchangeInfo", "").findValuesAsString("baseAsset"))
                    .isEqualTo(expectedAssets.subList(0, count));
        }
    }

    @Test
    void cancelsTheOrdersOfAnEarlierBatchThatNamesANewMarket() throws IOException {
        // The shard lists M1 and M2, and answers after the cancel has arrived.
        fixture.reads.handlersByTemplateId.clear();
        fixture.shard.delayedTemplates.add(ReadDecoder.TEMPLATE_ID);
        String batch = List.of(BATCH_ORDER.formatted("M1", "a"), BATCH_ORDER.formatted("M2", "b"))
                .toString();

        connection.sendRequests(
                fixture.signRequest(
                        "POST", "v1/batchOrders", "batchOrders=" + URLEncoder.encode(batch, StandardCharsets.UTF_8)),
                fixture.signRequest("DELETE", "v1/allOpenOrders", "symbol=M1"));

        assertThat(connection.readStatuses(2)).containsOnly(200);
        assertThat(fixture.shard.orders.effects).containsExactly("place a", "place b", "cancel a");
    }

    /** Only rules before version 4 can rename a market. No call of this test reads the markets before the order. */
    @Test
    void placesAnOrderInTheMarketThatNowHasTheSymbol() throws Exception {
        setMarkets(500_000, "M1OLD", "M1");
        // The second read starts after the reply to the first is stored.
        marketReads.drainPermits();
        assertThat(marketReads.tryAcquire(2, 60, TimeUnit.SECONDS))
                .as("periodic reads of the markets")
                .isTrue();

        sendCall("POST", "v1/order", ORDER + "a");

        assertThat(sendCall("GET", "v1/openOrders", "symbol=M1OLD").findValuesAsString("clientOrderId"))
                .as("open orders of the renamed market")
                .isEmpty();
        assertThat(sendCall("GET", "v1/openOrders", "symbol=M1").findValuesAsString("clientOrderId"))
                .containsExactly("a");
    }

    @Test
    void prefersTheSymbolInTheSameCase() throws IOException {
        setMarkets(500_000, "M1", "m1");

        for (String symbol : List.of("M1", "m1")) {
            assertThat(sendCall("GET", "v1/commissionRate", "symbol=" + symbol).findValuesAsString("symbol"))
                    .containsExactly(symbol);
        }
    }

    @Test
    void reportsPositionRiskWithTheCurrentMarginTiers() throws IOException {
        fixture.reads.handlersByTemplateId.put(AccountQueryDecoder.TEMPLATE_ID, (_, _, writer) -> {
            AccountReplyEncoder account = writer.begin(new AccountReplyEncoder())
                    .sequence(1)
                    .cash(600_000_000)
                    .equity(600_000_000);
            account.positionsCount(1)
                    .next()
                    .marketId(1)
                    .lots(10)
                    .cost(1_000_000_000)
                    .markPriceTicks(100);
            account.marginsCount(0);
            return account;
        });
        assertThat(sendCall("GET", "v3/positionRisk", "").findValuesAsString("leverage"))
                .containsExactly("2");

        setMarkets(50_000, "M1");

        assertThat(sendCall("GET", "v3/positionRisk", "").findValuesAsString("leverage"))
                .as("leverage after the change of tiers")
                .containsExactly("20");
    }

    @ParameterizedTest
    @CsvSource({"v1/premiumIndex", "v2/positionRisk"})
    void readsOnlyTheNamedOneOfManyMarkets(String path) throws IOException {
        setMarkets(
                500_000, IntStream.rangeClosed(1, 40).mapToObj(id -> "M" + id).toArray(String[]::new));

        assertThat(sendCall("GET", path, "symbol=M37").findValuesAsString("symbol"))
                .containsExactly("M37");
        assertThat(singlyReadMarketIds).containsExactly(37);
    }

    /** CCXT divides the notional by {@code leverage}, and reads {@code initialMargin} only without that field. */
    @ParameterizedTest
    @CsvSource({"4, 0, 20, 10, 20", "30, 0, 450, 225, ''", "-30, 0, 450, 225, ''", "4, 26, 450, 10, 20"})
    void reportsThePositionsMarginsAndOnlyALeverageThatApplies(
            long lots, long openBuyLots, String initialMargin, String maintenanceMargin, String leverage)
            throws IOException {
        fixture.reads.handlersByTemplateId.put(AccountQueryDecoder.TEMPLATE_ID, (_, _, writer) -> {
            AccountReplyEncoder account =
                    writer.begin(new AccountReplyEncoder()).sequence(1);
            account.positionsCount(1)
                    .next()
                    .marketId(1)
                    .lots(lots)
                    .openBuyLots(openBuyLots)
                    .markPriceTicks(100);
            account.marginsCount(0);
            return account;
        });
        setMarkets(List.of(new MarginTier(0, 50_000), new MarginTier(1_000_000_000, 200_000)), "M1");

        JsonNode position = sendCall("GET", "v3/positionRisk", "").get(0);

        assertThat(position.path("initialMargin").asString("")).isEqualTo(initialMargin + ".000000");
        assertThat(position.path("maintMargin").asString("")).isEqualTo(maintenanceMargin + ".000000");
        assertThat(position.path("leverage").asString("")).isEqualTo(leverage);
        assertThat(sendCall("GET", "v2/positionRisk", "").findValuesAsString("leverage"))
                .containsExactly("20");
    }

    /** Without it, CCXT rounds the sum of an order's fees to the price tick. */
    @Test
    void namesThePrecisionOfTheQuoteAsset() throws IOException {
        assertThat(sendCall("GET", "v1/exchangeInfo", "").findValuesAsString("quotePrecision"))
                .containsOnly("6");
    }

    /** Lists {@code symbols} with market ids from 1, each with one margin tier. */
    private void setMarkets(int initialMarginPpm, String... symbols) {
        setMarkets(List.of(new MarginTier(0, initialMarginPpm)), symbols);
    }

    private void setMarkets(List<MarginTier> marginTiers, String... symbols) {
        fixture.reads.handlersByTemplateId.put(MarketsQueryDecoder.TEMPLATE_ID, (query, offset, writer) -> {
            marketReads.release();
            int marketId = Messages.wrapDecoder(new MarketsQueryDecoder(), query, offset)
                    .marketId();
            int[] indexes = marketId == 0 ? IntStream.range(0, symbols.length).toArray() : new int[] {marketId - 1};
            if (marketId != 0) {
                singlyReadMarketIds.add(marketId);
            }
            MarketsReplyEncoder reply = writer.begin(new MarketsReplyEncoder());
            MarketsReplyEncoder.MarketsEncoder markets = reply.marketsCount(indexes.length);
            for (int index : indexes) {
                markets.next()
                        .marketId(index + 1)
                        .mode(MarketMode.OPEN)
                        .symbol(symbols[index])
                        .listingNumber(isListedInReverse ? symbols.length - index : 0)
                        .tickSizeNanos(1_000_000_000)
                        .lotSizeNanos(1_000_000_000)
                        .maxPriceTicks(1_000)
                        .maxPositionLots(1_000);
            }
            MarketsReplyEncoder.TiersEncoder tiers = reply.tiersCount(indexes.length * marginTiers.size());
            for (int index : indexes) {
                for (MarginTier tier : marginTiers) {
                    tiers.next()
                            .marketId(index + 1)
                            .minNotional(tier.minNotional())
                            .initialMarginPpm(tier.initialMarginPpm());
                }
            }
            return reply;
        });
    }

    private JsonNode sendCall(String method, String path, String parameters) throws IOException {
        TestConnection.Response response = connection.call(fixture.signRequest(method, path, parameters));
        assertThat(response.status()).as("%s", response.body()).isEqualTo(200);
        return response.body();
    }
}
