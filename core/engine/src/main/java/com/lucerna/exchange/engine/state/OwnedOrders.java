package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.SortedIndex;
import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import java.util.function.IntConsumer;

/**
 * The open orders that have an {@link OrderRecord#HAS_OWNER owner}: a quote group, a session, or both. An owner invalidates
 * its orders in O(log n) for each side of a market on which it has any. Like an expired order, an invalidated one cannot trade or change, and counts in its
 * position until it is removed.
 */
public final class OwnedOrders {

    /** An order has up to two owners, each with an entry in two indexes. */
    private static final int MAX_NODE_COUNT = 4 * EngineLimits.MAX_OPEN_ORDERS;

    private final KnownOrders knownOrders;
    private final Sessions sessions;
    private final QuoteGroups groups;
    private final IntConsumer cancelListener;
    private final Table nodes;

    /**
     * An owner is a negated session id, or a group's key and generation. A side key is 2 * market id + side. An owner's invalidated orders
     * are the first of each of its lists.
     */
    private final OwnedOrderLists lists;

    /** An entry (side key, owner) for each side on which an owner has invalidated an order. */
    private final SortedIndex invalidatedSides;

    /** The same entries, with the id of the holder in the upper half of the major part. */
    private final SortedIndex invalidatedSidesByAccount;

    OwnedOrders(
            Store store, KnownOrders knownOrders, Sessions sessions, QuoteGroups groups, IntConsumer cancelListener) {
        this.cancelListener = cancelListener;
        this.knownOrders = knownOrders;
        this.sessions = sessions;
        this.groups = groups;
        nodes = SortedIndex.createNodeTable(store, MAX_NODE_COUNT);
        lists = new OwnedOrderLists(store, knownOrders.table);
        invalidatedSides = new SortedIndex(nodes);
        invalidatedSidesByAccount = new SortedIndex(nodes);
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
        long list = lists.findList(getCurrentOwner(group), computeSideKey(marketId, side));
        return list == NO_RECORD ? 0 : lists.listOrders(list, PositionRecord.getVoidOrderId(position, side), quotes);
    }

    /** Makes {@link #finishPrefetch} load what the next order of a session with its own scope appends to. */
    public void requestSessionPrefetch(int sessionId, int marketId, int side) {
        lists.requestPrefetch(-sessionId, computeSideKey(marketId, side));
    }

    public void finishPrefetch() {
        lists.finishPrefetch();
    }

    /** Starts loading what the removal of an order touches here. It reads the order's extension. */
    void prefetchRemoval(long order) {
        long extension = knownOrders.getExtension(order);
        lists.prefetchChunk(OrderExtensionRecord.SESSION_CHUNK.get(extension));
        lists.prefetchChunk(OrderExtensionRecord.GROUP_CHUNK.get(extension));
    }

    /** For tests: returns whether an open order is in the lists of its owners. */
    boolean isListed(long order) {
        long extension = knownOrders.getExtension(order);
        return (OrderExtensionRecord.GROUP_KEY.get(extension) == 0
                        || lists.isListed(
                                getGroupOwner(extension),
                                getSideKey(order),
                                OrderExtensionRecord.GROUP_CHUNK.get(extension),
                                order))
                && (getSessionId(order) == 0
                        || lists.isListed(
                                -getSessionId(order),
                                getSideKey(order),
                                OrderExtensionRecord.SESSION_CHUNK.get(extension),
                                order));
    }

    /** Counts the fill of an open maker order toward the protection of its group, if it has one. */
    public void recordFill(long order, long notional, long steadyMs) {
        if (groups.recordFill(getGroup(order), OrderRecord.getSide(order), notional, steadyMs)) {
            refreshAllSides(getGroupOwner(knownOrders.getExtension(order)), OrderRecord.ACCOUNT_ID.get(order));
        }
    }

    /** Invalidates the session's orders up to {@code lastOrderId}. */
    public void invalidateOrders(long session, long lastOrderId) {
        sessions.table.prepareWrite(session);
        SessionRecord.INVALIDATED_ORDER_ID.set(
                session, Math.max(lastOrderId, SessionRecord.INVALIDATED_ORDER_ID.get(session)));
        refreshAllSides(-SessionRecord.SESSION_ID.get(session), SessionRecord.ACCOUNT_ID.get(session));
    }

    /** Returns whether an order that the session has invalidated awaits its removal. */
    public boolean hasInvalidatedOrdersOfSession(long session) {
        long owner = -SessionRecord.SESSION_ID.get(session);
        for (long list = lists.findFirstList(owner); list != NO_RECORD; list = lists.findNextList(list)) {
            long order = lists.getFirstOrder(list);
            if (isInvalidatedBySession(order)) {
                return true;
            }
        }
        return false;
    }

    /** Takes a session from its orders, which stay open. It must have invalidated none of them. */
    public void releaseOrders(long session) {
        long owner = -SessionRecord.SESSION_ID.get(session);
        for (long list; (list = lists.findFirstList(owner)) != NO_RECORD; ) {
            long order = lists.getFirstOrder(list);
            long extension = knownOrders.getExtension(order);
            lists.removeOrder(OrderExtensionRecord.SESSION_CHUNK.get(extension), order);
            knownOrders.extensions.prepareWrite(extension);
            OrderExtensionRecord.SESSION_ID.set(extension, 0);
            if (OrderExtensionRecord.GROUP_KEY.get(extension) == 0) {
                knownOrders.table.prepareWrite(order);
                OrderRecord.ATTRIBUTES.set(order, OrderRecord.ATTRIBUTES.get(order) & ~OrderRecord.HAS_OWNER);
            }
        }
    }

    public boolean isInvalidated(long order) {
        return OrderRecord.hasAttribute(order, OrderRecord.HAS_OWNER)
                && (isInvalidatedByGroup(order) || isInvalidatedBySession(order));
    }

    private boolean isInvalidatedBySession(long order) {
        return OrderRecord.ORDER_ID.get(order)
                <= SessionRecord.INVALIDATED_ORDER_ID.get(sessions.getSessionOrZero(getSessionId(order)));
    }

    private boolean isInvalidatedByGroup(long order) {
        return OrderExtensionRecord.GROUP_GENERATION.get(knownOrders.getExtension(order))
                != QuoteGroupRecord.GENERATION.get(getGroup(order));
    }

    /** Returns why an invalidated order closes. */
    OrderReason getReason(long order) {
        return isInvalidatedByGroup(order) ? OrderReason.QUOTE_PROTECTION : OrderReason.DISCONNECT;
    }

    /** Returns the first invalidated order of the next market after {@code cursorMarketId}, in cyclic order, or no record. */
    long findNextRemoval(int cursorMarketId) {
        if (!hasInvalidatedOrders()) {
            return NO_RECORD;
        }
        long node = invalidatedSides.findHigherNode(2L * cursorMarketId + Sides.SELL, Long.MAX_VALUE);
        node = node == NO_RECORD ? invalidatedSides.getFirstNode() : node;
        return lists.getFirstOrder(lists.findList(SortedIndex.getMinor(node), (int) SortedIndex.getMajor(node)));
    }

    boolean hasInvalidatedOrders() {
        return !invalidatedSides.isEmpty();
    }

    boolean hasInvalidatedOrders(int marketId) {
        long node = invalidatedSides.findHigherNode(2L * marketId, Long.MIN_VALUE);
        return node != NO_RECORD && SortedIndex.getMajor(node) / 2 == marketId;
    }

    boolean hasInvalidatedOrders(long position, int side) {
        long key = packAccountSide(
                knownOrders.marginSettings.getHolderId(PositionRecord.ACCOUNT_ID.get(position)),
                2L * PositionRecord.MARKET_ID.get(position) + side);
        long node = invalidatedSidesByAccount.findHigherNode(key, Long.MIN_VALUE);
        return node != NO_RECORD && SortedIndex.getMajor(node) == key;
    }

    /** Returns the first such account from {@code minAccountId} on, or -1. */
    int findAccountWithInvalidatedOrders(int minAccountId) {
        long node = invalidatedSidesByAccount.findHigherNode(packAccountSide(minAccountId, 0), Long.MIN_VALUE);
        return node == NO_RECORD ? -1 : (int) (SortedIndex.getMajor(node) >> Integer.SIZE);
    }

    boolean isEmpty() {
        return lists.isEmpty();
    }

    long getLiveBytes() {
        return lists.getLiveBytes() + nodes.getLiveBytes() + groups.table.getLiveBytes();
    }

    /** Indexes an order with an owner when it opens or is restored. Its id must exceed that of every indexed order. */
    void addOrder(long order) {
        long extension = knownOrders.getExtension(order);
        int groupKey = OrderExtensionRecord.GROUP_KEY.get(extension);
        if (groupKey != 0) {
            OrderExtensionRecord.GROUP.set(extension, groups.table.getIndex(groups.claimGroup(groupKey)));
            groups.addQuoteCount(getGroup(order), 1);
            OrderExtensionRecord.GROUP_CHUNK.set(
                    extension, lists.addOrder(getGroupOwner(extension), getSideKey(order), order));
        }
        if (getSessionId(order) != 0) {
            OrderExtensionRecord.SESSION_CHUNK.set(
                    extension, lists.addOrder(-getSessionId(order), getSideKey(order), order));
        }
        refreshOwners(order);
    }

    /** Takes the owners from a writable order that closes. */
    void removeOrder(long order, boolean isIndexed) {
        long extension = knownOrders.getExtension(order);
        if (isIndexed) {
            boolean isQuote = OrderExtensionRecord.GROUP_KEY.get(extension) != 0;
            if (isQuote) {
                lists.removeOrder(OrderExtensionRecord.GROUP_CHUNK.get(extension), order);
            }
            if (getSessionId(order) != 0) {
                lists.removeOrder(OrderExtensionRecord.SESSION_CHUNK.get(extension), order);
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
            int accountId = knownOrders.getHolderId(order);
            refreshSide(getGroupOwner(knownOrders.getExtension(order)), accountId, getSideKey(order));
            refreshSide(-getSessionId(order), accountId, getSideKey(order));
        }
    }

    private void refreshAllSides(long owner, int accountId) {
        for (long list = lists.findFirstList(owner); list != NO_RECORD; list = lists.findNextList(list)) {
            long order = lists.getFirstOrder(list);
            refreshSide(owner, accountId, getSideKey(order));
            cancelListener.accept(OrderRecord.ACCOUNT_ID.get(order));
        }
    }

    private void refreshSide(long owner, int accountId, int sideKey) {
        long list = lists.findList(owner, sideKey);
        boolean hasInvalidatedOrder = list != NO_RECORD
                && (owner > 0
                        ? isInvalidatedByGroup(lists.getFirstOrder(list))
                        : isInvalidatedBySession(lists.getFirstOrder(list)));
        long node = invalidatedSides.findHigherNode(sideKey, owner - 1);
        boolean isListed =
                node != NO_RECORD && SortedIndex.getMajor(node) == sideKey && SortedIndex.getMinor(node) == owner;
        if (hasInvalidatedOrder && !isListed) {
            invalidatedSides.addEntry(sideKey, owner, 1);
            invalidatedSidesByAccount.addEntry(packAccountSide(accountId, sideKey), owner, 1);
        } else if (isListed && !hasInvalidatedOrder) {
            invalidatedSides.removeEntry(sideKey, owner);
            invalidatedSidesByAccount.removeEntry(packAccountSide(accountId, sideKey), owner);
        }
    }

    private static long getGroupOwner(long extension) {
        return packGroupOwner(
                OrderExtensionRecord.GROUP_KEY.get(extension), OrderExtensionRecord.GROUP_GENERATION.get(extension));
    }

    private static long packGroupOwner(int groupKey, int generation) {
        return (long) groupKey << Integer.SIZE | generation;
    }

    private static long getCurrentOwner(long group) {
        return packGroupOwner(QuoteGroupRecord.KEY.get(group), QuoteGroupRecord.GENERATION.get(group));
    }

    private static int getSideKey(long order) {
        return computeSideKey(OrderRecord.MARKET_ID.get(order), OrderRecord.getSide(order));
    }

    private static int computeSideKey(int marketId, int side) {
        return 2 * marketId + side;
    }

    private static long packAccountSide(int accountId, long sideKey) {
        return (long) accountId << Integer.SIZE | sideKey;
    }
}
