package com.lucerna.exchange.launcher.upgrade;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.launcher.Node;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The checks before a raise to rules version 8, which a release with schema version 7 has. */
class RulesRaiseTest {
    private static final int RULES_VERSION = 8;
    private static final List<Node> NODES =
            List.of(Node.REGISTRY, Node.ofOperator(1, 0), Node.ofOperator(1, 1), Node.ofGateway(0), Node.ofArchive(0));

    private final Map<Node, JsonNode> statuses = new LinkedHashMap<>();

    @BeforeEach
    void upgradeAllServers() {
        NODES.forEach(node -> setStatus(node, Map.of("maxRulesVersion", RULES_VERSION, "schemaVersion", 7)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"registry", "operator-1-1", "gateway-0", "archive-0"})
    void namesTheServerOfAnEarlierReleaseWhateverIsAssumed(String name) {
        Node node = Node.parseName(name);
        for (Map<String, Integer> status :
                List.of(Map.<String, Integer>of(), Map.of("maxRulesVersion", 7, "schemaVersion", 6))) {
            setStatus(node, status);

            assertThatThrownBy(() -> checkBuilds(Set.of(node)))
                    .hasMessageContaining("without rulesVersion=8: " + name + ".");
        }
    }

    @Test
    void acceptsASilentServerOnlyIfItIsAssumedToBeUpgraded() {
        statuses.remove(Node.ofGateway(0));

        assertThatThrownBy(() -> checkBuilds(Set.of())).hasMessageEndingWith("--assume-upgraded gateway-0");
        assertThatThrownBy(() -> checkBuilds(Set.of(Node.ofGateway(1))))
                .hasMessageContaining("no server of the exchange");
        assertThatCode(() -> checkBuilds(Set.of(Node.ofGateway(0)))).doesNotThrowAnyException();
    }

    @Test
    void refusesWhileAnotherClusterExists() {
        assertThatThrownBy(() -> RulesRaise.checkOnlyGeneration(2, List.of(1, 2)))
                .hasMessageContaining("retire --generation 1");
        assertThatThrownBy(() -> RulesRaise.checkOnlyGeneration(2, List.of(2, 3)))
                .hasMessageContaining("complete its handoff");
    }

    private void setStatus(Node node, Map<String, Integer> fields) {
        statuses.put(node, JsonMapper.shared().valueToTree(fields));
    }

    private void checkBuilds(Set<Node> assumedNodes) {
        RulesRaise.checkBuilds(RULES_VERSION, NODES, statuses, assumedNodes);
    }
}
