package com.lucerna.exchange.webapi;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.agrona.concurrent.EpochClock;
import tools.jackson.databind.JsonNode;

/** Routes calls to their endpoints. It and everything that it holds are used only on the session thread. */
final class WebApi {
    /** Public reads draw on the read budget of the administrator's account, and must leave it some. */
    private static final int MAX_PUBLIC_CALLS_PER_SECOND = 500;

    private final Map<String, Function<ApiCall, CompletableFuture<JsonNode>>> routes = new HashMap<>();
    private final PublicData publicData;
    private final AccountSessions accounts;
    private final EpochClock clock;
    private long publicCallSecond;
    private int publicCallCount;

    WebApi(PublicData publicData, AccountSessions accounts, String quoteAsset, EpochClock clock) {
        this.publicData = publicData;
        this.accounts = accounts;
        this.clock = clock;

        var markets = new MarketEndpoints(publicData, quoteAsset, clock);
        addPublic("GET /fapi/v1/ping", _ -> completedFuture(Json.createObject()));
        addPublic("GET /fapi/v1/time", _ -> completedFuture(Json.createObject().put("serverTime", clock.time())));
        addPublic("GET /fapi/v1/exchangeInfo", _ -> markets.getExchangeInfo());
        addPublic("GET /fapi/v1/depth", markets::getDepth);
        addPublic("GET /fapi/v1/ticker/24hr", markets::getTickers);
        addPublic("GET /fapi/v1/ticker/bookTicker", markets::getBookTicker);
        addPublic("GET /fapi/v2/ticker/price", markets::getLastPrices);
        addPublic("GET /fapi/v1/premiumIndex", markets::getPremiumIndex);
        addPublic("GET /fapi/v1/openInterest", markets::getOpenInterest);
        addPublic("GET /fapi/v1/leverageBracket", markets::getLeverageBrackets);

        var orders = new OrderEndpoints(publicData.getCatalog());
        addSigned("POST /fapi/v1/order", orders::placeOrder);
        addSigned("PUT /fapi/v1/order", orders::amendOrder);
        addSigned("DELETE /fapi/v1/order", orders::cancelOrder);
        addSigned("GET /fapi/v1/order", orders::getOrder);
        addSigned("POST /fapi/v1/batchOrders", orders::placeBatch);
        addSigned("DELETE /fapi/v1/batchOrders", orders::cancelBatch);
        addSigned("DELETE /fapi/v1/allOpenOrders", orders::cancelAllOrders);
        addSigned("POST /fapi/v1/countdownCancelAll", orders::setCountdown);
        addSigned("GET /fapi/v1/openOrders", orders::listOpenOrders);

        var balances = new AccountEndpoints(publicData.getCatalog(), publicData.getFills(), quoteAsset);
        addSigned("GET /fapi/v3/account", (account, _) -> balances.getAccount(account));
        addSigned("GET /fapi/v3/positionRisk", balances::listPositions);
        addSigned("GET /fapi/v1/userTrades", balances::listTrades);

        routes.put("POST /fapi/v1/listenKey", this::getListenKey);
        routes.put("PUT /fapi/v1/listenKey", this::getListenKey);
        routes.put(
                "DELETE /fapi/v1/listenKey",
                call -> accounts.authenticate(call, false).thenApply(account -> {
                    account.stream.closeSubscribers("the stream was closed by request");
                    return Json.createObject();
                }));
    }

    private void addPublic(String route, Function<Parameters, CompletableFuture<JsonNode>> endpoint) {
        routes.put(route, call -> {
            countPublicCall();
            return endpoint.apply(call.parameters());
        });
    }

    private void countPublicCall() {
        long second = TimeUnit.MILLISECONDS.toSeconds(clock.time());
        publicCallCount = second == publicCallSecond ? publicCallCount + 1 : 1;
        publicCallSecond = second;
        if (publicCallCount > MAX_PUBLIC_CALLS_PER_SECOND) {
            throw new ApiException(
                    ApiException.TOO_MANY_REQUESTS,
                    "This gateway answers " + MAX_PUBLIC_CALLS_PER_SECOND + " public calls a second; use the streams.");
        }
    }

    private void addSigned(String route, BiFunction<WebAccount, Parameters, CompletableFuture<JsonNode>> endpoint) {
        routes.put(
                route,
                call -> accounts.authenticate(call, true)
                        .thenCompose(account -> endpoint.apply(account, call.parameters())));
    }

    private CompletableFuture<JsonNode> getListenKey(ApiCall call) {
        return accounts.authenticate(call, false)
                .thenCompose(account -> account.waitForStream()
                        .thenApply(_ -> Json.createObject().put("listenKey", account.key.computeListenKey())));
    }

    CompletableFuture<JsonNode> handleCall(ApiCall call) {
        var endpoint = routes.get(call.route());
        if (endpoint == null) {
            throw new ApiException(ApiException.UNSUPPORTED, "This operation is not supported.");
        }
        return endpoint.apply(call);
    }

    PublicData getPublicData() {
        return publicData;
    }

    AccountSessions getAccounts() {
        return accounts;
    }
}
