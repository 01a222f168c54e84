package com.lucerna.exchange.webapi.account;

import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;

/** The markets of the latest orders that one key has placed here, so that a cancel's symbol is checked without a read. */
public final class PlacedOrders {
    private static final int MAX_ORDER_COUNT = 1_024;

    /** Less than the time for which the engine reserves the client order id of a web order. */
    private static final long CLIENT_ID_LIFETIME_NS = TimeUnit.MINUTES.toNanos(9);

    private record Placement(int marketId, long timeNs) {}

    /** The keys are order ids and client order ids. */
    private final LinkedHashMap<Object, Placement> placementsById = new LinkedHashMap<>();

    /** The markets of submitted orders, which the engine may have rejected. */
    private final LinkedHashMap<String, Integer> submittedMarketIdsByClientId = new LinkedHashMap<>();

    public void addSubmission(String clientOrderId, int marketId) {
        submittedMarketIdsByClientId.putLast(clientOrderId, marketId);
        if (submittedMarketIdsByClientId.size() > MAX_ORDER_COUNT) {
            submittedMarketIdsByClientId.pollFirstEntry();
        }
    }

    public boolean isSubmittedInOtherMarket(String clientOrderId, int marketId) {
        return submittedMarketIdsByClientId.getOrDefault(clientOrderId, marketId) != marketId;
    }

    public void addOrder(long orderId, String clientOrderId, int marketId) {
        var placement = new Placement(marketId, System.nanoTime());
        placementsById.putLast(orderId, placement);
        placementsById.putLast(clientOrderId, placement);
        while (placementsById.size() > 2 * MAX_ORDER_COUNT) {
            placementsById.pollFirstEntry();
        }
    }

    /** Returns the market of the order {@code orderId} or, if that is 0, {@code clientOrderId}; or 0 if it is unknown. */
    public int findMarketId(long orderId, String clientOrderId) {
        Placement placement = orderId == 0 ? placementsById.get(clientOrderId) : placementsById.get(orderId);
        return placement == null || (orderId == 0 && System.nanoTime() - placement.timeNs() > CLIENT_ID_LIFETIME_NS)
                ? 0
                : placement.marketId();
    }
}
