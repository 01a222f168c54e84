package com.lucerna.exchange.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.HexFormat;

/** Files that only their owner may read. A secret file holds {@code lucerna-secret-v1:} and hexadecimal digits. */
public final class SecretFiles {
    private static final String PREFIX = "lucerna-secret-v1:";

    private SecretFiles() {}

    /** Creates and syncs {@code file}, which must not exist: a key is never overwritten. */
    public static void createPrivateFile(Path file, String text) {
        DurableFiles.createFile(file, text, DurableFiles.Access.PRIVATE);
    }

    public static void writeSecret(Path file, byte[] secret) {
        createPrivateFile(file, formatSecret(secret));
    }

    static void replaceSecret(Path file, byte[] secret) {
        replacePrivateFile(file, formatSecret(secret));
    }

    /** Creates or replaces {@code file} atomically and durably. */
    public static void replacePrivateFile(Path file, String text) {
        DurableFiles.replaceFile(file, text, DurableFiles.Access.PRIVATE);
    }

    /** Replaces a certificate or another public file atomically and durably. */
    public static void replacePublicFile(Path file, String text) {
        DurableFiles.replaceFile(file, text, DurableFiles.Access.PUBLIC);
    }

    private static String formatSecret(byte[] secret) {
        return PREFIX + HexFormat.of().formatHex(secret) + "\n";
    }

    public static byte[] readSecret(Path file) {
        String text;
        try {
            text = Files.readString(file).strip();
        } catch (IOException exception) {
            throw new UserInputException("cannot read the key file " + file + ": " + exception, exception);
        }
        if (!text.matches(PREFIX + "([0-9a-f]{2}){32,64}")) {
            throw new UserInputException(file + " is not a key file: expected " + PREFIX + " and hexadecimal digits");
        }
        return HexFormat.of().parseHex(text.substring(PREFIX.length()));
    }

    /** Parses an elliptic-curve key in PKCS #8 and PEM encoding. */
    public static PrivateKey parsePrivateKey(String text) throws GeneralSecurityException {
        byte[] encodedKey = Base64.getMimeDecoder().decode(text.replaceAll("-----[A-Z ]+-----", ""));
        return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(encodedKey));
    }
}
