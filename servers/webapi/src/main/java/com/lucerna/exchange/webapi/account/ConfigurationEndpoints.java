package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.client.MarketParameters;
import com.lucerna.exchange.client.OwnerState;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.market.Market;
import com.lucerna.exchange.webapi.market.MarketCatalog;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;

/**
 * The account settings that trading programs read and set when they start. Each mode has one possible value here: margin
 * in one asset, and one position for each market.
 */
public final class ConfigurationEndpoints {

    private final MarketCatalog catalog;

    public ConfigurationEndpoints(MarketCatalog catalog) {
        this.catalog = catalog;
    }

    public CompletableFuture<JsonNode> getModes(WebAccount account) {
        return readMarkets(account)
                .thenApply(_ -> account.formatPermissions()
                        .put("dualSidePosition", false)
                        .put("multiAssetsMargin", false));
    }

    /** Succeeds only if the parameter {@code name} asks for {@code onlyValue}, which holds already. */
    public CompletableFuture<JsonNode> setMode(
            WebAccount account, Parameters parameters, String name, String onlyValue) {
        parameters.getChoice(name, "", Map.of(onlyValue, true));
        return selectMarkets(account, parameters)
                .thenApply(_ -> Json.createObject().put("code", 200).put("msg", "success"));
    }

    public CompletableFuture<JsonNode> getCommissionRate(WebAccount account, Parameters parameters) {
        return readMarket(account, parameters)
                .thenCompose(market -> readRates(account, market.getParameters())
                        .thenApply(rates -> Json.createObject()
                                .put("symbol", market.getSymbol())
                                .put(
                                        "makerCommissionRate",
                                        Json.toFraction(rates.makerFeePpm()).toPlainString())
                                .put(
                                        "takerCommissionRate",
                                        Json.toFraction(rates.takerFeePpm()).toPlainString())));
    }

    private static CompletableFuture<OwnerState.FeeTier> readRates(WebAccount account, MarketParameters market) {
        return account.session.readOwner().thenApply(owner -> owner.computeRates(market));
    }

    private CompletableFuture<Market> readMarket(WebAccount account, Parameters parameters) {
        String symbol = parameters.getText("symbol");
        return readMarkets(account).thenApply(_ -> catalog.getMarket(symbol));
    }

    private CompletableFuture<List<Market>> selectMarkets(WebAccount account, Parameters parameters) {
        return parameters.has("symbol") ? readMarket(account, parameters).thenApply(List::of) : readMarkets(account);
    }

    /** All callers share the read of the markets. The small read before it charges the call to the account's rate limit. */
    private CompletableFuture<List<Market>> readMarkets(WebAccount account) {
        return account.session.readStatistics().thenCompose(_ -> catalog.readMarkets());
    }
}
