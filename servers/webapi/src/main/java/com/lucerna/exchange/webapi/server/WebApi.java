package com.lucerna.exchange.webapi.server;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.lucerna.exchange.client.PublicKeyState;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.webapi.access.Caller;
import com.lucerna.exchange.webapi.access.ListenKey;
import com.lucerna.exchange.webapi.account.AccountSessions;
import com.lucerna.exchange.webapi.account.BalanceEndpoints;
import com.lucerna.exchange.webapi.account.ConfigurationEndpoints;
import com.lucerna.exchange.webapi.account.KeyEndpoints;
import com.lucerna.exchange.webapi.account.MarginEndpoints;
import com.lucerna.exchange.webapi.account.SubAccountEndpoints;
import com.lucerna.exchange.webapi.account.WalletEndpoints;
import com.lucerna.exchange.webapi.account.WebAccount;
import com.lucerna.exchange.webapi.account.WithdrawalEndpoints;
import com.lucerna.exchange.webapi.call.ApiCall;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.call.ReceiveWindow;
import com.lucerna.exchange.webapi.call.RegistryCalls;
import com.lucerna.exchange.webapi.history.AccountHistoryEndpoints;
import com.lucerna.exchange.webapi.history.CandleEndpoints;
import com.lucerna.exchange.webapi.history.CapitalHistoryEndpoints;
import com.lucerna.exchange.webapi.history.MarketHistoryEndpoints;
import com.lucerna.exchange.webapi.market.ExchangeInfo;
import com.lucerna.exchange.webapi.market.MarketEndpoints;
import com.lucerna.exchange.webapi.market.PublicData;
import com.lucerna.exchange.webapi.order.AlgoOrderEndpoints;
import com.lucerna.exchange.webapi.order.OrderEndpoints;
import com.lucerna.exchange.webapi.session.CallSequencer;
import com.lucerna.exchange.webapi.session.CallSequencer.Ticket;
import com.lucerna.exchange.webapi.session.SessionExecutor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.agrona.concurrent.EpochClock;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;

/**
 * Routes calls: those with an API key to the accounts' sessions, and public ones to a thread of their own, so that
 * building their replies never delays an order. Immutable.
 */
public final class WebApi {
    /** The weight of a public call that may describe every market. */
    private static final int ALL_MARKETS_WEIGHT = 10;

    private static final int HISTORY_WEIGHT = 20;

    /** A signed call that submits commands. */
    private interface CommandEndpoint {
        CompletableFuture<JsonNode> handleCall(WebAccount account, Ticket ticket, Parameters parameters);
    }

    private final EpochClock clock;
    private final Map<String, BiFunction<ApiCall, Caller, CompletableFuture<byte[]>>> routes = new HashMap<>();
    private final SessionExecutor<PublicData> publicData;
    private final SessionExecutor<AccountSessions> accounts;

    public WebApi(
            SessionExecutor<PublicData> publicData,
            SessionExecutor<AccountSessions> accounts,
            ExchangeInfo info,
            Registry registry,
            Registry authenticatedRegistry,
            Supplier<List<String>> gatewayUrlLister,
            EpochClock clock) {
        this.clock = clock;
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

        var orders = new OrderEndpoints(accounts.getState().getCatalog());
        addCommand("POST /fapi/v1/order", orders::placeOrder);
        addCommand("PUT /fapi/v1/order", orders::amendOrder);
        addCancel("DELETE /fapi/v1/order", orders::cancelOrder);
        addSigned("GET /fapi/v1/order", orders::getOrder);
        addCommand("POST /fapi/v1/batchOrders", orders::placeBatch);
        addCommand("PUT /fapi/v1/batchOrders", orders::amendBatch);
        addSigned("POST /fapi/v1/order/test", orders::testOrder);
        addSigned("GET /fapi/v1/openOrder", orders::getOpenOrder);
        addSigned("GET /fapi/v1/orderAmendment", orders::listAmendments);
        addCancel("DELETE /fapi/v1/batchOrders", orders::cancelBatch);
        addCancel("DELETE /fapi/v1/allOpenOrders", orders::cancelAllOrders);
        addCommand("POST /fapi/v1/countdownCancelAll", orders::setCountdown);
        addSigned("GET /fapi/v1/openOrders", orders::listOpenOrders);

        addAlgoOrderRoutes(new AlgoOrderEndpoints(accounts.getState().getCatalog(), orders));
        addBalanceRoutes(new BalanceEndpoints(accounts.getState().getCatalog(), quoteAsset));
        addConfigurationRoutes(new ConfigurationEndpoints(accounts.getState().getCatalog()));

        addMarginRoutes(new MarginEndpoints(accounts.getState().getCatalog()));
        addSubAccountRoutes(new SubAccountEndpoints(quoteAsset));
        addSettlementRoutes(new RegistryCalls(registry), quoteAsset);
        addSigned(
                "GET /lucerna/v1/balanceProof",
                new WalletEndpoints(new RegistryCalls(authenticatedRegistry))::getBalanceProof);
        new AccountHistoryEndpoints(accounts.getState().getCatalog(), quoteAsset)
                .getRoutes()
                .forEach(this::addSigned);
        new CandleEndpoints(publicData.getState())
                .getRoutes()
                .forEach((route, endpoint) -> addPublic(route, HISTORY_WEIGHT, endpoint));
        new MarketHistoryEndpoints(publicData.getState())
                .getRoutes()
                .forEach((route, endpoint) -> addPublic(route, HISTORY_WEIGHT, endpoint));

        addUnsigned(
                "POST /fapi/v1/listenKey",
                (account, formatter) -> account.waitForStream()
                        .thenCompose(_ -> account.listenKeyLease.createKey())
                        .thenApply(formatter));
        addUnsigned(
                "PUT /fapi/v1/listenKey",
                (account, formatter) -> account.waitForStream()
                        .thenCompose(_ -> account.listenKeyLease.renewKey())
                        .thenApply(formatter));
        routes.put("DELETE /fapi/v1/listenKey", this::deleteListenKey);
    }

    private CompletableFuture<byte[]> deleteListenKey(ApiCall call, Caller caller) {
        ApiKey key = caller.authenticateCall(call, /* isSigned= */ false);
        OptionalInt keyGeneration = findNamedGeneration(call, caller, key);
        return callUnsigned(
                key,
                caller,
                (account, _) -> account.listenKeyLease
                        .deleteKey(keyGeneration, caller::isConnected)
                        .thenApply(_ -> Json.createObject()));
    }

    /** Returns the generation of the call's {@code listenKey} parameter, which must be a listen key of {@code key}. */
    private static OptionalInt findNamedGeneration(ApiCall call, Caller caller, ApiKey key) {
        if (!call.parameters().has("listenKey")) {
            return OptionalInt.empty();
        }
        ListenKey namedKey = caller.authenticateListener(call.parameters().getText("listenKey"));
        if (namedKey.apiKey().keyId() != key.keyId()) {
            throw new ApiException(ApiException.BAD_LISTEN_KEY, "This listenKey belongs to another API key.");
        }
        return OptionalInt.of(namedKey.generation());
    }

    private void addAlgoOrderRoutes(AlgoOrderEndpoints orders) {
        addCommand("POST /fapi/v1/algoOrder", orders::placeOrder);
        addSigned("GET /fapi/v1/algoOrder", orders::getOrder);
        addCancel("DELETE /fapi/v1/algoOrder", orders::cancelOrder);
        addSigned("GET /fapi/v1/openAlgoOrders", orders::listOpenOrders);
        addCancel("DELETE /fapi/v1/algoOpenOrders", orders::cancelAllOrders);
    }

    private void addSubAccountRoutes(SubAccountEndpoints subAccounts) {
        addCommand("POST /sapi/v1/sub-account/virtualSubAccount", subAccounts::createSubAccount);
        addSigned("GET /sapi/v1/sub-account/list", subAccounts::listSubAccounts);
        addCommand("POST /sapi/v1/sub-account/universalTransfer", subAccounts::executeUniversalTransfer);
        addCommand("POST /sapi/v1/sub-account/futures/internalTransfer", subAccounts::executeInternalTransfer);
    }

    private void addSettlementRoutes(RegistryCalls registry, String quoteAsset) {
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
        addSigned("GET /lucerna/v1/keys", KeyEndpoints::listKeys);
        addCallerCommand("POST /lucerna/v1/keys", (caller, key) -> {
            IntFunction<ApiKey> keyDeriver = caller.createKeyDeriver(key);
            return (account, ticket, parameters) -> KeyEndpoints.createKey(account, ticket, parameters, keyDeriver);
        });
        addCommand("DELETE /lucerna/v1/keys", KeyEndpoints::revokeKey);
        var withdrawals = new WithdrawalEndpoints(quoteAsset);
        addCommand("POST /sapi/v1/capital/withdraw/apply", withdrawals::withdrawCash);
        addSigned("GET /sapi/v1/capital/deposit/address", withdrawals::getDepositAddress);
        var history = new CapitalHistoryEndpoints(registry, quoteAsset);
        addSigned("GET /sapi/v1/capital/withdraw/history", history::listWithdrawals);
        addSigned("GET /sapi/v1/capital/deposit/hisrec", history::listDeposits);
    }

    private void addBalanceRoutes(BalanceEndpoints balances) {
        for (String version : List.of("v2", "v3")) {
            boolean hasAllMarkets = version.equals("v2");
            String prefix = "GET /fapi/" + version;
            addSigned(prefix + "/balance", (account, _) -> balances.listBalances(account));
            addSigned(prefix + "/account", (account, _) -> balances.getAccount(account, hasAllMarkets));
            addSigned(
                    prefix + "/positionRisk",
                    (account, parameters) -> balances.listPositions(account, parameters, hasAllMarkets));
        }
    }

    private void addMarginRoutes(MarginEndpoints margins) {
        addSigned("GET /fapi/v1/symbolConfig", margins::listConfigurations);
        addCommand("POST /fapi/v1/leverage", margins::setLeverage);
        addCommand("POST /fapi/v1/marginType", margins::setMarginMode);
        addCommand("POST /fapi/v1/positionMargin", margins::adjustMargin);
    }

    private void addConfigurationRoutes(ConfigurationEndpoints settings) {
        for (String path : List.of("accountConfig", "positionSide/dual", "multiAssetsMargin")) {
            addSigned("GET /fapi/v1/" + path, (account, _) -> settings.getModes(account));
        }

        addSigned("GET /fapi/v1/commissionRate", settings::getCommissionRate);

        addSigned(
                "POST /fapi/v1/positionSide/dual",
                (account, parameters) -> settings.setMode(account, parameters, "dualSidePosition", "FALSE"));
        addSigned(
                "POST /fapi/v1/multiAssetsMargin",
                (account, parameters) -> settings.setMode(account, parameters, "multiAssetsMargin", "FALSE"));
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

    private void addSigned(String route, BiFunction<WebAccount, Parameters, CompletableFuture<JsonNode>> endpoint) {
        routes.put(route, (call, caller) -> {
            ApiKey key = caller.authenticateCall(call, /* isSigned= */ true);
            CallSequencer sequencer = caller.getSequencer(key);
            String symbol = call.parameters().getText("symbol", "");
            Function<WebAccount, CompletableFuture<JsonNode>> reader = account -> {
                account.attachCaller(caller);
                return endpoint.apply(account, call.parameters());
            };
            // A WebSocket's calls have ids and are answered in any order, so its reads delay no command.
            return callPrivate(sessions -> call.parameters().requestId().isEmpty()
                    ? sessions.startOrderedRead(key, sequencer, symbol, accounts::executeTask, reader)
                    : sessions.startRead(key, sequencer, symbol, reader));
        });
    }

    private void addCommand(String route, CommandEndpoint endpoint) {
        addCallerCommand(route, (_, _) -> endpoint);
    }

    private void addCallerCommand(String route, BiFunction<Caller, ApiKey, CommandEndpoint> endpointFactory) {
        routes.put(route, (call, caller) -> {
            ApiKey key = caller.authenticateCall(call, /* isSigned= */ true);
            CommandEndpoint endpoint = endpointFactory.apply(caller, key);
            var window = ReceiveWindow.fromParameters(call.parameters());
            return startCommand(call, caller, key, (account, ticket, parameters) -> {
                // The call can wait in a backlog for any time after its authentication.
                ticket.setSubmitCheck(() -> window.checkTime(clock.time()));
                return endpoint.handleCall(account, ticket, parameters);
            });
        });
    }

    /** The endpoint must submit through {@code RecentCancels} or {@code CancelAllCall}, which check the receive window. */
    private void addCancel(String route, CommandEndpoint endpoint) {
        routes.put(route, (call, caller) -> startCommand(call, caller, caller.authenticateCancel(call), endpoint));
    }

    private CompletableFuture<byte[]> startCommand(ApiCall call, Caller caller, ApiKey key, CommandEndpoint endpoint) {
        CallSequencer sequencer = caller.getSequencer(key);
        String symbol = call.parameters().getText("symbol", "");
        return callPrivate(sessions -> sessions.startCommand(key, sequencer, symbol, (account, ticket) -> {
            account.attachCaller(caller);
            return endpoint.handleCall(account, ticket, call.parameters());
        }));
    }

    /** The endpoint gets the function that formats the listen key of a generation. These calls run one at a time, and hold up no order. */
    private void addUnsigned(
            String route, BiFunction<WebAccount, Function<Integer, JsonNode>, CompletableFuture<JsonNode>> endpoint) {
        routes.put(
                route,
                (call, caller) -> callUnsigned(caller.authenticateCall(call, /* isSigned= */ false), caller, endpoint));
    }

    private CompletableFuture<byte[]> callUnsigned(
            ApiKey key,
            Caller caller,
            BiFunction<WebAccount, Function<Integer, JsonNode>, CompletableFuture<JsonNode>> endpoint) {
        CallSequencer sequencer = caller.getListenKeySequencer();
        Function<Integer, JsonNode> formatter = generation -> Json.createObject()
                .put("listenKey", new ListenKey(key, generation).computeToken(caller.getHistoryId()));
        return callPrivate(sessions -> sessions.startListenKeyCall(
                key,
                sequencer,
                (account, ticket) ->
                        ticket.waitForEarlierResults().thenCompose(_ -> endpoint.apply(account, formatter))));
    }

    private CompletableFuture<byte[]> callPrivate(Function<AccountSessions, CompletableFuture<JsonNode>> call) {
        return accounts.submitTask(sessions -> call.apply(sessions).thenApply(Json::toBytes));
    }

    /** Returns the JSON of the reply. Call it on the connection's thread. */
    CompletableFuture<byte[]> handleCall(ApiCall call, Caller caller) {
        var endpoint = routes.get(call.route());
        if (endpoint == null) {
            throw new ApiException(ApiException.UNSUPPORTED, "This operation is not supported.");
        }
        return endpoint.apply(call, caller);
    }

    SessionExecutor<PublicData> getPublicData() {
        return publicData;
    }

    SessionExecutor<AccountSessions> getAccounts() {
        return accounts;
    }
}
