package com.lucerna.exchange.gateway.cluster;

import com.lucerna.exchange.protocol.sbe.WitnessReplyEncoder;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;

/**
 * Remembers what a shard has released. A recovering operator cannot tell whether its disk was rolled back, so it asks
 * the gateways, which released the acknowledgments, before it votes.
 */
final class Witness {
    private final WatermarkStore store;
    private final WatermarkStore.Writer watermarkWriter;
    private final Long2LongHashMap adoptedTermsByGeneration = new Long2LongHashMap(0);
    private final Int2ObjectHashMap<Watermark> commitsByGeneration = new Int2ObjectHashMap<>();
    private int generation;
    private long term;
    private long logIndex;
    private long position;

    Witness(WatermarkStore store) {
        this.store = store;
        Watermark saved = store.load();
        generation = saved.generation();
        term = saved.term();
        logIndex = saved.logIndex();
        position = saved.position();
        watermarkWriter = store.createWriter();
        for (GenerationRecord record : store.loadGenerations()) {
            if (record.adoptedTerm() > 0) {
                adoptedTermsByGeneration.put(record.generation(), record.adoptedTerm());
            }
            commitsByGeneration.put(
                    record.generation(), new Watermark(record.generation(), record.term(), record.logIndex(), 0));
        }
    }

    Watermark getWatermark() {
        return new Watermark(generation, term, logIndex, position);
    }

    long getReleasedPosition() {
        return position;
    }

    /** Returns whether outputs verified in this term may still be released. */
    boolean isTermCurrent(int outputGeneration, long outputTerm) {
        return outputTerm >= adoptedTermsByGeneration.get(outputGeneration);
    }

    void recordRelease(int outputGeneration, long outputTerm, long outputLogIndex, long outputPosition) {
        position = Math.max(position, outputPosition);
        if (Watermark.isAfter(outputGeneration, outputTerm, outputLogIndex, generation, term, logIndex)) {
            generation = outputGeneration;
            term = outputTerm;
            logIndex = outputLogIndex;
            watermarkWriter.saveWatermark(generation, term, logIndex, position);
        }
    }

    /** Remembers a committed entry that has effects outside its cluster, unless its term has been superseded. */
    void recordCommit(int entryGeneration, long entryTerm, long entryIndex) {
        var entry = new Watermark(entryGeneration, entryTerm, entryIndex, 0);
        if (isTermCurrent(entryGeneration, entryTerm) && entry.isAfter(getWitnessedEntry(entryGeneration))) {
            commitsByGeneration.put(entryGeneration, entry);
            store.saveGeneration(new GenerationRecord(entryGeneration, 0, entryTerm, entryIndex));
            if (entryGeneration == generation) {
                recordRelease(entryGeneration, entryTerm, entryIndex, 0);
            }
        }
    }

    /** Rejects lower terms of that generation from now on. */
    void adoptTerm(int requestGeneration, long requestTerm) {
        if (requestTerm > adoptedTermsByGeneration.get(requestGeneration)) {
            adoptedTermsByGeneration.put(requestGeneration, requestTerm);
            store.saveGeneration(new GenerationRecord(requestGeneration, requestTerm, 0, 0));
        }
    }

    WitnessReplyEncoder encodeReply(int requestGeneration, WitnessReplyEncoder reply) {
        Watermark entry = getWitnessedEntry(requestGeneration);
        return reply.generation(requestGeneration)
                .term(adoptedTermsByGeneration.get(requestGeneration))
                .releasedTerm(entry.term())
                .releasedLogIndex(entry.logIndex());
    }

    private Watermark getWitnessedEntry(int entryGeneration) {
        Watermark commit = commitsByGeneration.getOrDefault(entryGeneration, Watermark.NONE);
        return entryGeneration == generation && getWatermark().isAfter(commit) ? getWatermark() : commit;
    }
}
