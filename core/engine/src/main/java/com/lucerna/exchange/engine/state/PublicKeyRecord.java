package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.Genesis;
import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.Layout;
import com.lucerna.exchange.engine.memory.RecordCodec;
import java.util.List;

/** The Ed25519 public key of an API key. It is never freed. */
public final class PublicKeyRecord {
    public static final Layout LAYOUT = new Layout("public key", 64);

    public static final Field.Int32 KEY_ID = LAYOUT.addInt32("keyId");

    // Only an owner key has these four, which describe its last executed request.
    public static final Field.Int32 LAST_SIGNATURE_PREFIX = LAYOUT.addInt32("lastSignaturePrefix");
    public static final Field.Int64 LAST_VALUE = LAYOUT.addInt64("lastValue");
    public static final Field.Uint48 LAST_NONCE = LAYOUT.addUint48("lastNonce");
    public static final Field.Uint8 LAST_CODE = LAYOUT.addUint8("lastCode");

    public static final Field.Bytes PUBLIC_KEY = LAYOUT.addBytes("publicKey", Genesis.PUBLIC_KEY_LENGTH);

    public static final RecordCodec CODEC =
            new RecordCodec(List.of(KEY_ID, PUBLIC_KEY, LAST_CODE, LAST_NONCE, LAST_SIGNATURE_PREFIX, LAST_VALUE));

    private PublicKeyRecord() {}
}
