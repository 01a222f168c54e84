package com.lucerna.exchange.storage;

import com.lucerna.exchange.volume.Volume;
import com.lucerna.exchange.volume.VolumeFile;
import java.util.List;
import java.util.Locale;

/** One file of the log. It passes from the allocator to the writer and, once pruned, back. */
final class Segment {
    private static final String NAME_PREFIX = "segment-";

    final long sequence;
    final VolumeFile file;
    /** The size of the file. Only the allocator changes it. */
    volatile long sizeBytes;
    /** The end of the durable records. Only the writer changes it. */
    volatile int usedBytes;

    Segment(long sequence, VolumeFile file) {
        this.sequence = sequence;
        this.file = file;
        this.sizeBytes = file.getSizeBytes();
    }

    static String getName(long sequence) {
        return String.format(Locale.ROOT, "%s%012d", NAME_PREFIX, sequence);
    }

    /** Returns the sequence numbers of the segment files in ascending order. */
    static List<Long> listSequences(Volume volume) {
        return volume.listNames().stream()
                .filter(name -> name.matches(NAME_PREFIX + "[0-9]{12}"))
                .map(name -> Long.valueOf(name.substring(NAME_PREFIX.length())))
                .toList();
    }

    /** Syncs the file and returns its unused end to the volume. */
    void shrink() {
        sizeBytes = Math.min(sizeBytes, Volume.alignUp(usedBytes));
        file.truncate(sizeBytes);
    }
}
