package com.lucerna.exchange.webapi.server;

import com.lucerna.exchange.protocol.ApiKey;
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
import com.lucerna.exchange.webapi.history.CapitalHistoryEndpoints;
import com.lucerna.exchange.webapi.order.AlgoOrderEndpoints;
import com.lucerna.exchange.webapi.order.OrderEndpoints;
import com.lucerna.exchange.webapi.session.CallSequencer;
import com.lucerna.exchange.webapi.session.CallSequencer.Ticket;
import com.lucerna.exchange.webapi.session.SessionExecutor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.agrona.concurrent.EpochClock;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The routes that need an API key, for the keys of one thread. Immutable. */
final class KeyRoutes {
    /** These resolve an unknown outcome or precede a revocation, so no other key's replies may block them. */
    private static final Set<String> UNWEIGHTED_ROUTES =
            Set.of("GET /fapi/v1/order", "GET /fapi/v1/openOrder", "GET /fapi/v1/algoOrder", "GET /lucerna/v1/keys");

    /** A signed call that submits commands. */
    private interface CommandEndpoint {
        CompletableFuture<JsonNode> handleCall(WebAccount account, Ticket ticket, Parameters parameters);
    }

    private final Map<String, BiFunction<ApiCall, Caller, CompletableFuture<byte[]>>> routes = new HashMap<>();
    private final SessionExecutor<AccountSessions> accounts;
    private final EpochClock clock;

    KeyRoutes(
            SessionExecutor<AccountSessions> accounts,
            RegistryCalls registry,
            WalletEndpoints wallets,
            String quoteAsset,
            EpochClock clock) {
        this.accounts = accounts;
        this.clock = clock;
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
        addSettlementRoutes(registry, quoteAsset);
        addSigned("GET /lucerna/v1/balanceProof", wallets::getBalanceProof);
        new AccountHistoryEndpoints(accounts.getState().getCatalog(), quoteAsset)
                .getRoutes()
                .forEach(this::addSigned);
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

    @Nullable
    BiFunction<ApiCall, Caller, CompletableFuture<byte[]>> findRoute(String route) {
        return routes.get(route);
    }

    private void addSettlementRoutes(RegistryCalls registry, String quoteAsset) {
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

    private void addSigned(String route, BiFunction<WebAccount, Parameters, CompletableFuture<JsonNode>> endpoint) {
        boolean isUnweighted = UNWEIGHTED_ROUTES.contains(route);
        routes.put(route, (call, caller) -> {
            ApiKey key = caller.authenticateCall(call, /* isSigned= */ true);
            CallSequencer sequencer = caller.getSequencer(key);
            String symbol = call.parameters().getText("symbol", "");
            Function<WebAccount, CompletableFuture<byte[]>> reader = account -> {
                account.attachCaller(caller);
                Supplier<CompletableFuture<byte[]>> read =
                        () -> endpoint.apply(account, call.parameters()).thenApply(Json::toBytes);
                return isUnweighted ? read.get() : account.limitReplyBytes(read);
            };
            // A WebSocket's calls have ids and are answered in any order, so its reads delay no command.
            return accounts.submitTask(sessions -> call.parameters().requestId().isEmpty()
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
        CallSequencer sequencer = caller.getListenKeySequencer(key);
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
}
