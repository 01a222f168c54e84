package com.lucerna.exchange.config;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;

/**
 * Atomic and durable changes of small files. After a crash or a power loss a file has its whole old or its whole new
 * content, and the new one once the call has returned. Missing parent directories are created. A file that root writes keeps
 * its owner, or gets that of its directory.
 */
public final class DurableFiles {
    /** Who may read a file. Only its owner may write it. */
    public enum Access {
        PRIVATE("rw-------"),
        PUBLIC("rw-r--r--");

        private final String permissions;

        Access(String permissions) {
            this.permissions = permissions;
        }
    }

    private interface Publisher {
        void publishFile(Path temporaryFile) throws IOException;
    }

    private static final DiskWriteHook WRITE_HOOK = DiskWriteHook.loadProvider();

    private DurableFiles() {}

    /** Creates {@code file}, and fails if it exists. Of concurrent calls exactly one succeeds. */
    public static void createFile(Path file, String text, Access access) {
        try {
            // Unlike rename(2), link(2) refuses an existing target.
            writeFile(file, text, access, temporaryFile -> Files.createLink(file, temporaryFile));
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot create " + file, exception);
        }
    }

    /** Creates or replaces {@code file}. If it is a symbolic link, the link's target is replaced. */
    public static void replaceFile(Path file, String text, Access access) {
        try {
            Path target = Files.exists(file) ? file.toRealPath() : file;
            writeFile(
                    target,
                    text,
                    access,
                    temporaryFile -> Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE));
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot write " + file, exception);
        }
    }

    /** Returns the ASCII text of {@code file}, or nothing if it is absent. Damage never throws, so the caller must check the format. */
    public static Optional<String> readStateText(Path file) {
        try {
            return Optional.of(Files.readString(file, StandardCharsets.ISO_8859_1));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read " + file, exception);
        }
    }

    /** Returns the position in {@code file}, or nothing if it is absent. A damaged file gives the first position, 1. */
    public static Optional<Long> readPosition(Path file) {
        return readStateText(file).map(text -> text.matches("[0-9]{1,18}") ? Long.parseLong(text) : 1);
    }

    /** Deletes {@code file} if it exists. */
    public static void deleteFile(Path file) {
        WRITE_HOOK.prepareFileChange(file);
        try {
            Files.deleteIfExists(file);
            syncDirectory(getParent(file));
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot delete " + file, exception);
        }
    }

    private static void writeFile(Path file, String text, Access access, Publisher publisher) throws IOException {
        WRITE_HOOK.prepareFileChange(file);
        Path directory = getParent(file);
        createDirectories(directory);
        Path temporaryFile = Files.createTempFile(directory, "." + file.getFileName(), ".tmp");
        try {
            Files.setPosixFilePermissions(temporaryFile, PosixFilePermissions.fromString(access.permissions));
            Files.writeString(temporaryFile, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
            if (Files.exists(file)) {
                FileOwners.copyOwner(file, temporaryFile);
            } else {
                FileOwners.inheritOwner(temporaryFile);
            }
            publisher.publishFile(temporaryFile);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
        syncDirectory(directory);
    }

    private static void createDirectories(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            createDirectories(getParent(directory));
            Files.createDirectories(directory);
            FileOwners.inheritOwner(directory);
            syncDirectory(getParent(directory));
        }
    }

    /** Makes the creations, renames and deletions in {@code directory} durable. */
    public static void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }

    public static void syncFile(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.force(true);
        }
    }

    private static Path getParent(Path path) {
        return requireNonNull(path.toAbsolutePath().getParent());
    }
}
