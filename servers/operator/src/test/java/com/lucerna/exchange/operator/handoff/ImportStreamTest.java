package com.lucerna.exchange.operator.handoff;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.fuzzing.Mutator;
import com.lucerna.exchange.protocol.MalformedFrameException;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.HandoffPlan;
import com.lucerna.exchange.replication.state.LogEntry;
import java.nio.ByteOrder;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class ImportStreamTest {
    /** Green commits what it has queued, and could never execute an entry that it cannot decode. */
    @Test
    void queuesOnlyEntriesThatTheStateCanDecode() {
        List<byte[]> frames = List.of(
                encodeFrame(EntryKind.BATCH, 0),
                encodeFrame(EntryKind.ANNOUNCE, HandoffPlan.ENCODED_BYTES),
                encodeFrame(EntryKind.ABORT, Long.BYTES));
        var mutator = new Mutator(1);
        int rejectedCount = 0;
        for (int round = 0; round < 3_000; round++) {
            var frame = new UnsafeBuffer(mutator.mutateBytes(mutator.chooseElement(frames)));
            var stream = new ImportStream(null, 1 << 10);
            stream.restartStream(1, Long.MAX_VALUE);
            try {
                stream.addEntries(frame, 0, frame.capacity());
            } catch (MalformedFrameException _) {
                rejectedCount++;
                continue;
            }
            if (!stream.isEmpty()) {
                LogEntry entry = new LogEntry().wrap(frame, Integer.BYTES, frame.capacity() - Integer.BYTES);
                assertThat(entry.getKind()).isNotNull();
                ClusterState.createGenesis(1, 1).applyEntry(entry);
            }
        }
        assertThat(rejectedCount).isBetween(1_000, 2_500);
    }

    private static byte[] encodeFrame(EntryKind kind, int payloadLength) {
        var frame = new UnsafeBuffer(new byte[Integer.BYTES + LogEntry.HEADER_BYTES + payloadLength]);
        frame.putInt(0, LogEntry.HEADER_BYTES + payloadLength, ByteOrder.LITTLE_ENDIAN);
        LogEntry.putHeader(frame, Integer.BYTES, kind, 1, 1, 0);
        return frame.byteArray();
    }
}
