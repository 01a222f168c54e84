package com.lucerna.exchange.operator.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.consensus.RaftLog;
import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.operator.handoff.StandbyHealth;
import com.lucerna.exchange.operator.replica.LeaderFixture;
import com.lucerna.exchange.operator.replica.StateRestorer;
import com.lucerna.exchange.operator.service.SnapshotService;
import com.lucerna.exchange.operator.settings.OperatorSettings;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.sbe.Admission;
import com.lucerna.exchange.protocol.sbe.DepositInputEncoder;
import com.lucerna.exchange.protocol.sbe.MemoryPressureInputDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The leader refuses growth before the state fills its memory. The limit here is 1 MiB, and an account at every ninth id occupies 1,152 bytes. */
class StateMemoryTest {
    @AutoClose
    private final LeaderFixture fixture = new LeaderFixture(new OperatorSettings(
            256, 1 << 10, 128 << 10, 1 << 10, 4 << 10, 1 << 20, 4 << 20, 64 << 10, 32 << 10, 5000, 3000, 10_000, 250,
            250, 1 << 20));

    private int accountCount;

    @Test
    void reportsPressureAndThenRefusesNewOrdersAsTheStateGrows() {
        createAccounts(600);
        assertThat(isPressureLogged()).isFalse();
        assertThat(listAlarms()).isEmpty();

        createAccounts(150);
        assertThat(isPressureLogged()).isTrue();
        assertThat(fixture.sequencer.getAdmission(fixture.nowNs)).isEqualTo(Admission.ALL);
        assertThat(listAlarms())
                .singleElement()
                .asString()
                .contains("max_state_bytes=1048576", "accounts that have many");

        createAccounts(200);
        assertThat(fixture.sequencer.getAdmission(fixture.nowNs)).isEqualTo(Admission.RISK_REDUCING_ONLY);
        assertThat(listAlarms()).singleElement().asString().contains("all new orders");
    }

    @Test
    void stateUnderPressureKeepsANewClusterFromBeingReady() {
        RaftNode raft = LeaderFixture.createStub(RaftNode.class, Map.of("isRecovered", _ -> true));
        SnapshotService snapshots = LeaderFixture.createStub(
                SnapshotService.class, Map.of("hasDivergenceEvidence", _ -> false, "canSaveSnapshot", _ -> true));
        var restorer = new StateRestorer(
                fixture.spec,
                raft,
                LeaderFixture.createStub(RaftLog.class, Map.of()),
                fixture.replica,
                snapshots,
                () -> LeaderFixture.createStub(Engine.class, Map.of()),
                engine -> engine,
                _ -> false);
        var health = new StandbyHealth(
                fixture.spec,
                raft,
                fixture.replica,
                restorer,
                snapshots,
                new LogSpace(() -> 1L << 33, () -> 1L << 33, 1L << 33),
                fixture.sequencer.getStateMemory(),
                fixture.logClock,
                fixture.nowNs);
        health.recordPeerMask(1, 0);
        health.recordPeerMask(2, 0);
        createAccounts(600);
        assertThat(health.listBlockingDefects()).isEmpty();

        createAccounts(150);
        assertThat(health.listBlockingDefects()).singleElement().asString().contains("id=0", "max_state_bytes");
    }

    @Test
    void defaultLimitLeavesRoomForTheHeapAndACopyOfTheState() {
        assertThat(StateMemory.computeLimitBytes(32L << 30, 4L << 30)).isEqualTo(14L << 30);
        assertThat(StateMemory.computeLimitBytes(8L << 30, 16L << 30)).isEqualTo(2L << 30);
    }

    /** Ends with an empty batch, which the leader appends after it has executed the deposits. */
    private void createAccounts(int count) {
        var inputs = new MessageListWriter();
        for (int index = 0; index < count; index++) {
            inputs.end(inputs.begin(new DepositInputEncoder())
                    .depositNumber(++accountCount)
                    .accountId(9 * accountCount)
                    .amount(1));
        }
        fixture.sequencer.offerInputs(fixture.term, inputs.getBuffer(), 0, inputs.getLength());
        for (int batchCount = 0; batchCount < 2; batchCount++) {
            fixture.recordPeerClock();
            fixture.advanceTimeMs(500);
            fixture.verifyLog();
        }
    }

    private boolean isPressureLogged() {
        return ShardLossTest.hasInput(fixture.getLastEntry(), MemoryPressureInputDecoder.TEMPLATE_ID);
    }

    private List<String> listAlarms() {
        List<String> alarms = new ArrayList<>();
        fixture.sequencer.getStateMemory().addAlarms(alarms);
        return alarms;
    }
}
