package com.lucerna.exchange.operator.handoff;

import com.lucerna.exchange.protocol.sbe.CandidateReportDecoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.replication.state.OutputChain;

/** The latest report of one operator of a later generation; link.xml describes the fields. */
final class StandbyProgress {
    final int generation;
    final byte[] hash = new byte[OutputChain.HASH_BYTES];
    long announcementId;
    long neededEpoch;
    long verifiedPosition;
    long verifiedTimeMs;
    long witnessedTerm;
    long witnessedIndex;
    long roundTripNs;
    boolean isReady;
    boolean isActive;

    StandbyProgress(int generation) {
        this.generation = generation;
    }

    void copyFrom(CandidateReportDecoder report) {
        announcementId = report.announcementId();
        neededEpoch = report.neededEpoch();
        verifiedPosition = report.verifiedPosition();
        verifiedTimeMs = report.verifiedTimeMs();
        witnessedTerm = report.witnessedTerm();
        witnessedIndex = report.witnessedIndex();
        roundTripNs = report.roundTripNs();
        isReady = report.isReady() == Flag.YES;
        isActive = report.isActive() == Flag.YES;
        report.getHash(hash, 0, hash.length);
    }
}
