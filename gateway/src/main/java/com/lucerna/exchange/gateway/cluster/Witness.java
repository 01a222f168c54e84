package com.lucerna.exchange.gateway.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.lucerna.exchange.protocol.sbe.WitnessReplyEncoder;
import org.agrona.collections.Long2LongHashMap;

/**
 * Remembers what a shard has released. A recovering operator cannot tell whether its disk was rolled back, so it asks
 * the gateways, which released the acknowledgments, before it votes.
 */
final class Witness {
    private static final long SAVE_INTERVAL_NS = MILLISECONDS.toNanos(100);

    private final WatermarkStore store;
    private final Long2LongHashMap adoptedTermsByGeneration = new Long2LongHashMap(0);
    private int generation;
    private long term;
    private long logIndex;
    private long position;
    private boolean isSaved = true;
    private long lastSaveNs;

    Witness(WatermarkStore store, long nowNs) {
        this.store = store;
        Watermark saved = store.load();
        generation = saved.generation();
        term = saved.term();
        logIndex = saved.logIndex();
        position = saved.position();
        lastSaveNs = nowNs;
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
        if (Watermark.isAfter(outputGeneration, outputTerm, outputLogIndex, generation, term, logIndex)) {
            generation = outputGeneration;
            term = outputTerm;
            logIndex = outputLogIndex;
            isSaved = false;
        }
        position = Math.max(position, outputPosition);
    }

    /** Rejects lower terms of that generation from now on, and fills in the reply. */
    void adoptTerm(int requestGeneration, long requestTerm, WitnessReplyEncoder reply) {
        if (requestTerm > adoptedTermsByGeneration.get(requestGeneration)) {
            adoptedTermsByGeneration.put(requestGeneration, requestTerm);
        }
        reply.generation(requestGeneration).term(requestTerm);
        if (requestGeneration == generation) {
            reply.releasedTerm(term).releasedLogIndex(logIndex);
        }
    }

    void saveIfDue(long nowNs) {
        if (!isSaved && nowNs - lastSaveNs >= SAVE_INTERVAL_NS) {
            lastSaveNs = nowNs;
            save();
        }
    }

    void save() {
        isSaved = true;
        store.save(getWatermark());
    }
}
