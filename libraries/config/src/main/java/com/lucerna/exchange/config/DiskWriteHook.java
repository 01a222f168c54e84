package com.lucerna.exchange.config;

import java.nio.file.Path;
import java.util.ServiceLoader;

/** A service that runs on the writing thread before each write of a log, a snapshot or a gateway's witness record. */
public interface DiskWriteHook {
    void prepareWrite();

    /** Runs before each change that {@link DurableFiles} makes. */
    default void prepareFileChange(Path file) {}

    /** Returns the provider on the class path. The product has none, so no write is delayed. */
    static DiskWriteHook loadProvider() {
        return ServiceLoader.load(DiskWriteHook.class).findFirst().orElse(() -> {});
    }
}
