package com.lucerna.exchange.consensus.model;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;

/** One term of a leader. Its entries reach its own disk later than the network. */
final class Leader {
    private final Operator owner;
    private final World world;
    private final long term;
    private final int startIndex;
    private final int[] matchIndexes;
    private final long[] confirmedIds;
    private final Set<Integer> recordHolderIds = new HashSet<>();
    private Entry lastEntry;
    private Entry committedEntry;
    private Entry verifiedEntry = Entry.ROOT;
    private Entry witnessedEntry = Entry.ROOT;
    private int confirmedStartIndex = Integer.MAX_VALUE;
    private Gateway.ExclusionRecord record = new Gateway.ExclusionRecord(Entry.ROOT, -1);

    Leader(Operator owner) {
        this.owner = owner;
        world = owner.world;
        term = owner.disk.term();
        matchIndexes = new int[world.operators.size()];
        confirmedIds = new long[world.operators.size()];
        lastEntry = owner.disk.log().last();
        committedEntry = owner.disk.log().base();
        appendEntry(Entry.Kind.TERM_START);
        startIndex = lastEntry.index;
        if (owner.disk.getConfirmedId() == Entry.getBranchId(term)
                || world.variant == Variant.RELEASE_BEFORE_CONFIRMATION) {
            confirmedStartIndex = startIndex;
        }
        runTimer();
    }

    private void appendEntry(Entry.Kind kind) {
        lastEntry = new Entry(lastEntry, kind, term, lastEntry.excludedId);
    }

    private boolean isServing() {
        return committedEntry.index >= confirmedStartIndex;
    }

    void runTimer() {
        if (isServing()) {
            appendApplicationEntry();
        }
        sendTails();
        sendEntries();
        world.sendToOperator(owner, this::syncLog);
        if (committedEntry.term == term
                && (!isConfirmed() || committedEntry.findLast(Entry.Kind.DECISION).index > witnessedEntry.index)) {
            requestWitness(committedEntry);
        }
    }

    private void appendApplicationEntry() {
        int draw = world.random.nextInt(10);
        if (draw < 4 && lastEntry.kind != Entry.Kind.HASH) {
            appendEntry(Entry.Kind.HASH);
        } else if (draw < (world.isQuiet ? 8 : 6)) {
            changeWitnessSet();
        } else {
            appendEntry(draw < 7 && !world.isQuiet ? Entry.Kind.DECISION : Entry.Kind.ORDER);
            if (world.drawChance(70)) {
                appendEntry(Entry.Kind.HASH);
            }
        }
    }

    /** An exclusion is logged before the records name it, and a readmission after one of the other two gateways has dropped its record. */
    private void changeWitnessSet() {
        int excludedId = lastEntry.excludedId;
        // The first verified hash of a term replaces an annotation that only the previous leader and the silent gateway
        // had.
        if (verifiedEntry.term != term || committedEntry.index < lastEntry.findLast(Entry.Kind.WITNESS_SET).index) {
            return;
        }
        int silentId = world.gateways.stream()
                .filter(gateway -> !gateway.isRunning)
                .mapToInt(gateway -> gateway.id)
                .findFirst()
                .orElse(-1);
        int namedId = excludedId >= 0 && !world.gateways.get(excludedId).isRunning ? excludedId : -1;
        boolean isRecordCurrent = record.entry().term == term && record.excludedId() == namedId;
        boolean canReadmit = world.variant == Variant.READMISSION_BEFORE_RECORDS
                || (isRecordCurrent && recordHolderIds.stream().anyMatch(holderId -> holderId != excludedId));
        if (excludedId < 0 ? silentId >= 0 : namedId < 0 && canReadmit) {
            lastEntry = new Entry(lastEntry, Entry.Kind.WITNESS_SET, term, excludedId < 0 ? silentId : -1);
        } else if (isRecordCurrent || committedEntry.index > (record.entry().term == term ? record.entry().index : 0)) {
            sendRecord(isRecordCurrent ? record : new Gateway.ExclusionRecord(committedEntry, namedId));
        }
    }

    private void sendRecord(Gateway.ExclusionRecord newRecord) {
        if (!newRecord.equals(record)) {
            record = newRecord;
            recordHolderIds.clear();
        }
        for (Gateway gateway : world.gateways) {
            world.sendToGateway(gateway, () -> {
                if (gateway.storeExclusion(newRecord)) {
                    sendReply(() -> recordHolderIds.addAll(newRecord.equals(record) ? Set.of(gateway.id) : Set.of()));
                }
            });
        }
    }

    /** A tail ends with a hash, and follows a committed entry of this term's confirmed branch. */
    private void sendTails() {
        boolean isEarly = world.variant == Variant.TAIL_IN_UNCONFIRMED_BRANCH && !isServing();
        if (isEarly
                || (isServing() && (lastEntry.kind == Entry.Kind.HASH || world.variant == Variant.TAIL_WITHOUT_HASH))) {
            var tail = new LogRange(
                    world.variant == Variant.UNCOMMITTED_TAIL_BASE ? lastEntry.parent : committedEntry, lastEntry);
            world.gateways.stream()
                    .filter(gateway -> gateway.id != lastEntry.excludedId && world.drawChance(world.tailPercent))
                    .forEach(gateway -> world.sendToGateway(gateway, () -> gateway.storeTail(tail)));
        }
    }

    private void sendEntries() {
        LogRange log = owner.disk.log().withLast(lastEntry);
        Operator.Summary summary = owner.summarizeLog(lastEntry);
        Entry prunableEntry = verifiedEntry;
        for (Operator peer : world.operators) {
            if (peer.id == owner.id) {
                continue;
            }
            world.sendToOperator(peer, () -> {
                if (peer.appendEntries(log, summary, prunableEntry) && peer.query.isFinished()) {
                    long confirmedId = peer.disk.getConfirmedId();
                    sendReply(() -> recordMatch(peer.id, log.last().index, confirmedId));
                } else {
                    long peerTerm = peer.disk.term();
                    sendReply(() -> owner.observeTerm(peerTerm));
                }
            });
        }
    }

    private void sendReply(Runnable handler) {
        world.sendToOperator(owner, () -> {
            if (equals(owner.leader)) {
                handler.run();
            }
        });
    }

    private void syncLog() {
        if (equals(owner.leader)) {
            owner.disk = owner.disk.withLog(owner.disk.log().withLast(lastEntry));
            owner.pruneLog(verifiedEntry);
            recordMatch(owner.id, lastEntry.index, owner.disk.getConfirmedId());
        }
    }

    private void recordMatch(int operatorId, int index, long confirmedId) {
        matchIndexes[operatorId] = Math.max(matchIndexes[operatorId], index);
        confirmedIds[operatorId] = Math.max(confirmedIds[operatorId], confirmedId);
        long copyCount = IntStream.range(0, matchIndexes.length)
                .filter(id -> matchIndexes[id] >= index && confirmedIds[id] >= owner.disk.getConfirmedId())
                .count();
        if (index > committedEntry.index && world.isMajority((int) copyCount)) {
            committedEntry = lastEntry.getAncestor(index);
        }
        advanceTerm();
    }

    private void requestWitness(Entry entry) {
        for (Gateway gateway : world.gateways) {
            if (gateway.id != lastEntry.excludedId) {
                world.sendToGateway(gateway, () -> {
                    if (gateway.witnessEntry(entry)) {
                        sendReply(() -> {
                            witnessedEntry = witnessedEntry.selectLater(entry);
                            advanceTerm();
                        });
                    }
                });
            }
        }
    }

    private boolean isConfirmed() {
        return owner.disk.getConfirmedId() == Entry.getBranchId(term);
    }

    private void advanceTerm() {
        boolean isSafe = witnessedEntry.term == term || world.variant == Variant.CONFIRMATION_BEFORE_WITNESS;
        if (!isConfirmed() && committedEntry.index >= startIndex && isSafe) {
            owner.confirmBranch(Entry.getBranchId(term), owner.summarizeLog(lastEntry));
            appendEntry(Entry.Kind.TERM_START);
            confirmedStartIndex = Math.min(confirmedStartIndex, lastEntry.index);
        }
        if (isServing()) {
            releaseOutputs();
        }
    }

    /** An entry is verified once it is committed, and its hash is committed or on the leader's disk. */
    private void releaseOutputs() {
        Entry annotation = lastEntry
                .getAncestor(Math.max(committedEntry.index, matchIndexes[owner.id]))
                .findLast(Entry.Kind.HASH);
        Entry entry = committedEntry.getAncestor(annotation.parent.index);
        if (entry.index >= confirmedStartIndex && entry.index > verifiedEntry.index) {
            verifiedEntry = entry;
            Gateway gateway = world.gateways.get(world.isQuiet ? 0 : world.random.nextInt(world.gateways.size()));
            if (gateway.id != lastEntry.excludedId) {
                world.sendOutputs(gateway, entry);
            }
        }
        Entry decision = verifiedEntry.findLast(Entry.Kind.DECISION);
        if (decision.term == term
                && (witnessedEntry.index >= decision.index || world.variant == Variant.HANDOFF_BEFORE_WITNESS)) {
            world.recordDecision(decision);
        }
    }
}
