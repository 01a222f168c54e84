package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.Layout;
import com.lucerna.exchange.engine.memory.RecordCodec;
import com.lucerna.exchange.protocol.sbe.CreateSubAccountDecoder;
import java.util.List;

/** An account that is or has a sub-account, or that has a fee tier, a risk control or a created key. It is never freed. */
public final class MemberRecord {
    public static final Layout LAYOUT = new Layout("member", 128);

    public static final Field.Int32 ACCOUNT_ID = LAYOUT.addInt32("accountId");
    /** An owner has its own id here. */
    public static final Field.Int32 OWNER_ID = LAYOUT.addInt32("ownerId");
    /** Derived: the index of the owner's record. */
    static final Field.Int32 OWNER = LAYOUT.addInt32("owner");
    /** Derived: the list that starts at an owner and has its sub-accounts, in an order on which no result may depend. */
    static final Field.Int32 NEXT = LAYOUT.addInt32("next");
    /** Derived: the index of a {@link RiskControlRecord}, like the next field. */
    static final Field.Int32 ACCOUNT_CONTROL = LAYOUT.addInt32("accountControl");

    // Only an owner has these.
    static final Field.Int32 OWNER_CONTROL = LAYOUT.addInt32("ownerControl");
    public static final Field.Int32 FEE_TIER = LAYOUT.addInt32("feeTier");
    /** Revoked keys count. */
    public static final Field.Int32 CREATED_KEY_COUNT = LAYOUT.addInt32("createdKeyCount");

    public static final Field.Int64 TRANSFER_COUNT = LAYOUT.addInt64("transferCount");

    /** The steady time from which the quota of created keys is full again. */
    public static final Field.Int64 KEY_QUOTA_TIME_MS = LAYOUT.addInt64("keyQuotaTimeMs");

    // Only a sub-account has these.
    public static final Field.Int64 CREATE_TIME_MS = LAYOUT.addInt64("createTimeMs");
    public static final Field.Bytes NAME = LAYOUT.addBytes("name", CreateSubAccountDecoder.nameLength());

    public static final RecordCodec CODEC = new RecordCodec(List.of(
                    ACCOUNT_ID,
                    OWNER_ID,
                    FEE_TIER,
                    CREATED_KEY_COUNT,
                    TRANSFER_COUNT,
                    CREATE_TIME_MS,
                    NAME,
                    KEY_QUOTA_TIME_MS))
            .introduceFields(RulesVersion.V6, KEY_QUOTA_TIME_MS);

    private MemberRecord() {}
}
