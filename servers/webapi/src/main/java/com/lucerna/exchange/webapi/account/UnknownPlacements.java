package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.client.SessionGroup;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The orders of one key that were answered with an unknown outcome, by client order id. The session learns each outcome
 * however long this gateway is cut off, whereas the engine's retention runs on while it serves other gateways.
 */
public final class UnknownPlacements {
    private static final long RETENTION_MS = 10_000;

    /** An order as requested, and the future of what became of it. */
    public record Placement(OrderState requested, CompletableFuture<CommandResult> outcome) {}

    private final Map<String, Placement> placementsByClientId = new HashMap<>();
    private final SessionGroup group;

    UnknownPlacements(SessionGroup group) {
        this.group = group;
    }

    /** Keeps the placement until it turns out to have had no effect, or until 10 s after its result. */
    @SuppressWarnings("FutureReturnValueIgnored") // The stage handles both outcomes.
    public void addPlacement(OrderState requested, CompletableFuture<CommandResult> outcome) {
        var placement = new Placement(requested, outcome);
        placementsByClientId.putIfAbsent(requested.clientOrderId(), placement);
        outcome.whenComplete((result, _) -> {
            Runnable removal = () -> placementsByClientId.remove(requested.clientOrderId(), placement);
            if (result != null && result.orderId() != 0) {
                group.scheduleTask(RETENTION_MS, removal);
            } else {
                removal.run();
            }
        });
    }

    public @Nullable Placement findPlacement(String clientOrderId) {
        return placementsByClientId.get(clientOrderId);
    }
}
