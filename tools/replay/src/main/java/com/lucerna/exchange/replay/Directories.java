package com.lucerna.exchange.replay;

import com.lucerna.exchange.config.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** Changes of directories. Each is durable only after {@link #syncDirectory}. */
final class Directories {
    private Directories() {}

    static List<Path> listChildren(Path directory) {
        try (Stream<Path> children = Files.list(directory)) {
            return children.sorted().toList();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list directory=" + directory, e);
        }
    }

    /** Does nothing if {@code path} does not exist, and follows no symbolic link. */
    static void deleteTree(Path path) {
        if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
            listChildren(path).forEach(Directories::deleteTree);
        }
        try {
            Files.deleteIfExists(path);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot delete path=" + path, e);
        }
    }

    static void renamePath(Path source, Path target) {
        try {
            Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot rename source=" + source + " to target=" + target, e);
        }
    }

    static void syncDirectory(Path directory) {
        try {
            DurableFiles.syncDirectory(directory);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot sync directory=" + directory, e);
        }
    }
}
