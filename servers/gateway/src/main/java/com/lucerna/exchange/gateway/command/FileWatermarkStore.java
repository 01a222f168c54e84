package com.lucerna.exchange.gateway.command;

import static com.lucerna.exchange.config.ConfigChecks.checkRange;
import static java.util.Objects.requireNonNull;

import com.lucerna.exchange.gateway.cluster.Watermark;
import com.lucerna.exchange.gateway.cluster.WatermarkStore;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;

/** Collects the shards' watermarks in memory; a background thread calls {@link #writeFile()}. */
final class FileWatermarkStore implements WatermarkStore {
    /** The contents of the file. */
    record Saved(int formatVersion, Watermark released) {
        Saved {
            checkRange("format_version", formatVersion, 1, StateFile.FORMAT_VERSION);
        }
    }

    private final StateFile<Saved> file;
    private final AtomicReference<Watermark> highest;

    FileWatermarkStore(Path dataDirectory) {
        file = new StateFile<>(dataDirectory.resolve("watermark.json"), Saved.class);
        highest = new AtomicReference<>(file.load().map(Saved::released).orElse(Watermark.NONE));
    }

    @Override
    public Watermark load() {
        return requireNonNull(highest.get());
    }

    @Override
    public void save(Watermark watermark) {
        highest.updateAndGet(previous -> watermark.isAfter(previous) ? watermark : previous);
    }

    void writeFile() {
        file.saveIfChanged(new Saved(StateFile.FORMAT_VERSION, load()));
    }
}
