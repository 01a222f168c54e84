package com.lucerna.exchange.checkpoint;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.PublicKey;
import java.security.Security;
import java.security.Signature;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.Arrays;
import java.util.HexFormat;

/** Converts raw Ed25519 keys for the Corretto provider, or for the JDK's where Corretto's native code does not load. */
final class Ed25519Provider {
    static final String ALGORITHM = "Ed25519";
    // DER headers from RFC 8410; the 32 raw bytes follow.
    private static final byte[] PUBLIC_KEY_HEADER = HexFormat.of().parseHex("302a300506032b6570032100");
    private static final byte[] PRIVATE_KEY_HEADER = HexFormat.of().parseHex("302e020100300506032b657004220420");
    private static final Provider PROVIDER = selectProvider();

    private Ed25519Provider() {}

    private static Provider selectProvider() {
        Throwable loadingError = AmazonCorrettoCryptoProvider.INSTANCE.getLoadingError();
        if (loadingError == null) {
            return AmazonCorrettoCryptoProvider.INSTANCE;
        }
        System.getLogger(Ed25519Provider.class.getName())
                .log(
                        System.Logger.Level.WARNING,
                        "Ed25519 uses the slower provider=SunEC, because Corretto did not load: " + loadingError);
        return Security.getProvider("SunEC");
    }

    static Signature createSignature() throws GeneralSecurityException {
        return Signature.getInstance(ALGORITHM, PROVIDER);
    }

    static PublicKey decodePublicKey(byte[] rawKey) throws GeneralSecurityException {
        return KeyFactory.getInstance(ALGORITHM)
                .generatePublic(new X509EncodedKeySpec(prependHeader(PUBLIC_KEY_HEADER, rawKey)));
    }

    static PrivateKey decodePrivateKey(byte[] seed) throws GeneralSecurityException {
        return KeyFactory.getInstance(ALGORITHM).generatePrivate(new PKCS8EncodedKeySpec(encodePrivateKey(seed)));
    }

    static byte[] encodePrivateKey(byte[] seed) {
        return prependHeader(PRIVATE_KEY_HEADER, seed);
    }

    static byte[] encodePublicKey(PublicKey key) {
        byte[] encoded = key.getEncoded();
        return Arrays.copyOfRange(encoded, PUBLIC_KEY_HEADER.length, encoded.length);
    }

    private static byte[] prependHeader(byte[] header, byte[] rawKey) {
        byte[] encoded = Arrays.copyOf(header, header.length + rawKey.length);
        System.arraycopy(rawKey, 0, encoded, header.length, rawKey.length);
        return encoded;
    }
}
