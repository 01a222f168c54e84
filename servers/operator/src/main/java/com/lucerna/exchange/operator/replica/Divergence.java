package com.lucerna.exchange.operator.replica;

/**
 * The finding that this operator's state may be wrong at or before an input position.
 *
 * @param isOutvoted whether its result cannot have a majority; otherwise no result has one yet
 */
record Divergence(long position, boolean isOutvoted, String description) {
    static Divergence createOutvoted(long position, String description) {
        return new Divergence(position, true, description);
    }

    static Divergence createTie(long position, String description) {
        return new Divergence(position, false, description);
    }
}
