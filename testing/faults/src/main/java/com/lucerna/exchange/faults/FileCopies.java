package com.lucerna.exchange.faults;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Copies the files of a running server. */
final class FileCopies {
    private FileCopies() {}

    /** Bypasses the page cache, whose write-back would stall the log syncs of every operator on the disk. */
    static void copyDirectory(Path source, Path target) {
        try {
            Files.createDirectories(target);
            for (Path file : listFiles(source)) {
                Path copy = target.resolve(file.getFileName());
                try {
                    if (Files.isDirectory(file)) {
                        copyDirectory(file, copy);
                    } else {
                        ProcessFaults.runProgram(
                                "dd", "if=" + file, "of=" + copy, "bs=256K", "iflag=direct", "oflag=direct");
                    }
                } catch (UncheckedIOException exception) {
                    // The server prunes and renames files meanwhile.
                    if (Files.exists(file)) {
                        throw exception;
                    }
                }
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.sorted().toList();
        }
    }
}
