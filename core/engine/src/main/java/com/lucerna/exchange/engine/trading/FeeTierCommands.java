package com.lucerna.exchange.engine.trading;

import static com.lucerna.exchange.engine.trading.market.InvalidParameterException.checkField;
import static com.lucerna.exchange.engine.trading.market.InvalidParameterException.checkRange;

import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.FeeTierRecord;
import com.lucerna.exchange.engine.state.MemberRecord;
import com.lucerna.exchange.protocol.FeeRates;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.AssignFeeTierDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.SetFeeTierDecoder;

/** Defines and assigns fee tiers. No tier's rebate ever exceeds a tier's taker rate, which {@link FeeRates} relies on. */
final class FeeTierCommands {
    private FeeTierCommands() {}

    static ResultCode setTier(ExchangeState state, SetFeeTierDecoder command) {
        checkRange(SetFeeTierDecoder.feeTierId(), command.feeTier(), 1, FeeTierRecord.MAX_FEE_TIER);
        int minMakerPpm = -command.takerFeePpm();
        int minTakerPpm = 0;
        for (long other : state.feeTiers.listTiers()) {
            if (FeeTierRecord.FEE_TIER.get(other) != command.feeTier()) {
                minMakerPpm = Math.max(minMakerPpm, -FeeTierRecord.TAKER_FEE_PPM.get(other));
                minTakerPpm = Math.max(minTakerPpm, -FeeTierRecord.MAKER_FEE_PPM.get(other));
            }
        }
        checkRange(SetFeeTierDecoder.takerFeePpmId(), command.takerFeePpm(), minTakerPpm, FeeRates.MAX_FEE_PPM);
        checkRange(SetFeeTierDecoder.makerFeePpmId(), command.makerFeePpm(), minMakerPpm, FeeRates.MAX_FEE_PPM);
        long tier = state.feeTiers.table.claimRecord(command.feeTier());
        FeeTierRecord.FEE_TIER.set(tier, command.feeTier());
        FeeTierRecord.MAKER_FEE_PPM.set(tier, command.makerFeePpm());
        FeeTierRecord.TAKER_FEE_PPM.set(tier, command.takerFeePpm());
        return ResultCode.OK;
    }

    static ResultCode assignTier(ExchangeState state, AssignFeeTierDecoder command) {
        if (!state.accounts.hasAccount(command.accountId())) {
            return ResultCode.UNKNOWN_ACCOUNT;
        }
        checkField(
                AssignFeeTierDecoder.accountIdId(),
                command.accountId() > Limits.FEE_ACCOUNT_ID && !state.owners.isSubAccount(command.accountId()));
        checkField(
                AssignFeeTierDecoder.feeTierId(), command.feeTier() == 0 || state.feeTiers.hasTier(command.feeTier()));
        if (command.feeTier() != state.feeTiers.getTier(command.accountId())) {
            MemberRecord.FEE_TIER.set(state.owners.claimMember(command.accountId()), command.feeTier());
        }
        return ResultCode.OK;
    }
}
