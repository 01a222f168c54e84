package com.lucerna.exchange.webapi.account;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.protocol.sbe.ListenKeyAction;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.session.CallTimeouts;
import com.lucerna.exchange.webapi.session.ListenKeyState;
import com.lucerna.exchange.webapi.session.RulesCheck;
import com.lucerna.exchange.webapi.session.SharedRead;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.agrona.concurrent.EpochClock;

/** This gateway's view of an API key's listen key, which the engine owns. Every open stream belongs to {@link #generation}. */
public final class ListenKeyLease {
    private final AsyncSession session;
    private final CallTimeouts timeouts;
    private final RulesCheck rules;
    private final UserSubscribers subscribers;
    private final EpochClock clock;
    private final SharedRead<ListenKeyState> stateRead = new SharedRead<>(() -> executeAction(ListenKeyAction.READ));
    private int generation;

    /** A renewal at another gateway may have extended it. */
    private long expiryMs;

    ListenKeyLease(
            AsyncSession session,
            CallTimeouts timeouts,
            RulesCheck rules,
            UserSubscribers subscribers,
            EpochClock clock) {
        this.session = session;
        this.timeouts = timeouts;
        this.rules = rules;
        this.subscribers = subscribers;
        this.clock = clock;
    }

    /** Renews the listen key, or replaces one that has ended, and returns its generation. */
    public CompletableFuture<Integer> createKey() {
        return executeAction(ListenKeyAction.CREATE).thenApply(ListenKeyState::generation);
    }

    /** Renews the listen key and returns its generation, or fails if it has ended. */
    public CompletableFuture<Integer> renewKey() {
        return executeAction(ListenKeyAction.RENEW).thenApply(state -> {
            requireKey(state.remainingMs() > 0);
            return state.generation();
        });
    }

    /**
     * Deletes nothing if the listen key of {@code keyGeneration} has ended, or if {@code isCallerConnected} is false after the reads.
     * The call has no signature, so only these mark a late attempt, which could delete the next listen key.
     */
    public CompletableFuture<?> deleteKey(OptionalInt keyGeneration, BooleanSupplier isCallerConnected) {
        return timeouts.limitWait(rules.readRules())
                .thenCompose(_ -> readIsCurrent(keyGeneration).thenCompose(isCurrent -> {
                    if (!isCallerConnected.getAsBoolean()) {
                        throw new ApiException(ApiException.REFUSED, "refused: the client has closed the connection");
                    }
                    return isCurrent
                            ? executeAction(ListenKeyAction.DELETE).thenApply(_ -> true)
                            : completedFuture(false);
                }));
    }

    /** An empty {@code keyGeneration} denotes the current listen key. The cached state can lack a deletion at another gateway. */
    private CompletableFuture<Boolean> readIsCurrent(OptionalInt keyGeneration) {
        return keyGeneration.isEmpty()
                ? completedFuture(true)
                : executeAction(ListenKeyAction.READ)
                        .thenApply(state -> state.generation() == keyGeneration.getAsInt() && state.remainingMs() > 0);
    }

    /**
     * Runs {@code action} if the listen key of {@code keyGeneration} is valid. A key whose state is known costs no command, so its
     * holder cannot spend the account's rate limit.
     */
    public CompletableFuture<Void> runIfValid(int keyGeneration, Runnable action) {
        return timeouts.limitWait(rules.readRules())
                .thenCompose(_ -> keyGeneration < generation || isValid(keyGeneration)
                        ? completedFuture(true)
                        : stateRead.readValue().thenApply(_ -> true))
                .thenRun(() -> {
                    requireKey(isValid(keyGeneration));
                    action.run();
                });
    }

    /** Asks the exchange whether the open streams' listen key has expired. */
    void checkStreams() {
        if (!subscribers.isEmpty() && !isValid(generation)) {
            var _ = stateRead.readValue();
        }
    }

    /** Ends the listen keys before {@code newGeneration}. */
    void advanceGeneration(int newGeneration) {
        if (newGeneration > generation) {
            generation = newGeneration;
            expiryMs = 0;
            subscribers.expireAll();
        }
    }

    private CompletableFuture<ListenKeyState> executeAction(ListenKeyAction action) {
        return session.submit(new Commands().updateListenKey(action))
                .getFirst()
                .thenApply(result -> switch (result.code()) {
                    case OK -> applyState(new ListenKeyState((int) result.orderId(), result.value()));
                    default -> throw ApiException.fromResultCode(result.code());
                });
    }

    private ListenKeyState applyState(ListenKeyState state) {
        advanceGeneration(state.generation());
        if (state.generation() == generation) {
            expiryMs = state.remainingMs() == 0 ? 0 : clock.time() + state.remainingMs();
            if (expiryMs == 0) {
                subscribers.expireAll();
            }
        }
        return state;
    }

    private boolean isValid(int keyGeneration) {
        return keyGeneration == generation && clock.time() < expiryMs;
    }

    private static void requireKey(boolean isValid) {
        if (!isValid) {
            throw new ApiException(
                    ApiException.BAD_LISTEN_KEY, "This listenKey does not exist; it has expired or was deleted.");
        }
    }
}
