package com.lucerna.exchange.webapi.session;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.webapi.call.ApiException;
import java.util.concurrent.CompletableFuture;

/** The rules version in force, which all sessions of a gateway share. */
public final class RulesTracker {
    private static final long REFRESH_PERIOD_MS = 5_000;

    private final SharedRead<Integer> versionRead;

    /** The exchange's last answer, or 0. */
    private int lastVersion;

    public RulesTracker(AsyncSession session) {
        versionRead = new SharedRead<>(
                () -> session.readStatistics().thenApply(exchange -> lastVersion = exchange.rulesVersion()));
        scheduleRefresh(session);
    }

    private void scheduleRefresh(AsyncSession session) {
        session.scheduleTask(REFRESH_PERIOD_MS, () -> {
            scheduleRefresh(session);
            if (lastVersion != 0) {
                var _ = readVersion();
            }
        });
    }

    /** Reads the version linearizably. */
    public CompletableFuture<Integer> readVersion() {
        return versionRead.readValue();
    }

    /** Returns the last answer, or reads the version if there is none. */
    public CompletableFuture<Integer> getVersion() {
        return lastVersion == 0 ? readVersion() : CompletableFuture.completedFuture(lastVersion);
    }

    /** Discards the last answer, after the engine has contradicted it, and returns the refusal of that call. */
    public ApiException invalidateVersion() {
        lastVersion = 0;
        return new ApiException(ApiException.REFUSED, "refused: the rules version has changed; repeat the call");
    }
}
