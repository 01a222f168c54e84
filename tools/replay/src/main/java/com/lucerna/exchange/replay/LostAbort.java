package com.lucerna.exchange.replay;

import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.settlement.ClusterHistory;
import com.lucerna.exchange.settlement.ClusterRecord;
import java.nio.ByteOrder;
import java.util.Optional;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Repeats an abort that the registry holds and a restore would lose. The handoff could otherwise complete, and the registry
 * would refuse every checkpoint of the new cluster.
 */
final class LostAbort {
    private LostAbort() {}

    /** Returns the ABORT entry that must follow {@code lastState}, if any. */
    static Optional<LogEntry> findEntry(ClusterState lastState, ClusterHistory clusters) {
        long announcementId = lastState.getPlan().announcementId();
        boolean isAborted = clusters.findAnnouncement(announcementId)
                .filter(record -> record.state() == ClusterRecord.State.ABORTED)
                .isPresent();
        if (!lastState.getPhase().isPending() || !isAborted) {
            return Optional.empty();
        }
        var buffer = new UnsafeBuffer(new byte[LogEntry.HEADER_BYTES + Long.BYTES]);
        LogEntry.putHeader(
                buffer,
                0,
                EntryKind.ABORT,
                lastState.getGeneration(),
                lastState.getPosition() + 1,
                lastState.getTimeMs());
        buffer.putLong(LogEntry.HEADER_BYTES, announcementId, ByteOrder.LITTLE_ENDIAN);
        return Optional.of(new LogEntry().wrap(buffer, 0, buffer.capacity()));
    }
}
