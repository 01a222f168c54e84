package com.lucerna.exchange.webapi.order;

import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.webapi.account.WebAccount;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Futures;
import com.lucerna.exchange.webapi.call.Json;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** The steps between a command and its reply that all order calls share. */
public final class OrderResults {
    private OrderResults() {}

    /** Submits one command, and fails unless its result is {@code OK}. */
    static CompletableFuture<CommandResult> executeCommand(WebAccount account, Commands command) {
        return account.session.submit(command).getFirst().thenApply(OrderResults::checkResult);
    }

    static CommandResult checkResult(CommandResult result) {
        if (!result.isOk()) {
            throw ApiException.fromResultCode(result.code());
        }
        return result;
    }

    /** Reads an order after a command. That has taken effect, so a failure of the read must not look like a refusal. */
    static CompletableFuture<Optional<OrderState>> readBack(WebAccount account, long orderId) {
        return account.session.readOrder(orderId, "").exceptionally(_ -> Optional.empty());
    }

    /** As {@link #readBack}, but takes an order that the engine has forgotten meanwhile from its last event. */
    static CompletableFuture<Optional<OrderState>> readTerms(WebAccount account, long orderId) {
        return account.session
                .readOrder(orderId, "")
                .thenCompose(known -> known.isPresent()
                        ? CompletableFuture.completedFuture(known)
                        : account.waitForClosedOrder(orderId))
                .exceptionally(_ -> Optional.empty());
    }

    /**
     * Returns a list with each item's reply or error. Clients take an item's error for a rejection, so the whole call fails if
     * an item's outcome is unknown, with that list in its message.
     */
    static CompletableFuture<JsonNode> collectBatch(Stream<CompletableFuture<JsonNode>> items) {
        return Futures.collectAll(items.map(item -> item.exceptionally(
                                failure -> ApiException.fromFailure(failure).toJson()))
                        .toList())
                .thenApply(replies -> {
                    JsonNode list = Json.createArray(replies.stream());
                    if (replies.stream().anyMatch(OrderResults::isOutcomeUnknown)) {
                        throw new ApiException(
                                ApiException.OUTCOME_UNKNOWN,
                                "The outcome of some items is unknown; retry those. The items: " + list);
                    }
                    return list;
                });
    }

    /**
     * As {@link #collectBatch}, but refuses the call if all {@code items} were refused or late. CCXT drops a cancel that has an error,
     * so it would report no failure.
     */
    static CompletableFuture<JsonNode> collectCancels(List<CompletableFuture<JsonNode>> items) {
        return collectBatch(items.stream())
                .thenCompose(list -> !items.isEmpty() && items.stream().allMatch(OrderResults::isRefused)
                        ? items.getFirst()
                        : CompletableFuture.completedFuture(list));
    }

    private static boolean isRefused(CompletableFuture<JsonNode> item) {
        if (!item.isCompletedExceptionally()) {
            return false;
        }
        ApiException error = ApiException.fromFailure(item.exceptionNow());
        return error.isRefusal() || error.getCode() == ApiException.BAD_TIMESTAMP;
    }

    static boolean isOutcomeUnknown(JsonNode item) {
        int code = item.path("code").asInt(0);
        return code == ApiException.OUTCOME_UNKNOWN || code == ApiException.UNKNOWN;
    }
}
