package com.lucerna.exchange.engine.trading.account;

import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.protocol.Limits;

/**
 * Limits what the insurance fund pays in a day. Otherwise one person who holds both sides of a price gap could take all of
 * it. The reserve never exceeds the fund's cash, so a haircut raises the cover by its whole amount.
 */
public final class InsuranceReserve {
    private static final long DAY_MS = 86_400_000;
    private static final long FUND_PER_DAILY_COVER = 4;

    private InsuranceReserve() {}

    /** Must start each batch under rules version 3 outside a gain hold. Within a day the reserve only rises. */
    public static void updateReserve(ExchangeState state) {
        long day = state.getSteadyMs() / DAY_MS;
        long oldReserve =
                day == GlobalRecord.RESERVE_DAY.get(state.global) ? GlobalRecord.FUND_RESERVE.get(state.global) : 0;
        long freeCash = state.accounts.getCash(Limits.INSURANCE_ACCOUNT_ID) - GlobalRecord.DEFICIT.get(state.global);
        GlobalRecord.FUND_RESERVE.set(state.global, Math.max(oldReserve, freeCash - freeCash / FUND_PER_DAILY_COVER));
        GlobalRecord.RESERVE_DAY.set(state.global, day);
    }

    /** Returns what the fund may pay. */
    public static long getCover(ExchangeState state) {
        return state.accounts.getCash(Limits.INSURANCE_ACCOUNT_ID) - GlobalRecord.FUND_RESERVE.get(state.global);
    }

    /** Lowers the reserve by at most {@code maxAmount}, and returns by how much. */
    public static long releaseReserve(ExchangeState state, long maxAmount) {
        long amount = Math.min(maxAmount, GlobalRecord.FUND_RESERVE.get(state.global));
        GlobalRecord.FUND_RESERVE.add(state.global, -amount);
        return amount;
    }
}
