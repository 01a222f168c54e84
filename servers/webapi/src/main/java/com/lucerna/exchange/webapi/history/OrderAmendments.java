package com.lucerna.exchange.webapi.history;

import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.client.history.AccountEvent.OrderUpdate;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.webapi.account.WebAccount;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.market.Market;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Lists the amends of one order, which follow from its consecutive updates in the archive. */
public final class OrderAmendments {
    private static final int DEFAULT_LIMIT = 50;

    /** @param count the number of the order's amends up to this one */
    private record Amendment(OrderUpdate before, OrderUpdate after, int count) {}

    private OrderAmendments() {}

    public static CompletableFuture<JsonNode> listAmendments(
            WebAccount account, Parameters parameters, OrderState order, Market market) {
        int limit = parameters.getLimit(DEFAULT_LIMIT, HistoryCall.MAX_LIMIT);
        long startTimeMs = parameters.getLong("startTime", 0);
        long endTimeMs = parameters.getLong("endTime", Long.MAX_VALUE);
        return account.limitLists(() -> HistoryWindow.readUpdates(account.session, order)
                .thenApplyAsync(updates -> {
                    List<Amendment> amendments = findAmendments(updates).stream()
                            .filter(each -> each.after().timeMs() >= startTimeMs
                                    && each.after().timeMs() <= endTimeMs)
                            .toList();
                    return Json.writeArray(amendments.stream()
                            .skip(parameters.has("startTime") ? 0 : Math.max(0, amendments.size() - limit))
                            .limit(limit)
                            .map(amendment -> formatAmendment(amendment, market)));
                }));
    }

    /** An amend that closes the order while it executes has the reason of that closing, but also the new terms. */
    private static List<Amendment> findAmendments(List<OrderUpdate> updates) {
        List<Amendment> amendments = new ArrayList<>();
        for (int index = 1; index < updates.size(); index++) {
            OrderUpdate before = updates.get(index - 1);
            OrderUpdate after = updates.get(index);
            boolean hasReentered = before.status() == OrderStatus.OPEN
                    && (after.priceTicks() != before.priceTicks() || after.quantityLots() > before.quantityLots());
            if (hasReentered || after.reason() == OrderReason.AMENDED) {
                amendments.add(new Amendment(before, after, amendments.size() + 1));
            }
        }
        return amendments;
    }

    private static ObjectNode formatAmendment(Amendment amendment, Market market) {
        OrderUpdate before = amendment.before();
        OrderUpdate after = amendment.after();
        ObjectNode row = Json.createObject()
                .put("amendmentId", after.sequence())
                .put("symbol", market.getSymbol())
                .put("pair", market.getSymbol())
                .put("orderId", after.orderId())
                .put("clientOrderId", after.clientOrderId());
        ObjectNode changes = row.putObject("amendment").put("count", amendment.count());
        changes.putObject("price")
                .put("before", market.formatPrice(before.priceTicks()))
                .put("after", market.formatPrice(after.priceTicks()));
        changes.putObject("origQty")
                .put("before", market.formatQuantity(before.quantityLots()))
                .put("after", market.formatQuantity(after.quantityLots()));
        return after.timeMs() == 0 ? row : row.put("time", after.timeMs());
    }
}
