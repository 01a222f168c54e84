package com.lucerna.exchange.simulator.cluster;

import com.lucerna.exchange.config.ExchangeConfig;
import com.lucerna.exchange.gateway.Gateway;
import com.lucerna.exchange.gateway.GatewaySettings;
import com.lucerna.exchange.gateway.GatewayShard;
import com.lucerna.exchange.gateway.cluster.ClusterDirectory;
import com.lucerna.exchange.gateway.cluster.Watermark;
import com.lucerna.exchange.gateway.cluster.WatermarkStore;
import com.lucerna.exchange.gateway.feed.RelayTree;
import com.lucerna.exchange.simulator.runtime.SimulatedProcess;
import com.lucerna.exchange.telemetry.Metrics;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.transport.PeerIdentity;
import java.util.ArrayList;
import java.util.List;

/** A production gateway. */
public final class GatewayServer extends Server {
    private static final long MAX_SAVE_DELAY_MS = 200;

    private final int index;
    private final ClusterDirectory directory;
    private final List<GatewayShard> shards = new ArrayList<>();
    private Watermark savedWatermark = Watermark.NONE;

    public GatewayServer(Environment environment, int index, ClusterDirectory directory) {
        super(
                environment,
                "gateway-" + index,
                environment.identity().getConfig().getGateway(index).host());
        this.index = index;
        this.directory = directory;
    }

    @Override
    void assembleProgram(SimulatedProcess process) {
        ExchangeConfig.GatewayConfig config = environment.identity().getConfig().getGateway(index);
        var gateway = new Gateway(
                index,
                config.resolveAddress(),
                List.of(environment.identity().getMasterSecret()),
                GatewaySettings.SMALL,
                directory,
                createWatermarkStore(process),
                new Metrics());
        gateway.setRelays(RelayTree.listSources(environment.identity().getConfig(), index));
        gateway.setShardCount(config.shardCount());
        for (int shardIndex = 0; shardIndex < config.shardCount(); shardIndex++) {
            Network network = process.createNetwork(new PeerIdentity(PeerIdentity.Role.GATEWAY, 0, index));
            shards.add(gateway.createShard(
                    shardIndex,
                    network,
                    process.getNanoClock(),
                    scheduler.getRandom().split()));
            process.addAgent(shards.getLast());
        }
    }

    /** Saves in the background, so a crash loses the latest watermarks. */
    private WatermarkStore createWatermarkStore(SimulatedProcess process) {
        return new WatermarkStore() {
            @Override
            public Watermark load() {
                return savedWatermark;
            }

            @Override
            public void save(Watermark watermark) {
                scheduler.scheduleAfterMs(scheduler.getRandom().nextLong(MAX_SAVE_DELAY_MS), () -> {
                    if (process.isAlive() && watermark.isAfter(savedWatermark)) {
                        savedWatermark = watermark;
                    }
                });
            }
        };
    }

    /** Starts to move the clients to other gateways; the returned action restarts the gateway. */
    public Runnable drain() {
        shards.forEach(GatewayShard::requestDrain);
        return () -> kill().run();
    }

    public boolean isDrained() {
        return shards.stream().allMatch(GatewayShard::isDrained);
    }

    @Override
    void releaseProgram() {
        shards.clear();
    }

    @Override
    boolean isFailureExpected(Throwable failure) {
        return false;
    }
}
