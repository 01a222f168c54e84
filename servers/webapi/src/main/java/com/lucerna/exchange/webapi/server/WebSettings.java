package com.lucerna.exchange.webapi.server;

import com.lucerna.exchange.config.AcceptedSecrets;
import com.lucerna.exchange.config.ConfigChecks;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.transport.fairness.SourceQuota;
import com.lucerna.exchange.webapi.access.AnonymousCallLimiter;
import com.lucerna.exchange.webapi.access.Caller;
import com.lucerna.exchange.webapi.access.InputBudget;
import com.lucerna.exchange.webapi.access.KeyOwners;
import org.agrona.concurrent.EpochClock;

/**
 * The {@code [web]} table of the settings file.
 *
 * @param quoteAsset the name of the currency of all prices and balances
 * @param threadCount the threads for the calls of API keys
 * @param maxSessions the most API keys in use at once
 * @param connectionsPerSecond the most TLS handshakes that start in a second
 * @param maxStreams the market streams of all connections together
 */
public record WebSettings(
        boolean enabled,
        String quoteAsset,
        int threadCount,

        int maxSessions,
        int maxConnections,
        int connectionsPerSecond,
        int maxStreams,
        int anonymousCallsPerSecond) {
    /** An Ed25519 check takes about 80 microseconds of a thread that also serves orders. */
    private static final int SIGNATURE_CHECKS_PER_SECOND = 6_000;

    /** For each owner, so that others cannot block its cancels. */
    private static final int GUARANTEED_SIGNATURE_CHECKS_PER_SECOND = 10;

    /** A handshake takes about 0.7 ms. */
    private static final int HANDSHAKES_PER_THREAD_SECOND = 1_000;

    public static final WebSettings DEFAULTS = new WebSettings(true, "USDT", 1, 1_000, 3_000, 1_000, 200_000, 2_000);

    public WebSettings {
        ConfigChecks.checkPattern("quote_asset", quoteAsset, "[A-Z0-9]{2,10}");
        ConfigChecks.checkRange("thread_count", threadCount, 1, 64);

        ConfigChecks.checkRange("max_sessions", maxSessions, 1, 1 << 20);
        ConfigChecks.checkRange("max_connections", maxConnections, 1, 1 << 20);
        ConfigChecks.checkRange("connections_per_second", connectionsPerSecond, 40, 1 << 20);
        ConfigChecks.checkRange("max_streams", maxStreams, 1, 1 << 24);
        ConfigChecks.checkRange("anonymous_calls_per_second", anonymousCallsPerSecond, 100, 1 << 20);
    }

    /** Returns the number of threads for TLS handshakes and the connections without a key. */
    public int computeHandshakeThreadCount() {
        return Math.min(threadCount, Math.ceilDiv(connectionsPerSecond, HANDSHAKES_PER_THREAD_SECOND));
    }

    public Caller.Policy createPolicy(AcceptedSecrets masterSecrets, ExchangeHistory history, EpochClock clock) {
        return new Caller.Policy(
                masterSecrets,
                history,
                clock,
                new SourceQuota<>(maxConnections),
                new AnonymousCallLimiter(anonymousCallsPerSecond, clock),
                new AnonymousCallLimiter(connectionsPerSecond, clock),
                new AnonymousCallLimiter(SIGNATURE_CHECKS_PER_SECOND, GUARANTEED_SIGNATURE_CHECKS_PER_SECOND, clock),
                new KeyOwners(),
                new InputBudget());
    }
}
