package com.lucerna.exchange.simulator.cluster;

import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.ExchangeConfig;
import com.lucerna.exchange.consensus.RaftConfig;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** The configuration and keys of a simulated exchange. They are the same in every run, and protect nothing. */
public final class ExchangeIdentity {
    private static final int GATEWAY_PORT = 9000;
    private static final int FIRST_OPERATOR_PORT = 7000;

    /** Deriving a public key takes about a millisecond, so runs share the keys. */
    private static final Map<Integer, SigningKey> KEYS = new ConcurrentHashMap<>();

    private final ExchangeConfig config;

    public ExchangeIdentity(long epochLengthMs, List<Integer> shardCounts) {
        List<ExchangeConfig.GatewayConfig> gateways = IntStream.range(0, shardCounts.size())
                .mapToObj(index -> new ExchangeConfig.GatewayConfig(
                        "10.100.0." + index, GATEWAY_PORT, GATEWAY_PORT + 1, GATEWAY_PORT + 2, shardCounts.get(index)))
                .toList();
        config = new ExchangeConfig(
                1,
                "simulation",
                getAdministratorKey().getVerifyingKey().toString(),
                epochLengthMs,
                new ExchangeConfig.RegistryConfig("10.101.0.0", 8000, 8001, true),
                gateways);
    }

    public ExchangeConfig getConfig() {
        return config;
    }

    public SigningKey getAdministratorKey() {
        return getSigningKey(0, 0);
    }

    public byte[] getMasterSecret() {
        return getSigningKey(0, 1).getSeed();
    }

    public SigningKey getSigningKey(int generation, int operatorId) {
        return KEYS.computeIfAbsent(
                generation << Byte.SIZE | operatorId, seed -> SigningKey.generateKey(new SplittableRandom(seed)));
    }

    public ClusterConfig createClusterConfig(
            int generation, int sourceGeneration, int rulesVersion, int operatorCount) {
        int port = FIRST_OPERATOR_PORT;
        List<ClusterConfig.OperatorConfig> operators = IntStream.range(0, operatorCount)
                .mapToObj(id -> new ClusterConfig.OperatorConfig(
                        "10." + generation + ".0." + id,
                        port,
                        port + 1,
                        port + 2,
                        port + 3,
                        port + 4,
                        getSigningKey(generation, id).getVerifyingKey().toString()))
                .toList();
        int electionTimeoutMs = (int) RaftConfig.DEFAULT_ELECTION_TIMEOUT.toMillis();
        return new ClusterConfig(1, generation, sourceGeneration, rulesVersion, electionTimeoutMs, operators);
    }
}
