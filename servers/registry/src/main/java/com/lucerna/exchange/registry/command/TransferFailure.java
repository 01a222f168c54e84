package com.lucerna.exchange.registry.command;

import com.lucerna.exchange.settlement.RegistryRefusalException;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import java.util.function.Supplier;

/** A request that moves money was sent and did not succeed. The exit codes are those of the trading commands. */
final class TransferFailure extends RuntimeException {
    private static final long serialVersionUID = 1L;
    private static final int REFUSED_EXIT_CODE = 4;
    private static final int UNKNOWN_OUTCOME_EXIT_CODE = 5;

    private final int exitCode;

    private TransferFailure(int exitCode, String message, Throwable cause) {
        super(message, cause);
        this.exitCode = exitCode;
    }

    /** Returns the result of {@code transfer}. {@code retryInstruction} ends the message of an unknown outcome. */
    static <T> T sendTransfer(Supplier<T> transfer, String retryInstruction) {
        try {
            return transfer.get();
        } catch (RegistryRefusalException e) {
            throw new TransferFailure(REFUSED_EXIT_CODE, String.valueOf(e.getMessage()), e);
        } catch (RegistryUnavailableException e) {
            throw new TransferFailure(
                    UNKNOWN_OUTCOME_EXIT_CODE, e.getMessage() + "; the outcome is unknown, so " + retryInstruction, e);
        }
    }

    int getExitCode() {
        return exitCode;
    }
}
