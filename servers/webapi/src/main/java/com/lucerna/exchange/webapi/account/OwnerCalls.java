package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.checkpoint.Ed25519Signature;
import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.OwnerRequest;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.session.CallSequencer.Ticket;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Sends the commands that move cash or change keys. An owner key signs these itself, and the gateway only forwards the signature. */
final class OwnerCalls {

    private OwnerCalls() {}

    static boolean hasOwnerKey(WebAccount account) {
        return Limits.isOwnerKeyId(account.keyId);
    }

    /**
     * Calls {@code submitter} with the client id in the parameter {@code name}. Without one, the signature
     * serves as the id, so that a replayed call moves nothing. A signature expires, so a prefix makes that id temporary.
     */
    static CompletableFuture<CommandResult> submitTransfer(
            Parameters parameters, String name, Function<String, CompletableFuture<CommandResult>> submitter) {
        if (parameters.has(name)) {
            return submitter.apply(parameters.getText(name));
        }
        String derivedId = HexFormat.of()
                .formatHex(parameters.getSignature("signature"), 0, Limits.DERIVED_TRANSFER_ID_DIGITS / 2);
        return submitter.apply(Limits.DERIVED_TRANSFER_ID_PREFIX + derivedId);
    }

    static CompletableFuture<CommandResult> executeRequest(
            WebAccount account, Ticket ticket, Parameters parameters, OwnerRequest request) {
        if (!hasOwnerKey(account)) {
            throw new ApiException(ApiException.BAD_API_KEY, "This call needs the apiKey of an owner key.");
        }
        long nonce = parameters.getLong("nonce");
        var signature = new Ed25519Signature(parameters.getSignature("ownerSignature"));
        return account.getPublicKey()
                .thenCompose(key -> submitCommand(
                        account,
                        ticket,
                        request.encodeCommand(key.exchangeId(), key.keyId(), key.publicKey(), nonce, _ -> signature)))
                .thenApply(OwnerCalls::checkResult);
    }

    static CompletableFuture<CommandResult> executeTransfer(
            WebAccount account, Ticket ticket, Parameters parameters, String name, Function<String, Commands> encoder) {
        return submitTransfer(parameters, name, clientId -> submitCommand(account, ticket, encoder.apply(clientId)))
                .thenApply(OwnerCalls::checkResult);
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
                        // Only the rejection of a request that has not executed is stored, and so repeated.
                        result.retryFlag() == Flag.YES
                                ? "STALE_NONCE: this request has expired, and never executes."
                                : "STALE_NONCE: nonce must exceed the last one, and be within 60 s of serverTime.");
            default -> throw ApiException.fromResultCode(result.code());
        };
    }
}
