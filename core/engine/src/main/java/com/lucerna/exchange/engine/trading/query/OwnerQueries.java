package com.lucerna.exchange.engine.trading.query;

import com.lucerna.exchange.engine.Genesis;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.FeeTierRecord;
import com.lucerna.exchange.engine.state.KeyRecord;
import com.lucerna.exchange.engine.state.MemberRecord;
import com.lucerna.exchange.engine.state.Owners;
import com.lucerna.exchange.engine.state.PublicKeyRecord;
import com.lucerna.exchange.engine.state.RiskControlRecord;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.KeyReplyEncoder;
import com.lucerna.exchange.protocol.sbe.OwnerQueryDecoder;
import com.lucerna.exchange.protocol.sbe.OwnerReplyEncoder;
import com.lucerna.exchange.protocol.sbe.PublicKeyReplyEncoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.RiskLevel;
import com.lucerna.exchange.protocol.sbe.ScopesEncoder;
import com.lucerna.exchange.protocol.sbe.TradingState;
import java.nio.charset.StandardCharsets;
import java.util.function.IntPredicate;
import org.agrona.sbe.MessageEncoderFlyweight;

/** The queries about an owner's fee tier, sub-accounts, keys and risk controls. */
final class OwnerQueries {
    /** Above the number of accounts and keys that an owner can create, and within the length of a reply. */
    private static final int MAX_CONTROL_ROWS = 16_384;

    private final ExchangeState state;
    private final Owners owners;
    private final ReplyWriter reply;

    OwnerQueries(ExchangeState state, ReplyWriter reply) {
        this.state = state;
        this.reply = reply;
        owners = state.owners;
    }

    MessageEncoderFlyweight describeKey(int accountId, int keyId) {
        long key = owners.findOwnedKey(accountId, keyId);
        return key == Table.NO_RECORD || KeyRecord.CREATOR_KEY_ID.get(key) == 0 || KeyRecord.IS_REVOKED.get(key) != 0
                ? reply.writeError(ResultCode.UNKNOWN_KEY)
                : reply.beginReply(new KeyReplyEncoder()).keyId(keyId).creatorKeyId(KeyRecord.CREATOR_KEY_ID.get(key));
    }

    MessageEncoderFlyweight describePublicKey(int keyId) {
        long key = state.sessions.findKey(keyId);
        if (key == Table.NO_RECORD
                || KeyRecord.IS_REVOKED.get(key) != 0
                || state.sessions.findPublicKey(key) == Table.NO_RECORD) {
            return reply.writeError(ResultCode.UNKNOWN_KEY);
        }
        byte[] exchangeId = state.readGenesis().getExchangeId().getBytes(StandardCharsets.UTF_8);
        return reply.beginReply(new PublicKeyReplyEncoder())
                .keyId(keyId)
                .accountId(KeyRecord.ACCOUNT_ID.get(key))
                .putPublicKey(readPublicKey(key), 0, Genesis.PUBLIC_KEY_LENGTH)
                .putExchangeId(exchangeId, 0, exchangeId.length);
    }

    /** Returns zeros for a key without a public key. */
    private byte[] readPublicKey(long key) {
        long record = state.sessions.findPublicKey(key);
        return record == Table.NO_RECORD ? new byte[Genesis.PUBLIC_KEY_LENGTH] : PublicKeyRecord.PUBLIC_KEY.get(record);
    }

    MessageEncoderFlyweight describeOwner(int sessionAccountId, OwnerQueryDecoder query) {
        int accountId = query.accountId() == 0 ? sessionAccountId : query.accountId();
        if (!state.accounts.hasAccount(accountId)) {
            return reply.writeError(ResultCode.UNKNOWN_ACCOUNT);
        }
        int ownerId = owners.getOwnerId(accountId);
        IntPredicate isVisible = rowAccountId -> accountId == ownerId || rowAccountId == accountId;
        OwnerReplyEncoder encoder =
                reply.beginReply(new OwnerReplyEncoder()).ownerId(ownerId).feeTier(state.feeTiers.getTier(accountId));
        writeTiers(encoder, state.feeTiers.listTiers());
        writeSubAccounts(
                encoder,
                owners.listSubAccounts(ownerId)
                        .filter(member -> isVisible.test(MemberRecord.ACCOUNT_ID.get(member)))
                        .toArray());
        writeKeys(
                encoder,
                owners.listCreatedKeys(ownerId)
                        .filter(key -> isVisible.test(KeyRecord.ACCOUNT_ID.get(key)))
                        .toArray());
        writeControls(
                encoder,
                owners.listControls(ownerId)
                        .limit(MAX_CONTROL_ROWS)
                        .filter(control -> RiskControlRecord.getLevel(control) == RiskLevel.OWNER
                                || isVisible.test(owners.getAccountId(
                                        RiskControlRecord.getLevel(control), RiskControlRecord.TARGET_ID.get(control))))
                        .toArray());
        return encoder;
    }

    private static void writeTiers(OwnerReplyEncoder encoder, long[] tiers) {
        OwnerReplyEncoder.FeeTiersEncoder rows = encoder.feeTiersCount(tiers.length);
        for (long tier : tiers) {
            rows.next()
                    .feeTier(FeeTierRecord.FEE_TIER.get(tier))
                    .makerFeePpm(FeeTierRecord.MAKER_FEE_PPM.get(tier))
                    .takerFeePpm(FeeTierRecord.TAKER_FEE_PPM.get(tier));
        }
    }

    private void writeSubAccounts(OwnerReplyEncoder encoder, long[] members) {
        OwnerReplyEncoder.SubAccountsEncoder rows = encoder.subAccountsCount(members.length);
        for (long member : members) {
            rows.next()
                    .accountId(MemberRecord.ACCOUNT_ID.get(member))
                    .putName(MemberRecord.NAME.get(member), 0)
                    .createTimeMs(MemberRecord.CREATE_TIME_MS.get(member))
                    .cash(state.accounts.getTotalCash(MemberRecord.ACCOUNT_ID.get(member)));
        }
    }

    private void writeKeys(OwnerReplyEncoder encoder, long[] keys) {
        OwnerReplyEncoder.KeysEncoder rows = encoder.keysCount(keys.length);
        for (long key : keys) {
            ScopesEncoder scopes = rows.next()
                    .keyId(KeyRecord.KEY_ID.get(key))
                    .accountId(KeyRecord.ACCOUNT_ID.get(key))
                    .creatorKeyId(KeyRecord.CREATOR_KEY_ID.get(key))
                    .putPublicKey(readPublicKey(key), 0, Genesis.PUBLIC_KEY_LENGTH)
                    .scopes();
            scopes.buffer().putByte(scopes.offset(), (byte) KeyRecord.SCOPES.get(key));
        }
    }

    private static void writeControls(OwnerReplyEncoder encoder, long[] controls) {
        OwnerReplyEncoder.ControlsEncoder rows = encoder.controlsCount(controls.length);
        for (long control : controls) {
            rows.next()
                    .level(RiskControlRecord.getLevel(control))
                    .targetId(RiskControlRecord.TARGET_ID.get(control))
                    .state(TradingState.get((short) RiskControlRecord.STATE.get(control)))
                    .maxOrderNotional(RiskControlRecord.MAX_ORDER_NOTIONAL.get(control))
                    .maxPositionNotional(RiskControlRecord.MAX_POSITION_NOTIONAL.get(control))
                    .preventsSelfTrades(Flag.get((short) RiskControlRecord.PREVENTS_SELF_TRADES.get(control)));
        }
    }
}
