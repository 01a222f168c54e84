package com.lucerna.exchange.reference.model;

import static com.lucerna.exchange.reference.model.Rejection.require;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.SignatureVerifier;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.OwnerStatement;
import com.lucerna.exchange.protocol.sbe.DepositInputDecoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OwnerAction;
import com.lucerna.exchange.protocol.sbe.OwnerDepositInputDecoder;
import com.lucerna.exchange.protocol.sbe.OwnerRequestDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The accounts of owner keys, and the requests that those keys sign. */
final class SignedRequests {
    private record Execution(long nonce, String signature, Outcome outcome) {}

    private final ExchangeState state;
    private final Ledger ledger;
    private final OwnerRequests ownerRequests;
    private final IdempotencyEntries idempotency;
    private final SignatureVerifier verifier;
    private final Map<Integer, Execution> lastExecutions = new TreeMap<>();

    SignedRequests(
            ExchangeState state,
            Ledger ledger,
            OwnerRequests ownerRequests,
            IdempotencyEntries idempotency,
            SignatureVerifier verifier) {
        this.idempotency = idempotency;
        this.state = state;
        this.ledger = ledger;
        this.ownerRequests = ownerRequests;
        this.verifier = verifier;
    }

    void creditDeposit(OwnerDepositInputDecoder input, EncodedMessage message) {
        Account earlier = state.accounts.get(input.accountId());
        ledger.creditDeposit(Messages.wrapDecoder(new DepositInputDecoder(), message.getBuffer(), 0));
        Account account = state.accounts.get(input.accountId());
        if (earlier == null && account != null && ExchangeState.isReservedId(account.id)) {
            state.keys.put(account.id, new ExchangeState.Key(account.id, account, (byte) 0b1100111));
            state.ownership.publicKeys.put(account.id, formatBytes(32, input::ownerKey));
        }
    }

    Outcome executeRequest(ExchangeState.Key sender, OwnerRequestDecoder request) {
        require(ExchangeState.isReservedId(sender.id()) && sender.id() == request.ownerId(), ResultCode.NOT_PERMITTED);
        String ownerKey = formatBytes(32, request::ownerKey);
        String signature = formatBytes(64, request::signature);
        require(
                ownerKey.equals(state.ownership.publicKeys.get(sender.id()))
                        && verifier.verifySignature(
                                HexFormat.of().parseHex(ownerKey),
                                OwnerStatement.encodeRequest(state.exchangeId, request),
                                HexFormat.of().parseHex(signature)),
                ResultCode.BAD_SIGNATURE);
        String clientId = request.clientTransferId();
        require(
                clientId.isEmpty() || (request.action() == OwnerAction.TRANSFER && clientId.matches("[!-~]{1,36}")),
                ResultCode.INVALID_PARAMETER);
        boolean keepsOutcomes = state.hasRules(RulesVersion.V6);
        var statement = new String(OwnerStatement.encodeRequest(state.exchangeId, request), StandardCharsets.UTF_8);
        var key = new IdempotencyEntries.TransferKey(sender.id(), "statement", statement);
        Optional<Outcome> stored = idempotency.findTransfer(key, statement);
        if (keepsOutcomes && stored.isPresent()) {
            return stored.get();
        }
        Execution last = lastExecutions.get(sender.id());
        if (last != null && last.nonce == request.nonce() && last.signature.equals(signature)) {
            return last.outcome.withDetails(OrderReason.PLACED, Flag.YES);
        }
        require(request.nonce() > (last == null ? 0 : last.nonce), ResultCode.STALE_NONCE);
        Outcome outcome = Outcome.createFromCode(ResultCode.STALE_NONCE, 0);
        if (!Arithmetic.isInRange(request.nonce(), state.latestMs - 60_000, state.latestMs + 60_000)) {
            if (keepsOutcomes) {
                require(
                        idempotency.hasRoomForTransfer(sender.account(), /* isPermanent= */ true),
                        ResultCode.NOT_EXECUTED);
                idempotency.addTransfer(key, statement, outcome, /* isPermanent= */ true);
            }
            return outcome;
        }
        try {
            String terms = request.accountId() + " " + request.targetId() + " " + request.amount();
            outcome = clientId.isEmpty()
                    ? executeAction(sender, request)
                    : ownerRequests.executeOnce(
                            sender.account(), "signed", clientId, terms, () -> executeAction(sender, request));
        } catch (Rejection rejection) {
            outcome = Outcome.createFromCode(rejection.getCode(), 0);
        }
        require(outcome.code() != ResultCode.NOT_EXECUTED, ResultCode.NOT_EXECUTED);
        if (keepsOutcomes && idempotency.hasRoomForTransfer(sender.account(), /* isPermanent= */ false)) {
            idempotency.addTransfer(key, statement, outcome, /* isPermanent= */ false);
        }
        lastExecutions.put(sender.id(), new Execution(request.nonce(), signature, outcome));
        return outcome;
    }

    private Outcome executeAction(ExchangeState.Key sender, OwnerRequestDecoder request) {
        return switch (request.action()) {
            case WITHDRAW -> ledger.withdrawCash(sender.account(), request.amount());
            case TRANSFER ->
                ownerRequests.transferCash(sender.account(), request.accountId(), request.targetId(), request.amount());
            case REVOKE_KEY -> ownerRequests.deleteKey(sender, request.targetId());
            default -> {
                Outcome outcome =
                        ownerRequests.createKey(sender, request.accountId(), request.scopes(), request.minId());
                String publicKey = formatBytes(32, request::publicKey);
                if (!publicKey.matches("0+")) {
                    state.ownership.publicKeys.put((int) outcome.value(), publicKey);
                }
                yield outcome;
            }
        };
    }

    private static String formatBytes(int length, IntUnaryOperator getByte) {
        return IntStream.range(0, length)
                .mapToObj(index -> "%02x".formatted(getByte.applyAsInt(index)))
                .collect(Collectors.joining());
    }
}
