package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.Decimals;
import com.lucerna.exchange.client.OwnerRequest;
import com.lucerna.exchange.client.OwnerState;
import com.lucerna.exchange.protocol.sbe.RiskLevel;
import com.lucerna.exchange.protocol.sbe.TradingState;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.session.CallSequencer.Ticket;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;

/** Creates and lists sub-accounts, and moves cash between them. Binance names one by an email address, which here derives from its name. */
public final class SubAccountEndpoints {
    private static final String EMAIL_SUFFIX = "@sub-account.invalid";
    private static final int MAX_PAGE_SIZE = 200;

    private static final Map<String, Boolean> ACCOUNT_TYPES = Map.of("USDT_FUTURE", true);

    private final String quoteAsset;

    public SubAccountEndpoints(String quoteAsset) {
        this.quoteAsset = quoteAsset;
    }

    public CompletableFuture<JsonNode> createSubAccount(WebAccount account, Ticket ticket, Parameters parameters) {
        parameters.checkNames(Set.of("subAccountString"));
        String name = parameters.getText("subAccountString");
        return OwnerCalls.executeCommand(account, ticket, new Commands().createSubAccount(name))
                .thenApply(_ -> Json.createObject().put("email", name + EMAIL_SUFFIX));
    }

    public CompletableFuture<JsonNode> listSubAccounts(WebAccount account, Parameters parameters) {
        String email = parameters.getText("email", "");
        boolean isFrozen = parameters.getFlag("isFreeze");
        long pageSize = parameters.getLimit(MAX_PAGE_SIZE, MAX_PAGE_SIZE);
        long pageIndex = Math.clamp(parameters.getLong("page", 1), 1, Integer.MAX_VALUE) - 1L;
        return account.session
                .readOwnerLists()
                .thenApply(owner -> Json.createObject()
                        .set(
                                "subAccounts",
                                Json.createArray(owner.subAccounts().stream()
                                        .filter(subAccount ->
                                                email.isEmpty() || email.equals(subAccount.name() + EMAIL_SUFFIX))
                                        .filter(subAccount ->
                                                !parameters.has("isFreeze") || isFrozen == isBlocked(owner, subAccount))
                                        .skip(pageIndex * pageSize)
                                        .limit(pageSize)
                                        .map(subAccount -> Json.createObject()
                                                .put("email", subAccount.name() + EMAIL_SUFFIX)
                                                .put("subUserId", subAccount.accountId())
                                                .put("isFreeze", isBlocked(owner, subAccount))
                                                .put("createTime", subAccount.createTimeMs())
                                                .put("isManagedSubAccount", false)
                                                .put("isAssetManagementSubAccount", false)))));
    }

    private static boolean isBlocked(OwnerState owner, OwnerState.SubAccount subAccount) {
        return owner.getControl(RiskLevel.OWNER, owner.ownerId()).state() == TradingState.BLOCKED
                || owner.getControl(RiskLevel.ACCOUNT, subAccount.accountId()).state() == TradingState.BLOCKED;
    }

    public CompletableFuture<JsonNode> executeUniversalTransfer(
            WebAccount account, Ticket ticket, Parameters parameters) {
        parameters.checkNames(Set.of(
                "fromEmail",
                "toEmail",
                "fromAccountType",
                "toAccountType",
                "clientTranId",
                "asset",
                "amount",
                "nonce",
                "ownerSignature"));
        parameters.getChoice("fromAccountType", "", ACCOUNT_TYPES);
        parameters.getChoice("toAccountType", "", ACCOUNT_TYPES);
        return transferCash(account, ticket, parameters)
                .thenApply(result -> Json.createObject()
                        .put("tranId", result.value())
                        .put("clientTranId", parameters.getText("clientTranId", "")));
    }

    public CompletableFuture<JsonNode> executeInternalTransfer(
            WebAccount account, Ticket ticket, Parameters parameters) {
        parameters.checkNames(
                Set.of("fromEmail", "toEmail", "futuresType", "asset", "amount", "nonce", "ownerSignature"));
        parameters.getChoice("futuresType", "", Map.of("1", true));
        return transferCash(account, ticket, parameters)
                .thenApply(
                        result -> Json.createObject().put("success", true).put("txnId", Long.toString(result.value())));
    }

    private CompletableFuture<CommandResult> transferCash(WebAccount account, Ticket ticket, Parameters parameters) {
        parameters.getChoice("asset", "", Map.of(quoteAsset, true));
        long amount = Decimals.toCashUnits(parameters.getDecimal("amount"));
        return ticket.waitForEarlierResults()
                .thenCompose(_ -> account.session.readOwner())
                .thenCompose(owner -> {
                    int sourceId = resolveAccount(owner, parameters, "fromEmail");
                    int targetId = resolveAccount(owner, parameters, "toEmail");
                    return OwnerCalls.hasOwnerKey(account)
                            ? OwnerCalls.executeRequest(
                                    account,
                                    ticket,
                                    parameters,
                                    OwnerRequest.transferCash(
                                            sourceId, targetId, amount, parameters.getText("clientTranId", "")))
                            : OwnerCalls.executeTransfer(
                                    account,
                                    ticket,
                                    parameters,
                                    "clientTranId",
                                    clientId -> new Commands().transferCash(sourceId, targetId, amount, clientId));
                });
    }

    /** An absent address selects the owner. */
    private static int resolveAccount(OwnerState owner, Parameters parameters, String name) {
        String email = parameters.getText(name, "");
        return email.isEmpty()
                ? owner.ownerId()
                : owner.subAccounts().stream()
                        .filter(subAccount -> email.equals(subAccount.name() + EMAIL_SUFFIX))
                        .findFirst()
                        .orElseThrow(() -> new ApiException(
                                ApiException.BAD_PARAMETER,
                                name + "=" + email
                                        + " is not a sub-account of this account, or the key lacks the read scope."))
                        .accountId();
    }
}
