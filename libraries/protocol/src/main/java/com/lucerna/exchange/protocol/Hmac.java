package com.lucerna.exchange.protocol;

import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** HMAC-SHA256 under one key. Reusing it saves the key's set-up. Not thread-safe. */
public final class Hmac {
    private static final String ALGORITHM = "HmacSHA256";

    private final Mac mac;

    public Hmac(byte[] key) {
        try {
            mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(key, ALGORITHM));
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("cannot initialize algorithm=" + ALGORITHM, exception);
        }
    }

    /** Returns the tag of the concatenated {@code parts}. */
    public byte[] computeTag(byte[]... parts) {
        for (byte[] part : parts) {
            mac.update(part);
        }
        return mac.doFinal();
    }
}
