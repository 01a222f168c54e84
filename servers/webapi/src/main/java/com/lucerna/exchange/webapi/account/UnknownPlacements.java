package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.client.SessionGroup;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The requests of one key that were answered with an unknown outcome. A refusal of a retry would read as their failure. */
public final class UnknownPlacements {
    private static final long RETENTION_MS = 10_000;

    private final Map<OrderState, CompletableFuture<CommandResult>> outcomesByRequest = new HashMap<>();
    private final SessionGroup group;

    UnknownPlacements(SessionGroup group) {
        this.group = group;
    }

    /** Keeps {@code outcome} until it turns out to have had no effect, or until 10 s after its result. */
    @SuppressWarnings("FutureReturnValueIgnored") // The stage handles both outcomes.
    public void addOutcome(OrderState request, CompletableFuture<CommandResult> outcome) {
        outcomesByRequest.putIfAbsent(request, outcome);
        outcome.whenComplete((result, _) -> {
            if (result != null && result.isOk()) {
                group.scheduleTask(RETENTION_MS, () -> outcomesByRequest.remove(request, outcome));
            } else {
                outcomesByRequest.remove(request, outcome);
            }
        });
    }

    /** Returns an outcome that is pending or {@code OK}. */
    public Optional<CompletableFuture<CommandResult>> findOutcome(OrderState request) {
        return outcomesByRequest.isEmpty() ? Optional.empty() : Optional.ofNullable(outcomesByRequest.get(request));
    }
}
