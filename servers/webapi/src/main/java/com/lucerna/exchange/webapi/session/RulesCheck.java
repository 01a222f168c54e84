package com.lucerna.exchange.webapi.session;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.webapi.call.ApiException;
import java.util.concurrent.CompletableFuture;

/** Refuses the calls of API keys while the exchange runs rules that lack the commands which make a retry safe. */
public final class RulesCheck {
    private static final int MIN_RULES_VERSION = 6;

    private final SharedRead<Boolean> versionRead;

    /** The rules version never falls. */
    private boolean isSupported;

    public RulesCheck(AsyncSession session) {
        versionRead = new SharedRead<>(
                () -> session.readStatistics().thenApply(exchange -> checkVersion(exchange.rulesVersion())));
    }

    private boolean checkVersion(int rulesVersion) {
        if (rulesVersion < MIN_RULES_VERSION) {
            throw new ApiException(
                    ApiException.REFUSED,
                    "refused: the exchange runs rulesVersion=" + rulesVersion + ", and the web API needs "
                            + MIN_RULES_VERSION + "; its administrator must run 'lucerna upgrade raise-rules'");
        }
        isSupported = true;
        return true;
    }

    /** Reads the version only until it has once been supported. */
    public CompletableFuture<Boolean> checkRules() {
        return isSupported ? CompletableFuture.completedFuture(true) : readRules();
    }

    /** Checks with a linearizable read, which all callers share and no account pays for. */
    public CompletableFuture<Boolean> readRules() {
        return versionRead.readValue();
    }
}
