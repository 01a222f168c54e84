package com.lucerna.exchange.registry.command;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option with which a command repeats a transfer whose outcome is unknown. */
final class RequestIdOption {
    @Option(
            names = "--request-id",
            paramLabel = "ID",
            description =
                    "Repeats an earlier request, which takes effect at most once. Default: the time in microseconds.")
    private @Nullable Long requestId;

    /** Runs {@code request} with the id, and names the id if the outcome is unknown. */
    <T> T sendRequest(LongFunction<T> request) {
        long id = requestId == null ? ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) : requestId;
        return TransferFailure.sendTransfer(() -> request.apply(id), "repeat the command with --request-id " + id);
    }
}
