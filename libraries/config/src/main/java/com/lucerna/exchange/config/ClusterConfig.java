package com.lucerna.exchange.config;

import static com.lucerna.exchange.config.ConfigChecks.checkFormatVersion;
import static com.lucerna.exchange.config.ConfigChecks.checkHost;
import static com.lucerna.exchange.config.ConfigChecks.checkPort;
import static com.lucerna.exchange.config.ConfigChecks.checkPublicKey;
import static com.lucerna.exchange.config.ConfigChecks.checkRange;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;

/**
 * The contents of {@code cluster-<generation>.toml}: one set of operators. The first generation is 1.
 *
 * @param sourceGeneration the cluster that this one takes over from, or 0 if it starts from genesis
 * @param rulesVersion the trading rules at the genesis or the handoff. The log can raise them later
 * @param electionTimeoutMs the election timeout on a network without delay
 * @param adoptsState whether it takes over the source cluster's last checkpoint without replaying its log; the file omits false, because earlier releases refuse the key
 */
public record ClusterConfig(
        int formatVersion,
        int generation,
        int sourceGeneration,
        int rulesVersion,
        int electionTimeoutMs,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean adoptsState,
        List<OperatorConfig> operators) {
    public ClusterConfig(
            int formatVersion,
            int generation,
            int sourceGeneration,
            int rulesVersion,
            int electionTimeoutMs,
            List<OperatorConfig> operators) {
        this(
                formatVersion,
                generation,
                sourceGeneration,
                rulesVersion,
                electionTimeoutMs,
                /* adoptsState= */ false,
                operators);
    }

    public ClusterConfig {
        checkFormatVersion(formatVersion);
        checkRange("generation", generation, 1, Integer.MAX_VALUE);
        checkRange("source_generation", sourceGeneration, 0, generation - 1);
        checkRange("rules_version", rulesVersion, 1, Integer.MAX_VALUE);
        checkRange("election_timeout_ms", electionTimeoutMs, 20, 60_000);
        checkRange("number of operators", operators.size(), 3, 5);
        operators = List.copyOf(operators);
    }

    public OperatorConfig getOperator(int operatorId) {
        if (operatorId < 0 || operatorId >= operators.size()) {
            throw new UserInputException(
                    "operator id=" + operatorId + " is outside [0, " + (operators.size() - 1) + "]");
        }
        return operators.get(operatorId);
    }

    /** One operator, whose id is its index. {@code publicKey} is its raw Ed25519 signing key in hexadecimal. */
    public record OperatorConfig(
            String host,
            int peerPort,
            int orderPort,
            int feedPort,
            int snapshotPort,
            int statusPort,
            String publicKey) {
        public OperatorConfig {
            checkHost(host);
            checkPort("peer_port", peerPort);
            checkPort("order_port", orderPort);
            checkPort("feed_port", feedPort);
            checkPort("snapshot_port", snapshotPort);
            checkPort("status_port", statusPort);
            checkPublicKey("public_key", publicKey);
        }
    }
}
