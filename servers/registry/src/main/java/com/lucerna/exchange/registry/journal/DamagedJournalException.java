package com.lucerna.exchange.registry.journal;

/** A journal's file does not hold what was written to it. */
final class DamagedJournalException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    DamagedJournalException(String message) {
        super(message);
    }
}
