package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPassesUntraced;
import static com.lucerna.exchange.simulator.scenario.Scripts.createShape;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.simulator.cluster.OperatorServer;
import org.junit.jupiter.api.Test;

class ArchiveReportTest {
    @Test
    void followerThatNoArchiveReachesLearnsFromItsPeersWhatIsArchived() {
        assertPassesUntraced(createShape(500, 16 << 20), simulation -> {
            simulation.workload.setTrading(true);
            simulation.waitUntilHealthy();
            simulation.getActiveCluster().getOperators().forEach(OperatorServer::expectArchive);
            OperatorServer leader = Scripts.getLeader(simulation);
            OperatorServer follower = Scripts.listFollowers(simulation).getFirst();
            long lastIndex = follower.createReport().log().lastIndex();

            for (int count = 0; count < 60; count++) {
                leader.reportArchivedLog();
                simulation.runForMs(50);
            }

            assertThat(follower.createReport().log().baseIndex()).isGreaterThan(lastIndex);
        });
    }
}
