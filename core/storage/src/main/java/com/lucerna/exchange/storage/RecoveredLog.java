package com.lucerna.exchange.storage;

import com.lucerna.exchange.consensus.DiskCondition;
import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.volume.Volume;
import java.security.SecureRandom;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A volume after its start-up scan and repair: everything in {@code index} and {@code state} is durable. */
record RecoveredLog(
        StateFile stateFile,
        StateFile.State state,
        LogIndex index,
        TermTable terms,
        List<Segment> unusedSegments,
        long nonce) {
    /** The prefix of the files that followed damage. They are kept until the log is repaired or needs their space. */
    static final String QUARANTINE_PREFIX = "damaged-";

    private static final Logger LOGGER = LoggerFactory.getLogger(RecoveredLog.class);
    private static final SecureRandom RANDOM = new SecureRandom();

    static RecoveredLog recover(Volume volume, LogSettings settings, long checkpointIndex) {
        boolean hasStateFile = volume.listNames().contains(StateFile.NAME);
        var stateFile = new StateFile(hasStateFile ? volume.open(StateFile.NAME) : volume.create(StateFile.NAME));
        StateFile.State saved = stateFile.read();
        if (saved == null) {
            DiskCondition condition =
                    Segment.listSequences(volume).isEmpty() ? DiskCondition.EMPTY : DiskCondition.DAMAGED;
            saved = new StateFile.State(condition, RANDOM.nextLong() | 1, 0, RaftNode.NO_NODE, List.of());
        }
        var scanner =
                new LogScanner(volume, saved.salt(), settings.getChunkBytes(), /* isBulk= */ true, checkpointIndex);
        boolean isDamaged = scanner.getDamage() != null;
        StateFile.State state = isDamaged && saved.condition() == DiskCondition.INTACT
                ? new StateFile.State(
                        DiskCondition.DAMAGED, saved.salt(), saved.term(), saved.votedFor(), saved.branchIds())
                : saved;
        // The condition must be durable before the evidence for it is moved.
        stateFile.write(state);

        List<Segment> unusedSegments = scanner.getRemainingSegments();
        if (!isDamaged) {
            // The last write may have reached only the device's cache.
            scanner.getIndex().getSegments().getLast().segment().shrink();
            if (checkpointIndex > 0 && scanner.getTerms().getBaseIndex() > checkpointIndex) {
                // The remaining entries are valid, and may be the only copy of acknowledged ones.
                LOGGER.error(
                        "the log is damaged, or its newest snapshot is lost: volume={} lacks the entries after"
                                + " checkpointIndex={} through baseIndex={}; a later snapshot replaces them",
                        volume,
                        checkpointIndex,
                        scanner.getTerms().getBaseIndex());
            }
        } else {
            if (state.condition() == DiskCondition.DAMAGED) {
                LOGGER.error(
                        "the log is damaged: volume={} lastValidIndex={} cause={}",
                        volume,
                        scanner.getTerms().getLastIndex(),
                        scanner.getDamage());
            }
            unusedSegments.reversed().forEach(segment -> quarantine(volume, segment));
            unusedSegments = List.of();
        }
        return new RecoveredLog(
                stateFile,
                state,
                scanner.getIndex(),
                scanner.getTerms(),
                unusedSegments,
                OwnerTag.createNonce(volume, RANDOM.nextInt()));
    }

    private static void quarantine(Volume volume, Segment segment) {
        String name = Segment.getName(segment.sequence);
        segment.file.close();
        volume.rename(name, QUARANTINE_PREFIX + name);
    }
}
