package com.lucerna.exchange.registry.command;

import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import java.security.SecureRandom;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option with which a command repeats a transfer whose outcome is unknown. */
final class RequestIdOption {
    @Option(
            names = "--request-id",
            paramLabel = "ID",
            description = "Repeats an earlier request, which takes effect at most once. Default: random.")
    private @Nullable Long requestId;

    /** Runs {@code request} with the id, and names the id if the outcome is unknown. */
    void sendRequest(LongConsumer request) {
        long id = requestId == null ? new SecureRandom().nextLong(Long.MAX_VALUE) : requestId;
        try {
            request.accept(id);
        } catch (RegistryUnavailableException e) {
            throw new UserInputException(
                    e.getMessage() + "; the outcome is unknown, so repeat the command with --request-id " + id, e);
        }
    }
}
