package com.lucerna.exchange.archive.source;

import java.util.OptionalLong;

/** Tells which archived entries belong to the exchange's history when the operators no longer hold them to compare. */
interface HistoryCheck {
    /** Returns whether the exchange was restored after the last call of {@link #markFollowed}, in any process. */
    boolean isReplaced();

    /** Records that the archived entries belong to the present history. */
    void markFollowed();

    /**
     * Returns the last position up to {@code maxPosition} whose entry a registered checkpoint confirms, or 0. It does not
     * block, and returns nothing while the registry has not answered; call it again then.
     */
    OptionalLong pollConfirmedPosition(long maxPosition);
}
