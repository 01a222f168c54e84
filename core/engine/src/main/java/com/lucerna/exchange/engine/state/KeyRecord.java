package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.Layout;
import com.lucerna.exchange.engine.memory.RecordCodec;
import java.util.List;

/** An API key. It holds no secret. */
public final class KeyRecord {
    public static final Layout LAYOUT = new Layout("key", 64);

    /** 0 if the key was never issued. */
    public static final Field.Int32 KEY_ID = LAYOUT.addInt32("keyId");

    public static final Field.Int32 ACCOUNT_ID = LAYOUT.addInt32("accountId");
    public static final Field.Uint8 SCOPES = LAYOUT.addUint8("scopes");
    public static final Field.Uint8 IS_REVOKED = LAYOUT.addUint8("isRevoked");
    /** Derived. */
    public static final Field.Uint16 SESSION_COUNT = LAYOUT.addUint16("sessionCount");
    /** Derived: the key's session with the lowest id. */
    static final Field.Int32 FIRST_SESSION = LAYOUT.addInt32("firstSession");

    /** The listen keys of all earlier generations have ended. */
    public static final Field.Int32 LISTEN_KEY_GENERATION = LAYOUT.addInt32("listenKeyGeneration");

    /** The steady time at which that generation expires, or 0 if it has not been issued. */
    public static final Field.Int64 LISTEN_KEY_EXPIRY_MS = LAYOUT.addInt64("listenKeyExpiryMs");

    /** The owner's key that created this one, or 0 if the administrator issued it. */
    public static final Field.Int32 CREATOR_KEY_ID = LAYOUT.addInt32("creatorKeyId");
    /** Derived: the index of the {@link RiskControlRecord}, if there is one. */
    static final Field.Int32 CONTROL = LAYOUT.addInt32("control");

    /** Derived: the index of the {@link PublicKeyRecord}, if there is one. */
    static final Field.Int32 PUBLIC_KEY = LAYOUT.addInt32("publicKey");

    public static final RecordCodec CODEC = new RecordCodec(List.of(
                    KEY_ID,
                    ACCOUNT_ID,
                    SCOPES,
                    IS_REVOKED,
                    LISTEN_KEY_GENERATION,
                    LISTEN_KEY_EXPIRY_MS,
                    CREATOR_KEY_ID))
            .introduceFields(RulesVersion.V5, LISTEN_KEY_GENERATION, LISTEN_KEY_EXPIRY_MS, CREATOR_KEY_ID);

    // The bits of the wire type Scopes.
    public static final int READ_SCOPE = 1;
    public static final int TRADE_SCOPE = 1 << 1;
    public static final int WITHDRAW_SCOPE = 1 << 2;
    public static final int ORACLE_SCOPE = 1 << 3;
    public static final int ADMIN_SCOPE = 1 << 4;
    public static final int RISK_SCOPE = 1 << 5;
    public static final int MANAGE_SCOPE = 1 << 6;

    private KeyRecord() {}
}
