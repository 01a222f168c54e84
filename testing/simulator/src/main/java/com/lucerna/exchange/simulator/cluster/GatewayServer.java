package com.lucerna.exchange.simulator.cluster;

import com.lucerna.exchange.config.ExchangeConfig;
import com.lucerna.exchange.gateway.Gateway;
import com.lucerna.exchange.gateway.GatewaySettings;
import com.lucerna.exchange.gateway.GatewayShard;
import com.lucerna.exchange.gateway.cluster.ClusterDirectory;
import com.lucerna.exchange.gateway.feed.RelayTree;
import com.lucerna.exchange.simulator.runtime.SimulatedProcess;
import com.lucerna.exchange.telemetry.Metrics;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.transport.PeerIdentity;
import java.util.ArrayList;
import java.util.List;

/** A production gateway. */
public final class GatewayServer extends Server {
    private final int index;
    private final ClusterDirectory directory;
    private final List<GatewayShard> shards = new ArrayList<>();
    private final SimulatedWitnessDisk disk =
            new SimulatedWitnessDisk(scheduler, environment.shape().syncNs());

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
                disk.openStore(process),
                getHost().getEpochClock(),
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

    /** Fails every new write until the returned action runs. */
    public Runnable failDisk() {
        return disk.failWrites();
    }

    /** Completes no sync until the returned action runs. */
    public Runnable stallDisk() {
        return disk.stallWrites();
    }

    /** Kills the gateway and empties its disk; the returned action starts it. */
    public Runnable wipeDisk() {
        Runnable restart = kill();
        disk.wipeState();
        return restart;
    }

    public void saveDiskImage() {
        disk.saveImage();
    }

    /** Kills the gateway and replaces its disk with the last saved image; the returned action starts it. */
    public Runnable rollBackDisk() {
        Runnable restart = kill();
        disk.restoreImage();
        return restart;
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
