package com.lucerna.exchange.webapi.legacy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.ListenKeyRegister;
import com.lucerna.exchange.protocol.sbe.ListenKeyAction;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.session.CallTimeouts;
import com.lucerna.exchange.webapi.session.ListenKeyState;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.agrona.concurrent.EpochClock;

/**
 * Replaces {@code UpdateListenKey} and {@code AccountChangedOutput} by logins, as the gateways of release b9a7f895 do. Each
 * action on the listen key raises its {@link ListenKeyRegister}, so none undoes a later one.
 */
public final class LoginRegisters {
    public static final int MAX_RULES_VERSION = 4;

    private static final int RATE_LIMIT_SLOT = ListenKeyRegister.SLOT - 1;

    private final LoginProbe probe;
    private final EpochClock clock;

    public LoginRegisters(
            Network network,
            SessionOptions options,
            CallTimeouts timeouts,
            EpochClock clock,
            IntConsumer rateLimitListener) {
        probe = new LoginProbe(network, options, timeouts, rateLimitListener);
        this.clock = clock;
    }

    /** A gateway applies the account's rate limit at each accepted login, and reports it in the reply. */
    public void refreshRateLimit() {
        long connectionNumber = TimeUnit.MILLISECONDS.toMicros(clock.time());
        // A gateway whose clock is ahead may have used a higher number.
        var _ = probe.logIn(RATE_LIMIT_SLOT, connectionNumber)
                .thenCompose(number -> number == connectionNumber
                        ? completedFuture(number)
                        : probe.logIn(RATE_LIMIT_SLOT, number + 1));
    }

    /** The first use starts the lifetime of generation 0, which an earlier release may have issued. */
    public CompletableFuture<ListenKeyState> updateListenKey(ListenKeyAction action) {
        return raiseRegister(ListenKeyRegister.UNUSED)
                .thenCompose(register ->
                        register.equals(ListenKeyRegister.UNUSED) ? startLifetime(0) : completedFuture(register))
                .thenCompose(register -> applyAction(action, register))
                .thenApply(register ->
                        new ListenKeyState(register.generation(), Math.max(0, register.expiryMs() - clock.time())));
    }

    private CompletableFuture<ListenKeyRegister> applyAction(ListenKeyAction action, ListenKeyRegister register) {
        if (clock.time() >= register.expiryMs()) {
            return action == ListenKeyAction.CREATE
                    ? startLifetime(register.generation() + 1)
                    : completedFuture(register);
        }
        return switch (action) {
            case CREATE, RENEW -> startLifetime(register.generation());
            case DELETE ->
                raiseRegister(new ListenKeyRegister(register.generation() + 1, 0))
                        .exceptionally(_ -> {
                            throw new ApiException(
                                    ApiException.OUTCOME_UNKNOWN, "The outcome is unknown. Repeat the call.");
                        });
            default -> completedFuture(register);
        };
    }

    private CompletableFuture<ListenKeyRegister> startLifetime(int generation) {
        return raiseRegister(new ListenKeyRegister(generation, clock.time() + Limits.LISTEN_KEY_LIFETIME_MS));
    }

    /** Returns the higher of {@code register} and the stored one. */
    private CompletableFuture<ListenKeyRegister> raiseRegister(ListenKeyRegister register) {
        return probe.logIn(ListenKeyRegister.SLOT, register.encodeNumber()).thenApply(ListenKeyRegister::decodeNumber);
    }
}
