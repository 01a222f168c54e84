package com.lucerna.exchange.launcher.status;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.MarketParameters;
import com.lucerna.exchange.client.MarketState;
import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.status.TradingStatus.State;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The states that the console's browser tests do not stage. The reports have the fields of release 0.1.0. */
class ExchangeStatusTest {
    private final Map<Node, JsonNode> statuses = new HashMap<>();

    private static ClusterConfig createCluster(int generation) {
        var operator = new ClusterConfig.OperatorConfig("127.0.0.1", 1, 2, 3, 4, 5, "00".repeat(32));
        return new ClusterConfig(1, generation, generation - 1, 2, 100, Collections.nCopies(3, operator));
    }

    private ObjectNode addOperator(String role) {
        var status = (ObjectNode) JsonMapper.shared().readTree("""
                {"generation": 1, "admission": "ALL", "alarms": [], "snapshots": {},
                 "log": {"leaderId": 1, "recovery": "RECOVERED"},
                 "execution": {"isLoaded": true, "timeMs": 1000}, "handoff": {"generation": 2, "phase": "ANNOUNCED"}}
                """);
        statuses.put(Node.ofOperator(1, 0), status);
        return status.put("role", role).put("isActiveCluster", !role.equals("RETIRED"));
    }

    private void addGateway(boolean isReady) {
        statuses.put(Node.ofGateway(0), JsonMapper.shared().createObjectNode().put("ready", isReady));
    }

    private TradingStatus getTradingStatus() {
        return ExchangeStatus.fromReports(createReport(), List.of(), null).trading();
    }

    private ClusterReport createReport() {
        List<Node> nodes = Stream.concat(
                        IntStream.range(0, 6).mapToObj(index -> Node.ofOperator(1 + index / 3, index % 3)),
                        Stream.of(Node.ofGateway(0)))
                .toList();
        return new ClusterReport(List.of(createCluster(1), createCluster(2)), nodes, statuses, Map.of());
    }

    @Test
    void reportsUnknownIfThisHostLacksData() {
        assertThat(getTradingStatus().state()).isEqualTo(State.UNKNOWN);
        addGateway(true);
        addOperator("FOLLOWER");
        assertThat(getTradingStatus().state()).isEqualTo(State.UNKNOWN);
        addOperator("LEADER");
        assertThat(getTradingStatus())
                .isEqualTo(new TradingStatus(
                        State.UNKNOWN, "operator-1-0 accepts requests, but this host cannot read the markets."));
    }

    @Test
    void reportsTheAdmissionOfTheLeader() {
        addGateway(true);
        addOperator("LEADER").put("admission", "RISK_REDUCING_ONLY");
        assertThat(getTradingStatus().state()).isEqualTo(State.RESTRICTED);
        addOperator("LEADER").put("admission", "NONE");
        assertThat(getTradingStatus().state()).isEqualTo(State.STOPPED);
    }

    @Test
    void reportsGatewaysThatCannotReachTheLeader() {
        addGateway(false);
        addOperator("LEADER");
        assertThat(getTradingStatus()).isEqualTo(new TradingStatus(State.STOPPED, "No gateway is ready for clients."));
    }

    @Test
    void blamesTheNetworkOnlyOnceAnOperatorIsDisconnected() {
        ObjectNode status = addOperator("FOLLOWER");
        statuses.put(Node.ofOperator(1, 1), status);

        status.putObject("service").put("isConnected", true);
        assertThat(getTradingStatus().reason()).endsWith("They are electing one.");
        status.putObject("service").put("isConnected", false);
        assertThat(getTradingStatus().reason()).endsWith("Check the network between them.");
    }

    @Test
    void namesTheNewClusterIfItFailsAfterTheHandoff() {
        addGateway(false);
        addOperator("RETIRED");
        assertThat(getTradingStatus())
                .isEqualTo(new TradingStatus(State.STOPPED, "Cluster 2 has no majority: 0 of 3 operators can vote."));
    }

    @Test
    void takesTheActiveClusterFromAGatewayIfNoOperatorAnswers() {
        statuses.put(
                Node.ofGateway(0),
                JsonMapper.shared().createObjectNode().put("ready", false).put("generation", 2));
        assertThat(getTradingStatus().reason()).startsWith("Cluster 2 has no majority");
    }

    @ParameterizedTest
    @EnumSource(names = {"OPEN", "POST_ONLY"})
    void reportsAMarketWithoutAMarkPrice(MarketMode mode) {
        addGateway(true);
        addOperator("LEADER");
        var parameters =
                new MarketParameters(1, "TEST-USD", 1, 1, 0, 0, 0, 0, 0, 0, 0, 500, 0, 1, 1, 0, 0, 0, 1, List.of());
        var market = new MarketState(parameters, mode, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);

        ExchangeStatus status =
                ExchangeStatus.fromReports(createReport(), List.of(), new MarketReport(1000, List.of(market), false));

        assertThat(status.trading().state() != State.RUNNING
                        || status.alarms().stream()
                                .anyMatch(alarm -> alarm.toString().contains("TEST-USD")))
                .as("a restricted state or an alarm in %s", status)
                .isTrue();
        assertThat(status.alarms()).anyMatch(alarm -> alarm.source().equals("TEST-USD"));
    }
}
