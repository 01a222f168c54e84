package com.lucerna.exchange.replication.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.StateFormatException;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterStateTest {
    private static final int BLUE = 1;
    private static final int GREEN = 2;
    private static final long HANDOFF_EPOCH = 3;

    private final ClusterState state = ClusterState.createGenesis(BLUE, 1);

    /** Each step is KIND[:announcementId][@generation]; a leading "!" expects it to have no effect. */
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            commit            | EPOCH_END ANNOUNCE:7 BATCH SEAL:7 COMMIT:7 BATCH@2                 | COMMITTED | 3 | 2
            sealed            | EPOCH_END ANNOUNCE:7 SEAL:7 !BATCH !EPOCH_END !ANNOUNCE:8 !SEAL:7  | SEALED    | 3 | 1
            blue after commit | EPOCH_END ANNOUNCE:7 SEAL:7 COMMIT:7 !ABORT:7 !BATCH !EPOCH_END    | COMMITTED | 3 | 2
            abort first       | EPOCH_END ANNOUNCE:7 SEAL:7 ABORT:7 !COMMIT:7 BATCH !BATCH@2       | ABORTED   | 3 | 1
            abort before seal | EPOCH_END ANNOUNCE:7 ABORT:7 !SEAL:7 EPOCH_END                     | ABORTED   | 3 | 1
            commit needs seal | EPOCH_END ANNOUNCE:7 !COMMIT:7                                     | ANNOUNCED | 2 | 1
            early seal        | ANNOUNCE:7 !SEAL:7                                                 | ANNOUNCED | 1 | 1
            late seal         | EPOCH_END EPOCH_END ANNOUNCE:7 !SEAL:7                             | ANNOUNCED | 3 | 1
            other id          | EPOCH_END ANNOUNCE:7 !SEAL:8 SEAL:7 !COMMIT:8 !ABORT:8             | SEALED    | 3 | 1
            aborted id again  | ANNOUNCE:7 ABORT:7 ANNOUNCE:8 ABORT:8 !ANNOUNCE:7 ANNOUNCE:9       | ANNOUNCED | 1 | 1
            completed again   | EPOCH_END ANNOUNCE:7 SEAL:7 COMMIT:7 !ANNOUNCE:7@2                 | COMMITTED | 3 | 2
            """)
    void followsTheHandoffProtocol(String scenario, String steps, HandoffPhase phase, long epoch, int generation) {
        long expectedPosition = applySteps(steps);
        assertThat(state.getPosition()).isEqualTo(expectedPosition);
        assertThat(state.getPhase()).isEqualTo(phase);
        assertThat(state.getEpoch()).isEqualTo(epoch);
        assertThat(state.getGeneration()).isEqualTo(generation);
        assertThat(state.getRulesVersion())
                .as("the rules change with COMMIT alone")
                .isEqualTo(generation);
    }

    @Test
    void skipsCoveredPositionsAndRejectsAGap() {
        applySteps("BATCH BATCH");
        assertThat(state.applyEntry(createEntry(EntryKind.EPOCH_END, 0, BLUE, 2, 0)))
                .isFalse();
        LogEntry afterGap = createEntry(EntryKind.BATCH, 0, BLUE, 4, 0);
        assertThat(state.isMissingEntriesBefore(afterGap)).isTrue();
        assertThatThrownBy(() -> state.applyEntry(afterGap)).hasMessageContaining("position=4");
    }

    @Test
    void logTimeNeverGoesBack() {
        state.applyEntry(createEntry(EntryKind.BATCH, 0, BLUE, 1, 5000));
        state.applyEntry(createEntry(EntryKind.BATCH, 0, BLUE, 2, 4000));
        assertThat(state.getTimeMs()).isEqualTo(5000);
    }

    @Test
    void chunkKeepsEveryField() {
        applySteps("ANNOUNCE:5 ABORT:5 EPOCH_END ANNOUNCE:7 SEAL:7");
        byte[] hash = new byte[OutputChain.HASH_BYTES];
        new Random(1).nextBytes(hash);
        var chunk = new ClusterChunk(state, hash);
        byte[] bytes = chunk.encode();

        ClusterChunk decoded = ClusterChunk.decode(new UnsafeBuffer(bytes), 0, bytes.length);
        assertThat(decoded.copyState()).usingRecursiveComparison().isEqualTo(state);
        assertThat(decoded.getOutputHash()).isEqualTo(hash);
        assertThat(decoded.getEndedEpoch()).isEqualTo(HANDOFF_EPOCH - 1);

        bytes[0] = 9;
        assertThatThrownBy(() -> ClusterChunk.decode(new UnsafeBuffer(bytes), 0, bytes.length))
                .isInstanceOf(StateFormatException.class)
                .hasMessageContaining("formatVersion=9");
    }

    @Test
    void recordsTheStartOfEachRecentTermThroughASnapshot() {
        ClusterState current = ClusterState.createGenesis(BLUE, RulesVersion.V5);
        var buffer = new UnsafeBuffer(new byte[LogEntry.HEADER_BYTES]);
        for (long position = 1; position <= 2 * (TermHistory.MAX_TERM_COUNT + 1); position++) {
            LogEntry.putHeader(buffer, 0, EntryKind.BATCH, BLUE, position, 10 * position);
            LogEntry.putTermTag(buffer, 0, (short) (65_000 + (position + 1) / 2));
            current.applyEntry(new LogEntry().wrap(buffer, 0, buffer.capacity()));
        }
        byte[] bytes = new ClusterChunk(current, new byte[OutputChain.HASH_BYTES]).encode();
        TermHistory terms = ClusterChunk.decode(new UnsafeBuffer(bytes), 0, bytes.length)
                .copyState()
                .getTermHistory();

        assertThat(LongStream.rangeClosed(2, 5).map(terms::getMinTimeMs))
                .containsExactly(Long.MAX_VALUE, 30L, 30L, 50L);
    }

    @Test
    void recordsEveryLeaderWhenTheTermTagWraps() {
        ClusterState current = ClusterState.createGenesis(BLUE, RulesVersion.V5);
        var buffer = new UnsafeBuffer(new byte[LogEntry.HEADER_BYTES]);
        for (long position = 1; position <= (1 << Short.SIZE) + 2; position++) {
            LogEntry.putHeader(buffer, 0, EntryKind.BATCH, BLUE, position, 10 * position);
            LogEntry.putTermTag(buffer, 0, current.getTermHistory().getNextTermTag());
            current.applyEntry(new LogEntry().wrap(buffer, 0, buffer.capacity()));
            assertThat(current.getTermHistory().getMinTimeMs(position)).isEqualTo(10 * position);
        }
    }

    /** Returns the number of steps that took effect. */
    private long applySteps(String steps) {
        long effectCount = 0;
        for (String step : steps.split(" +", -1)) {
            String[] entryAndGeneration = step.replace("!", "").split("@", -1);
            String[] kindAndId = entryAndGeneration[0].split(":", -1);
            LogEntry entry = createEntry(
                    EntryKind.valueOf(kindAndId[0]),
                    kindAndId.length > 1 ? Long.parseLong(kindAndId[1]) : 0,
                    entryAndGeneration.length > 1 ? Integer.parseInt(entryAndGeneration[1]) : BLUE,
                    state.getPosition() + 1,
                    1000);
            boolean isEffectExpected = !step.startsWith("!");
            assertThat(state.applyEntry(entry)).as(step).isEqualTo(isEffectExpected);
            effectCount += isEffectExpected ? 1 : 0;
        }
        return effectCount;
    }

    private static LogEntry createEntry(EntryKind kind, long id, int generation, long position, long timeMs) {
        var buffer = new UnsafeBuffer(new byte[LogEntry.HEADER_BYTES + HandoffPlan.ENCODED_BYTES]);
        LogEntry.putHeader(buffer, 0, kind, generation, position, timeMs);
        if (kind == EntryKind.ANNOUNCE) {
            new HandoffPlan(id, HANDOFF_EPOCH, GREEN, 2, HandoffPlan.digestMembership(List.of(new byte[] {1})))
                    .encode(buffer, LogEntry.HEADER_BYTES);
        } else {
            buffer.putLong(LogEntry.HEADER_BYTES, id, ByteOrder.LITTLE_ENDIAN);
        }
        return new LogEntry().wrap(buffer, 0, buffer.capacity());
    }
}
