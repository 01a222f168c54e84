package com.lucerna.exchange.operator.replica;

import com.lucerna.exchange.consensus.EntryType;
import com.lucerna.exchange.consensus.LogReader;
import com.lucerna.exchange.consensus.RaftLog;
import com.lucerna.exchange.protocol.ExclusionRecord;
import com.lucerna.exchange.replication.snapshot.RestoredEpoch;
import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.LogEntry;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** Finds the witness sets of the submitted state and of the later log entries, which cannot execute without a leader. */
final class WitnessSetScanner {
    private static final int MAX_ENTRIES_PER_CYCLE = 1024;

    private record LoggedSet(long term, long index, Set<Integer> excludedGateways) {}

    private final RaftLog log;
    private final Replica replica;
    private final StateRestorer restorer;
    private final LogEntry entry = new LogEntry();
    private final List<LoggedSet> loggedSets = new ArrayList<>();
    private @Nullable LogReader reader;
    private long scannedTerm;
    private long scannedIndex = -1;
    private boolean isScanWithoutState;

    WitnessSetScanner(RaftLog log, Replica replica, StateRestorer restorer) {
        this.restorer = restorer;
        this.log = log;
        this.replica = replica;
    }

    /** Reads further entries, and returns their count. */
    int scanEntries() {
        if (isScanWithoutState != restorer.isSnapshotMissing()) {
            isScanWithoutState = !isScanWithoutState;
            scannedIndex = -1;
        }
        long submittedIndex =
                isScanWithoutState ? log.getBaseIndex() : replica.getProgress().getSubmittedIndex();
        RestoredEpoch snapshot = findSupersedingSnapshot();
        if (snapshot != null) {
            scannedIndex = -1;
            loggedSets.clear();
            loggedSets.add(new LoggedSet(
                    snapshot.address().term(),
                    snapshot.address().index(),
                    snapshot.cluster().copyState().getExcludedGateways()));
            return 0;
        }
        if ((!replica.isLoaded() && !isScanWithoutState)
                || submittedIndex < log.getBaseIndex()
                || submittedIndex > log.getLastIndex()) {
            return 0;
        }
        if (scannedIndex < submittedIndex || !isScanValid()) {
            scannedIndex = submittedIndex;
            scannedTerm = log.getTerm(submittedIndex);
            loggedSets.clear();
            if (!isScanWithoutState) {
                loggedSets.add(new LoggedSet(
                        scannedTerm, scannedIndex, replica.getSubmittedState().getExcludedGateways()));
            }
        }
        if (reader == null) {
            reader = log.openReader();
        }
        int entryCount = 0;
        for (;
                entryCount < MAX_ENTRIES_PER_CYCLE
                        && scannedIndex < log.getLastIndex()
                        && reader.tryRead(scannedIndex + 1);
                entryCount++) {
            scannedIndex++;
            scannedTerm = reader.getTerm();
            if (reader.getType() == EntryType.APPLICATION
                    && entry.wrap(reader.getBuffer(), reader.getOffset(), reader.getLength())
                                    .getKind()
                            == EntryKind.WITNESS_SET) {
                loggedSets.add(new LoggedSet(
                        scannedTerm,
                        scannedIndex,
                        ExclusionRecord.decodeMask(entry.getBuffer(), entry.getPayloadOffset())));
            }
        }
        return entryCount;
    }

    /** Returns a snapshot that is later than the whole log, and whose installation waits for a leader and thus for this scan. */
    private @Nullable RestoredEpoch findSupersedingSnapshot() {
        RestoredEpoch snapshot = restorer.findSnapshotAwaitingLog();
        return snapshot != null && snapshot.address().term() >= log.getTerm(log.getLastIndex()) ? snapshot : null;
    }

    /** Returns false after a truncation or a pruning of the last scanned entry. */
    private boolean isScanValid() {
        return scannedIndex >= log.getBaseIndex()
                && scannedIndex <= log.getLastIndex()
                && log.getTerm(scannedIndex) == scannedTerm;
    }

    boolean isScanComplete() {
        return log.getLastIndex() == 0
                || findSupersedingSnapshot() != null
                || (scannedIndex == log.getLastIndex() && isScanValid());
    }

    /** Returns the gateways that any scanned set after the entry at {@code (term, index)} admits. */
    Set<Integer> listAdmittedGateways(long term, long index) {
        var admitted = new BitSet();
        for (LoggedSet logged : loggedSets) {
            // An inherited record has term 0, and no known order with the source cluster's snapshot.
            if (logged.term() > term
                    || (logged.term() == term && logged.index() > index)
                    || (term == 0 && log.getLastIndex() > 0)) {
                var members = new BitSet();
                members.set(0, ExclusionRecord.MASK_BYTES * Byte.SIZE);
                logged.excludedGateways().forEach(members::clear);
                admitted.or(members);
            }
        }
        return ExclusionRecord.decodeMask(admitted.toByteArray());
    }

    /** Frees the read-ahead. The next scan continues after the last scanned entry. */
    void closeReader() {
        CloseHelper.close(reader);
        reader = null;
    }
}
