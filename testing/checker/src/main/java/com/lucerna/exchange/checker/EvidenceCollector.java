package com.lucerna.exchange.checker;

import com.lucerna.exchange.checker.StreamChecker.Segment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Merges the evidence of threads, or of processes, and runs the checks that need all of it. Thread-safe. */
public final class EvidenceCollector {
    private final ViolationLog violations = new ViolationLog();
    private final List<BookLedger.Entry> clientLedger = new ArrayList<>();
    private final Set<List<BookLedger.Entry>> feedLedgers = new LinkedHashSet<>();
    private final Map<SegmentRange, Segment> segments = new HashMap<>();
    private final Balances.Accumulator balances = new Balances.Accumulator();
    private final Set<Long> finalStateIds = new LinkedHashSet<>();
    private final Set<String> omissions = new LinkedHashSet<>();
    private OrderIdRange orderIds = OrderIdRange.EMPTY;
    private long refusedCount;
    private boolean hasLostHistory;

    private record SegmentRange(int marketIndex, long firstSequence, long lastSequence) {}

    public ViolationLog getViolationLog() {
        return violations;
    }

    /** Compares a segment with those of the same range from other subscribers. */
    public synchronized void addSegment(Segment segment) {
        var range = new SegmentRange(segment.marketIndex(), segment.firstSequence(), segment.lastSequence());
        Segment previous = segments.putIfAbsent(range, segment);
        if (previous != null && previous.hash() != segment.hash()) {
            violations.report(
                    Promise.P3,
                    "Two subscribers of market=" + (segment.marketIndex() + 1)
                            + " received different events from sequence=" + segment.firstSequence() + " to sequence="
                            + segment.lastSequence());
        }
    }

    public synchronized void addFeedLedger(List<BookLedger.Entry> ledger) {
        feedLedgers.add(ledger);
    }

    public synchronized void addBalances(Balances accountBalances) {
        balances.addBalances(accountBalances);
    }

    public synchronized void addFinalStateId(long stateId) {
        finalStateIds.add(stateId);
    }

    public synchronized void addOmission(String reason) {
        omissions.add(reason);
    }

    /** Records that the results of some clients are lost, although their accounts were read. */
    public synchronized void markHistoryLost() {
        hasLostHistory = true;
    }

    synchronized void addClientHistory(List<BookLedger.Entry> ledger, OrderIdRange ids, long refusedRequestCount) {
        for (int index = 0; index < ledger.size(); index++) {
            if (index == clientLedger.size()) {
                clientLedger.add(BookLedger.Entry.EMPTY);
            }
            clientLedger.set(index, clientLedger.get(index).add(ledger.get(index)));
        }
        orderIds = orderIds.add(ids);
        refusedCount += refusedRequestCount;
    }

    public synchronized void addEvidence(Evidence evidence) {
        evidence.violations().forEach(violations::addViolation);
        addClientHistory(evidence.clientLedger(), evidence.orderIds(), evidence.refusedCount());
        feedLedgers.addAll(evidence.feedLedgers());
        evidence.segments().forEach(this::addSegment);
        balances.addBalances(evidence.balances());
        finalStateIds.addAll(evidence.finalStateIds());
        omissions.addAll(evidence.omissions());
    }

    /** Returns the evidence so far, with the {@code maxSegmentCount} longest segments. */
    public synchronized Evidence getEvidence(int maxSegmentCount) {
        return new Evidence(
                violations.getViolations(),
                List.copyOf(clientLedger),
                List.copyOf(feedLedgers),
                orderIds,
                refusedCount,
                segments.values().stream()
                        .sorted(Comparator.comparingLong(segment -> segment.firstSequence() - segment.lastSequence()))
                        .limit(maxSegmentCount)
                        .sorted(Comparator.comparingInt(Segment::marketIndex).thenComparingLong(Segment::firstSequence))
                        .toList(),
                balances.getBalances(),
                List.copyOf(finalStateIds),
                List.copyOf(omissions));
    }

    /**
     * Runs the checks over all clients, once the evidence of every process has been added. Returns a description of
     * each check that the evidence does not allow.
     *
     * @param maxRoundingLoss the cash units that funding may have left outside all accounts, as fractions of a unit
     */
    public synchronized List<String> checkTotals(long maxRoundingLoss) {
        List<String> uncheckedReasons = new ArrayList<>(omissions);
        if (finalStateIds.size() > 1) {
            uncheckedReasons.add("the markets changed between the final reads of the processes");
        }
        if (!uncheckedReasons.isEmpty()) {
            return List.of("P2 and P11 over all clients: " + String.join("; ", uncheckedReasons));
        }
        balances.getBalances().checkConservation(maxRoundingLoss, violations);
        if (hasLostHistory) {
            return List.of("P2 over all clients: the histories of some clients are lost");
        }
        orderIds.checkConsecutive(refusedCount, violations);
        feedLedgers.forEach(this::compareLedgers);
        if (feedLedgers.isEmpty()) {
            return List.of("P2 against the feed: no subscriber of all markets received every event");
        }
        List<Integer> gapMarkets = IntStream.range(
                        0, feedLedgers.iterator().next().size())
                .filter(index -> feedLedgers.stream()
                        .allMatch(ledger -> ledger.get(index).equals(BookLedger.Entry.UNKNOWN)))
                .mapToObj(index -> index + 1)
                .toList();
        return gapMarkets.isEmpty()
                ? List.of()
                : List.of("P2 against the feed: every subscriber had a gap in markets=" + gapMarkets);
    }

    private void compareLedgers(List<BookLedger.Entry> feedLedger) {
        for (int index = 0; index < feedLedger.size(); index++) {
            BookLedger.Entry clients = index < clientLedger.size() ? clientLedger.get(index) : BookLedger.Entry.EMPTY;
            BookLedger.Entry feed = feedLedger.get(index);
            if (feed.equals(BookLedger.Entry.UNKNOWN)) {
                continue;
            }
            if (!clients.queued().equals(feed.queued())) {
                violations.report(
                        Promise.P3,
                        "In market=" + (index + 1)
                                + " the orders that the feed queued differ from those acknowledged: "
                                + clients.queued().describeDifference(feed.queued()));
            }
            if (!clients.closed().equals(feed.closed())) {
                violations.report(
                        Promise.P2,
                        "In market=" + (index + 1)
                                + " the acknowledged orders that are gone differ from those that the feed removed: "
                                + clients.closed().describeDifference(feed.closed()));
            }
        }
    }
}
