package com.lucerna.exchange.gateway.cluster;

import com.lucerna.exchange.protocol.ExclusionRecord;
import java.util.List;
import java.util.TreeMap;

/**
 * All that the shards of a gateway have witnessed. Each change gives a new state with a higher {@code version}, which counts
 * from the start of the process.
 *
 * @param isComplete whether it covers all that this gateway ever released. A state that began without a file does so only once
 *     a leader has answered a linearizable read
 */
public record WitnessState(
        long version,
        Watermark watermark,
        ReleasedHash hash,
        List<GenerationRecord> generations,
        ExclusionRecord exclusion,
        boolean isComplete) {
    public static final WitnessState EMPTY =
            new WitnessState(0, Watermark.NONE, ReleasedHash.NONE, List.of(), ExclusionRecord.NONE, false);

    /** The records of earlier generations are dropped beyond this count. */
    public static final int MAX_GENERATION_COUNT = 32;

    /** Returns the same content as a state that needs a sync. */
    WitnessState incrementVersion() {
        return new WitnessState(version + 1, watermark, hash, generations, exclusion, isComplete);
    }

    public WitnessState markComplete() {
        return isComplete ? this : new WitnessState(version + 1, watermark, hash, generations, exclusion, true);
    }

    boolean coversEntry(Watermark entry, ReleasedHash entryHash) {
        return !entry.isAfter(watermark) && hash.coversHash(entryHash);
    }

    /** Returns the state that also covers {@code entry} and {@code entryHash}, which may be this one. */
    public WitnessState addEntry(Watermark entry, ReleasedHash entryHash) {
        return coversEntry(entry, entryHash)
                ? this
                : new WitnessState(
                        version + 1,
                        entry.isAfter(watermark) ? entry : watermark,
                        hash.coversHash(entryHash) ? hash : entryHash,
                        generations,
                        exclusion,
                        isComplete);
    }

    /** Returns the state that also keeps the promises of {@code record}, which may be this one. */
    public WitnessState addGeneration(GenerationRecord record) {
        var recordsByGeneration = new TreeMap<Integer, GenerationRecord>();
        generations.forEach(existing -> recordsByGeneration.put(existing.generation(), existing));
        recordsByGeneration.merge(record.generation(), record, GenerationRecord::mergeWith);
        if (recordsByGeneration.size() > MAX_GENERATION_COUNT) {
            recordsByGeneration.pollFirstEntry();
        }
        List<GenerationRecord> merged = List.copyOf(recordsByGeneration.values());
        return merged.equals(generations)
                ? this
                : new WitnessState(version + 1, watermark, hash, merged, exclusion, isComplete);
    }

    /** Returns the state with the later of both records, which also reports the entry of {@code record}. */
    public WitnessState addExclusion(ExclusionRecord record) {
        return Watermark.isAfter(
                        record.generation(),
                        record.term(),
                        record.logIndex(),
                        exclusion.generation(),
                        exclusion.term(),
                        exclusion.logIndex())
                ? new WitnessState(version + 1, watermark, hash, generations, record, isComplete)
                        .addGeneration(new GenerationRecord(record.generation(), 0, record.term(), record.logIndex()))
                : this;
    }
}
