package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.session.CallTimeouts;
import com.lucerna.exchange.webapi.session.RulesTracker;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Submits commands that older rules lack, such as {@code CancelMatchingOrder} and {@code AmendMatchingOrder}. */
public final class MatchingCommands {
    private static final int MIN_RULES_VERSION = 4;

    private final AsyncSession session;
    private final CallTimeouts timeouts;

    private final RulesTracker rules;

    MatchingCommands(AsyncSession session, CallTimeouts timeouts, RulesTracker rules) {
        this.session = session;
        this.timeouts = timeouts;
        this.rules = rules;
        // The first cancel should not wait for this read.
        var _ = rules.getVersion();
    }

    /** Returns whether the commands may be submitted. That is false if the rules version cannot be read. */
    public CompletableFuture<Boolean> checkSupport() {
        return checkSupport(MIN_RULES_VERSION);
    }

    /** As {@link #checkSupport()}, for a command that needs {@code minRulesVersion}. */
    public CompletableFuture<Boolean> checkSupport(int minRulesVersion) {
        return timeouts.limitWait(rules.getVersion())
                .thenApply(version -> version >= minRulesVersion)
                .exceptionally(_ -> false);
    }

    /** Submits one command, and refuses the call if the exchange has returned to earlier rules since the last read. */
    public CompletableFuture<CommandResult> submitCommand(Commands command) {
        return submitCommand(command, CompletableFuture::completedFuture, CompletableFuture::failedFuture);
    }

    /** As {@link #submitCommand(Commands)}, but passes the result to {@code onResult} and that refusal to {@code onEarlierRules}. */
    public <T> CompletableFuture<T> submitCommand(
            Commands command,
            Function<CommandResult, CompletableFuture<T>> onResult,
            Function<ApiException, CompletableFuture<T>> onEarlierRules) {
        return session.submit(command)
                .getFirst()
                .thenCompose(result -> result.code() == ResultCode.MALFORMED
                        ? onEarlierRules.apply(rules.invalidateVersion())
                        : onResult.apply(result));
    }
}
