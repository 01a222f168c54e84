package com.lucerna.exchange.engine.snapshot;

import com.lucerna.exchange.engine.memory.Layout;
import com.lucerna.exchange.engine.memory.RecordCodec;
import com.lucerna.exchange.engine.state.AccountExtensionRecord;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.DriftOffsetRecord;
import com.lucerna.exchange.engine.state.FeeTierRecord;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.IdempotencyRecord;
import com.lucerna.exchange.engine.state.KeyRecord;
import com.lucerna.exchange.engine.state.MarginSettingRecord;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.MemberRecord;
import com.lucerna.exchange.engine.state.OrderExtensionRecord;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.PendingTrimRecord;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.PublicKeyRecord;
import com.lucerna.exchange.engine.state.QuoteGroupRecord;
import com.lucerna.exchange.engine.state.ResultRecord;
import com.lucerna.exchange.engine.state.RiskControlRecord;
import com.lucerna.exchange.engine.state.SessionRecord;
import com.lucerna.exchange.engine.state.StopSideRecord;
import java.util.List;
import java.util.Locale;

/** The tables of a snapshot, in encoding order. A chunk holds records of one section. */
enum Section {
    EXCHANGE(1, GlobalRecord.LAYOUT, GlobalRecord.CODEC),
    MARKET(2, MarketRecord.LAYOUT, MarketRecord.CODEC),
    ACCOUNT(3, AccountRecord.LAYOUT, AccountRecord.CODEC),
    MARGIN_SETTING(23, MarginSettingRecord.LAYOUT, MarginSettingRecord.CODEC),
    POSITION(4, PositionRecord.LAYOUT, PositionRecord.CODEC),
    KEY(5, KeyRecord.LAYOUT, KeyRecord.CODEC),
    SESSION(6, SessionRecord.LAYOUT, SessionRecord.CODEC),
    RESULT(7, ResultRecord.LAYOUT, ResultRecord.CODEC),
    QUOTE_GROUP(14, QuoteGroupRecord.LAYOUT, QuoteGroupRecord.CODEC),
    SPARED_STOPS(15, StopSideRecord.LAYOUT, StopSideRecord.CODEC),
    OPEN_ORDER(8, OrderRecord.LAYOUT, OrderRecord.OPEN_CODEC),
    CLOSED_ORDER(9, OrderRecord.LAYOUT, OrderRecord.CLOSED_CODEC),
    ORDER_CONDITION(10, OrderExtensionRecord.LAYOUT, OrderExtensionRecord.CODEC),
    IDEMPOTENCY(12, IdempotencyRecord.LAYOUT, IdempotencyRecord.CODEC),
    ACCOUNT_EXTENSION(13, AccountExtensionRecord.LAYOUT, AccountExtensionRecord.CODEC),
    FEE_TIER(20, FeeTierRecord.LAYOUT, FeeTierRecord.CODEC),
    MEMBER(21, MemberRecord.LAYOUT, MemberRecord.CODEC),
    RISK_CONTROL(22, RiskControlRecord.LAYOUT, RiskControlRecord.CODEC),
    PUBLIC_KEY(24, PublicKeyRecord.LAYOUT, PublicKeyRecord.CODEC),
    DRIFT_OFFSET(25, DriftOffsetRecord.LAYOUT, DriftOffsetRecord.CODEC),
    PENDING_TRIM(26, PendingTrimRecord.LAYOUT, PendingTrimRecord.CODEC),
    /** One chunk without records, which shows that none is missing at the end. */
    END(11, new Layout("end", 32), new RecordCodec(List.of()));

    /** The size of the largest record in memory. */
    static final int MAX_RECORD_BYTES = MarketRecord.LAYOUT.getRecordBytes();

    final int id;
    final int recordBytes;

    @SuppressWarnings("ImmutableEnumChecker") // A codec never changes its arrays.
    final RecordCodec codec;

    Section(int id, Layout layout, RecordCodec codec) {
        this.id = id;
        this.codec = codec;
        recordBytes = layout.getRecordBytes();
    }

    String getTableName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
