package com.lucerna.exchange.checker;

/**
 * Checks the results and reads of the sessions of one thread against each other, in constant memory. Each result names
 * the input position at which it executed. Whatever is sent after a result arrived, by any session through any
 * gateway, must see a later position. Not thread-safe.
 */
public final class HistoryChecker {
    private final ViolationLog violations;
    private final BookLedger ledger;
    private long acknowledgedPosition;
    private long orderCount;
    private long minimumOrderId = Long.MAX_VALUE;
    private long maximumOrderId;
    private long orderIdSum;
    private long refusedCount;

    public HistoryChecker(int marketCount, ViolationLog violations) {
        this.violations = violations;
        this.ledger = new BookLedger(marketCount);
    }

    /** Returns the highest position acknowledged so far, which the caller keeps with each request and read. */
    public long getAcknowledgedPosition() {
        return acknowledgedPosition;
    }

    public BookLedger getLedger() {
        return ledger;
    }

    public SessionChecker createSessionChecker(int accountId) {
        return new SessionChecker(accountId);
    }

    public void recordRefusal() {
        refusedCount++;
    }

    /** Adds what this checker has seen to {@code evidence}. */
    public void addEvidence(EvidenceCollector evidence) {
        evidence.addClientHistory(
                ledger.listEntries(),
                new OrderIdRange(orderCount, minimumOrderId, maximumOrderId, orderIdSum),
                refusedCount);
    }

    /** The checks of one session. */
    public final class SessionChecker {
        private final int accountId;
        private final AcceptedOrderSamples acceptedOrders = new AcceptedOrderSamples();
        private long lastSequence;
        private long lastPosition;
        private long lastPlaceSequence;
        private long lastOrderId;

        private SessionChecker(int accountId) {
            this.accountId = accountId;
        }

        /** Checks that the request executed in session order, and after all that was acknowledged before it was sent. */
        public void checkResult(long sequence, long position, long positionAtSend) {
            if (position <= positionAtSend) {
                report(
                        Promise.P2,
                        "sequence=" + sequence + " executed at position=" + position
                                + " but was sent after the acknowledgment of position=" + positionAtSend);
            } else if (sequence > lastSequence ? position < lastPosition : position > lastPosition) {
                report(
                        Promise.P2,
                        "sequence=" + sequence + " executed at position=" + position + " and sequence=" + lastSequence
                                + " at position=" + lastPosition);
            }
            lastSequence = sequence;
            lastPosition = position;
            acknowledgedPosition = Math.max(acknowledgedPosition, position);
        }

        /** Records the id of an accepted new order after {@link #checkResult}, and checks that ids follow the session order. */
        public void checkAcceptedOrder(long sequence, long orderId) {
            checkTakenIds(sequence, orderId, 1);
            acceptedOrders.addOrder(orderId, sequence, lastPosition);
        }

        /** The same for the {@code idCount} ids from {@code orderId} on that a rejected order or a mass quote has taken. */
        public void checkTakenIds(long sequence, long orderId, int idCount) {
            if (sequence > lastPlaceSequence ? orderId <= lastOrderId : orderId >= lastOrderId) {
                report(
                        Promise.P2,
                        "sequence=" + sequence + " got orderId=" + orderId + " and sequence=" + lastPlaceSequence
                                + " got orderId=" + lastOrderId);
            }
            lastPlaceSequence = sequence;
            lastOrderId = orderId + idCount - 1;
            orderCount += idCount;
            orderIdSum += (orderId + lastOrderId) * idCount / 2;
            minimumOrderId = Math.min(minimumOrderId, orderId);
            maximumOrderId = Math.max(maximumOrderId, lastOrderId);
        }

        /** Checks the result of a cancel or an amend that named an order known to be closed. */
        public void checkClosedOrderResult(long orderId, boolean isAccepted) {
            if (isAccepted) {
                report(Promise.P2, "orderId=" + orderId + " was open after its closing had been acknowledged");
            }
        }

        public void checkReadPosition(long position, long positionAtSend) {
            if (position < positionAtSend) {
                report(
                        Promise.P4,
                        "a read returned position=" + position + " but was sent after the acknowledgment of position="
                                + positionAtSend);
            }
        }

        /**
         * Checks a read of one order that was sent after its last acknowledgment and that no later request overtook.
         * Terms of {@link OrderTerms#CLOSED} stand for an order that is not open.
         *
         * @param canTrade whether another client may have closed the order meanwhile
         */
        public void checkOrderRead(long orderId, long acknowledgedTerms, long readTerms, boolean canTrade) {
            if (readTerms != acknowledgedTerms && !(canTrade && readTerms == OrderTerms.CLOSED)) {
                report(
                        Promise.P4,
                        "orderId=" + orderId + " was acknowledged as " + OrderTerms.describe(acknowledgedTerms)
                                + " and then read as " + OrderTerms.describe(readTerms));
            }
        }

        public OpenOrderAudit createOrderAudit() {
            return new OpenOrderAudit((orderId, description) -> report(
                    Promise.P2,
                    "orderId=" + orderId + " " + description + "; " + acceptedOrders.describeOrder(orderId)
                            + "; the last result had sequence=" + lastSequence + " position=" + lastPosition));
        }

        private void report(Promise promise, String description) {
            violations.report(promise, "accountId=" + accountId + ": " + description);
        }
    }
}
