package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.webapi.session.CallTimeouts;
import com.lucerna.exchange.webapi.session.RulesTracker;
import java.util.concurrent.CompletableFuture;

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
        return session.submit(command).getFirst().thenApply(result -> {
            if (result.code() == ResultCode.MALFORMED) {
                throw rules.invalidateVersion();
            }
            return result;
        });
    }
}
