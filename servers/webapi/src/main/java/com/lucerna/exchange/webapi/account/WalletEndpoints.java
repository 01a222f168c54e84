package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.checkpoint.Ed25519Signature;
import com.lucerna.exchange.client.Decimals;
import com.lucerna.exchange.settlement.BalanceRequest;
import com.lucerna.exchange.settlement.ClaimReceipt;
import com.lucerna.exchange.settlement.OwnerDepositRequest;
import com.lucerna.exchange.settlement.OwnerFundingRequest;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryJson;
import com.lucerna.exchange.settlement.RegistryStatus;
import com.lucerna.exchange.settlement.Wallet;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.call.RegistryCalls;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The calls that need no API key: wallets are public, a deposit carries its owner's signature, and a claim pays only the account's own wallet. */
public final class WalletEndpoints {

    private final RegistryCalls calls;

    public WalletEndpoints(RegistryCalls calls) {
        this.calls = calls;
    }

    public Map<String, Function<Parameters, CompletableFuture<JsonNode>>> getRoutes() {
        return Map.of(
                "GET /lucerna/v1/settlement", _ -> calls.startRead(WalletEndpoints::describeRegistry),
                "GET /lucerna/v1/wallet", this::getWallet,
                "POST /lucerna/v1/faucet", this::fundWallet,
                "POST /lucerna/v1/deposit", this::depositFunds,
                "POST /lucerna/v1/claim", this::claimWithdrawals);
    }

    /** Returns the sum of the withdrawals that the latest checkpoint covers, paid or not. */
    public static long getClaimableTotal(Registry registry, int accountId) {
        return registry.findWithdrawalProof(accountId)
                .map(proof -> proof.leaf().withdrawnTotal())
                .orElse(0L);
    }

    /** A signed call, which needs a client with the gateway's certificate. Amounts in the proof are integers, as the registry gives them. */
    public CompletableFuture<JsonNode> getBalanceProof(WebAccount account, Parameters parameters) {
        parameters.checkNames(Set.of());
        return account.session
                .readAccount()
                .thenCompose(state -> calls.startRead(registry -> RegistryJson.MAPPER.valueToTree(
                        registry.findBalanceProof(BalanceRequest.createForGateway(state.accountId()))
                                .orElseThrow(() -> new ApiException(
                                        ApiException.REFUSED, "No checkpoint has this account's balance yet.")))));
    }

    private static JsonNode describeRegistry(Registry registry) {
        RegistryStatus status = registry.getStatus();
        return Json.createObject()
                .put("exchangeId", status.exchangeId())
                .put("hasFaucet", status.isFaucetEnabled())
                .put("minAmount", Json.formatCash(OwnerDepositRequest.MIN_AMOUNT))
                .put("maxFaucetAmount", Json.formatCash(OwnerFundingRequest.MAX_FAUCET_AMOUNT))
                .put("latestEpoch", status.latestEpoch());
    }

    private CompletableFuture<JsonNode> getWallet(Parameters parameters) {
        parameters.checkNames(Set.of(parameters.has("accountId") ? "accountId" : "ownerKey"));
        return calls.startRead(registry -> {
            Optional<Wallet> found = parameters.has("accountId")
                    ? Optional.of(registry.getWallet(RegistryCalls.getId(parameters, "accountId")))
                    : registry.findOwnerWallet(RegistryCalls.getPublicKey(parameters, "ownerKey"));
            return found.map(wallet -> formatWallet(wallet)
                            .put(
                                    "claimable",
                                    Json.formatCash(Math.max(
                                            0, getClaimableTotal(registry, wallet.accountId()) - wallet.paidTotal()))))
                    .orElseGet(() -> formatWallet(new Wallet(0, 0, 0))
                            .putNull("accountId")
                            .put("claimable", Json.formatCash(0)));
        });
    }

    private CompletableFuture<JsonNode> fundWallet(Parameters parameters) {
        parameters.checkNames(Set.of("ownerKey", "requestId", "amount"));
        var request = new OwnerFundingRequest(
                parameters.getLong("requestId"),
                RegistryCalls.getPublicKey(parameters, "ownerKey"),
                Decimals.toCashUnits(parameters.getDecimal("amount")),
                null);
        return calls.startTransfer(registry -> formatWallet(registry.fundOwner(request)));
    }

    private CompletableFuture<JsonNode> depositFunds(Parameters parameters) {
        parameters.checkNames(Set.of("accountId", "nonce", "amount", "ownerSignature"));
        var request = new OwnerDepositRequest(
                RegistryCalls.getId(parameters, "accountId"),
                parameters.getLong("nonce"),
                Decimals.toCashUnits(parameters.getDecimal("amount")),
                new Ed25519Signature(parameters.getSignature("ownerSignature")));
        return calls.startTransfer(registry -> Json.createObject()
                .put("depositNumber", registry.depositOwnerFunds(request).number()));
    }

    private CompletableFuture<JsonNode> claimWithdrawals(Parameters parameters) {
        parameters.checkNames(Set.of("accountId"));
        int accountId = RegistryCalls.getId(parameters, "accountId");
        return calls.startTransfer(registry -> {
            ClaimReceipt receipt = registry.findWithdrawalProof(accountId)
                    .map(registry::claimWithdrawal)
                    .orElseGet(() -> new ClaimReceipt(0, registry.getWallet(accountId)));
            return formatWallet(receipt.wallet()).put("paid", Json.formatCash(receipt.paidAmount()));
        });
    }

    private static ObjectNode formatWallet(Wallet wallet) {
        return Json.createObject()
                .put("accountId", wallet.accountId())
                .put("balance", Json.formatCash(wallet.balance()))
                .put("paidTotal", Json.formatCash(wallet.paidTotal()));
    }
}
