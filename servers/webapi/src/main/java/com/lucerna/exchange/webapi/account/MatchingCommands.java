package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.session.CallTimeouts;
import java.util.concurrent.CompletableFuture;

/** Submits {@code CancelMatchingOrder} and {@code AmendMatchingOrder}, and tracks whether the rules in force have them. */
public final class MatchingCommands {
    private static final int MIN_RULES_VERSION = 4;

    private final AsyncSession session;
    private final CallTimeouts timeouts;

    /** The last answer of the exchange, a read in progress, or a failure while there has been no answer. */
    private CompletableFuture<Boolean> support;

    MatchingCommands(AsyncSession session, CallTimeouts timeouts) {
        this.session = session;
        this.timeouts = timeouts;
        support = readSupport(session);
    }

    private static CompletableFuture<Boolean> readSupport(AsyncSession session) {
        return session.readStatistics().thenApply(exchange -> exchange.rulesVersion() >= MIN_RULES_VERSION);
    }

    /** Reads the rules version again. Calls use the previous answer meanwhile, and after a failure. */
    void refreshSupport() {
        var _ = readSupport(session)
                .thenAccept(isSupported -> support = CompletableFuture.completedFuture(isSupported));
    }

    /** Returns whether the commands may be submitted. That is false if the rules version cannot be read. */
    public CompletableFuture<Boolean> checkSupport() {
        if (support.isCompletedExceptionally()) {
            support = readSupport(session);
        }
        return timeouts.limitWait(support).exceptionally(_ -> false);
    }

    /** Submits one command, and refuses the call if the exchange has returned to earlier rules since the last read. */
    public CompletableFuture<CommandResult> submitCommand(Commands command) {
        return session.submit(command).getFirst().thenApply(result -> {
            if (result.code() == ResultCode.MALFORMED) {
                support = CompletableFuture.completedFuture(false);
                throw new ApiException(ApiException.REFUSED, "refused: the rules version has changed; repeat the call");
            }
            return result;
        });
    }
}
