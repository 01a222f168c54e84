package com.lucerna.exchange.gateway.cluster;

/**
 * What a gateway has promised the operators of one generation: to release nothing from terms below {@code adoptedTerm},
 * and to report the committed entry at {@code (term, logIndex)} in later recoveries.
 */
public record GenerationRecord(int generation, long adoptedTerm, long term, long logIndex) {
    /** Returns the record that keeps the promises of both, which have the same generation. */
    public GenerationRecord mergeWith(GenerationRecord other) {
        GenerationRecord later = Watermark.isAfter(0, term, logIndex, 0, other.term, other.logIndex) ? this : other;
        return new GenerationRecord(generation, Math.max(adoptedTerm, other.adoptedTerm), later.term, later.logIndex);
    }
}
