package com.lucerna.exchange.consensus.model;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** An operator's disk, its votes, and its side of the replication as a follower. It syncs at once, except as a {@link Leader}. */
final class Operator {
    record Disk(long term, boolean hasVoted, LogRange log, List<Long> confirmedIds) {
        static final Disk EMPTY = new Disk(0, false, LogRange.EMPTY, List.of());

        long getConfirmedId() {
            return confirmedIds.isEmpty() ? 0 : confirmedIds.getLast();
        }

        Disk withLog(LogRange newLog) {
            return new Disk(term, hasVoted, newLog, confirmedIds);
        }
    }

    /** What a message says of a log. */
    record Summary(Entry last, long confirmedId, Set<Long> branchIds) {
        boolean containsBranch(long branchId) {
            return branchId == 0 || branchIds.contains(branchId);
        }

        boolean lacksBranch(long branchId) {
            return branchId > confirmedId && !containsBranch(branchId);
        }
    }

    private static final int ELECTION_TIMEOUT_TICKS = 3;

    final int id;
    final World world;
    Disk disk = Disk.EMPTY;
    boolean isRunning;
    Query query;
    Leader leader;

    private int idleTickCount;

    Operator(int id, World world) {
        this.id = id;
        this.world = world;
        restart();
    }

    void restart() {
        query = new Query(this);
        leader = null;
    }

    Summary summarizeLog(Entry last) {
        Set<Long> branchIds = new TreeSet<>();
        Entry base = disk.log.base();
        if (world.variant != Variant.PRUNING_FORGETS_BRANCHES) {
            disk.confirmedIds.stream()
                    .filter(branchId -> branchId < base.getBranchId())
                    .forEach(branchIds::add);
        }
        for (Entry entry = last; entry.index > base.index; entry = entry.previousTermEnd) {
            branchIds.add(entry.getBranchId());
        }
        branchIds.add(base.getBranchId());
        return new Summary(last, disk.getConfirmedId(), branchIds);
    }

    Summary summarizeLog() {
        return summarizeLog(disk.log.last());
    }

    void confirmBranch(long branchId, Summary summary) {
        if (branchId > disk.getConfirmedId()) {
            List<Long> confirmedIds =
                    summary.branchIds.stream().filter(id -> id <= branchId).toList();
            disk = new Disk(disk.term, disk.hasVoted, disk.log, confirmedIds);
        }
    }

    /** Adopts a higher term, and returns whether {@code term} is the current one. */
    boolean observeTerm(long term) {
        if (term > disk.term) {
            disk = new Disk(term, false, disk.log, disk.confirmedIds);
            leader = null;
        }
        return term == disk.term;
    }

    void useVote() {
        disk = new Disk(disk.term, true, disk.log, disk.confirmedIds);
    }

    /** Returns the releases that this disk has, with the confirmation of their branch. */
    List<Entry> listHeldReleases() {
        return world.releases.stream()
                .filter(entry -> disk.log.last().descendsFrom(entry)
                        && (world.variant == Variant.RELEASE_BEFORE_CONFIRMATION
                                || disk.getConfirmedId() >= entry.getBranchId()))
                .toList();
    }

    void runTimer() {
        if (!query.isFinished()) {
            query.sendRequests();
        } else if (leader != null) {
            leader.runTimer();
        } else if (++idleTickCount > ELECTION_TIMEOUT_TICKS) {
            idleTickCount = 0;
            if (query.admitsCandidate(summarizeLog())) {
                startElection();
            } else {
                restart();
            }
        }
    }

    private void startElection() {
        long nextTerm = disk.term + 1;
        int idOffset = world.variant == Variant.SEQUENTIAL_BRANCH_IDS ? 0 : world.random.nextInt(1 << 24);
        long term = Entry.getBranchId(nextTerm) == disk.log.last().getBranchId()
                ? nextTerm
                : (Entry.getBranchId(nextTerm) + 1 + idOffset) << 8;
        observeTerm(term);
        Summary summary = summarizeLog();
        Query candidateQuery = query;
        Set<Integer> voterIds = new HashSet<>();
        List<Entry> owedReleases = new ArrayList<>();
        for (Operator voter : world.operators) {
            world.sendToOperator(voter, () -> {
                if (!voter.observeTerm(term) || voter.disk.hasVoted || !voter.query.admitsCandidate(summary)) {
                    return;
                }
                voter.useVote();
                voter.idleTickCount = 0;
                List<Entry> heldReleases = new ArrayList<>(voter.listHeldReleases());
                heldReleases.addAll(voter.query.owedReleases);
                world.sendToOperator(this, () -> {
                    voterIds.add(voter.id);
                    owedReleases.addAll(heldReleases);
                    boolean isCandidate = query.equals(candidateQuery) && disk.term == term && leader == null;
                    if (isCandidate && voterIds.contains(id) && world.isMajority(voterIds.size())) {
                        world.recordElection(this, owedReleases);
                        leader = new Leader(this);
                    }
                });
            });
        }
    }

    /** Returns whether this log now has the leader's entries. A log without a common entry installs the leader's snapshot. */
    boolean appendEntries(LogRange leaderLog, Summary leaderSummary, Entry verifiedEntry) {
        boolean checksAncestry = world.variant != Variant.NO_ANCESTRY_IN_APPENDS;
        if (!observeTerm(leaderLog.last().term)
                || (checksAncestry && !leaderSummary.containsBranch(disk.getConfirmedId()))) {
            return false;
        }
        idleTickCount = 0;
        if (disk.log.last().isAtLeast(leaderLog.last())) {
            // A late request.
            disk.log.findMatch(leaderLog);
        } else {
            replaceLog(disk.log.findMatch(leaderLog).isPresent() ? disk.log.withLast(leaderLog.last()) : leaderLog);
        }
        confirmBranch(leaderSummary.confirmedId, leaderSummary);
        pruneLog(verifiedEntry);
        return true;
    }

    private void replaceLog(LogRange newLog) {
        Violation.LOSS.check(listHeldReleases().stream().allMatch(newLog.last()::descendsFrom));
        disk = disk.withLog(newLog);
    }

    void pruneLog(Entry verifiedEntry) {
        LogRange log = disk.log;
        if (world.drawChance(10) && verifiedEntry.index > log.base().index && verifiedEntry.index <= log.last().index) {
            disk = disk.withLog(new LogRange(log.last().getAncestor(verifiedEntry.index), log.last()));
        }
    }

    /** Appends a gateway's tail, as a late request of its leader would. The next query repeats a failed one. */
    void repairLog(LogRange tail) {
        boolean isLater = world.variant == Variant.REPAIR_WITHOUT_COMPARISON
                || !disk.log.last().isAtLeast(tail.last());
        if (world.variant != Variant.NO_REPAIR
                && !world.areRepairsFailing
                && leader == null
                && isLater
                && tail.last().index > 0
                && summarizeLog().containsBranch(tail.last().getBranchId())
                && disk.getConfirmedId() <= tail.last().getBranchId()
                && disk.log.findMatch(tail).isPresent()) {
            observeTerm(tail.last().term);
            replaceLog(disk.log.withLast(tail.last()));
            world.repairCount++;
        }
    }
}
