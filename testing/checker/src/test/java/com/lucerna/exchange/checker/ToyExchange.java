package com.lucerna.exchange.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A one-market exchange and registry that is correct except for one planted bug, which strikes once. */
final class ToyExchange {
    enum Bug {
        NONE,
        ACKNOWLEDGED_THEN_LOST,
        ROLLED_BACK_ORDER_ID,
        RESEND_EXECUTED_TWICE,
        RESEND_TRADED_TWICE,
        REFUSED_TAKES_EFFECT,
        CANCEL_LOST,
        EXECUTED_OUT_OF_ORDER,
        PRIORITY_LOST,
        FORKED_FEED,
        FEED_GAP,
        EVENT_OMITTED,
        STALE_READ,
        STALE_READ_WITH_FRESH_POSITION,
        MONEY_CREATED,
        ONE_SIDED_FILL,
        WITHDRAWAL_EXECUTED_TWICE,
        DOUBLE_PAYMENT,
        PAYMENT_BEFORE_CHECKPOINT
    }

    record Order(int account, long terms, long priority) {}

    /** {@code remainingLots} is 0 for a removal. */
    record Event(long sequence, long orderId, long priceTicks, long remainingLots) {}

    /** {@code position} is 0 for a refusal. */
    record Result(long position, long orderId, boolean isAccepted) {}

    record OrderRead(long position, long terms) {}

    static final int ACCOUNT_COUNT = 4;
    private static final int FIRST_BUG_POSITION = 1_000;

    final NavigableMap<Long, Order> book = new TreeMap<>();
    final List<Event> events = new ArrayList<>();
    final long[] cash = new long[ACCOUNT_COUNT];
    final long[] lots = new long[ACCOUNT_COUNT];
    final long[] withdrawnTotals = new long[ACCOUNT_COUNT];
    final long[] paidTotals = new long[ACCOUNT_COUNT];

    private final long[] checkpointTotals = new long[ACCOUNT_COUNT];
    private Bug bug;
    private long position;
    private long lastOrderId;

    ToyExchange(Bug bug) {
        this.bug = bug;
    }

    boolean hasStruck() {
        return bug == Bug.NONE;
    }

    Result placeOrder(int account, long terms, boolean isOverloaded) {
        if (isOverloaded) {
            if (strike(Bug.REFUSED_TAKES_EFFECT)) {
                addOrder(account, terms);
            }
            return new Result(0, 0, false);
        }
        if (strike(Bug.RESEND_EXECUTED_TWICE)) {
            addOrder(account, terms);
        }
        long orderId = addOrder(account, terms);
        if (strike(Bug.ACKNOWLEDGED_THEN_LOST)) {
            book.remove(orderId);
        } else if (strike(Bug.ROLLED_BACK_ORDER_ID)) {
            book.remove(lastOrderId--);
            events.removeLast();
        } else if (strike(Bug.EVENT_OMITTED)) {
            events.removeLast();
        }
        return new Result(strike(Bug.EXECUTED_OUT_OF_ORDER) ? position - 5 : ++position, orderId, true);
    }

    Result cancelOrder(long orderId) {
        Order order = book.remove(orderId);
        if (order != null) {
            events.add(new Event(events.size() + 1, orderId, 0, 0));
            if (strike(Bug.CANCEL_LOST)) {
                book.put(orderId, order);
            }
        }
        return new Result(++position, orderId, order != null);
    }

    /** Buys the whole of the oldest resting order. */
    Result takeOrder(int account) {
        if (strike(Bug.RESEND_TRADED_TWICE)) {
            takeOrder(account);
        }
        Map.Entry<Long, Order> oldest = book.pollFirstEntry();
        if (oldest != null) {
            Order maker = oldest.getValue();
            long quantity = OrderTerms.getQuantityLots(maker.terms);
            long notional = quantity * OrderTerms.getPriceTicks(maker.terms);
            events.add(new Event(events.size() + 1, oldest.getKey(), 0, 0));
            lots[account] += quantity;
            cash[account] -= notional;
            lots[maker.account] -= strike(Bug.ONE_SIDED_FILL) ? 0 : quantity;
            cash[maker.account] += notional + (strike(Bug.MONEY_CREATED) ? 1 : 0);
        }
        return new Result(++position, ++lastOrderId, true);
    }

    /** Reads an order whose terms before its last change were {@code previousTerms}. */
    OrderRead readOrder(long orderId, long previousTerms) {
        if (strike(Bug.STALE_READ)) {
            return new OrderRead(position - 1, previousTerms);
        }
        if (previousTerms != OrderTerms.CLOSED && strike(Bug.STALE_READ_WITH_FRESH_POSITION)) {
            return new OrderRead(position, previousTerms);
        }
        return new OrderRead(position, book.containsKey(orderId) ? book.get(orderId).terms : OrderTerms.CLOSED);
    }

    /** Returns the lifetime total. */
    long withdraw(int account, long amount) {
        long debit = strike(Bug.WITHDRAWAL_EXECUTED_TWICE) ? 2 * amount : amount;
        cash[account] -= debit;
        withdrawnTotals[account] += debit;
        return withdrawnTotals[account];
    }

    long[] registerCheckpoint() {
        System.arraycopy(withdrawnTotals, 0, checkpointTotals, 0, ACCOUNT_COUNT);
        return checkpointTotals.clone();
    }

    /** Returns the amount paid. A double payment does not show in the wallet's total. */
    long claim(int account) {
        boolean isEarly = withdrawnTotals[account] > checkpointTotals[account] && strike(Bug.PAYMENT_BEFORE_CHECKPOINT);
        long amount = Math.max(0, (isEarly ? withdrawnTotals : checkpointTotals)[account] - paidTotals[account]);
        if (amount == 0 || !strike(Bug.DOUBLE_PAYMENT)) {
            paidTotals[account] += amount;
        }
        return amount;
    }

    /** Returns the feed as a second subscriber receives it. */
    List<Event> listRelayedEvents() {
        List<Event> relayed = new ArrayList<>(events);
        int index = relayed.size() / 2;
        Event event = relayed.get(index);
        if (strike(Bug.FORKED_FEED)) {
            relayed.set(index, new Event(event.sequence, event.orderId, event.priceTicks + 1, event.remainingLots));
        } else if (strike(Bug.FEED_GAP)) {
            relayed.remove(index);
        }
        return relayed;
    }

    BookReplica takeSnapshot() {
        var snapshot = new BookReplica();
        book.forEach((orderId, order) -> snapshot.putOrder(
                orderId,
                OrderTerms.getPriceTicks(order.terms),
                OrderTerms.getQuantityLots(order.terms),
                strike(Bug.PRIORITY_LOST) ? events.size() : order.priority));
        return snapshot;
    }

    private long addOrder(int account, long terms) {
        book.put(++lastOrderId, new Order(account, terms, events.size() + 1));
        events.add(new Event(
                events.size() + 1, lastOrderId, OrderTerms.getPriceTicks(terms), OrderTerms.getQuantityLots(terms)));
        return lastOrderId;
    }

    private boolean strike(Bug candidate) {
        boolean strikes = bug == candidate && position >= FIRST_BUG_POSITION;
        if (strikes) {
            bug = Bug.NONE;
        }
        return strikes;
    }
}
