package com.lucerna.exchange.webapi.server;

import com.lucerna.exchange.config.AcceptedSecrets;
import com.lucerna.exchange.config.ConfigChecks;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.transport.fairness.SourceQuota;
import com.lucerna.exchange.webapi.access.AnonymousCallLimiter;
import com.lucerna.exchange.webapi.access.ByteRateLimiter;
import com.lucerna.exchange.webapi.access.Caller;
import com.lucerna.exchange.webapi.access.KeyOwners;
import com.lucerna.exchange.webapi.access.OverheadLimiter;
import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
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

    /** The heap of an API key with its session, and about twice what a connection may hold outside the memory budget. */
    private static final int KEY_BYTES = 32 << 10;

    /** Leaves binary clients a part of a shard's default {@code max_connections}. */
    private static final int MAX_DEFAULT_SESSIONS = 30_000;

    public static final WebSettings DEFAULTS = computeDefaults(
            Runtime.getRuntime().availableProcessors(),
            Runtime.getRuntime().maxMemory(),
            ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getMaxFileDescriptorCount());

    public WebSettings {
        ConfigChecks.checkPattern("quote_asset", quoteAsset, "[A-Z0-9]{2,10}");
        ConfigChecks.checkRange("thread_count", threadCount, 1, 64);

        ConfigChecks.checkRange("max_sessions", maxSessions, 1, 1 << 20);
        ConfigChecks.checkRange("max_connections", maxConnections, 1, 1 << 20);
        ConfigChecks.checkRange("connections_per_second", connectionsPerSecond, 40, 1 << 20);
        ConfigChecks.checkRange("max_streams", maxStreams, 1, 1 << 24);
        ConfigChecks.checkRange("anonymous_calls_per_second", anonymousCallsPerSecond, 100, 1 << 20);
    }

    /** The shards keep a quarter of the cores, and binary clients a quarter of the descriptors. Keys and connections take a third of the heap each. */
    static WebSettings computeDefaults(int coreCount, long heapBytes, long descriptorCount) {
        long keyCount = heapBytes / 3 / KEY_BYTES;
        return new WebSettings(
                /* enabled= */ true,
                "USDT",
                Math.clamp(coreCount * 3L / 4, 1, 8),
                Math.clamp(keyCount, 1, MAX_DEFAULT_SESSIONS),
                Math.clamp(Math.min(2 * keyCount, descriptorCount / 4 * 3), 1, 1 << 20),
                HANDSHAKES_PER_THREAD_SECOND * Math.clamp(coreCount / 4, 1, 4),
                /* maxStreams= */ 200_000,
                /* anonymousCallsPerSecond= */ 2_000);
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
                ByteRateLimiter.createForInput(),
                new OverheadLimiter(clock));
    }
}
