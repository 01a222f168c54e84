package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.Decimals;
import com.lucerna.exchange.client.OwnerRequest;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.session.CallSequencer.Ticket;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;

/** Binance's calls that start a withdrawal or a deposit. An account's only address names its wallet at the registry. */
public record WithdrawalEndpoints(String quoteAsset) {
    /** CCXT refuses an address of one repeated character, such as a bare id. */
    public static String formatAddress(int accountId) {
        return "wallet-" + accountId;
    }

    /** The id of a withdrawal is the account's lifetime withdrawn total after it, in cash units. */
    public CompletableFuture<JsonNode> withdrawCash(WebAccount account, Ticket ticket, Parameters parameters) {
        boolean hasOwnerKey = OwnerCalls.hasOwnerKey(account);
        parameters.checkNames(
                hasOwnerKey
                        ? Set.of("coin", "address", "amount", "nonce", "ownerSignature")
                        : Set.of("coin", "address", "amount", "withdrawOrderId"));
        parameters.getChoice("coin", "", Map.of(quoteAsset, true));
        long amount = Decimals.toCashUnits(parameters.getDecimal("amount"));
        return account.session
                .getFirstLogin()
                .thenCompose(accountId -> {
                    if (parameters.has("address")
                            && !parameters.getText("address").equals(formatAddress(accountId))) {
                        throw new ApiException(
                                ApiException.BAD_PARAMETER,
                                "A withdrawal pays only the account's own wallet, which has address="
                                        + formatAddress(accountId) + ".");
                    }
                    return hasOwnerKey
                            ? OwnerCalls.executeRequest(account, ticket, parameters, OwnerRequest.withdrawCash(amount))
                            : OwnerCalls.executeTransfer(
                                    account,
                                    ticket,
                                    parameters,
                                    "withdrawOrderId",
                                    clientId -> new Commands().withdrawOnce(amount, clientId));
                })
                .thenApply(result -> Json.createObject().put("id", Long.toString(result.value())));
    }

    public CompletableFuture<JsonNode> getDepositAddress(WebAccount account, Parameters parameters) {
        parameters.getChoice("coin", "", Map.of(quoteAsset, true));
        return account.session
                .getFirstLogin()
                .thenApply(accountId -> Json.createObject()
                        .put("address", formatAddress(accountId))
                        .put("coin", quoteAsset)
                        .put("tag", "")
                        .put("url", ""));
    }
}
