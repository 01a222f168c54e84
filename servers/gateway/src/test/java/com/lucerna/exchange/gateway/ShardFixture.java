package com.lucerna.exchange.gateway;

import static com.lucerna.exchange.gateway.TestMessages.encode;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.gateway.cluster.ClusterEndpoints;
import com.lucerna.exchange.gateway.cluster.ReleasedHash;
import com.lucerna.exchange.gateway.cluster.Watermark;
import com.lucerna.exchange.gateway.cluster.WatermarkStore;
import com.lucerna.exchange.gateway.cluster.WitnessState;
import com.lucerna.exchange.gateway.feed.FeedSource;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.sbe.LoginOutputEncoder;
import com.lucerna.exchange.protocol.sbe.LoginStatus;
import com.lucerna.exchange.protocol.sbe.OperatorRole;
import com.lucerna.exchange.telemetry.Metrics;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** One shard on a simulated clock, between test clients and two generations of three test operators. */
final class ShardFixture {
    static final byte[] MASTER_SECRET = new byte[32];
    static final byte[] PREVIOUS_MASTER_SECRET = {1};
    static final InetSocketAddress ARCHIVE_ADDRESS = InetSocketAddress.createUnresolved("archive", 1);
    static final ApiKey KEY = ApiKey.derive(MASTER_SECRET, 5);

    private static final int STATUS_INTERVAL_MS = 50;

    final MemoryNetwork network = new MemoryNetwork();
    final List<TestOperator> operators = new ArrayList<>();
    final ArrayDeque<MemoryNetwork.MemoryLink> relayLinks = new ArrayDeque<>();
    final WatermarkStore store;
    final GatewayShard shard;
    TestOperator leader;
    boolean isDiskStalled;
    BooleanSupplier isFeedLinkServed = () -> true;
    int accountId = 9;
    int ownerId;
    int requestsPerSecond = 1_000_000;
    boolean hasReadScope = true;
    boolean hasTradeScope = true;
    boolean hasRiskScope;
    boolean hasOracleScope;
    boolean hasManageScope;
    private long nowMs = -1_234_567;
    private int connectionCount;

    ShardFixture(Watermark watermark) {
        this(watermark, 0, List.of());
    }

    ShardFixture(Watermark watermark, int gatewayIndex, List<FeedSource> relays) {
        this(watermark, gatewayIndex, relays, ExchangeHistory.ORIGINAL);
    }

    ShardFixture(Watermark watermark, int gatewayIndex, List<FeedSource> relays, ExchangeHistory history) {
        this(watermark, gatewayIndex, relays, history, GatewaySettings.SMALL);
    }

    private ShardFixture(
            Watermark watermark,
            int gatewayIndex,
            List<FeedSource> relays,
            ExchangeHistory history,
            GatewaySettings settings) {
        List<ClusterEndpoints> clusters = new ArrayList<>();
        for (int generation = 1; generation <= 2; generation++) {
            List<ClusterEndpoints.OperatorEndpoints> endpoints = new ArrayList<>();
            for (int operatorId = 0; operatorId < 3; operatorId++) {
                var operator = new TestOperator(network, generation, operatorId, () -> nowMs);
                operator.role = generation == 1 ? OperatorRole.FOLLOWER : OperatorRole.STANDBY;
                operators.add(operator);
                endpoints.add(operator.endpoints);
            }
            clusters.add(new ClusterEndpoints(generation, endpoints));
        }
        store = new WatermarkStore(WitnessState.EMPTY.addEntry(watermark, ReleasedHash.NONE), this::syncUnlessStalled);
        var address = InetSocketAddress.createUnresolved("gateway", 1);
        var gateway = new Gateway(
                gatewayIndex,
                address,
                List.of(MASTER_SECRET, PREVIOUS_MASTER_SECRET),
                settings,
                () -> clusters,
                store,
                () -> 0,
                new Metrics());
        gateway.setRelays(relays);
        gateway.setHistory(history);
        gateway.addArchives(List.of(ARCHIVE_ADDRESS));
        relays.forEach(relay -> network.addServer(relay.address(), link -> {
            link.peer = relay.identity();
            relayLinks.add(link);
        }));
        shard = gateway.createShard(0, network, () -> MILLISECONDS.toNanos(nowMs), new SplittableRandom(1));
        runUntilIdle();
    }

    /** Returns a shard that follows operator 0 and has completed its start. */
    static ShardFixture createStarted() {
        return createStarted(0, List.of());
    }

    static ShardFixture createStarted(int gatewayIndex, List<FeedSource> relays) {
        return completeStart(new ShardFixture(Watermark.NONE, gatewayIndex, relays));
    }

    static ShardFixture createStarted(GatewaySettings settings) {
        return completeStart(new ShardFixture(Watermark.NONE, 0, List.of(), ExchangeHistory.ORIGINAL, settings));
    }

    private static ShardFixture completeStart(ShardFixture fixture) {
        fixture.electLeader(0);
        assertThat(fixture.leader.takeReceived()).containsExactly("shard lost");
        fixture.leader.answerQueries();
        fixture.advance(STATUS_INTERVAL_MS);
        return fixture;
    }

    /** Makes an operator report as leader in a higher term. The previous leader is not told. */
    void electLeader(int operatorIndex) {
        long term = leader == null ? 1 : leader.term + 1;
        long position = leader == null ? 10 : leader.position;
        leader = operators.get(operatorIndex);
        leader.term = term;
        leader.position = position;
        setRole(leader, OperatorRole.LEADER);
    }

    void setRole(TestOperator operator, OperatorRole role) {
        operator.role = role;
        operator.sendStatus();
        runUntilIdle();
    }

    TestClient logIn(int sessionId, long lastSequence) {
        var client = new TestClient(this);
        client.send(client.encodeLogin(KEY));
        assertThat(leader.takeReceived()).endsWith("login");
        acceptLogin(client, sessionId, lastSequence);
        assertThat(client.takeReceived()).containsExactly("login ACCEPTED");
        return client;
    }

    void acceptLogin(TestClient client, int sessionId, long lastSequence) {
        client.sessionId = sessionId;
        // A revalidation keeps its connection id.
        client.connectionId = client.connectionId == 0 ? ++connectionCount : client.connectionId;
        leader.sendOutput(encode(
                new LoginOutputEncoder(),
                login -> login.loginId(leader.lastLoginId)
                        .status(LoginStatus.ACCEPTED)
                        .sessionId(sessionId)
                        .connectionId(client.connectionId)
                        .accountId(accountId)
                        .ownerId(ownerId)
                        .requestsPerSecond(requestsPerSecond)
                        .lastSequence(lastSequence)
                        .scopes()
                        .read(hasReadScope)
                        .risk(hasRiskScope)
                        .oracle(hasOracleScope)
                        .manage(hasManageScope)
                        .trade(hasTradeScope)));
        runUntilIdle();
    }

    void advance(int durationMs) {
        for (int step = 0; step < durationMs; step++) {
            nowMs++;
            for (TestOperator operator : operators) {
                if (nowMs % STATUS_INTERVAL_MS == 0) {
                    operator.sendStatus();
                }
                if (!operator.isFrozen) {
                    operator.feedPort.serve(isFeedLinkServed);
                }
            }
            runUntilIdle();
        }
    }

    void pauseShard(int durationMs) {
        nowMs += durationMs;
    }

    void runUntilIdle() {
        syncUnlessStalled();
        while (shard.doWork() > 0) {
            Thread.onSpinWait();
        }
    }

    private void syncUnlessStalled() {
        if (!isDiskStalled) {
            syncState();
        }
    }

    /** Completes one sync, if any is due. */
    void syncState() {
        WitnessState state = store.findUnsyncedState();
        if (state != null) {
            store.markSynced(state);
        }
    }

    TestOperator getFeedOperator() {
        return operators.stream()
                .filter(operator -> operator.feedPort.hasOpenLink())
                .findFirst()
                .orElseThrow();
    }

    /** Makes the market's last event the same on every operator. */
    void publishThrough(long sequence) {
        operators.forEach(operator -> operator.feedPort.lastSequence = sequence);
    }
}
