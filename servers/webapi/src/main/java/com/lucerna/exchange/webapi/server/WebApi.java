package com.lucerna.exchange.webapi.server;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.lucerna.exchange.client.PublicKeyState;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.webapi.access.Caller;
import com.lucerna.exchange.webapi.account.AccountSessions;
import com.lucerna.exchange.webapi.account.CallThreads;
import com.lucerna.exchange.webapi.account.WalletEndpoints;
import com.lucerna.exchange.webapi.call.ApiCall;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.call.RegistryCalls;
import com.lucerna.exchange.webapi.history.CandleEndpoints;
import com.lucerna.exchange.webapi.history.MarketHistoryEndpoints;
import com.lucerna.exchange.webapi.market.ExchangeInfo;
import com.lucerna.exchange.webapi.market.MarketEndpoints;
import com.lucerna.exchange.webapi.market.PublicData;
import com.lucerna.exchange.webapi.session.SessionExecutor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.agrona.concurrent.EpochClock;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;

/**
 * Routes calls: those with an API key to that key's thread, and public ones to a thread of their own, so that
 * building their replies never delays an order. Immutable.
 */
public final class WebApi {
    /** The weight of a public call that may describe every market. */
    private static final int ALL_MARKETS_WEIGHT = 10;

    private static final int HISTORY_WEIGHT = 20;

    private final Map<String, BiFunction<ApiCall, Caller, CompletableFuture<byte[]>>> routes = new HashMap<>();
    private final SessionExecutor<PublicData> publicData;
    private final CallThreads accounts;

    /** Those of each of the {@link #accounts} threads. */
    private final List<KeyRoutes> keyRoutes;

    public WebApi(
            SessionExecutor<PublicData> publicData,
            CallThreads accounts,
            ExchangeInfo info,
            Registry registry,
            Registry authenticatedRegistry,
            Supplier<List<String>> gatewayUrlLister,
            EpochClock clock) {
        String quoteAsset = info.quoteAsset();
        this.publicData = publicData;
        this.accounts = accounts;
        var markets = new MarketEndpoints(publicData.getState(), info, clock);
        addPublic("GET /fapi/v1/ping", 1, _ -> completedFuture(Json.createObject()));
        addPublic(
                "GET /fapi/v1/time", 1, _ -> completedFuture(Json.createObject().put("serverTime", clock.time())));
        addPublic(
                "GET /lucerna/v1/gateways",
                HISTORY_WEIGHT,
                _ -> completedFuture(
                        Json.createArray(gatewayUrlLister.get().stream().map(StringNode::valueOf))));
        addPublic("GET /fapi/v1/exchangeInfo", ALL_MARKETS_WEIGHT, _ -> markets.getExchangeInfo());
        addMarketRoute("GET /fapi/v1/depth", markets::getDepth);
        addMarketRoute("GET /fapi/v1/ticker/24hr", markets::getTickers);
        addMarketRoute("GET /fapi/v1/ticker/bookTicker", markets::getBookTicker);
        addMarketRoute("GET /fapi/v1/ticker/price", markets::getLastPrices);
        addMarketRoute("GET /fapi/v2/ticker/price", markets::getLastPrices);
        addMarketRoute("GET /fapi/v1/premiumIndex", markets::getPremiumIndex);
        addMarketRoute("GET /fapi/v1/openInterest", markets::getOpenInterest);
        addMarketRoute("GET /fapi/v1/leverageBracket", markets::getLeverageBrackets);
        addPublic("GET /fapi/v1/fundingInfo", ALL_MARKETS_WEIGHT, _ -> markets.listFundingTerms());
        addPublic("GET /fapi/v1/insuranceBalance", ALL_MARKETS_WEIGHT, markets::getInsuranceBalance);
        addPublic("GET /sapi/v1/system/status", 1, _ -> markets.getSystemStatus());
        addPublic("GET /sapi/v1/capital/config/getall", 1, _ -> markets.listCurrencies());
        // CCXT asks for the pairs of spot margin trading when it loads the markets, and its class binance for all kinds
        // of market.
        for (String route : List.of("GET /sapi/v1/margin/allPairs", "GET /sapi/v1/margin/isolated/allPairs")) {
            addPublic(route, 1, _ -> completedFuture(Json.createArray(Stream.empty())));
        }
        for (String route : List.of("GET /api/v3/exchangeInfo", "GET /dapi/v1/exchangeInfo")) {
            addPublic(
                    route,
                    1,
                    _ -> completedFuture(Json.createObject().set("symbols", Json.createArray(Stream.empty()))));
        }

        var registryCalls = new RegistryCalls(registry);
        addSettlementRoutes(registryCalls);
        var wallets = new WalletEndpoints(new RegistryCalls(authenticatedRegistry));
        keyRoutes = accounts.listExecutors().stream()
                .map(executor -> new KeyRoutes(executor, registryCalls, wallets, quoteAsset, clock))
                .toList();

        new CandleEndpoints(publicData.getState())
                .getRoutes()
                .forEach((route, endpoint) -> addPublic(route, HISTORY_WEIGHT, endpoint));
        new MarketHistoryEndpoints(publicData.getState())
                .getRoutes()
                .forEach((route, endpoint) -> addPublic(route, HISTORY_WEIGHT, endpoint));
    }

    private void addSettlementRoutes(RegistryCalls registry) {
        new WalletEndpoints(registry)
                .getRoutes()
                .forEach((route, endpoint) -> addPublic(route, HISTORY_WEIGHT, endpoint));
        routes.put(
                "POST /lucerna/v1/apiKey",
                (call, caller) -> callPublic(
                        call,
                        caller,
                        HISTORY_WEIGHT,
                        parameters -> PublicKeyState.readKey(
                                        publicData.getState().getSession(), RegistryCalls.getId(parameters, "keyId"))
                                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                                        ApiException.fromFailure(failure).isRefusal()
                                                ? failure
                                                : new ApiException(
                                                        ApiException.BAD_API_KEY,
                                                        "keyId is not an unrevoked key with a public key.")))
                                .thenApply(key -> Json.createObject()
                                        .put("apiKey", caller.issueWebKey(call, key))
                                        .put("accountId", key.accountId()))));
    }

    private void addPublic(String route, int weight, Function<Parameters, CompletableFuture<JsonNode>> endpoint) {
        routes.put(route, (call, caller) -> callPublic(call, caller, weight, endpoint));
    }

    private void addMarketRoute(String route, Function<Parameters, CompletableFuture<JsonNode>> endpoint) {
        routes.put(
                route,
                (call, caller) ->
                        callPublic(call, caller, call.parameters().has("symbol") ? 1 : ALL_MARKETS_WEIGHT, endpoint));
    }

    private CompletableFuture<byte[]> callPublic(
            ApiCall call, Caller caller, int weight, Function<Parameters, CompletableFuture<JsonNode>> endpoint) {
        caller.chargeAnonymousCall(weight);
        return publicData.submitTask(_ -> endpoint.apply(call.parameters()).thenApply(Json::toBytes));
    }

    /** Returns the JSON of the reply. Call it on the connection's thread. */
    CompletableFuture<byte[]> handleCall(ApiCall call, Caller caller) {
        var endpoint = routes.get(call.route());
        if (endpoint == null) {
            endpoint = keyRoutes
                    .get(accounts.selectIndex(ApiKey.parseKeyId(call.webKey())))
                    .findRoute(call.route());
        }
        if (endpoint == null) {
            throw new ApiException(ApiException.UNSUPPORTED, "This operation is not supported.");
        }
        return endpoint.apply(call, caller);
    }

    SessionExecutor<PublicData> getPublicData() {
        return publicData;
    }

    SessionExecutor<AccountSessions> selectAccounts(int keyId) {
        return accounts.selectExecutor(keyId);
    }
}
