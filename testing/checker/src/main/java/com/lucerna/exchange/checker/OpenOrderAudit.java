package com.lucerna.exchange.checker;

import java.util.function.BiConsumer;
import org.agrona.collections.Long2LongHashMap;

/**
 * Compares the open orders that an account reads, with no request in flight, with those that its results left open.
 * An order that the read lacks may have traded, which the {@link BookLedger} comparison decides.
 */
public final class OpenOrderAudit {
    private final BiConsumer<Long, String> violationConsumer;
    private final Long2LongHashMap unmatchedTerms = new Long2LongHashMap(OrderTerms.CLOSED);

    /** {@code violationConsumer} receives an order id and a description. */
    OpenOrderAudit(BiConsumer<Long, String> violationConsumer) {
        this.violationConsumer = violationConsumer;
    }

    public void recordReadOrder(long orderId, long terms) {
        unmatchedTerms.put(orderId, terms);
    }

    /** Checks an order that the client holds as open, after the last page. Returns whether it is still open. */
    public boolean matchAcknowledgedOrder(long orderId, long terms) {
        long readTerms = unmatchedTerms.remove(orderId);
        if (readTerms != OrderTerms.CLOSED && readTerms != terms) {
            violationConsumer.accept(
                    orderId,
                    "was acknowledged as " + OrderTerms.describe(terms) + " but is " + OrderTerms.describe(readTerms));
        }
        return readTerms != OrderTerms.CLOSED;
    }

    /** Reports each order that was read and not matched. */
    public void finishAudit() {
        unmatchedTerms.forEachLong((orderId, terms) -> violationConsumer.accept(
                orderId,
                "is open as " + OrderTerms.describe(terms)
                        + " but was never acknowledged, or was acknowledged as closed"));
    }
}
