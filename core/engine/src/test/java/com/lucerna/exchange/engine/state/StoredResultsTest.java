package com.lucerna.exchange.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.FrozenState;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.engine.snapshot.ChunkDescriber;
import com.lucerna.exchange.engine.snapshot.StateEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class StoredResultsTest {
    private final ExchangeState state = new ExchangeState(RulesVersion.CURRENT);
    private final StoredResults results = state.sessions.results;
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<NavigableSet<Long>> expectedSequences =
            List.of(new TreeSet<>(), new TreeSet<>(), new TreeSet<>());

    @AfterEach
    void releaseState() {
        state.store.releaseReference();
    }

    @Test
    void liveAndFrozenResultsMatchAModelWhileBlocksAreReused() {
        long key = state.sessions.createKey(1, 0, 0);
        for (int slot = 0; slot < expectedSequences.size(); slot++) {
            state.sessions.createSession(key, slot);
        }
        for (int freezeCount = 0; freezeCount < 200; freezeCount++) {
            List<String> expectedRows = listExpectedRows();
            try (FrozenState view = new StateEncoder(state)) {
                for (int frameCount = random.nextInt(20); frameCount > 0; frameCount--) {
                    executeFrame(1 + random.nextInt(expectedSequences.size()));
                }
                assertThat(listFrozenRows(view)).isEqualTo(expectedRows);
            }
        }
    }

    private void executeFrame(int sessionId) {
        long session = state.sessions.findSession(sessionId);
        NavigableSet<Long> expected = expectedSequences.get(sessionId - 1);
        long skippedCount = random.nextInt(8) == 0 ? random.nextInt(30) : 0;
        long firstSequence = SessionRecord.LAST_SEQUENCE.get(session) + skippedCount + 1;
        long confirmedSequence = Math.max(
                SessionRecord.CONFIRMED_SEQUENCE.get(session),
                firstSequence - 1 - random.nextInt(3) * random.nextLong(80));
        state.sessions.table.prepareWrite(session);
        int confirmedCount = results.countResultsUpTo(session, confirmedSequence);
        assertThat(confirmedCount)
                .isEqualTo(expected.headSet(confirmedSequence, true).size());
        results.discardResults(session, confirmedCount);
        SessionRecord.CONFIRMED_SEQUENCE.set(session, confirmedSequence);
        expected.headSet(confirmedSequence, true).clear();
        long lastSequence = firstSequence + random.nextInt(50);
        for (long sequence = firstSequence; sequence <= lastSequence; sequence++) {
            results.appendResult(session, sequence, sessionId * sequence);
            expected.add(sequence);
        }
        SessionRecord.LAST_SEQUENCE.set(session, lastSequence);
        for (int i = 0; i < 20; i++) {
            long sequence = random.nextLong(confirmedSequence - 5, lastSequence + 5);
            long result = results.findResult(session, sequence);
            assertThat(result == Table.NO_RECORD ? 0 : ResultRecord.POSITION.get(result))
                    .isEqualTo(expected.contains(sequence) ? sessionId * sequence : 0);
        }
    }

    /** A row is the session id, the sequence number and the position. */
    private List<String> listExpectedRows() {
        List<String> rows = new ArrayList<>();
        for (int sessionId = 1; sessionId <= expectedSequences.size(); sessionId++) {
            for (long sequence : expectedSequences.get(sessionId - 1)) {
                rows.add(sessionId + " " + sequence + " " + sessionId * sequence);
            }
        }
        return rows;
    }

    private static List<String> listFrozenRows(FrozenState view) {
        List<String> rows = new ArrayList<>();
        UnsafeBuffer chunk = new UnsafeBuffer(new byte[FrozenState.MAX_CHUNK_LENGTH]);
        for (int length; (length = view.encodeNextChunk(chunk, 0)) > 0; ) {
            ChunkDescriber.describeChunk(chunk, 0, length).stream()
                    .filter(record -> record.table().equals("result"))
                    .map(record -> record.fields().stream()
                            .limit(3)
                            .map(field -> field.value())
                            .toList())
                    .forEach(values -> rows.add(String.join(" ", values)));
        }
        return rows;
    }
}
