package com.lucerna.exchange.operator.snapshot.store;

import com.lucerna.exchange.replication.snapshot.SnapshotFiles;
import com.lucerna.exchange.volume.Volume;

/** An empty file whose name says which generation has taken over from this cluster. */
public final class SuccessorMarker {
    private static final String PREFIX = "retired-v1-by-generation-";

    private final SnapshotFiles files;
    private int savedGeneration;
    private volatile int generation;

    public SuccessorMarker(Volume volume, SnapshotFiles files) {
        this.files = files;
        savedGeneration = volume.listNames().stream()
                .filter(name -> name.matches(PREFIX + "\\d{1,9}"))
                .mapToInt(name -> Integer.parseInt(name.substring(PREFIX.length())))
                .max()
                .orElse(0);
        generation = savedGeneration;
    }

    /** Returns 0 if no successor is known. */
    public int getGeneration() {
        return generation;
    }

    /** One other thread may call it. */
    public void setGeneration(int successorGeneration) {
        generation = successorGeneration;
    }

    public void saveIfChanged() {
        int latestGeneration = generation;
        if (latestGeneration > savedGeneration) {
            files.writeAtomically(PREFIX + latestGeneration, new byte[0]);
            savedGeneration = latestGeneration;
        }
    }
}
