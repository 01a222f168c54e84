package com.lucerna.exchange.operator.snapshot;

import com.lucerna.exchange.storage.Volume;

/** An empty file whose name says which generation has taken over from this cluster. */
final class SuccessorMarker {
    private static final String PREFIX = "retired-v1-by-generation-";

    private final SnapshotFiles files;
    private int savedGeneration;
    private volatile int generation;

    SuccessorMarker(Volume volume, SnapshotFiles files) {
        this.files = files;
        savedGeneration = volume.listNames().stream()
                .filter(name -> name.matches(PREFIX + "\\d{1,9}"))
                .mapToInt(name -> Integer.parseInt(name.substring(PREFIX.length())))
                .max()
                .orElse(0);
        generation = savedGeneration;
    }

    /** Returns 0 if no successor is known. */
    int getGeneration() {
        return generation;
    }

    /** One other thread may call it. */
    void setGeneration(int successorGeneration) {
        generation = successorGeneration;
    }

    void saveIfChanged() {
        int latestGeneration = generation;
        if (latestGeneration > savedGeneration) {
            files.writeAtomically(PREFIX + latestGeneration, new byte[0]);
            savedGeneration = latestGeneration;
        }
    }
}
