package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.checkpoint.VerifyingKey;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.OwnerRequest;
import com.lucerna.exchange.client.Scope;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.call.RegistryCalls;
import com.lucerna.exchange.webapi.session.CallSequencer.Ticket;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Lists, adds and revokes the keys of an owner. */
public final class KeyEndpoints {
    private KeyEndpoints() {}

    public static CompletableFuture<JsonNode> listKeys(WebAccount account, Parameters parameters) {
        parameters.checkNames(Set.of());
        return account.session
                .readOwnerLists()
                .thenApply(owner -> Json.createArray(owner.keys().stream()
                        .map(key -> Json.createObject()
                                .put("keyId", key.keyId())
                                .put("accountId", key.accountId())
                                .put(
                                        "scopes",
                                        key.scopes().stream()
                                                .sorted()
                                                .map(scope -> scope.name().toLowerCase(Locale.ROOT))
                                                .collect(Collectors.joining(",")))
                                .put("publicKey", Objects.toString(key.publicKey(), "")))));
    }

    /**
     * The read of the key only checks the permission. Its secret derives from the master secret of the session's login, which
     * may be retired.
     */
    public static CompletableFuture<JsonNode> createKey(
            WebAccount account, Ticket ticket, Parameters parameters, IntFunction<ApiKey> keyDeriver) {
        parameters.checkNames(Set.of("accountId", "scopes", "publicKey", "nonce", "ownerSignature"));
        VerifyingKey publicKey = parameters.has("publicKey")
                ? OwnerRequest.parseNewPublicKey(
                        RegistryCalls.getPublicKey(parameters, "publicKey").toString())
                : null;
        Set<Scope> scopes = parameters.getChoice(
                "scopes",
                "",
                Map.of(
                        "READ", Set.of(Scope.READ),
                        "TRADE", Set.of(Scope.TRADE),
                        "RISK", Set.of(Scope.RISK),
                        "READ,TRADE", Set.of(Scope.READ, Scope.TRADE),
                        "READ,RISK", Set.of(Scope.READ, Scope.RISK),
                        "TRADE,RISK", Set.of(Scope.TRADE, Scope.RISK),
                        "READ,TRADE,RISK", Set.of(Scope.READ, Scope.TRADE, Scope.RISK)));
        OwnerRequest request = OwnerRequest.createKey(RegistryCalls.getId(parameters, "accountId"), scopes, publicKey);
        return OwnerCalls.executeRequest(account, ticket, parameters, request)
                .thenCompose(result -> account.session
                        .readCreatedKey((int) result.value())
                        .handle((_, failure) -> {
                            if (failure != null
                                    && (failure.getCause() == null ? failure : failure.getCause())
                                            instanceof ExchangeException.QueryRejected) {
                                throw new ApiException(
                                        ApiException.BAD_PARAMETER,
                                        "keyId=" + result.value() + " was created, and has been revoked since.");
                            }
                            if (failure != null) {
                                throw new ApiException(
                                        ApiException.OUTCOME_UNKNOWN,
                                        "keyId=" + result.value()
                                                + " was created, but cannot be read; repeat the call.");
                            }
                            ApiKey key = keyDeriver.apply((int) result.value());
                            ObjectNode reply = Json.createObject().put("keyId", key.keyId());
                            return publicKey == null
                                    ? reply.put("apiKey", key.computeWebKey()).put("secret", key.secret())
                                    : reply.put("apiKey", key.computeWebKey(publicKey.toBytes()));
                        }));
    }

    public static CompletableFuture<JsonNode> revokeKey(WebAccount account, Ticket ticket, Parameters parameters) {
        parameters.checkNames(Set.of("keyId", "nonce", "ownerSignature"));
        int keyId = RegistryCalls.getId(parameters, "keyId");
        return OwnerCalls.executeRequest(account, ticket, parameters, OwnerRequest.revokeKey(keyId))
                .thenApply(_ -> Json.createObject().put("keyId", keyId));
    }
}
