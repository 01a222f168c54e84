package com.lucerna.exchange.registry.journal;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.agrona.IoUtil;
import org.sqlite.SQLiteJDBCLoader;

/** Loads SQLite's native library. The driver deletes its extracted copy only at a clean exit, so each crash would leave one. */
final class SqliteLibrary {
    private static final String DIRECTORY_PROPERTY = "org.sqlite.tmpdir";

    private SqliteLibrary() {}

    static void loadLibrary() {
        Path directory = createDirectory();
        System.setProperty(DIRECTORY_PROPERTY, directory.toString());
        try {
            SQLiteJDBCLoader.initialize();
        } catch (Exception e) {
            throw new IllegalStateException("cannot load SQLite's library from directory=" + directory, e);
        } finally {
            IoUtil.delete(directory.toFile(), /* ignoreFailures= */ true);
        }
    }

    private static Path createDirectory() {
        Path parent = Path.of(System.getProperty(DIRECTORY_PROPERTY, System.getProperty("java.io.tmpdir")));
        try {
            return Files.createTempDirectory(parent, "sqlite");
        } catch (IOException e) {
            throw new UncheckedIOException("cannot create a directory in parent=" + parent, e);
        }
    }
}
