package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.Layout;
import com.lucerna.exchange.engine.memory.RecordCodec;
import java.util.List;

/** The fields that few accounts need. The record is created on first use, and is never freed. */
public final class AccountExtensionRecord {
    public static final Layout LAYOUT = new Layout("account extension", 64);

    public static final Field.Int32 ACCOUNT_ID = LAYOUT.addInt32("accountId");
    /** Derived: the index of the {@link MemberRecord}, if there is one. */
    static final Field.Int32 MEMBER = LAYOUT.addInt32("member");
    /** The gain hold for which {@link #GAIN_OFFSET} is valid. */
    public static final Field.Int64 HOLD_NUMBER = LAYOUT.addInt64("holdNumber");
    /** What the account's fills and payments add to the drift of its present positions. */
    public static final Field.Int64 GAIN_OFFSET = LAYOUT.addInt64("gainOffset");
    /** The unpaid deficit that has been charged to markets. */
    public static final Field.Int64 INSURANCE_CLAIM = LAYOUT.addInt64("insuranceClaim");

    /** Derived: the cash of the account's isolated accounts. */
    static final Field.Int64 ISOLATED_CASH = LAYOUT.addInt64("isolatedCash");

    /** Derived: the index of a {@link MarginSettingRecord}, if there is one. */
    static final Field.Int32 FIRST_MARGIN_SETTING = LAYOUT.addInt32("firstMarginSetting");

    /** What the claim has drawn from {@link #CLAIM_MARKET_ID}, less its refunds and payments. It saturates. */
    public static final Field.Uint48 CLAIM_DRAW = LAYOUT.addUint48("claimDraw");

    /** The market that was charged most for a claim that rose beside a stale position, or 0. It is 0 without a claim. */
    public static final Field.Uint16 CLAIM_MARKET_ID = LAYOUT.addUint16("claimMarketId");

    /** The steady time of the claim's first rise, and later of the first draw in {@link #CLAIM_DRAW}. It saturates. */
    public static final Field.Int32 CLAIM_DRAW_TIME_MINUTES = LAYOUT.addInt32("claimDrawTimeMinutes");

    /** The state format has the gain offset among the positions. */
    public static final RecordCodec CODEC = new RecordCodec(
                    List.of(ACCOUNT_ID, INSURANCE_CLAIM, CLAIM_MARKET_ID, CLAIM_DRAW, CLAIM_DRAW_TIME_MINUTES))
            .introduceFields(RulesVersion.V6, CLAIM_MARKET_ID, CLAIM_DRAW, CLAIM_DRAW_TIME_MINUTES);

    private AccountExtensionRecord() {}

    /** Sets the claim market, which has no draw of the claim yet. A {@code marketId} of 0 also clears the time. */
    public static void resetClaimMarket(long extension, int marketId) {
        CLAIM_MARKET_ID.set(extension, marketId);
        CLAIM_DRAW.set(extension, 0);
        if (marketId == 0) {
            CLAIM_DRAW_TIME_MINUTES.set(extension, 0);
        }
    }

    /** It is false before rules version 5. */
    public static boolean hasEncodedState(long extension) {
        return INSURANCE_CLAIM.get(extension) != 0;
    }
}
