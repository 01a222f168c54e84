package com.lucerna.exchange.webapi.call;

import com.lucerna.exchange.checkpoint.VerifyingKey;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/** Runs the registry's blocking calls off the event loops. Thread-safe. */
public final class RegistryCalls {
    private static final int MAX_PENDING_COUNT = 256;

    private final Registry registry;
    private final Semaphore permits = new Semaphore(MAX_PENDING_COUNT);

    public RegistryCalls(Registry registry) {
        this.registry = registry;
    }

    public static int getId(Parameters parameters, String name) {
        long id = parameters.getLong(name);
        if (id < 0 || id > Limits.MAX_ACCOUNT_ID) {
            throw new ApiException(
                    ApiException.BAD_PARAMETER, name + "=" + id + " is not from 0 to " + Limits.MAX_ACCOUNT_ID + ".");
        }
        return (int) id;
    }

    public static VerifyingKey getPublicKey(Parameters parameters, String name) {
        if (!parameters.getText(name).matches("[0-9a-f]{64}")) {
            throw new ApiException(ApiException.BAD_PARAMETER, name + " is not 64 lowercase hexadecimal digits.");
        }
        return VerifyingKey.fromString(parameters.getText(name));
    }

    public <T> CompletableFuture<T> startRead(Function<Registry, T> call) {
        return startCall(call, ApiException.REFUSED);
    }

    public <T> CompletableFuture<T> startTransfer(Function<Registry, T> call) {
        return startCall(call, ApiException.OUTCOME_UNKNOWN);
    }

    private <T> CompletableFuture<T> startCall(Function<Registry, T> call, int unavailableCode) {
        if (!permits.tryAcquire()) {
            throw new ApiException(
                    ApiException.REFUSED, MAX_PENDING_COUNT + " calls to the registry are pending already.");
        }
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return call.apply(registry);
                    } catch (RegistryRefusalException e) {
                        int code = switch (e.getCode()) {
                            case INSUFFICIENT_FUNDS -> -2018;
                            case UNAUTHORIZED -> ApiException.BAD_SIGNATURE;
                            default -> ApiException.BAD_PARAMETER;
                        };
                        throw new ApiException(code, String.valueOf(e.getMessage()));
                    } catch (RegistryUnavailableException _) {
                        // Its message names the registry's hosts.
                        throw new ApiException(unavailableCode, "The registry is unavailable; repeat the call.");
                    } finally {
                        permits.release();
                    }
                },
                Thread::startVirtualThread);
    }
}
