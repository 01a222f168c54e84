package com.lucerna.exchange.launcher.provision;

import com.lucerna.exchange.config.UserInputException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.hpke.HPKE;

/** Encrypts a file's text to one server with HPKE (RFC 9180). The server's key pair derives from its TLS key. */
final class SealedSecrets {
    private static final byte[] CONTEXT = "lucerna.bundle.v1".getBytes(StandardCharsets.UTF_8);
    private static final HexFormat HEX = HexFormat.of();

    private SealedSecrets() {}

    static String deriveEncryptionKey(String tlsPrivateKey) {
        return HEX.formatHex(
                createCipher().serializePublicKey(deriveKeyPair(tlsPrivateKey).getPublic()));
    }

    /** Returns the encapsulated key and the ciphertext in hexadecimal, separated by a colon. */
    static String encryptFile(String encryptionKey, String fileName, String text) {
        HPKE cipher = createCipher();
        try {
            byte[][] ciphertextAndKey = cipher.seal(
                    cipher.deserializePublicKey(HEX.parseHex(encryptionKey)),
                    CONTEXT,
                    fileName.getBytes(StandardCharsets.UTF_8),
                    text.getBytes(StandardCharsets.UTF_8),
                    null,
                    null,
                    null);
            return HEX.formatHex(ciphertextAndKey[1]) + ":" + HEX.formatHex(ciphertextAndKey[0]);
        } catch (InvalidCipherTextException | IllegalStateException e) {
            throw new UserInputException("cannot encrypt to encryption_key=" + encryptionKey, e);
        }
    }

    static String decryptFile(String tlsPrivateKey, String fileName, String sealedText) {
        List<String> parts = List.of(sealedText.split(":", 2));
        try {
            return new String(
                    createCipher()
                            .open(
                                    HEX.parseHex(parts.getFirst()),
                                    deriveKeyPair(tlsPrivateKey),
                                    CONTEXT,
                                    fileName.getBytes(StandardCharsets.UTF_8),
                                    HEX.parseHex(parts.getLast()),
                                    null,
                                    null,
                                    null),
                    StandardCharsets.UTF_8);
        } catch (InvalidCipherTextException | IllegalArgumentException | IllegalStateException e) {
            throw new UserInputException("cannot decrypt the bundle's file=" + fileName + " with this host's key", e);
        }
    }

    private static AsymmetricCipherKeyPair deriveKeyPair(String tlsPrivateKey) {
        return createCipher().deriveKeyPair(tlsPrivateKey.getBytes(StandardCharsets.UTF_8));
    }

    private static HPKE createCipher() {
        return new HPKE(HPKE.mode_base, HPKE.kem_X25519_SHA256, HPKE.kdf_HKDF_SHA256, HPKE.aead_AES_GCM256);
    }
}
