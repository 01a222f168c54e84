package com.lucerna.exchange.replication.state;

import com.lucerna.exchange.engine.MarginWaivers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the {@link MarginWaivers} with which a log of rules version 5 reproduces its recorded hashes. Each attempt is a replay
 * from a snapshot, and the hash that refuted one attempt also checks the next. Not thread-safe, but an engine on another thread
 * may use the result of {@link #startAttempt}.
 */
public final class MarginWaiverSearch {
    /** The attempts between two hashes, unless so many accounts have failed checks that each needs a share. */
    static final int BASE_ATTEMPT_LIMIT = 64;

    private static final int ATTEMPTS_PER_ACCOUNT = 4;
    private static final int MAX_RECORDED_CHECK_COUNT = 1 << 16;

    private record Check(long position, int accountId, int marketId, long exposureLots) {}

    /**
     * A stale cache passed consecutive checks of one account, most likely from its first. The {@code cost} is 2 for each such run,
     * and 3 for each run that follows a rejection of its account.
     */
    private record Hypothesis(List<Check> checks, int cost) {
        static final Hypothesis EMPTY = new Hypothesis(List.of(), 0);
        static final Comparator<Hypothesis> LIKELIEST_FIRST =
                Comparator.comparingInt(Hypothesis::cost).thenComparingInt(hypothesis -> hypothesis.checks.size());

        Hypothesis addCheck(Check check, boolean isNextOfAccount) {
            boolean continuesRun =
                    isNextOfAccount && checks.stream().anyMatch(waived -> waived.accountId == check.accountId);
            return new Hypothesis(
                    Stream.concat(checks.stream(), Stream.of(check)).toList(),
                    cost + (continuesRun ? 0 : isNextOfAccount ? 2 : 3));
        }
    }

    /** Records the latest failed checks of one engine, the waived ones included. */
    private static final class Attempt implements MarginWaivers {
        private final Set<Check> waivedChecks;
        private final Deque<Check> failedChecks = new ArrayDeque<>();

        Attempt(List<Check> waivedChecks) {
            this.waivedChecks = Set.copyOf(waivedChecks);
        }

        @Override
        public synchronized boolean isWaived(long position, int accountId, int marketId, long exposureLots) {
            if (failedChecks.size() == MAX_RECORDED_CHECK_COUNT) {
                failedChecks.removeFirst();
            }
            failedChecks.addLast(new Check(position, accountId, marketId, exposureLots));
            return waivedChecks.contains(failedChecks.getLast());
        }

        /** Returns the checks in the range that follow its last waived one. */
        synchronized List<Check> listCandidates(long matchedPosition, long mismatchPosition) {
            return failedChecks.reversed().stream()
                    .filter(check -> check.position > matchedPosition && check.position <= mismatchPosition)
                    .sorted(Comparator.comparingLong(Check::position).reversed())
                    .takeWhile(check -> !waivedChecks.contains(check))
                    .toList()
                    .reversed();
        }
    }

    /** The waivers that hashes have confirmed, all at or before {@link #confirmedPosition}. */
    private List<Check> confirmedChecks = List.of();

    private long confirmedPosition = -1;
    private Hypothesis hypothesis = Hypothesis.EMPTY;
    private final List<Hypothesis> pendingHypotheses = new ArrayList<>();
    private int attemptCount;
    private int attemptLimit = BASE_ATTEMPT_LIMIT;
    private Attempt attempt = new Attempt(List.of());

    /** Returns the waivers for a newly loaded engine. */
    public MarginWaivers startAttempt() {
        attempt = new Attempt(listWaivedChecks());
        return attempt;
    }

    /**
     * Selects other waivers after the outputs of the last attempt were right through {@code matchedPosition}, and wrong at
     * {@code mismatchPosition}. Returns false if none remain to be tried, so that the difference has another cause.
     */
    public boolean reviseWaivers(long matchedPosition, long mismatchPosition) {
        if (matchedPosition == confirmedPosition
                && !hypothesis.checks.isEmpty()
                && hypothesis.checks.getLast().position > mismatchPosition) {
            // The hash that called for these waivers has not checked them.
            return false;
        }
        if (matchedPosition != confirmedPosition) {
            List<Check> waivedChecks = listWaivedChecks();
            confirmedChecks = waivedChecks.stream()
                    .filter(check -> check.position <= matchedPosition)
                    .toList();
            confirmedPosition = matchedPosition;
            hypothesis = Hypothesis.EMPTY;
            pendingHypotheses.clear();
            attemptCount = 0;
            if (confirmedChecks.size() < waivedChecks.size()) {
                return true;
            }
        }
        if (attemptCount < attemptLimit) {
            addHypotheses(attempt.listCandidates(matchedPosition, mismatchPosition));
        }
        if (attemptCount == attemptLimit || pendingHypotheses.isEmpty()) {
            attemptCount = attemptCount == 0 ? 0 : attemptLimit;
            hypothesis = Hypothesis.EMPTY;
            return false;
        }
        attemptCount++;
        hypothesis = pendingHypotheses.removeFirst();
        return true;
    }

    private void addHypotheses(List<Check> candidates) {
        Set<Integer> seenAccountIds = new HashSet<>();
        for (Check check : new LinkedHashSet<>(candidates)) {
            pendingHypotheses.add(hypothesis.addCheck(check, seenAccountIds.add(check.accountId)));
        }
        if (attemptCount == 0) {
            attemptLimit = Math.max(BASE_ATTEMPT_LIMIT, ATTEMPTS_PER_ACCOUNT * seenAccountIds.size());
        }
        pendingHypotheses.sort(Hypothesis.LIKELIEST_FIRST);
        pendingHypotheses
                .subList(Math.min(attemptLimit, pendingHypotheses.size()), pendingHypotheses.size())
                .clear();
    }

    private List<Check> listWaivedChecks() {
        return Stream.concat(confirmedChecks.stream(), hypothesis.checks.stream())
                .toList();
    }
}
