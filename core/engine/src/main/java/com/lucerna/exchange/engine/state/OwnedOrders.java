package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.SortedIndex;
import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.protocol.sbe.OrderReason;

/**
 * The open orders that have an {@link OrderRecord#HAS_OWNER owner}: a quote group, a session, or both. An owner invalidates
 * its orders in all markets in O(log n). Like an expired order, an invalidated one cannot trade or change, and counts in its
 * position until it is removed.
 */
public final class OwnedOrders {
    private static final int ORDER_ID_BITS = 50;

    /** For each order two entries, and one for each of its owners. */
    private static final int MAX_NODE_COUNT = 3 * EngineLimits.MAX_OPEN_ORDERS + EngineLimits.MAX_SESSIONS;

    private final KnownOrders knownOrders;
    private final Sessions sessions;
    private final QuoteGroups groups;
    private final Table nodes;

    /**
     * The major part is the owner: a negated session id, or a group's key and generation. The minor part is the order id,
     * which for a group follows the market and the side. So an owner's invalidated orders are its first.
     */
    private final SortedIndex ordersByOwner;

    /** The owners that have an invalidated order. */
    private final SortedIndex invalidatedOwners;

    OwnedOrders(Store store, KnownOrders knownOrders, Sessions sessions, QuoteGroups groups) {
        this.knownOrders = knownOrders;
        this.sessions = sessions;
        this.groups = groups;
        nodes = SortedIndex.createNodeTable(store, MAX_NODE_COUNT);
        ordersByOwner = new SortedIndex(nodes);
        invalidatedOwners = new SortedIndex(nodes);
    }

    /** Gives a new order its session, unless {@code sessionId} is 0. */
    public void setSession(long order, int sessionId) {
        if (sessionId != 0) {
            OrderExtensionRecord.SESSION_ID.set(claimOwnership(order), sessionId);
        }
    }

    /** Makes a new order a quote. */
    public void setGroup(long order, long group) {
        long extension = claimOwnership(order);
        OrderExtensionRecord.GROUP_KEY.set(extension, QuoteGroupRecord.KEY.get(group));
        OrderExtensionRecord.GROUP_GENERATION.set(extension, QuoteGroupRecord.GENERATION.get(group));
    }

    private long claimOwnership(long order) {
        OrderRecord.ATTRIBUTES.set(order, OrderRecord.ATTRIBUTES.get(order) | OrderRecord.HAS_OWNER);
        return knownOrders.claimExtension(order);
    }

    /** Returns the group of an open order, which is the all-zero record unless it is a quote. */
    public long getGroup(long order) {
        return groups.table.getRecord(OrderExtensionRecord.GROUP.get(knownOrders.getExtension(order)));
    }

    public int getSessionId(long order) {
        return OrderExtensionRecord.SESSION_ID.get(knownOrders.getExtension(order));
    }

    /** Returns whether an open order is a quote of the group that its protection has not invalidated. Its session may have. */
    public boolean isCurrentQuote(long order, int groupKey) {
        return OrderExtensionRecord.GROUP_KEY.get(knownOrders.getExtension(order)) == groupKey
                && !isInvalidatedByGroup(order);
    }

    /** Stores the group's {@link #isCurrentQuote current} quotes on one side that are not voided, by order id, and returns their count. */
    public int listQuotes(long group, long position, int marketId, int side, long[] quotes) {
        long owner = packGroupOwner(QuoteGroupRecord.KEY.get(group), QuoteGroupRecord.GENERATION.get(group));
        int count = ordersByOwner.listValues(
                owner,
                packQuoteKey(marketId, side, PositionRecord.getVoidOrderId(position, side)),
                packQuoteKey(marketId, side + 1, 0),
                quotes);
        for (int i = 0; i < count; i++) {
            quotes[i] = knownOrders.table.getRecord((int) quotes[i]);
            OrderRecord.prefetchBothLines(quotes[i]);
        }
        return count;
    }

    /** Counts the fill of an open maker order toward the protection of its group, if it has one. */
    public void recordFill(long order, long notional, long steadyMs) {
        if (groups.recordFill(getGroup(order), OrderRecord.getSide(order), notional, steadyMs)) {
            refreshOwner(getGroupOwner(knownOrders.getExtension(order)));
        }
    }

    /** Invalidates the session's orders up to {@code lastOrderId}. */
    public void invalidateOrders(long session, long lastOrderId) {
        sessions.table.prepareWrite(session);
        SessionRecord.INVALIDATED_ORDER_ID.set(
                session, Math.max(lastOrderId, SessionRecord.INVALIDATED_ORDER_ID.get(session)));
        refreshOwner(-SessionRecord.SESSION_ID.get(session));
    }

    public boolean isInvalidated(long order) {
        return OrderRecord.hasAttribute(order, OrderRecord.HAS_OWNER)
                && (isInvalidatedByGroup(order)
                        || OrderRecord.ORDER_ID.get(order)
                                <= SessionRecord.INVALIDATED_ORDER_ID.get(
                                        sessions.getSessionOrZero(getSessionId(order))));
    }

    private boolean isInvalidatedByGroup(long order) {
        return OrderExtensionRecord.GROUP_GENERATION.get(knownOrders.getExtension(order))
                != QuoteGroupRecord.GENERATION.get(getGroup(order));
    }

    /** Returns why an invalidated order closes. */
    OrderReason getReason(long order) {
        return isInvalidatedByGroup(order) ? OrderReason.QUOTE_PROTECTION : OrderReason.DISCONNECT;
    }

    /** Returns the invalidated order that is removed next, or no record. */
    long findNextRemoval() {
        return hasInvalidatedOrders() ? findFirstOrder(invalidatedOwners.getFirstMajor()) : NO_RECORD;
    }

    public boolean hasInvalidatedOrders() {
        return !invalidatedOwners.isEmpty();
    }

    boolean isEmpty() {
        return ordersByOwner.isEmpty();
    }

    long getLiveBytes() {
        return nodes.getLiveBytes() + groups.table.getLiveBytes();
    }

    /** Indexes an order with an owner when it opens or is restored. */
    void addOrder(long order) {
        long extension = knownOrders.getExtension(order);
        int groupKey = OrderExtensionRecord.GROUP_KEY.get(extension);
        if (groupKey != 0) {
            OrderExtensionRecord.GROUP.set(extension, groups.table.getIndex(groups.claimGroup(groupKey)));
            groups.addQuoteCount(getGroup(order), 1);
            ordersByOwner.addEntry(getGroupOwner(extension), getQuoteKey(order), knownOrders.table.getIndex(order));
        }
        if (getSessionId(order) != 0) {
            ordersByOwner.addEntry(
                    -getSessionId(order), OrderRecord.ORDER_ID.get(order), knownOrders.table.getIndex(order));
        }
        refreshOwners(order);
    }

    /** Takes the owners from a writable order that closes. */
    void removeOrder(long order, boolean isIndexed) {
        long extension = knownOrders.getExtension(order);
        if (isIndexed) {
            boolean isQuote = OrderExtensionRecord.GROUP_KEY.get(extension) != 0;
            if (isQuote) {
                ordersByOwner.removeEntry(getGroupOwner(extension), getQuoteKey(order));
            }
            if (getSessionId(order) != 0) {
                ordersByOwner.removeEntry(-getSessionId(order), OrderRecord.ORDER_ID.get(order));
            }
            refreshOwners(order);
            if (isQuote) {
                groups.addQuoteCount(getGroup(order), -1);
            }
        }
        // A quote has no client order id, so its record is about to be freed.
        knownOrders.extensions.prepareWrite(extension);
        OrderExtensionRecord.SESSION_ID.set(extension, 0);
        OrderRecord.ATTRIBUTES.set(order, OrderRecord.ATTRIBUTES.get(order) & ~OrderRecord.HAS_OWNER);
    }

    private void refreshOwners(long order) {
        if (isInvalidated(order)) {
            refreshOwner(getGroupOwner(knownOrders.getExtension(order)));
            refreshOwner(-getSessionId(order));
        }
    }

    private void refreshOwner(long owner) {
        long order = findFirstOrder(owner);
        boolean hasInvalidatedOrder = order != NO_RECORD
                && (owner > 0
                        ? isInvalidatedByGroup(order)
                        : OrderRecord.ORDER_ID.get(order)
                                <= SessionRecord.INVALIDATED_ORDER_ID.get(sessions.findSession((int) -owner)));
        boolean isListed = invalidatedOwners.findFloorValue(owner, 0) != 0;
        if (hasInvalidatedOrder && !isListed) {
            invalidatedOwners.addEntry(owner, 0, 1);
        } else if (isListed && !hasInvalidatedOrder) {
            invalidatedOwners.removeEntry(owner, 0);
        }
    }

    private long findFirstOrder(long owner) {
        long node = ordersByOwner.findHigherNode(owner, 0);
        return node != NO_RECORD && SortedIndex.getMajor(node) == owner
                ? knownOrders.table.getRecord(SortedIndex.getValue(node))
                : NO_RECORD;
    }

    private static long getGroupOwner(long extension) {
        return packGroupOwner(
                OrderExtensionRecord.GROUP_KEY.get(extension), OrderExtensionRecord.GROUP_GENERATION.get(extension));
    }

    private static long packGroupOwner(int groupKey, int generation) {
        return (long) groupKey << Integer.SIZE | generation;
    }

    private static long getQuoteKey(long order) {
        return packQuoteKey(
                OrderRecord.MARKET_ID.get(order), OrderRecord.getSide(order), OrderRecord.ORDER_ID.get(order));
    }

    private static long packQuoteKey(int marketId, int side, long orderId) {
        return (2L * marketId + side) << ORDER_ID_BITS | orderId;
    }
}
