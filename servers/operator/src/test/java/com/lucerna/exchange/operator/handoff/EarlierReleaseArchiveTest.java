package com.lucerna.exchange.operator.handoff;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.consensus.RaftLog;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.operator.replica.LeaderFixture;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.sbe.ArchiveReportEncoder;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.PeerIdentity;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The archives that count in the data of release 4cf8e2c, which has no watermark. */
class EarlierReleaseArchiveTest {
    private static final int SOURCE_GENERATION = 2;

    /** An upgrade from the first release adds the first archive, which starts at a checkpoint. */
    @ParameterizedTest(name = "firstGeneration={0} continuousPosition={1}")
    @CsvSource({"1, 80, true", "2, 80, false", "1, 90, false"})
    void lateArchiveCountsOnlyIfItIsOlderThanTheSourceCluster(
            int firstGeneration, long continuousPosition, boolean isCounted) {
        try (var operator = new LeaderFixture()) {
            var links = new StandbyLinks(
                    createSuccessorSpec(),
                    LeaderFixture.createStub(RaftLog.class, Map.of()),
                    operator.replica,
                    operator.gateways,
                    operator.logClock,
                    () -> 0);
            var attachment = new AtomicReference<Object>();
            Link link = LeaderFixture.createStub(
                    Link.class,
                    Map.of(
                            "getPeer", _ -> new PeerIdentity(PeerIdentity.Role.ARCHIVE, 0, 0),
                            "setAttachment", arguments -> attachment.getAndSet(arguments[0]),
                            "getAttachment", _ -> attachment.get()));
            var buffer = new UnsafeBuffer(new byte[256]);
            ArchiveReportEncoder report = MessageWriter.beginMessage(new ArchiveReportEncoder(), buffer, 0)
                    .archivedPosition(100)
                    .firstPosition(80)
                    .continuousPosition(continuousPosition)
                    .firstGeneration(firstGeneration);

            links.onOpen(link);
            links.onFrame(link, buffer, 0, report.limit());

            assertThat(links.getArchivePin().isUnarchived(100)).isEqualTo(!isCounted);
        }
    }

    private static OperatorSpec createSuccessorSpec() {
        OperatorSpec first = LeaderFixture.createSpec();
        List<ClusterConfig.OperatorConfig> operators = first.cluster().operators();
        return new OperatorSpec(
                first.exchange(),
                new ClusterConfig(1, SOURCE_GENERATION + 1, SOURCE_GENERATION, RulesVersion.CURRENT, 100, operators),
                new ClusterConfig(1, SOURCE_GENERATION, 1, RulesVersion.V3, 100, operators),
                0,
                first.settings());
    }
}
