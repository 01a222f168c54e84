package com.lucerna.exchange.registry;

import com.lucerna.exchange.checkpoint.ClusterDescription;
import com.lucerna.exchange.settlement.ClusterHistory;
import com.lucerna.exchange.settlement.JournalReceipt;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import com.lucerna.exchange.transport.PeerIdentity;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.agrona.concurrent.NanoClock;

/**
 * Tracks which journal entries a majority of the operators has a synced receipt for. {@link JournalConfirmation} hears from such a
 * majority after each start, so the loss of these entries is always detected. Thread-safe.
 */
final class ReceiptQuorum {
    /** Clients allow 30 s for a change, of which the wait for the operators after a start may take 15 s. */
    static final Duration COVERAGE_TIMEOUT = Duration.ofSeconds(10);
    /** Clients allow 5 s for a read. */
    private static final Duration MAX_READ_TIMEOUT = Duration.ofSeconds(4);

    /** An operator renews its receipt every 200 ms. A shorter pause of a majority delays transfers, and refuses none. */
    private static final long CONTACT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    /** Exceeds the time in which operators that start with the registry, or restart, normally present a receipt. */
    private static final long ALARM_DELAY_NS = TimeUnit.SECONDS.toNanos(15);

    private final SqliteRegistry registry;
    private final NanoClock clock;
    private final Duration coverageTimeout;
    private final long startNs;
    private final Map<PeerIdentity, JournalReceipt> issuedReceipts = new HashMap<>();
    private final Map<PeerIdentity, Coverage> coverages = new HashMap<>();
    private final Queue<Waiter> waiters = new ConcurrentLinkedQueue<>();
    private int leaderGeneration;

    /** An operator has shown at {@code timeNs} that it has stored its latest receipt, which is for {@code entryCount} entries. */
    private record Coverage(long entryCount, long lastDepositNumber, long timeNs) {}

    private record Waiter(long entryCount, Purpose purpose, CompletableFuture<Void> future) {}

    enum Purpose {
        /** During an upgrade it needs both clusters, because the pending one can take over without the registry. */
        TRANSFER,
        /** Needs only the active cluster, so that this can register checkpoints and an abort if the pending one fails. */
        OTHER_CHANGE,
        READ
    }

    ReceiptQuorum(SqliteRegistry registry, NanoClock clock, Duration coverageTimeout) {
        this.registry = registry;
        this.clock = clock;
        this.coverageTimeout = coverageTimeout;
        startNs = clock.nanoTime();
    }

    /** An operator presents a receipt only once it has stored it. */
    synchronized void addRenewal(PeerIdentity operator, JournalReceipt presented, JournalReceipt issued) {
        JournalReceipt previous = issuedReceipts.put(operator, issued);
        if (presented.equals(issued) || presented.equals(previous)) {
            addCoverage(operator, presented.entryCount(), presented.lastDepositNumber());
        }
    }

    synchronized void setLeaderGeneration(int generation) {
        leaderGeneration = generation;
    }

    /** Returns whether a new entry can be expected to get its receipts. */
    synchronized boolean isAvailable() {
        return listSilentOperators().isEmpty();
    }

    /** Returns the operators that have stored no receipt lately, in each required cluster that lacks a majority without them. */
    synchronized List<String> listSilentOperators() {
        return listMissingOperators(listRequiredClusters(registry.getClusters(), Purpose.TRANSFER), this::isRecent);
    }

    /** Returns nothing while the registry answers no request, which has an alarm of its own. */
    synchronized Optional<String> findAlarm() {
        long oldestTimeNs = clock.nanoTime() - ALARM_DELAY_NS;
        if (oldestTimeNs - startNs < 0) {
            return Optional.empty();
        }
        try {
            return Optional.of(listMissingOperators(
                            listRequiredClusters(registry.getClusters(), Purpose.TRANSFER),
                            coverage -> coverage.timeNs() - oldestTimeNs > 0))
                    .filter(missing -> !missing.isEmpty())
                    .map(
                            missing -> "CRITICAL: deposits, fundings and claims are refused, because " + missing
                                    + " store no receipts. Start them, or abort the upgrade if they are of an announced cluster.");
        } catch (RegistryUnavailableException _) {
            return Optional.empty();
        }
    }

    synchronized boolean isCovered(long entryCount, Purpose purpose) {
        return listOperatorsBehind(registry.readClusters(), entryCount, purpose).isEmpty();
    }

    /** Returns the last deposit that an engine may credit. */
    synchronized long findCoveredDepositNumber() {
        List<ClusterDescription> clusters = listRequiredClusters(registry.readClusters(), Purpose.TRANSFER);
        return coverages.values().stream()
                .mapToLong(Coverage::lastDepositNumber)
                .filter(number -> listMissingOperators(clusters, coverage -> coverage.lastDepositNumber() >= number)
                        .isEmpty())
                .max()
                .orElse(0);
    }

    /** Completes once receipts cover {@code entryCount} entries, or with a {@link RegistryUnavailableException}. */
    synchronized CompletableFuture<Void> awaitCoverage(long entryCount, Purpose purpose) {
        if (isCovered(entryCount, purpose)) {
            return CompletableFuture.completedFuture(null);
        }
        var future = new CompletableFuture<Void>();
        waiters.add(new Waiter(entryCount, purpose, future));
        long timeoutMs = purpose == Purpose.READ
                ? Math.min(coverageTimeout.toMillis(), MAX_READ_TIMEOUT.toMillis())
                : coverageTimeout.toMillis();
        return future.orTimeout(timeoutMs, TimeUnit.MILLISECONDS).exceptionally(_ -> {
            waiters.removeIf(waiter -> waiter.future().isDone());
            throw new RegistryUnavailableException("the " + (purpose == Purpose.TRANSFER ? "transfer" : "journal")
                    + " is not confirmed: no majority of the operators has stored a receipt for entryCount="
                    + entryCount + " within timeoutMs=" + timeoutMs);
        });
    }

    private void addCoverage(PeerIdentity operator, long entryCount, long lastDepositNumber) {
        coverages.put(operator, new Coverage(entryCount, lastDepositNumber, clock.nanoTime()));
        if (!waiters.isEmpty()) {
            ClusterHistory history = registry.getClusters();
            waiters.removeIf(waiter -> listOperatorsBehind(history, waiter.entryCount(), waiter.purpose())
                            .isEmpty()
                    && waiter.future().complete(null));
        }
    }

    private boolean isRecent(Coverage coverage) {
        return clock.nanoTime() - coverage.timeNs() < CONTACT_TIMEOUT_NS;
    }

    private List<String> listOperatorsBehind(ClusterHistory history, long entryCount, Purpose purpose) {
        return listMissingOperators(
                listRequiredClusters(history, purpose), coverage -> coverage.entryCount() >= entryCount);
    }

    private List<String> listMissingOperators(List<ClusterDescription> clusters, Predicate<Coverage> isSufficient) {
        return clusters.stream()
                .flatMap(cluster -> {
                    List<PeerIdentity> missing = JournalConfirmation.listMembers(cluster).stream()
                            .filter(member ->
                                    !coverages.containsKey(member) || !isSufficient.test(coverages.get(member)))
                            .toList();
                    boolean hasMajority = cluster.members().size() - missing.size() >= cluster.getMajorityCount();
                    return missing.stream().filter(_ -> !hasMajority);
                })
                .map(PeerIdentity::formatCommonName)
                .toList();
    }

    /** Returns the clusters that may confirm the journal after the next start. */
    private List<ClusterDescription> listRequiredClusters(ClusterHistory history, Purpose purpose) {
        return history.findPending()
                .map(record -> record.announcement().cluster())
                .filter(pending -> purpose == Purpose.TRANSFER || pending.generation() == leaderGeneration)
                .map(pending -> pending.generation() == leaderGeneration
                        ? List.of(pending)
                        : List.of(history.getConfirmedCluster(), pending))
                .orElseGet(() -> List.of(history.getConfirmedCluster()));
    }
}
