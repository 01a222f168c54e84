package com.lucerna.exchange.consensus.model;

/** The properties of the model, named by their failures. */
enum Violation {
    /** Two different entries have one term and index. */
    MISMATCH,
    /** A released entry is dropped in a case that the {@link Faults} do not excuse. */
    LOSS,
    /** A restarted leader has no hash to check its replay of a released order. */
    UNCHECKED_REPLAY,
    /** Operators see a fork, although no released entry was lost. */
    FALSE_FORK,
    /** After power losses alone, a majority and all gateways release nothing. */
    NO_RESUMPTION;

    static final class Failure extends RuntimeException {
        private static final long serialVersionUID = 1;

        final Violation violation;

        Failure(Violation violation) {
            super(violation.name());
            this.violation = violation;
        }
    }

    void check(boolean isAbsent) {
        if (!isAbsent) {
            throw new Failure(this);
        }
    }
}
