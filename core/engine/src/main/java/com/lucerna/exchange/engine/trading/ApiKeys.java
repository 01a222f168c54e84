package com.lucerna.exchange.engine.trading;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;
import static com.lucerna.exchange.engine.trading.market.InvalidParameterException.checkField;

import com.lucerna.exchange.engine.KeyListener;
import com.lucerna.exchange.engine.Rules;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.KeyRecord;
import com.lucerna.exchange.engine.state.SessionRecord;
import com.lucerna.exchange.engine.trading.market.PriceOracle;
import com.lucerna.exchange.engine.trading.wire.CommandResult;
import com.lucerna.exchange.protocol.sbe.CreateKeyDecoder;
import com.lucerna.exchange.protocol.sbe.IssueKeyDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.RevokeKeyDecoder;
import java.util.ArrayList;
import java.util.List;

/** Issues and revokes API keys, for the administrator and for owners. */
final class ApiKeys {
    private static final int MAX_UNREVOKED_KEYS_PER_OWNER = 256;

    private final ExchangeState state;
    private final Connections connections;
    private final PriceOracle oracle;

    /** The present batch's issued key ids, and its revoked ones negated. It is empty between batches. */
    private final List<Integer> unreportedChanges = new ArrayList<>();

    private KeyListener listener = (_, _) -> {};

    ApiKeys(ExchangeState state, Connections connections, PriceOracle oracle) {
        this.state = state;
        this.connections = connections;
        this.oracle = oracle;
    }

    void setListener(KeyListener listener) {
        this.listener = listener;
    }

    /** Must end each batch. One that throws or loops can be rejected, and so reports nothing. */
    void reportChanges() {
        for (int index = 0; index < unreportedChanges.size(); index++) {
            listener.onKeyChanged(Math.abs(unreportedChanges.get(index)), unreportedChanges.get(index) < 0);
        }
        unreportedChanges.clear();
    }

    ResultCode issueKey(IssueKeyDecoder command) {
        checkField(
                IssueKeyDecoder.keyIdId(),
                state.getRules().getIdLimits().isValidKeyId(command.keyId())
                        && !state.getRules().isReservedId(command.keyId()));
        checkField(IssueKeyDecoder.scopesId(), !command.scopes().isEmpty());
        if (state.sessions.findKey(command.keyId()) != NO_RECORD) {
            return ResultCode.ALREADY_EXISTS;
        }
        if (!state.accounts.hasAccount(command.accountId())) {
            return ResultCode.UNKNOWN_ACCOUNT;
        }
        if (state.owners.hasOwnerKey(command.accountId())) {
            return ResultCode.SIGNATURE_REQUIRED;
        }
        if (state.sessions.getKeyCount() >= state.getRules().getIdLimits().maxKeyCount()) {
            return ResultCode.LIMIT_EXCEEDED;
        }
        state.sessions.createKey(
                command.keyId(), command.accountId(), command.scopes().getRaw());
        unreportedChanges.add(command.keyId());
        return ResultCode.OK;
    }

    ResultCode createOwnedKey(long session, int accountId, int scopes, int minId, CommandResult result) {
        int ownerId = SessionRecord.ACCOUNT_ID.get(session);
        if (!state.owners.ownsAccount(ownerId, accountId)) {
            return ResultCode.UNKNOWN_ACCOUNT;
        }
        int grantableScopes = SessionRecord.SCOPES.get(session)
                & (KeyRecord.READ_SCOPE | KeyRecord.TRADE_SCOPE | (accountId == ownerId ? KeyRecord.RISK_SCOPE : 0));
        checkField(CreateKeyDecoder.scopesId(), scopes != 0 && (scopes & ~grantableScopes) == 0);
        Rules rules = state.getRules();
        int keyId = rules.separatesIdRanges()
                ? state.sessions.assignedKeyIds.findUnusedEngineId(minId)
                : rules.skipReservedIds(Math.max(state.sessions.assignedKeyIds.getMaxId(rules) + 1, minId));
        boolean hasOwnerKey = state.owners.hasOwnerKey(ownerId);
        if (keyId > OwnerKeyQuotas.getMaxAssignedId(rules, hasOwnerKey)
                || state.owners.listCreatedKeys(ownerId).count() >= MAX_UNREVOKED_KEYS_PER_OWNER
                || !KeyQuota.tryChargeKey(state, ownerId, keyId)) {
            return ResultCode.LIMIT_EXCEEDED;
        }
        long key = state.sessions.createKey(keyId, accountId, scopes);
        KeyRecord.CREATOR_KEY_ID.set(key, SessionRecord.KEY_ID.get(session));
        state.owners.indexKey(key);
        unreportedChanges.add(keyId);
        result.setValue(keyId);
        return ResultCode.OK;
    }

    ResultCode revokeOwnedKey(long session, int keyId) {
        long key = state.owners.findOwnedKey(SessionRecord.ACCOUNT_ID.get(session), keyId);
        if (key == NO_RECORD) {
            return ResultCode.UNKNOWN_KEY;
        }
        return (KeyRecord.SCOPES.get(key) & ~SessionRecord.SCOPES.get(session)) == 0
                ? revokeKey(keyId, SessionRecord.KEY_ID.get(session))
                : ResultCode.NOT_PERMITTED;
    }

    /** The administrator cannot change the keys of an account that has an owner key. */
    ResultCode revokeIssuedKey(int keyId, int senderKeyId) {
        long key = state.sessions.findKey(keyId);
        return key != NO_RECORD && state.owners.hasOwnerKey(KeyRecord.ACCOUNT_ID.get(key))
                ? ResultCode.SIGNATURE_REQUIRED
                : revokeKey(keyId, senderKeyId);
    }

    private ResultCode revokeKey(int keyId, int senderKeyId) {
        long key = state.sessions.findKey(keyId);
        if (key == NO_RECORD || KeyRecord.IS_REVOKED.get(key) != 0) {
            return ResultCode.UNKNOWN_KEY;
        }
        checkField(RevokeKeyDecoder.keyIdId(), keyId != senderKeyId);
        state.sessions.keys.prepareWrite(key);
        KeyRecord.IS_REVOKED.set(key, 1);
        state.owners.removeKey(key);
        oracle.dropSources(keyId);
        connections.endSessionsOfKey(key);
        connections.reportRevocation(keyId);
        unreportedChanges.add(-keyId);
        // Whoever held the key could read the secrets of the keys that it created.
        for (int createdKeyId : state.owners.listCreatedKeyIds(keyId)) {
            revokeKey(createdKeyId, senderKeyId);
        }
        return ResultCode.OK;
    }
}
