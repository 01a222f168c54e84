package com.lucerna.exchange.operator.settings;

import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.ClusterConfig.OperatorConfig;
import com.lucerna.exchange.config.ExchangeConfig;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.engine.Genesis;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.replication.state.HandoffPlan;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One operator and the configuration around it.
 *
 * @param sourceCluster the cluster that this one takes over from; null for the first cluster
 */
public record OperatorSpec(
        ExchangeConfig exchange,
        ClusterConfig cluster,
        @Nullable ClusterConfig sourceCluster,
        int operatorId,
        OperatorSettings settings,
        long historyId) {
    /** Describes an operator of an exchange that was never restored. */
    public OperatorSpec(
            ExchangeConfig exchange,
            ClusterConfig cluster,
            @Nullable ClusterConfig sourceCluster,
            int operatorId,
            OperatorSettings settings) {
        this(exchange, cluster, sourceCluster, operatorId, settings, ExchangeHistory.ORIGINAL.historyId());
    }

    public OperatorSpec {
        cluster.getOperator(operatorId);
        if (!RulesVersion.isSupported(cluster.rulesVersion())) {
            throw new UserInputException("this release runs rules versions " + RulesVersion.V2 + " to "
                    + RulesVersion.CURRENT + ", not rules_version=" + cluster.rulesVersion());
        }
    }

    public int getGeneration() {
        return cluster.generation();
    }

    public int getOperatorCount() {
        return cluster.operators().size();
    }

    public int getMajorityCount() {
        return getOperatorCount() / 2 + 1;
    }

    public OperatorConfig getOwnConfig() {
        return cluster.getOperator(operatorId);
    }

    /** Returns the gateways that apply until the operator is given those of a manifest. */
    public GatewaySet getInitialGateways() {
        return GatewaySet.selectGateways(0, 0, exchange.gateways(), List.of());
    }

    public List<Integer> listShardIds() {
        return getInitialGateways().shardIds();
    }

    public Genesis createGenesis() {
        return new Genesis(
                exchange.exchangeId(), HexFormat.of().parseHex(exchange.adminPublicKey()), exchange.epochLengthMs());
    }

    /** Returns the value of {@link HandoffPlan#membershipDigest} in an announcement of this cluster. */
    public String digestMembership() {
        return HandoffPlan.digestMembership(cluster.operators().stream()
                .map(operator -> HexFormat.of().parseHex(operator.publicKey()))
                .toList());
    }

    public long getElectionTimeoutNs() {
        return TimeUnit.MILLISECONDS.toNanos(cluster.electionTimeoutMs());
    }

    /** Returns the silence after which a link to another operator is closed and opened again. */
    public long getLinkTimeoutMs() {
        return 500 + 5L * cluster.electionTimeoutMs();
    }
}
