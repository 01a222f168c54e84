package com.lucerna.exchange.engine.trading;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.SignatureVerifier;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.IdempotencyTable;
import com.lucerna.exchange.engine.state.IdempotencyTable.TransferKey;
import com.lucerna.exchange.engine.state.KeyRecord;
import com.lucerna.exchange.engine.state.MemberRecord;
import com.lucerna.exchange.engine.state.PublicKeyRecord;
import com.lucerna.exchange.engine.state.RuleClocks;
import com.lucerna.exchange.engine.state.SessionRecord;
import com.lucerna.exchange.engine.trading.market.InvalidParameterException;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.OwnerStatement;
import com.lucerna.exchange.protocol.sbe.DepositInputDecoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.OwnerAction;
import com.lucerna.exchange.protocol.sbe.OwnerDepositInputDecoder;
import com.lucerna.exchange.protocol.sbe.OwnerRequestDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Opens accounts for owner keys, and executes the requests that these sign. Such an account has no other key with the withdraw or
 * manage scope, so cash leaves it and its keys change only by a signature.
 */
final class OwnerKeys {
    private static final int SCOPES = KeyRecord.READ_SCOPE
            | KeyRecord.TRADE_SCOPE
            | KeyRecord.WITHDRAW_SCOPE
            | KeyRecord.RISK_SCOPE
            | KeyRecord.MANAGE_SCOPE;
    private static final long MAX_NONCE_DISTANCE_MS = 60_000;
    /** The namespace of the signed texts in the idempotency table. No message has this template id. */
    private static final int STATEMENT_NAMESPACE = 0xFFFF;

    private final ExchangeState state;
    private final ExecutionContext context;
    private final SignatureVerifier verifier;
    private final ApiKeys keys;
    private final TransferOutcomes outcomes;

    OwnerKeys(ExchangeState state, ExecutionContext context, SignatureVerifier verifier, ApiKeys keys) {
        this.state = state;
        this.context = context;
        this.verifier = verifier;
        this.keys = keys;
        outcomes = new TransferOutcomes(state, context.result);
    }

    /** Handles a well-formed OwnerDepositInput, whose block starts with that of a DepositInput. */
    void creditDeposit(long message) {
        OwnerDepositInputDecoder deposit = context.input.wrapDecoder(new OwnerDepositInputDecoder(), message);
        int accountId = deposit.accountId();
        boolean isNew = Limits.isOwnerKeyId(accountId) && !state.accounts.hasAccount(accountId);
        context.ledger.creditDeposit(context.input.wrapDecoder(new DepositInputDecoder(), message));
        if (isNew && state.accounts.hasAccount(accountId)) {
            byte[] ownerKey = new byte[OwnerDepositInputDecoder.ownerKeyLength()];
            deposit.getOwnerKey(ownerKey, 0, ownerKey.length);
            long key = state.sessions.createKey(accountId, accountId, SCOPES);
            PublicKeyRecord.PUBLIC_KEY.set(state.sessions.addPublicKey(key), ownerKey);
        }
    }

    /** A request with a valid signature and nonce uses that nonce up, whatever its result, so that nobody can replay it later. */
    ResultCode executeRequest(long session, long message) {
        OwnerRequestDecoder request = context.input.wrapDecoder(new OwnerRequestDecoder(), message);
        int ownerId = SessionRecord.KEY_ID.get(session);
        if (!Limits.isOwnerKeyId(ownerId) || request.ownerId() != ownerId) {
            return ResultCode.NOT_PERMITTED;
        }
        long record = state.sessions.findPublicKey(state.sessions.findKey(ownerId));
        if (record == NO_RECORD || !isSigned(request, PublicKeyRecord.PUBLIC_KEY.get(record))) {
            return ResultCode.BAD_SIGNATURE;
        }
        boolean hasClientId = request.clientTransferIdLength() > 0;
        if (hasClientId
                && (request.action() != OwnerAction.TRANSFER
                        || context.input.loadClientOrderId(message) == NO_RECORD)) {
            return ResultCode.INVALID_PARAMETER;
        }
        boolean keepsOutcomes = state.getRules().keepsTransferOutcomes();
        var key = new TransferKey(ownerId, STATEMENT_NAMESPACE, hashStatement(request));
        ResultCode code = keepsOutcomes ? outcomes.repeatOutcome(key, key.idHash()) : null;
        if (code != null) {
            return code;
        }
        int signaturePrefix = request.buffer()
                .getInt(request.offset() + OwnerRequestDecoder.signatureEncodingOffset(), ByteOrder.LITTLE_ENDIAN);
        if (request.nonce() <= PublicKeyRecord.LAST_NONCE.get(record)) {
            return answerRepeat(record, request.nonce(), signaturePrefix);
        }
        if (Math.abs(request.nonce() - RuleClocks.getLatestMs(state.global)) > MAX_NONCE_DISTANCE_MS) {
            // The clock can still reach the nonce, so the rejection is final only if it is stored.
            return !keepsOutcomes
                            || outcomes.tryStoreOutcome(
                                    key, key.idHash(), ResultCode.STALE_NONCE, /* isPermanent= */ true)
                    ? ResultCode.STALE_NONCE
                    : ResultCode.NOT_EXECUTED;
        }
        code = hasClientId
                ? outcomes.executeOnce(ownerId, message, hashTransferTerms(request), () -> transferCash(request))
                : executeAction(session, request);
        if (code == ResultCode.NOT_EXECUTED) {
            return code;
        }
        if (keepsOutcomes) {
            // Without this entry the nonce still prevents a second execution.
            outcomes.tryStoreOutcome(key, key.idHash(), code, /* isPermanent= */ false);
        }
        state.sessions.publicKeys.prepareWrite(record);
        PublicKeyRecord.LAST_NONCE.set(record, request.nonce());
        PublicKeyRecord.LAST_SIGNATURE_PREFIX.set(record, signaturePrefix);
        PublicKeyRecord.LAST_CODE.set(record, code.value());
        PublicKeyRecord.LAST_VALUE.set(record, context.result.getValue());
        return code;
    }

    /** Snapshots hold the results of this function and the next, so they are part of the rules. */
    private long hashStatement(OwnerRequestDecoder request) {
        long hash = 0;
        for (byte character : OwnerStatement.encodeRequest(state.readGenesis().getExchangeId(), request)) {
            hash = IdempotencyTable.mixTerm(hash, character);
        }
        return hash;
    }

    /** A retry may have another nonce and signature. */
    private static long hashTransferTerms(OwnerRequestDecoder request) {
        long hash = IdempotencyTable.mixTerm(OwnerRequestDecoder.TEMPLATE_ID, request.accountId());
        return IdempotencyTable.mixTerm(IdempotencyTable.mixTerm(hash, request.targetId()), request.amount());
    }

    private boolean isSigned(OwnerRequestDecoder request, byte[] ownerKey) {
        return Arrays.equals(ownerKey, OwnerStatement.readOwnerKey(request))
                && verifier.verifySignature(
                        ownerKey,
                        OwnerStatement.encodeRequest(state.readGenesis().getExchangeId(), request),
                        OwnerStatement.readSignature(request));
    }

    private ResultCode answerRepeat(long record, long nonce, int signaturePrefix) {
        if (nonce != PublicKeyRecord.LAST_NONCE.get(record)
                || signaturePrefix != PublicKeyRecord.LAST_SIGNATURE_PREFIX.get(record)) {
            return ResultCode.STALE_NONCE;
        }
        context.result.setValue(PublicKeyRecord.LAST_VALUE.get(record));
        context.result.setRetryFlag(Flag.YES);
        return ResultCode.get((short) PublicKeyRecord.LAST_CODE.get(record));
    }

    private ResultCode executeAction(long session, OwnerRequestDecoder request) {
        try {
            return switch (request.action()) {
                case WITHDRAW ->
                    context.ledger.withdrawCash(
                            state.accounts.getAccount(request.ownerId()), request.amount(), context.result);
                case TRANSFER -> transferCash(request);
                case CREATE_KEY -> createKey(session, request);
                default -> keys.revokeOwnedKey(session, request.targetId());
            };
        } catch (InvalidParameterException _) {
            return ResultCode.INVALID_PARAMETER;
        }
    }

    private ResultCode transferCash(OwnerRequestDecoder request) {
        if (!state.owners.ownsAccount(request.ownerId(), request.accountId())
                || !state.owners.ownsAccount(request.ownerId(), request.targetId())) {
            return ResultCode.UNKNOWN_ACCOUNT;
        }
        if (request.accountId() == request.targetId()) {
            return ResultCode.INVALID_PARAMETER;
        }
        ResultCode code = context.ledger.transferCash(
                state.accounts.getAccount(request.accountId()),
                state.accounts.getAccount(request.targetId()),
                request.amount());
        if (code == ResultCode.OK) {
            context.result.setValue(MemberRecord.TRANSFER_COUNT.add(state.owners.claimMember(request.ownerId()), 1));
        }
        return code;
    }

    private ResultCode createKey(long session, OwnerRequestDecoder request) {
        ResultCode code = keys.createOwnedKey(
                session, request.accountId(), request.scopes().getRaw(), request.minId(), context.result);
        byte[] publicKey = OwnerStatement.readPublicKey(request);
        if (code == ResultCode.OK && !Arrays.equals(publicKey, new byte[publicKey.length])) {
            long key = state.sessions.findKey((int) context.result.getValue());
            PublicKeyRecord.PUBLIC_KEY.set(state.sessions.addPublicKey(key), publicKey);
        }
        return code;
    }
}
