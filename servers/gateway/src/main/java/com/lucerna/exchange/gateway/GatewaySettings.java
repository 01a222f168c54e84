package com.lucerna.exchange.gateway;

import static com.lucerna.exchange.config.ConfigChecks.checkRange;

/**
 * The tunables of a gateway: the {@code [gateway]} table of {@code settings.toml}. Sizes apply to each shard.
 *
 * @param inputQueueBytes memory for unanswered inputs, a power of two; new orders are refused once it is half full
 * @param holdTimeoutMs how long a request waits for a leader or its result before it is refused or reported unknown
 * @param maxQueueDelayMs the age of the oldest unanswered request from which only risk-reducing ones are admitted
 * @param defaultRequestsPerSecond the rate limit of an account that has none of its own
 * @param cancelBudgetFactor the separate budget for risk-reducing commands, as a multiple of the account's limit
 * @param maxClientQueueBytes the unread output at which a client is disconnected
 * @param maxTotalClientQueueBytes the unread output of all clients at which far shorter queues are disconnected too
 * @param drainTimeoutMs how long clients have to move after the last of them was told that the gateway will stop
 */
public record GatewaySettings(
        int maxConnections,
        int inputQueueBytes,
        int holdTimeoutMs,
        int maxQueueDelayMs,
        int loginTimeoutMs,
        int defaultRequestsPerSecond,
        int cancelBudgetFactor,
        int maxClientQueueBytes,
        long maxTotalClientQueueBytes,
        int drainTimeoutMs) {
    public static final GatewaySettings DEFAULTS =
            new GatewaySettings(32_768, 32 << 20, 800, 500, 10_000, 1_000, 2, 16 << 20, 256 << 20, 3_000);

    /** The defaults with little memory, for simulations and tests. */
    public static final GatewaySettings SMALL =
            new GatewaySettings(256, 256 << 10, 800, 500, 10_000, 1_000, 2, 1 << 20, 16 << 20, 3_000);

    public GatewaySettings {
        checkRange("input_queue_bytes", inputQueueBytes, 256 << 10, 1 << 30);
        if (Integer.bitCount(inputQueueBytes) != 1) {
            throw new IllegalArgumentException("input_queue_bytes=" + inputQueueBytes + " is not a power of two");
        }
        checkRange("max_connections", maxConnections, 1, inputQueueBytes / 4 / InputQueue.DISCONNECT_ENTRY_BYTES);
        checkRange("hold_timeout_ms", holdTimeoutMs, 400, 60_000);
        checkRange("max_queue_delay_ms", maxQueueDelayMs, 1, 60_000);
        checkRange("login_timeout_ms", loginTimeoutMs, 100, 600_000);
        checkRange("default_requests_per_second", defaultRequestsPerSecond, 1, Integer.MAX_VALUE);
        checkRange("cancel_budget_factor", cancelBudgetFactor, 1, 1_000);
        checkRange("max_client_queue_bytes", maxClientQueueBytes, 1 << 20, 1 << 30);
        checkRange("max_total_client_queue_bytes", maxTotalClientQueueBytes, maxClientQueueBytes, Long.MAX_VALUE);
        checkRange("drain_timeout_ms", drainTimeoutMs, 0, 600_000);
    }
}
