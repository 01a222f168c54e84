package com.lucerna.exchange.config;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;

/** Files that only their owner may read. A secret file holds {@code lucerna-secret-v1:} and hexadecimal digits. */
public final class SecretFiles {
    private static final String PREFIX = "lucerna-secret-v1:";
    private static final String OWNER_PERMISSIONS = "rw-------";

    private SecretFiles() {}

    /** Creates and syncs {@code file}, which must not exist: a key is never overwritten. */
    public static void createPrivateFile(Path file, String text) {
        try {
            Files.createDirectories(file.toAbsolutePath().getParent());
            Files.createFile(
                    file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(OWNER_PERMISSIONS)));
            Files.writeString(file, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot create " + file, exception);
        }
    }

    public static void writeSecret(Path file, byte[] secret) {
        createPrivateFile(file, formatSecret(secret));
    }

    static void replaceSecret(Path file, byte[] secret) {
        replacePrivateFile(file, formatSecret(secret));
    }

    /** Creates or replaces {@code file} atomically and durably. */
    public static void replacePrivateFile(Path file, String text) {
        replaceFile(file, text, OWNER_PERMISSIONS);
    }

    /** Replaces a certificate or another public file atomically and durably. */
    public static void replacePublicFile(Path file, String text) {
        replaceFile(file, text, "rw-r--r--");
    }

    private static void replaceFile(Path file, String text, String permissions) {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".new");
        try {
            Files.deleteIfExists(temporaryFile);
            createPrivateFile(temporaryFile, text);
            Files.setPosixFilePermissions(temporaryFile, PosixFilePermissions.fromString(permissions));
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
            syncParentDirectory(file);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot replace " + file, exception);
        }
    }

    private static String formatSecret(byte[] secret) {
        return PREFIX + HexFormat.of().formatHex(secret) + "\n";
    }

    static void deleteSecret(Path file) {
        try {
            Files.deleteIfExists(file);
            syncParentDirectory(file);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot delete " + file, exception);
        }
    }

    private static void syncParentDirectory(Path file) throws IOException {
        try (FileChannel directory = FileChannel.open(file.toAbsolutePath().getParent())) {
            directory.force(true);
        }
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
}
