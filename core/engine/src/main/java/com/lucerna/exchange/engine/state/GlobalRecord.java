package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.Genesis;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.Layout;
import com.lucerna.exchange.engine.memory.RecordCodec;
import java.util.List;

/** The one record of exchange-wide values. It is made writable at the start of each batch. */
public final class GlobalRecord {
    public static final Layout LAYOUT = new Layout("exchange", 1024);

    public static final Field.Int64 POSITION = LAYOUT.addInt64("position");
    public static final Field.Int64 TIME_MS = LAYOUT.addInt64("timeMs");
    public static final Field.Int64 LAST_ORDER_ID = LAYOUT.addInt64("lastOrderId");
    public static final Field.Int64 FILL_COUNT = LAYOUT.addInt64("fillCount");
    public static final Field.Int32 SCAN_PHASE = LAYOUT.addInt32("scanPhase");
    public static final Field.Int32 SCAN_CURSOR = LAYOUT.addInt32("scanCursor");
    public static final Field.Uint8 IS_SCAN_REQUESTED = LAYOUT.addUint8("isScanRequested");
    public static final Field.Uint8 ARE_WITHDRAWALS_PAUSED = LAYOUT.addUint8("areWithdrawalsPaused");
    /** Identifies the present content of the deleveraging queues; it starts at 1. */
    public static final Field.Int64 RANKING_NUMBER = LAYOUT.addInt64("rankingNumber");

    public static final Field.Int64 LIQUIDATION_COUNT = LAYOUT.addInt64("liquidationCount");
    public static final Field.Int64 BANKRUPTCY_COUNT = LAYOUT.addInt64("bankruptcyCount");
    public static final Field.Int64 DELEVERAGE_COUNT = LAYOUT.addInt64("deleverageCount");
    public static final Field.Int64 DEPOSIT_CURSOR = LAYOUT.addInt64("depositCursor");
    public static final Field.Int64 DEPOSITED_TOTAL = LAYOUT.addInt64("depositedTotal");
    public static final Field.Int64 WITHDRAWN_TOTAL = LAYOUT.addInt64("withdrawnTotal");
    public static final Field.Int64 ADMIN_SEQUENCE = LAYOUT.addInt64("adminSequence");
    public static final Field.Int64 DISCONNECT_GRACE_MS = LAYOUT.addInt64("disconnectGraceMs");
    public static final Field.Int64 EPOCH_ANCHOR_TIME_MS = LAYOUT.addInt64("epochAnchorTimeMs");
    public static final Field.Int64 EPOCH_LENGTH_MS = LAYOUT.addInt64("epochLengthMs");
    public static final Field.Int64 GENESIS_EPOCH_LENGTH_MS = LAYOUT.addInt64("genesisEpochLengthMs");
    public static final Field.Bytes ADMIN_PUBLIC_KEY = LAYOUT.addBytes("adminPublicKey", Genesis.PUBLIC_KEY_LENGTH);
    public static final Field.Bytes EXCHANGE_ID = LAYOUT.addBytes("exchangeId", Genesis.MAX_EXCHANGE_ID_LENGTH);

    /** Log time less {@link RuleClocks#getServiceMs service time}. */
    static final Field.Int64 OUTAGE_MS = LAYOUT.addInt64("outageMs");

    /** The id of the first order placed under rules version 3, or 0 before the first batch under it. */
    static final Field.Int64 FIRST_TRACKED_ORDER_ID = LAYOUT.addInt64("firstTrackedOrderId");

    /** The market whose trigger fired last. */
    public static final Field.Int32 TRIGGER_CURSOR = LAYOUT.addInt32("triggerCursor");
    /** 0 outside a gain hold, 1 if the present scan can end the hold, and 2 if only a later scan can. */
    public static final Field.Int32 HOLD_STAGE = LAYOUT.addInt32("holdStage");

    public static final Field.Int64 HOLD_NUMBER = LAYOUT.addInt64("holdNumber");
    /** The sum of the negative equities that the present scanning phase has found. */
    public static final Field.Int64 SCAN_DEFICIT = LAYOUT.addInt64("scanDeficit");
    /** That sum at the end of the last scanning phase. */
    public static final Field.Int64 DEFICIT = LAYOUT.addInt64("deficit");
    /** The gains that the present haircut has measured and not visited yet. */
    public static final Field.Int64 GAIN_TOTAL = LAYOUT.addInt64("gainTotal");

    /** The steady time at which the grace period after an outage ends, or 0 outside one. */
    public static final Field.Int64 GRACE_END_TIME_MS = LAYOUT.addInt64("graceEndTimeMs");

    // The offsets of the RuleClocks from log time.
    static final Field.Int64 EARLIEST_OFFSET_MS = LAYOUT.addInt64("earliestOffsetMs");
    static final Field.Int64 LATEST_OFFSET_MS = LAYOUT.addInt64("latestOffsetMs");
    static final Field.Int64 STEADY_OFFSET_MS = LAYOUT.addInt64("steadyOffsetMs");

    /** The steady time of the last login or request, or of the first batch under rules version 4. */
    static final Field.Int64 LAST_CLIENT_INPUT_TIME_MS = LAYOUT.addInt64("lastClientInputTimeMs");
    /** Whether the loss of a shard has left no session connected since then. */
    static final Field.Uint8 ARE_GATEWAYS_LOST = LAYOUT.addUint8("areGatewaysLost");
    /** The size of the {@link LegacyClockStep}, or 0. */
    static final Field.Int64 STEP_MS = LAYOUT.addInt64("stepMs");
    /** The last order id before that step. */
    static final Field.Int64 STEP_ORDER_ID = LAYOUT.addInt64("stepOrderId");
    /** The market whose voided or invalidated order a slice removed last, or 0 if the slice left none. */
    public static final Field.Int32 REMOVAL_CURSOR = LAYOUT.addInt32("removalCursor");
    /** The last steady time at which clients could send requests, as far as the log shows. */
    static final Field.Int64 SERVED_TIME_MS = LAYOUT.addInt64("servedTimeMs");
    /** Counts the price reports and administration commands. Each starts a round of retries of the deferred triggers. */
    public static final Field.Int64 RETRY_ROUND = LAYOUT.addInt64("retryRound");

    /** The share of the insurance fund that one market may draw in a window. 0 selects the default. */
    public static final Field.Int64 INSURANCE_CAP_PPM = LAYOUT.addInt64("insuranceCapPpm");
    /** The length of that window. 0 selects the default. */
    public static final Field.Int64 INSURANCE_WINDOW_MS = LAYOUT.addInt64("insuranceWindowMs");
    /** The part of the fund's cash that draws and haircuts have reserved for unpaid deficits. */
    public static final Field.Int64 INSURANCE_RESERVE = LAYOUT.addInt64("insuranceReserve");
    /** The sum of all accounts' insurance claims. */
    public static final Field.Int64 INSURANCE_CLAIM_TOTAL = LAYOUT.addInt64("insuranceClaimTotal");
    /** The steady time from which the first bucket of the {@link InsuranceDraws} counts, or 0. */
    static final Field.Int64 INSURANCE_WINDOW_START_MS = LAYOUT.addInt64("insuranceWindowStartMs");
    /** What all markets have drawn in that bucket. */
    static final Field.Int64 INSURANCE_DRAWN_TOTAL = LAYOUT.addInt64("insuranceDrawnTotal");

    /** {@link RuleClocks#getRequestMs Request time} less steady time. */
    static final Field.Int64 REQUEST_OFFSET_MS = LAYOUT.addInt64("requestOffsetMs");

    /** The highest of the {@link ScanLevels} that the last scanning phase to begin visits. */
    public static final Field.Uint8 SCAN_LEVEL = LAYOUT.addUint8("scanLevel");

    /** The same for the next scanning phase. */
    public static final Field.Uint8 REQUESTED_SCAN_LEVEL = LAYOUT.addUint8("requestedScanLevel");

    /** Whether an order with stop flags or a callback has ever been accepted. Earlier rules cannot hold one. */
    public static final Field.Uint8 HAS_STOP_TERMS = LAYOUT.addUint8("hasStopTerms");

    /** The holder whose deferred stop was retried last. */
    public static final Field.Int32 RETRY_CURSOR = LAYOUT.addInt32("retryCursor");

    /** Which gains the present haircut takes. 0 is the first choice. */
    public static final Field.Uint8 HAIRCUT_SOURCE = LAYOUT.addUint8("haircutSource");

    /** The payable gains from trade prices that the present haircut has measured with the gap's gains. */
    public static final Field.Int64 TRADE_GAIN_TOTAL = LAYOUT.addInt64("tradeGainTotal");
    /** The part of the gap's gains that their holders have lost by trade prices. */
    public static final Field.Int64 PASSED_GAIN_TOTAL = LAYOUT.addInt64("passedGainTotal");

    // By bucket of the InsuranceDraws.
    static final List<Field.Int64> INSURANCE_DRAW_TIMES_MS =
            InsuranceDraws.addBucketFields(LAYOUT, INSURANCE_WINDOW_START_MS, "timeMs");
    static final List<Field.Int64> INSURANCE_DRAWN_TOTALS =
            InsuranceDraws.addBucketFields(LAYOUT, INSURANCE_DRAWN_TOTAL, "drawnTotal");

    /** The account id at which the funding sweep continues, or 0 between sweeps. */
    public static final Field.Int32 FUNDING_CURSOR = LAYOUT.addInt32("fundingCursor");

    public static final RecordCodec CODEC = new RecordCodec(LAYOUT.getFields())
            .introduceFields(RulesVersion.V7, FUNDING_CURSOR)
            .introduceFields(
                    RulesVersion.V6, INSURANCE_DRAW_TIMES_MS.stream().skip(1).toArray(Field[]::new))
            .introduceFields(
                    RulesVersion.V6, INSURANCE_DRAWN_TOTALS.stream().skip(1).toArray(Field[]::new))
            .introduceFields(RulesVersion.V6, RETRY_CURSOR, HAIRCUT_SOURCE, TRADE_GAIN_TOTAL, PASSED_GAIN_TOTAL)
            .introduceFields(RulesVersion.V5, HAS_STOP_TERMS, REQUEST_OFFSET_MS, SCAN_LEVEL, REQUESTED_SCAN_LEVEL)
            .introduceFields(
                    RulesVersion.V5,
                    INSURANCE_CAP_PPM,
                    INSURANCE_WINDOW_MS,
                    INSURANCE_RESERVE,
                    INSURANCE_CLAIM_TOTAL,
                    INSURANCE_WINDOW_START_MS,
                    INSURANCE_DRAWN_TOTAL)
            .introduceFields(
                    RulesVersion.V4,
                    LAST_CLIENT_INPUT_TIME_MS,
                    ARE_GATEWAYS_LOST,
                    STEP_MS,
                    STEP_ORDER_ID,
                    REMOVAL_CURSOR,
                    SERVED_TIME_MS,
                    RETRY_ROUND)
            .introduceFields(
                    RulesVersion.V3,
                    OUTAGE_MS,
                    FIRST_TRACKED_ORDER_ID,
                    TRIGGER_CURSOR,
                    HOLD_STAGE,
                    HOLD_NUMBER,
                    SCAN_DEFICIT,
                    DEFICIT,
                    GAIN_TOTAL,
                    GRACE_END_TIME_MS,
                    EARLIEST_OFFSET_MS,
                    LATEST_OFFSET_MS,
                    STEADY_OFFSET_MS);

    private GlobalRecord() {}
}
