package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.checkpoint.Ed25519Signature;
import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.OwnerRequest;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.session.CallSequencer.Ticket;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;

/** Sends the commands that move cash or change keys. An owner key signs these itself, and the gateway only forwards the signature. */
final class OwnerCalls {
    private static final int DERIVED_ID_BYTES = 16;
    private static final int PERMANENT_ID_RULES_VERSION = 6;

    private OwnerCalls() {}

    static boolean hasOwnerKey(WebAccount account) {
        return Limits.isOwnerKeyId(account.keyId);
    }

    /**
     * Without a client id, the signature serves as one, so that a replayed call moves nothing. A signature expires, so that id is
     * temporary. Under earlier rules it must equal the one that an earlier release's gateway derives.
     */
    static CompletableFuture<String> getClientId(WebAccount account, Parameters parameters, String name) {
        if (parameters.has(name)) {
            return CompletableFuture.completedFuture(parameters.getText(name));
        }
        String derivedId = HexFormat.of().formatHex(parameters.getSignature("signature"), 0, DERIVED_ID_BYTES);
        return hasPermanentIds(account)
                .thenApply(isPermanent -> isPermanent ? Limits.TEMPORARY_TRANSFER_ID_PREFIX + derivedId : derivedId);
    }

    private static CompletableFuture<Boolean> hasPermanentIds(WebAccount account) {
        return account.timeouts
                .limitWait(account.rules.getVersion())
                .thenApply(version -> version >= PERMANENT_ID_RULES_VERSION);
    }

    static CompletableFuture<CommandResult> executeRequest(
            WebAccount account, Ticket ticket, Parameters parameters, OwnerRequest request) {
        if (!hasOwnerKey(account)) {
            throw new ApiException(ApiException.BAD_API_KEY, "This call needs the apiKey of an owner key.");
        }
        long nonce = parameters.getLong("nonce");
        var signature = new Ed25519Signature(parameters.getSignature("ownerSignature"));
        return account.getPublicKey().thenCompose(key -> {
            Commands command =
                    request.encodeCommand(key.exchangeId(), key.keyId(), key.publicKey(), nonce, _ -> signature);
            return submitCommand(account, ticket, command).thenApply(result -> {
                if (result.code() == ResultCode.MALFORMED
                        && !request.clientTransferId().isEmpty()) {
                    throw new ApiException(
                            ApiException.UNREAD_PARAMETER, "clientTranId with an owner key needs rules version 6.");
                }
                return checkResult(result);
            });
        });
    }

    static CompletableFuture<CommandResult> executeCommand(WebAccount account, Ticket ticket, Commands command) {
        return submitCommand(account, ticket, command).thenApply(OwnerCalls::checkResult);
    }

    private static CompletableFuture<CommandResult> submitCommand(WebAccount account, Ticket ticket, Commands command) {
        return ticket.submitInOrder(() -> account.session.submit(command).getFirst());
    }

    private static CommandResult checkResult(CommandResult result) {
        return switch (result.code()) {
            case OK -> result;
            case INVALID_PARAMETER, INVALID_AMOUNT, ALREADY_EXISTS, LIMIT_EXCEEDED, UNKNOWN_ACCOUNT, UNKNOWN_KEY ->
                throw new ApiException(ApiException.BAD_PARAMETER, result.code().name());
            case BAD_SIGNATURE -> throw new ApiException(ApiException.BAD_SIGNATURE, "ownerSignature is not valid.");
            case STALE_NONCE ->
                throw new ApiException(
                        ApiException.BAD_TIMESTAMP,
                        "STALE_NONCE: nonce must exceed the last one, and be within 60 s of serverTime.");
            default -> throw ApiException.fromResultCode(result.code());
        };
    }
}
