package com.lucerna.exchange.consensus.model;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** One recovery query in two rounds, and the vote floor that it leaves. */
final class Query {
    private static final long TERM_STEP = 1L << 40;

    /** For the checks: the releases that an answering server held. */
    final List<Entry> owedReleases = new ArrayList<>();

    /** For the checks: the entries whose hashes the gateways reported, and the releases that a replay must be compared with. */
    final List<Entry> hashedEntries = new ArrayList<>();

    final List<Entry> replayedReleases;

    private final Operator owner;
    private final World world;
    private final Map<Integer, Operator.Summary> peerAnswers = new TreeMap<>();
    private final Map<Integer, Gateway.Disk> gatewayAnswers = new TreeMap<>();
    private final Set<Gateway.Disk> reportedDisks = new LinkedHashSet<>();
    private final Set<Long> requiredBranchIds = new HashSet<>();
    private long highestTerm;

    /** 0 in the first round. */
    private long term;

    private Entry floor = Entry.ROOT;
    private boolean isFinished;

    Query(Operator owner) {
        this.owner = owner;
        world = owner.world;
        replayedReleases = List.copyOf(world.releases);
    }

    boolean isFinished() {
        return isFinished;
    }

    void sendRequests() {
        long requestTerm = term;
        for (Operator peer : world.operators) {
            world.sendToOperator(peer, () -> {
                peer.observeTerm(requestTerm);
                long peerTerm = peer.disk.term();
                Operator.Summary summary = peer.summarizeLog();
                List<Entry> heldReleases = peer.listHeldReleases();
                sendAnswer(
                        requestTerm,
                        peerTerm,
                        heldReleases,
                        () -> peerAnswers.merge(
                                peer.id,
                                summary,
                                (first, second) -> first.last().isAtLeast(second.last()) ? first : second));
            });
        }
        if (world.isMajority(peerAnswers.size())) {
            world.gateways.forEach(gateway -> world.sendToGateway(gateway, () -> queryGateway(gateway, requestTerm)));
        }
    }

    private void queryGateway(Gateway gateway, long requestTerm) {
        Gateway.Disk disk = gateway.adoptTerm(requestTerm);
        Entry lastEntry = disk.watermark().selectLater(disk.tail().last());
        List<Entry> heldReleases =
                world.releases.stream().filter(lastEntry::descendsFrom).toList();
        sendAnswer(requestTerm, Math.max(disk.adoptedTerm(), lastEntry.term), heldReleases, () -> {
            gatewayAnswers.put(gateway.id, disk);
            if (requestTerm != 0) {
                reportedDisks.add(disk);
                owner.repairLog(disk.tail());
            }
        });
    }

    private void sendAnswer(long requestTerm, long senderTerm, List<Entry> heldReleases, Runnable handler) {
        world.sendToOperator(owner, () -> {
            if (equals(owner.query) && !isFinished && requestTerm == term) {
                highestTerm = Math.max(highestTerm, senderTerm);
                owedReleases.addAll(term == 0 ? List.of() : heldReleases);
                handler.run();
                advanceRound();
            }
        });
    }

    private void advanceRound() {
        if (!peerAnswers.containsKey(owner.id) || !world.isMajority(peerAnswers.size()) || !hasEvidence()) {
            return;
        }
        if (world.variant != Variant.NO_ANCESTRY_IN_VOTES && hasFork()) {
            world.recordFork();
            owner.restart();
        } else if (term == 0) {
            term = Math.max(highestTerm, owner.disk.term()) + TERM_STEP;
            owner.observeTerm(term);
            owner.useVote();
            peerAnswers.clear();
            gatewayAnswers.clear();
            sendRequests();
        } else {
            finishQuery();
        }
    }

    private boolean hasEvidence() {
        return world.isLossDeclared
                || (world.faults != Faults.OPERATOR_ROLLBACKS && peerAnswers.size() == world.operators.size())
                || world.gateways.stream()
                        .allMatch(gateway -> gatewayAnswers.containsKey(gateway.id) || isExclusionProven(gateway.id));
    }

    /** With three gateways, the other two are the majority. */
    private boolean isExclusionProven(int gatewayId) {
        return gatewayAnswers.values().stream()
                        .filter(disk -> disk.exclusion().excludedId() == gatewayId)
                        .count()
                == 2;
    }

    private boolean hasFork() {
        return peerAnswers.values().stream()
                .noneMatch(answer ->
                        peerAnswers.values().stream().allMatch(other -> answer.containsBranch(other.confirmedId())));
    }

    private void finishQuery() {
        isFinished = true;
        peerAnswers.values().forEach(answer -> requiredBranchIds.add(answer.confirmedId()));
        for (Gateway.Disk disk : reportedDisks) {
            LogRange tail = disk.tail();
            for (Entry entry : List.of(
                    disk.watermark(), world.variant == Variant.FLOOR_AT_TAIL_BASE ? tail.base() : tail.last())) {
                requiredBranchIds.add(entry.getBranchId());
                floor = floor.selectLater(entry);
            }
            hashedEntries.addAll(disk.listHashedEntries());
            if (world.variant != Variant.NO_RELAY) {
                world.operators.forEach(peer -> world.sendToOperator(peer, () -> peer.repairLog(tail)));
            }
        }
        if (world.variant == Variant.NO_ANCESTRY_IN_VOTES) {
            requiredBranchIds.clear();
        }
        peerAnswers.values().stream()
                .filter(answer -> requiredBranchIds.stream().noneMatch(answer::lacksBranch))
                .forEach(answer -> floor = floor.selectLater(answer.last()));
        world.exclusionUseCount += world.gateways.stream().anyMatch(gateway -> isExclusionProven(gateway.id)) ? 1 : 0;
    }

    private boolean hasRequiredBranches(Operator.Summary summary) {
        return requiredBranchIds.stream().allMatch(summary::containsBranch);
    }

    boolean admitsCandidate(Operator.Summary candidate) {
        if (!isFinished || !hasRequiredBranches(candidate) || !candidate.last().isAtLeast(floor)) {
            return false;
        }
        Operator.Summary own = owner.summarizeLog();
        boolean isUpToDate = candidate.last().isAtLeast(own.last());
        if (world.variant == Variant.NO_ANCESTRY_IN_VOTES) {
            return isUpToDate;
        }
        return candidate.containsBranch(own.confirmedId())
                && (isUpToDate
                        || own.lacksBranch(candidate.confirmedId())
                        || requiredBranchIds.stream().anyMatch(own::lacksBranch));
    }
}
