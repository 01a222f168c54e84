package com.lucerna.exchange.operator.replica;

import com.lucerna.exchange.operator.execution.Slot;
import com.lucerna.exchange.operator.service.OutputMark;
import com.lucerna.exchange.operator.service.SnapshotService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Compares a replay with the outputs that this operator released before. Verification cannot find a difference that all
 * operators share, such as one that a restore from a snapshot causes.
 */
final class ReplayChecker {
    private static final long MARK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

    private final SnapshotService snapshots;
    private OutputMark mark;
    private long markTimeNs;
    private boolean hasMarked;

    ReplayChecker(SnapshotService snapshots) {
        this.snapshots = snapshots;
        mark = snapshots.getOutputMark();
    }

    /** Moves the mark to the verified entry, at most once an interval. Call it in every duty cycle. */
    void updateMark(ExecutionProgress progress, HashHistory history, long nowNs) {
        long index = progress.getVerifiedIndex();
        if (progress.hasVerifiedSinceLoad()
                && index != mark.index()
                && history.contains(index)
                && (!hasMarked || nowNs - markTimeNs >= MARK_INTERVAL_NS)) {
            hasMarked = true;
            markTimeNs = nowNs;
            mark = new OutputMark(
                    progress.getVerifiedTerm(),
                    index,
                    history.getPosition(index),
                    history.getTimeMs(index),
                    history.getHashPrefix(index));
            snapshots.saveOutputMark(mark);
        }
    }

    /** Returns a divergence if {@code slot} has the marked entry or a {@link LoggedHash}, and this replay has another hash. */
    @Nullable
    Divergence findDivergence(Slot slot, HashHistory history) {
        Divergence divergence = compareMark(slot, slot.getHashPrefix());
        return divergence == null && slot.kind == Slot.Kind.RAFT_ENTRY && slot.inputLength > 0
                ? compareLoggedHash(LoggedHash.decode(slot.getInput()), history)
                : divergence;
    }

    /** Logged hashes count only after the mark, so that the deletion of its file accepts a replay that differs. */
    private @Nullable Divergence compareLoggedHash(LoggedHash logged, HashHistory history) {
        if (mark.equals(OutputMark.NONE)
                || logged.index() <= mark.index()
                || !history.contains(logged.index())
                || history.getPosition(logged.index()) != logged.position()
                || history.getHashPrefix(logged.index()) == logged.hashPrefix()) {
            return null;
        }
        return Divergence.createOutvoted(
                logged.position(),
                "the replay has %s, but the released outputs have hashPrefix=%016x in the log"
                        .formatted(history.describeIndex(logged.index()), logged.hashPrefix()));
    }

    private @Nullable Divergence compareMark(Slot slot, long hashPrefix) {
        if (slot.index != mark.index()
                || slot.term != mark.term()
                || slot.position != mark.position()
                || slot.timeMs != mark.timeMs()
                || hashPrefix == mark.hashPrefix()) {
            return null;
        }
        return Divergence.createOutvoted(
                slot.position,
                "the replay of logIndex=%d position=%d has hashPrefix=%016x, but the released outputs have hashPrefix=%016x in file=%s"
                        .formatted(slot.index, slot.position, hashPrefix, mark.hashPrefix(), OutputMark.FILE_NAME));
    }
}
