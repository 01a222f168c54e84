package com.lucerna.exchange.engine.snapshot;

import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.FeeTierRecord;
import com.lucerna.exchange.engine.state.MarginSettingRecord;
import com.lucerna.exchange.engine.state.MemberRecord;
import com.lucerna.exchange.engine.state.PublicKeyRecord;
import com.lucerna.exchange.engine.state.RiskControlRecord;
import com.lucerna.exchange.protocol.sbe.RiskLevel;

/** Loads the next record of the sections of margin settings, fee tiers, members, risk controls and public keys. */
final class OwnerLoader {
    private OwnerLoader() {}

    static void loadMarginSetting(ExchangeState state, ChunkBuffer buffer) {
        long source = buffer.decodeRecord();
        int accountId = MarginSettingRecord.ACCOUNT_ID.get(source);
        int marketId = MarginSettingRecord.MARKET_ID.get(source);
        int isolatedId = MarginSettingRecord.ISOLATED_ID.get(source);
        buffer.checkField(
                state.accounts.hasAccount(accountId) && !state.marginSettings.isFull(), "accountId", accountId);
        buffer.checkField(state.markets.findMarket(marketId) != null, "marketId", marketId);
        long setting = state.marginSettings.claimSetting(accountId, marketId);
        buffer.checkField(isolatedId == MarginSettingRecord.ISOLATED_ID.get(setting), "isolatedId", isolatedId);
        int deferral = MarginSettingRecord.RELEASE_DEFERRAL.get(source);
        buffer.checkField(deferral <= MarginSettingRecord.AWAITS_MARKET, "releaseDeferral", deferral);
        state.marginSettings.setReleaseDeferral(setting, deferral);
        state.marginSettings.setCollateralPriority(setting, MarginSettingRecord.COLLATERAL_PRIORITY.get(source));
        MarginSettingRecord.CODEC.copyFields(source, setting);
        state.marginSettings.addIsolatedCash(isolatedId, state.accounts.getCash(isolatedId));
    }

    static void loadFeeTier(ExchangeState state, ChunkBuffer buffer) {
        long source = buffer.decodeRecord();
        int feeTier = FeeTierRecord.FEE_TIER.get(source);
        buffer.checkField(feeTier >= 1 && feeTier <= FeeTierRecord.MAX_FEE_TIER, "feeTier", feeTier);
        FeeTierRecord.CODEC.copyFields(source, state.feeTiers.table.claimRecord(feeTier));
    }

    /** A sub-account can have a lower id than its owner, and then creates the owner's record. */
    static void loadMember(ExchangeState state, ChunkBuffer buffer) {
        long source = buffer.decodeRecord();
        int accountId = MemberRecord.ACCOUNT_ID.get(source);
        int ownerId = MemberRecord.OWNER_ID.get(source);
        int feeTier = MemberRecord.FEE_TIER.get(source);
        buffer.checkField(state.owners.ownsAccount(ownerId, ownerId), "ownerId", ownerId);
        buffer.checkField(
                accountId == ownerId || (state.accounts.hasAccount(accountId) && !state.owners.isMember(accountId)),
                "accountId",
                accountId);
        buffer.checkField(feeTier == 0 || state.feeTiers.hasTier(feeTier), "feeTier", feeTier);
        MemberRecord.CODEC.copyFields(
                source,
                accountId == ownerId
                        ? state.owners.claimMember(accountId)
                        : state.owners.addMember(accountId, ownerId));
    }

    static void loadControl(ExchangeState state, ChunkBuffer buffer) {
        long source = buffer.decodeRecord();
        int level = RiskControlRecord.LEVEL.get(source);
        int targetId = RiskControlRecord.TARGET_ID.get(source);
        buffer.checkField(level <= RiskLevel.KEY.value(), "level", level);
        buffer.checkField(
                level == RiskLevel.KEY.value()
                        ? state.sessions.findKey(targetId) != Table.NO_RECORD
                        : state.accounts.hasAccount(targetId),
                "targetId",
                targetId);
        RiskControlRecord.CODEC.copyFields(
                source, state.owners.claimControl(RiskControlRecord.getLevel(source), targetId));
    }

    static void loadPublicKey(ExchangeState state, ChunkBuffer buffer) {
        long source = buffer.decodeRecord();
        int keyId = PublicKeyRecord.KEY_ID.get(source);
        long key = state.sessions.findKey(keyId);
        buffer.checkField(
                key != Table.NO_RECORD && state.sessions.findPublicKey(key) == Table.NO_RECORD, "keyId", keyId);
        PublicKeyRecord.CODEC.copyFields(source, state.sessions.addPublicKey(key));
    }
}
