package com.lucerna.exchange.gateway;

import com.lucerna.exchange.config.AcceptedSecrets;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.telemetry.Metrics;
import com.lucerna.exchange.transport.Network;
import java.net.InetSocketAddress;
import java.util.function.Function;

/**
 * A service that runs inside each gateway process, such as another client protocol built on the SDK. Implementations
 * are listed in {@code META-INF/services/com.lucerna.exchange.gateway.GatewayExtension}.
 */
public interface GatewayExtension {
    /** The address at which an extension's network reaches a feed shard. Any other address leads to a trading shard. */
    InetSocketAddress MARKET_DATA_ADDRESS = InetSocketAddress.createUnresolved("market-data", 0);

    /**
     * Starts the service and returns without waiting for a leader. The gateway's client port is already bound. An
     * exception stops the process.
     *
     * @param masterSecrets the service must check its callers against these, because its own links may use retired ones
     * @param networkFactory creates a network whose links reach one of this gateway's shards through memory. It takes the
     *     action that wakes the network's thread
     */
    void start(
            Deployment deployment,
            int gatewayIndex,
            Metrics metrics,
            AcceptedSecrets masterSecrets,
            Function<Runnable, Network> networkFactory);

    /** Stops the service. It is called before the gateway drains, so the service's own sessions can still log out. */
    void stop();
}
