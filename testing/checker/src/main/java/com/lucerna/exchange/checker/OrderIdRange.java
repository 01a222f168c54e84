package com.lucerna.exchange.checker;

/**
 * The order ids that clients were told of. Results name every id that the exchange has taken, so over all clients the
 * ids must be each number from {@code minimum} to {@code maximum} once. A missing id is an order that executed without
 * an acknowledgment; a repeated id means that the exchange forgot an acknowledged order. {@code sum} wraps around.
 */
public record OrderIdRange(long count, long minimum, long maximum, long sum) {
    static final OrderIdRange EMPTY = new OrderIdRange(0, Long.MAX_VALUE, 0, 0);

    OrderIdRange add(OrderIdRange other) {
        return new OrderIdRange(
                count + other.count,
                Math.min(minimum, other.minimum),
                Math.max(maximum, other.maximum),
                sum + other.sum);
    }

    void checkConsecutive(long refusedCount, ViolationLog violations) {
        long span = maximum - minimum + 1;
        long expectedSum = span % 2 == 0 ? span / 2 * (minimum + maximum) : (minimum + maximum) / 2 * span;
        if (count == 0 || (count == span && sum == expectedSum)) {
            return;
        }
        String values = "acknowledgedCount=" + count + " firstOrderId=" + minimum + " lastOrderId=" + maximum
                + (Math.abs(count - span) == 1 ? " probableOrderId=" + Math.abs(expectedSum - sum) : "");
        if (count >= span) {
            violations.report(Promise.P2, "An order id was acknowledged twice, so an order was lost: " + values);
            return;
        }
        violations.report(Promise.P2, "Orders executed that no result names, as after a repeated execution: " + values);
        if (refusedCount > 0) {
            violations.report(
                    Promise.P10, "A refused order may have executed: refusedCount=" + refusedCount + " " + values);
        }
    }
}
