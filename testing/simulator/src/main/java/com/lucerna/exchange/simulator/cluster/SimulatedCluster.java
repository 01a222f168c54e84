package com.lucerna.exchange.simulator.cluster;

import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.consensus.codec.Flag;
import com.lucerna.exchange.consensus.codec.VoteReplyDecoder;
import com.lucerna.exchange.consensus.codec.VoteRequestDecoder;
import com.lucerna.exchange.gateway.cluster.ClusterEndpoints;
import com.lucerna.exchange.operator.OperatorReport;
import com.lucerna.exchange.operator.settings.OperatorSettings;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.simulator.runtime.Host;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The operators of one generation. It tracks which have lost data, and checks that those do not vote early (P12). */
public final class SimulatedCluster {
    private final Environment environment;
    private final ClusterConfig config;
    private final List<OperatorServer> operators = new ArrayList<>();

    /** For each operator that has lost data and not yet caught up, the log index that was verified at the time. */
    private final Map<OperatorServer, Long> lostIndexes = new LinkedHashMap<>();

    private @Nullable OperatorServer divergentOperator;
    private long highestVerifiedIndex;

    /** Creates the operators and formats their disks, without starting them. */
    public SimulatedCluster(Environment environment, ClusterConfig config, @Nullable SimulatedCluster source) {
        this.environment = environment;
        this.config = config;
        for (int id = 0; id < config.operators().size(); id++) {
            var spec = new OperatorSpec(
                    environment.identity().getConfig(),
                    config,
                    source == null ? null : source.config,
                    id,
                    OperatorSettings.SMALL);
            operators.add(new OperatorServer(environment, spec));
        }
        environment.fabric().addObserver((sender, _, buffer, offset, _) -> {
            if (!lostIndexes.isEmpty() && isVote(buffer, offset)) {
                checkVote(sender);
            }
        });
    }

    private static boolean isVote(DirectBuffer buffer, int offset) {
        if (Messages.getSchemaId(buffer, offset) != RaftNode.SCHEMA_ID) {
            return false;
        }
        return switch (Messages.getTemplateId(buffer, offset)) {
            case VoteReplyDecoder.TEMPLATE_ID ->
                Messages.wrapDecoder(new VoteReplyDecoder(), buffer, offset).isGranted() == Flag.YES;
            case VoteRequestDecoder.TEMPLATE_ID ->
                Messages.wrapDecoder(new VoteRequestDecoder(), buffer, offset).isPreVote() == Flag.NO;
            default -> false;
        };
    }

    private void checkVote(Host sender) {
        lostIndexes.forEach((operator, lostIndex) -> {
            if (operator.getHost().equals(sender)
                    && operator.hasStartedWithLostLog()
                    && operator.getLastLogIndex() < lostIndex) {
                environment
                        .checks()
                        .verdict
                        .report(
                                Promise.P12,
                                operator + " lost its log and voted with lastIndex=" + operator.getLastLogIndex()
                                        + ", before it had caught up to index=" + lostIndex);
            }
        });
    }

    public ClusterConfig getConfig() {
        return config;
    }

    public List<OperatorServer> getOperators() {
        return operators;
    }

    public List<Host> listHosts() {
        return operators.stream().map(Server::getHost).toList();
    }

    public ClusterEndpoints getEndpoints() {
        return new ClusterEndpoints(
                config.generation(),
                config.operators().stream()
                        .map(operator -> new ClusterEndpoints.OperatorEndpoints(
                                new InetSocketAddress(operator.host(), operator.orderPort()),
                                new InetSocketAddress(operator.host(), operator.feedPort())))
                        .toList());
    }

    public Stream<OperatorReport> listReports() {
        return operators.stream().flatMap(operator -> Stream.ofNullable(operator.createReport()));
    }

    /** Returns the running operator that leads the highest term. */
    public @Nullable OperatorServer findLeader() {
        return listReports()
                .filter(report -> report.log().leaderId() == report.operatorId())
                .max(Comparator.comparingLong(report -> report.term()))
                .map(report -> operators.get(report.operatorId()))
                .orElse(null);
    }

    public boolean matchesAllReports(Predicate<OperatorReport> condition) {
        return operators.stream().allMatch(operator -> operator.matchesReport(condition));
    }

    /** Returns whether a majority of the disks stays intact if {@code operator} loses data, and if so records that. */
    public boolean tryLoseDisk(OperatorServer operator) {
        listReports()
                .forEach(report -> highestVerifiedIndex =
                        Math.max(highestVerifiedIndex, report.log().verifiedIndex()));
        lostIndexes
                .entrySet()
                .removeIf(entry -> entry.getKey()
                        .matchesReport(report -> report.hasRecovered()
                                && Math.min(
                                                report.log().verifiedIndex(),
                                                report.log().durableIndex())
                                        > entry.getValue()
                                && report.log().verifiedIndex() == highestVerifiedIndex));
        if (!lostIndexes.containsKey(operator) && lostIndexes.size() >= (operators.size() - 1) / 2) {
            return false;
        }
        lostIndexes.put(operator, highestVerifiedIndex);
        return true;
    }

    /** Allows one operator of the cluster to diverge, any number of times: two could agree on a wrong result. */
    public boolean tryDiverge(OperatorServer operator) {
        if (divergentOperator == null) {
            divergentOperator = operator;
        }
        return divergentOperator.equals(operator);
    }

    /** Saves the content that a later rollback returns to. */
    public void saveDiskImages() {
        operators.forEach(OperatorServer::saveDiskImages);
    }
}
