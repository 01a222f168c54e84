package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.client.AccountState;
import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.Decimals;
import com.lucerna.exchange.protocol.sbe.MarginMode;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.market.MarginBrackets;
import com.lucerna.exchange.webapi.market.Market;
import com.lucerna.exchange.webapi.market.MarketCatalog;
import com.lucerna.exchange.webapi.session.CallSequencer.Ticket;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads and sets an account's leverage and margin mode in a market, and adjusts the margin of an isolated position. */
public final class MarginEndpoints {

    private final MarketCatalog catalog;

    public MarginEndpoints(MarketCatalog catalog) {
        this.catalog = catalog;
    }

    public CompletableFuture<JsonNode> setLeverage(WebAccount account, Ticket ticket, Parameters parameters) {
        parameters.checkNames(Set.of("symbol", "leverage"));
        long leverage = parameters.getLong("leverage");
        return readMarket(account, parameters).thenCompose(market -> {
            var brackets = new MarginBrackets(market);
            if (leverage < 1 || leverage > brackets.getMaxLeverage()) {
                throw new ApiException(
                        ApiException.BAD_LEVERAGE,
                        "leverage=" + leverage + " is not from 1 to " + brackets.getMaxLeverage() + ".");
            }
            return executeCommand(
                            account,
                            submitCommand(account, ticket, new Commands().setLeverage(market.getId(), (int) leverage)),
                            market,
                            margin -> brackets.getLeverage(margin.leverage()) == leverage,
                            Map.of(
                                    ResultCode.INVALID_PARAMETER, ApiException.BAD_LEVERAGE,
                                    ResultCode.INSUFFICIENT_MARGIN, ApiException.LEVERAGE_NEEDS_MARGIN,
                                    ResultCode.POSITION_OPEN, ApiException.ISOLATED_LEVERAGE_FIXED))
                    .thenApply(_ -> formatLeverage(market, (int) leverage));
        });
    }

    public CompletableFuture<JsonNode> setMarginMode(WebAccount account, Ticket ticket, Parameters parameters) {
        parameters.checkNames(Set.of("symbol", "marginType"));
        MarginMode mode = parameters.getChoice(
                "marginType", "", Map.of("CROSSED", MarginMode.CROSS, "ISOLATED", MarginMode.ISOLATED));
        return catalog.resolveMarket(parameters.getText("symbol"))
                .thenCompose(market -> executeCommand(
                        account,
                        submitCommand(account, ticket, new Commands().setMarginMode(market.getId(), mode)),
                        market,
                        margin -> margin.mode() == mode,
                        Map.of()))
                .thenApply(_ -> createSuccessReply());
    }

    public CompletableFuture<JsonNode> adjustMargin(WebAccount account, Ticket ticket, Parameters parameters) {
        parameters.checkNames(Set.of("symbol", "positionSide", "type", "amount", "clientTranId"));
        parameters.getChoice("positionSide", "BOTH", Map.of("BOTH", true));
        boolean isAddition = parameters.getChoice("type", "", Map.of("1", true, "2", false));
        long amount = Decimals.toCashUnits(parameters.getDecimal("amount"));
        if (amount <= 0) {
            throw new ApiException(
                    ApiException.BAD_PARAMETER, "amount=" + parameters.getText("amount") + " is not positive.");
        }
        return catalog.resolveMarket(parameters.getText("symbol"))
                .thenCompose(market -> executeCommand(
                        account,
                        OwnerCalls.submitTransfer(
                                parameters,
                                "clientTranId",
                                clientId -> submitCommand(
                                        account,
                                        ticket,
                                        new Commands()
                                                .adjustMargin(
                                                        market.getId(), isAddition ? amount : -amount, clientId))),
                        market,
                        _ -> false,
                        Map.of(
                                ResultCode.INVALID_PARAMETER,
                                ApiException.BAD_PARAMETER,
                                ResultCode.ALREADY_EXISTS,
                                ApiException.BAD_PARAMETER,
                                ResultCode.INSUFFICIENT_FUNDS,
                                isAddition
                                        ? ApiException.INSUFFICIENT_CROSS_BALANCE
                                        : ApiException.INSUFFICIENT_ISOLATED_BALANCE)))
                .thenApply(_ -> createSuccessReply()
                        .put("amount", Decimals.toCashAmount(amount))
                        .put("type", isAddition ? 1 : 2));
    }

    public CompletableFuture<JsonNode> listConfigurations(WebAccount account, Parameters parameters) {
        return account.limitLists(() -> account.session
                .readAccount()
                .thenCompose(state -> catalog.readMarkets().thenCompose(markets -> {
                    List<Market> selected = parameters.has("symbol")
                            ? List.of(catalog.getMarket(parameters.getText("symbol")))
                            : markets;
                    return CompletableFuture.supplyAsync(() -> Json.writeArray(selected.stream()
                            .map(market -> formatConfiguration(market, state.getMargin(market.getId())))));
                })));
    }

    private static CompletableFuture<CommandResult> submitCommand(WebAccount account, Ticket ticket, Commands command) {
        return ticket.submitInOrder(() -> account.session.submit(command).getFirst());
    }

    /** A command that selects the setting in force also succeeds for a read-only key. */
    private static CompletableFuture<Boolean> executeCommand(
            WebAccount account,
            CompletableFuture<CommandResult> outcome,
            Market market,
            Predicate<AccountState.Margin> selectsSetting,
            Map<ResultCode, Integer> errorCodes) {
        return outcome.thenCompose(result -> result.code() == ResultCode.NOT_PERMITTED
                        ? account.session
                                .readAccount()
                                .thenApply(state -> selectsSetting.test(state.getMargin(market.getId()))
                                        ? ResultCode.OK
                                        : result.code())
                        : CompletableFuture.completedFuture(result.code()))
                .thenApply(resultCode -> {
                    if (resultCode != ResultCode.OK) {
                        Integer code = errorCodes.get(resultCode);
                        throw code == null
                                ? ApiException.fromResultCode(resultCode)
                                : new ApiException(code, resultCode.name());
                    }
                    return true;
                });
    }

    /** The tiers may have changed since the last read. The small read before theirs charges the call to the account's rate limit. */
    private CompletableFuture<Market> readMarket(WebAccount account, Parameters parameters) {
        String symbol = parameters.getText("symbol");
        return account.session
                .readStatistics()
                .thenCompose(_ -> catalog.resolveMarket(symbol))
                .thenCompose(market -> catalog.readMarketsById(List.of(market.getId())))
                .thenApply(_ -> catalog.getMarket(symbol));
    }

    private static ObjectNode createSuccessReply() {
        return Json.createObject().put("code", 200).put("msg", "success");
    }

    private static ObjectNode formatLeverage(Market market, int chosenLeverage) {
        var brackets = new MarginBrackets(market);
        return Json.createObject()
                .put("symbol", market.getSymbol())
                .put("leverage", brackets.getLeverage(chosenLeverage))
                .put("maxNotionalValue", brackets.formatMaxNotional(chosenLeverage));
    }

    private static ObjectNode formatConfiguration(Market market, AccountState.Margin margin) {
        return formatLeverage(market, margin.leverage())
                .put("marginType", margin.mode() == MarginMode.ISOLATED ? "ISOLATED" : "CROSSED")
                .put("isAutoAddMargin", false);
    }
}
