package com.lucerna.exchange.registry.journal;

import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;

/** Operations on a SQLite file together with the files that SQLite keeps beside it. */
public final class DatabaseFiles {
    private static final Set<SQLiteErrorCode> DAMAGE_CODES =
            EnumSet.of(SQLiteErrorCode.SQLITE_CORRUPT, SQLiteErrorCode.SQLITE_NOTADB, SQLiteErrorCode.SQLITE_ERROR);

    private static final List<String> FILE_SUFFIXES = List.of("", "-journal", "-wal", "-shm");

    private DatabaseFiles() {}

    /** Writes a consistent copy of {@code file}, which may be in use. {@code targetFile} appears only once it is verified. */
    public static void copyDatabase(Path file, Path targetFile) {
        Path partialFile = addSuffix(targetFile.toAbsolutePath(), ".partial");
        deleteDatabase(partialFile);
        try {
            try (Database source = openInStoredMode(file)) {
                if (SqliteJournal.isJournalVersion(source.queryLong("PRAGMA user_version"))) {
                    copyJournal(new SqliteJournal(source), partialFile);
                } else {
                    source.executeUpdate("VACUUM INTO ?", partialFile.toString());
                }
            }
            verifyCopy(partialFile);
            syncPath(partialFile);
            renameDatabase(partialFile, targetFile);
        } catch (RuntimeException e) {
            deleteDatabase(partialFile);
            throw new UserInputException("no backup was written of source=" + file + ": " + e.getMessage(), e);
        }
    }

    private static void copyJournal(SqliteJournal source, Path targetFile) {
        var config = new SQLiteConfig();
        config.setJournalMode(SQLiteConfig.JournalMode.MEMORY);
        config.setSynchronous(SQLiteConfig.SynchronousMode.OFF);
        try (var target = new Database(targetFile.toString(), config)) {
            SqliteJournal.createSchema(target, source.getExchangeId());
            source.copyEntries(new SqliteJournal(target)::importEntries);
        }
    }

    private static void verifyCopy(Path file) {
        try (Database copy = openInStoredMode(file)) {
            checkIntegrity(copy);
            long version = copy.queryLong("PRAGMA user_version");
            if (version == 1) {
                VersionOneDatabase.checkTotals(copy);
                return;
            }
            var journal = new SqliteJournal(copy);
            journal.verifyEntries();
            if (!SqliteJournal.isJournalVersion(version) || journal.getHead().entryCount() == 0) {
                throw new DamagedJournalException("it has schemaVersion=" + version + " entryCount="
                        + journal.getHead().entryCount());
            }
        }
    }

    private static void deleteDatabase(Path file) {

        try {
            for (String suffix : FILE_SUFFIXES) {
                Files.deleteIfExists(addSuffix(file, suffix));
            }
        } catch (IOException e) {
            throw new RegistryUnavailableException("cannot delete " + file, e);
        }
    }

    /** Opens {@code file} without changing its journal mode. */
    static Database openInStoredMode(Path file) {
        return new Database(file.toAbsolutePath().toString(), new SQLiteConfig());
    }

    static void checkIntegrity(Database database) {
        String result = database.findRow(row -> row.getString(1), "PRAGMA integrity_check(1)")
                .orElseThrow();
        if (!result.equals("ok")) {
            throw new DamagedJournalException(result);
        }
    }

    /** Returns whether {@code failure} is caused by a file's content, rather than by an I/O error or a full disk. */
    static boolean isDamage(RuntimeException failure) {
        return failure instanceof DamagedJournalException
                || failure instanceof IllegalArgumentException
                || (failure.getCause() instanceof SQLiteException cause
                        && DAMAGE_CODES.contains(SQLiteErrorCode.getErrorCode(cause.getErrorCode())));
    }

    static void createParentDirectory(Path file) {
        Path directory = Objects.requireNonNull(file.getParent());
        try {
            Files.createDirectories(directory);
        } catch (IOException e) {
            throw new RegistryUnavailableException("cannot create " + directory, e);
        }
        syncPath(directory.resolveSibling("."));
    }

    static Path addSuffix(Path file, String suffix) {
        return file.resolveSibling(file.getFileName() + suffix);
    }

    /** Renames {@code file} within its directory, and then its logs, which SQLite discards beside an empty database. */
    static void renameDatabase(Path file, Path targetFile) {
        for (String suffix : FILE_SUFFIXES) {
            try {
                Files.move(addSuffix(file, suffix), addSuffix(targetFile, suffix), StandardCopyOption.ATOMIC_MOVE);
            } catch (NoSuchFileException _) {
                // Each journal mode uses only some of these files.
            } catch (IOException e) {
                throw new RegistryUnavailableException("cannot rename " + file, e);
            }
        }
        syncPath(targetFile.toAbsolutePath().resolveSibling("."));
    }

    /** Renames {@code file} to the first unused {@code FILE.LABEL-N}, and returns that path. */
    static Path archiveDatabase(Path file, String label) {
        Path targetFile = IntStream.iterate(1, number -> number + 1)
                .mapToObj(number -> addSuffix(file, "." + label + "-" + number))
                .filter(Files::notExists)
                .findFirst()
                .orElseThrow();
        renameDatabase(file, targetFile);
        return targetFile;
    }

    private static void syncPath(Path path) {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        } catch (IOException e) {
            throw new RegistryUnavailableException("cannot sync " + path, e);
        }
    }
}
