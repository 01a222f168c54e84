package com.lucerna.exchange.replay;

import com.lucerna.exchange.volume.DirectVolume;
import java.nio.file.Path;

/** A locked directory that starts without the files of a killed command, and is deleted at the end. */
final class ScratchDirectory implements AutoCloseable {
    private final Path path;
    private final Runnable releaseLock;

    ScratchDirectory(Path path) {
        this.path = path;
        releaseLock = new DirectVolume(path).acquireLock();
        try {
            clearDirectory();
        } catch (RuntimeException e) {
            releaseLock.run();
            throw e;
        }
    }

    Path getPath() {
        return path;
    }

    void clearDirectory() {
        Directories.listChildren(path).stream()
                .filter(child -> !child.endsWith(DirectVolume.LOCK_FILE_NAME))
                .forEach(Directories::deleteTree);
    }

    @Override
    public void close() {
        try {
            Directories.deleteTree(path);
        } finally {
            releaseLock.run();
        }
    }
}
