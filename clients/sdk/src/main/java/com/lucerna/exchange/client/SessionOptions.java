package com.lucerna.exchange.client;

import com.lucerna.exchange.client.connection.ConnectionOptions;
import com.lucerna.exchange.config.ConfigChecks;
import com.lucerna.exchange.protocol.ApiKey;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * The identity and timeouts of a session.
 *
 * @param gateways the first is tried first, and the others in an order that each session draws at random
 * @param slot distinguishes the sessions of one key; a login ends the previous connection of its slot
 * @param requestLifetimeMs a request that is not executed within this much log time gets {@code EXPIRED}
 * @param holdTimeoutMs how long a request waits for a connection before the SDK refuses it
 * @param responseTimeoutMs the silence of a gateway that owes a reply, after which the next one is tried
 * @param maxPendingRequests the most requests without an outcome, sent or not
 * @param subAccountId the sub-account that an owner's key reads and streams in place of its own account, or 0
 */
public record SessionOptions(
        List<InetSocketAddress> gateways,
        ApiKey apiKey,
        int slot,
        boolean cancelOnDisconnect,
        int requestLifetimeMs,
        int holdTimeoutMs,
        int responseTimeoutMs,
        int maxPendingRequests,
        int subAccountId)
        implements ConnectionOptions {
    public SessionOptions {
        if (gateways.isEmpty()) {
            throw new IllegalArgumentException("gateways is empty");
        }
        ConfigChecks.checkRange("slot", slot, 0, 0xFFFF);
        gateways = List.copyOf(gateways);
    }

    public static SessionOptions createDefault(List<InetSocketAddress> gateways, ApiKey apiKey) {
        return new SessionOptions(gateways, apiKey, 0, false, 5_000, 800, 2_000, 1 << 18, 0);
    }

    public SessionOptions withSlot(int newSlot) {
        return new SessionOptions(
                gateways,
                apiKey,
                newSlot,
                cancelOnDisconnect,
                requestLifetimeMs,
                holdTimeoutMs,
                responseTimeoutMs,
                maxPendingRequests,
                subAccountId);
    }

    public SessionOptions withCancelOnDisconnect(boolean isEnabled) {
        return new SessionOptions(
                gateways,
                apiKey,
                slot,
                isEnabled,
                requestLifetimeMs,
                holdTimeoutMs,
                responseTimeoutMs,
                maxPendingRequests,
                subAccountId);
    }

    public SessionOptions withTimeouts(int newRequestLifetimeMs, int newHoldTimeoutMs, int newResponseTimeoutMs) {
        return new SessionOptions(
                gateways,
                apiKey,
                slot,
                cancelOnDisconnect,
                newRequestLifetimeMs,
                newHoldTimeoutMs,
                newResponseTimeoutMs,
                maxPendingRequests,
                subAccountId);
    }

    /** Such a session submits no commands. Each one needs a slot of its own. */
    public SessionOptions withSubAccount(int newSubAccountId) {
        return new SessionOptions(
                gateways,
                apiKey,
                slot,
                cancelOnDisconnect,
                requestLifetimeMs,
                holdTimeoutMs,
                responseTimeoutMs,
                maxPendingRequests,
                newSubAccountId);
    }
}
