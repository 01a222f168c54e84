package com.lucerna.exchange.registry;

import com.lucerna.exchange.checkpoint.ClusterDescription;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.settlement.ClusterHistory;
import com.lucerna.exchange.settlement.JournalReceipt;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import com.lucerna.exchange.transport.PeerIdentity;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when the journal that a leader started with is known to be complete. Every replica may be old, so only the
 * operators' evidence ends that check. The clock only limits waits and delays the alarm. Thread-safe.
 */
final class JournalConfirmation {
    private static final Logger LOGGER = LoggerFactory.getLogger(JournalConfirmation.class);

    /** The time after the catch-up in which running operators normally present their evidence. */
    private static final long START_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(15);

    /** The time that a change waits after {@link #START_TIMEOUT_NS}, before it is refused. */
    private static final long REQUEST_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

    private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

    /** The stages in ascending order. */
    enum Stage {
        UNCONFIRMED,
        /** The journal holds what a cluster's receipts cover. Requests that move no money need no leader. */
        RECEIPTS_MATCH,
        /** The journal also holds every deposit that this cluster's leader has credited. */
        COMPLETE
    }

    private final SqliteRegistry registry;
    private final Digest secret;
    private final NanoClock clock;

    /** The operators that have presented a receipt for this journal. */
    private final Set<PeerIdentity> witnesses = new HashSet<>();

    private final Set<PeerIdentity> operatorsWithoutReceipt = new HashSet<>();

    /** The operators whose receipts the administrator has given up. */
    private final Set<String> lostNames = new HashSet<>();

    private final Map<Integer, Long> depositCursorsByGeneration = new HashMap<>();
    private long historyId;
    private boolean isMigrated;
    private volatile Stage stage = Stage.UNCONFIRMED;

    /** Null until the registry has caught up. */
    private volatile @Nullable Long startNs;
    /** Null until a wait for evidence has timed out. */
    private volatile @Nullable Long lastTimeoutNs;

    JournalConfirmation(SqliteRegistry registry, Digest secret, NanoClock clock) {
        this.registry = registry;
        this.secret = secret;
        this.clock = clock;
    }

    /** Records that the registry has caught up. */
    void markStarted() {
        startNs = clock.nanoTime();
    }

    /** Records that the journal was imported from a release that issued no receipts, so that none can be required. */
    synchronized void markMigrated() {
        isMigrated = true;
    }

    /** Records the id that an operator states, which is 0 before the first restore. */
    synchronized void addHistoryId(long statedId) {
        historyId = Math.max(historyId, statedId);
    }

    /** Adds a receipt that proves no loss. An operator on an empty disk has none, and so says nothing about the journal. */
    synchronized void addReceipt(PeerIdentity operator, JournalReceipt receipt) {
        if (stage != Stage.COMPLETE) {
            (isMigrated || receipt.verifyTag(secret) ? witnesses : operatorsWithoutReceipt).add(operator);
        }
    }

    /** Returns the operators that the confirmation waits for although a majority has answered, because too few of those have a receipt. */
    synchronized List<String> listAwaitedOperators() {
        ClusterDescription cluster = findActiveCluster(registry.getClusters());
        List<PeerIdentity> members = listMembers(cluster);
        return hasEnoughWitnesses(cluster)
                        || members.stream().filter(this::hasAnswered).count() < cluster.getMajorityCount()
                ? List.of()
                : members.stream()
                        .filter(this::isAwaited)
                        .map(PeerIdentity::formatCommonName)
                        .toList();
    }

    /** Gives up the receipt of one of {@link #listAwaitedOperators}. The next leader needs a new declaration, because its journal may be older. */
    synchronized void declareLost(String operatorName) {
        if (listAwaitedOperators().contains(operatorName)) {
            lostNames.add(operatorName);
            LOGGER.warn("the administrator has given up the receipt of {}", operatorName);
        } else if (!lostNames.contains(operatorName)) {
            throw new RegistryRefusalException(
                    RefusalCode.INVALID_REQUEST, "the registry does not wait for operator=" + operatorName);
        }
    }

    /** Only an active leader requests deposits, and it requests those after the last one that its engine has credited. */
    synchronized void addDepositCursor(PeerIdentity leader, long cursor) {
        depositCursorsByGeneration.merge(leader.generation(), cursor, Math::max);
    }

    /** Returns the last deposit that a leader is known to have credited. It is empty until a leader has polled. */
    synchronized Optional<Long> findMaxDepositCursor() {
        return depositCursorsByGeneration.values().stream().max(Long::compare);
    }

    /** Returns whether the receipts have matched at any time since this leader started. */
    boolean hasEverMatched() {
        return stage != Stage.UNCONFIRMED;
    }

    /** No stage holds while a leader has credited a deposit that the journal lacks. */
    synchronized boolean hasReached(Stage requiredStage) {
        if (stage != Stage.COMPLETE) {
            updateStage();
        }
        return stage.compareTo(requiredStage) >= 0 && describeLostDeposits().isEmpty();
    }

    /** Throws unless the stage is reached. An operator's request does not wait, because the operator repeats it. */
    void requireStage(Stage requiredStage, boolean canWait) {
        if (!waitForEvidence(
                () -> hasReached(requiredStage),
                canWait && registry.findLostReceipt().isEmpty())) {
            throw new RegistryUnavailableException(describeMissingEvidence());
        }
    }

    /**
     * Returns whether {@code hasEvidence} holds before the timeout. A wait delays the other requests of its source, so for
     * {@link #REQUEST_TIMEOUT_NS} after a timeout no request waits.
     */
    boolean waitForEvidence(BooleanSupplier hasEvidence, boolean canWait) {
        long requestNs = clock.nanoTime();
        Long timeoutNs = lastTimeoutNs;
        if (!canWait || (timeoutNs != null && requestNs - timeoutNs < REQUEST_TIMEOUT_NS)) {
            return hasEvidence.getAsBoolean();
        }
        while (!hasEvidence.getAsBoolean()) {
            if (isOverdue() && clock.nanoTime() - requestNs >= REQUEST_TIMEOUT_NS) {
                lastTimeoutNs = clock.nanoTime();
                return false;
            }
            LockSupport.parkNanos(POLL_INTERVAL_NS);
        }
        return true;
    }

    /** Returns nothing while the registry answers no request, which has an alarm of its own. */
    Optional<String> findAlarm() {
        try {
            return !isOverdue() || hasReached(Stage.COMPLETE)
                    ? Optional.empty()
                    : Optional.of("CRITICAL: " + describeMissingEvidence() + ".");
        } catch (RegistryUnavailableException _) {
            return Optional.empty();
        }
    }

    private boolean isOverdue() {
        Long caughtUpNs = startNs;
        return caughtUpNs != null && clock.nanoTime() - caughtUpNs >= START_TIMEOUT_NS;
    }

    private synchronized void updateStage() {
        ClusterHistory history = registry.readClusters();
        for (ClusterDescription cluster : List.of(history.getConfirmedCluster(), findActiveCluster(history))) {
            if (stage != Stage.COMPLETE && hasEnoughWitnesses(cluster)) {
                if (stage == Stage.UNCONFIRMED
                        && !hasMajorityOfWitnesses(cluster)
                        && (historyId != 0 || !lostNames.isEmpty())) {
                    // The journal may be old, and a backup or an absent operator may later return what it has lost.
                    registry.voidLaterReceipts(historyId);
                }
                stage = Stage.RECEIPTS_MATCH;
                if (depositCursorsByGeneration.containsKey(cluster.generation())
                        && describeLostDeposits().isEmpty()) {
                    stage = Stage.COMPLETE;
                    LOGGER.info("the operators of generation={} have confirmed the journal", cluster.generation());
                }
            }
        }
    }

    /** The pending cluster has taken over if it has an active leader. */
    private ClusterDescription findActiveCluster(ClusterHistory history) {
        return history.findPending()
                .map(record -> record.announcement().cluster())
                .filter(cluster -> depositCursorsByGeneration.containsKey(cluster.generation()))
                .orElseGet(history::getConfirmedCluster);
    }

    /** Once every member has answered or is declared lost, no further receipt exists, as after a restore. */
    private boolean hasEnoughWitnesses(ClusterDescription cluster) {
        return hasMajorityOfWitnesses(cluster) || listMembers(cluster).stream().noneMatch(this::isAwaited);
    }

    private boolean hasMajorityOfWitnesses(ClusterDescription cluster) {
        return listMembers(cluster).stream().filter(witnesses::contains).count() >= cluster.getMajorityCount();
    }

    private boolean isAwaited(PeerIdentity operator) {
        return !hasAnswered(operator) && !lostNames.contains(operator.formatCommonName());
    }

    private boolean hasAnswered(PeerIdentity operator) {
        return witnesses.contains(operator) || operatorsWithoutReceipt.contains(operator);
    }

    static List<PeerIdentity> listMembers(ClusterDescription cluster) {
        return cluster.members().stream()
                .map(member -> new PeerIdentity(PeerIdentity.Role.OPERATOR, cluster.generation(), member.id()))
                .toList();
    }

    private Optional<String> describeLostDeposits() {
        long lastNumber = registry.readLastDepositNumber();
        return findMaxDepositCursor()
                .filter(cursor -> cursor > lastNumber)
                .map(
                        cursor -> "the journal lacks confirmed entries: the exchange has credited depositCursor="
                                + cursor
                                + ", but it ends at lastDepositNumber=" + lastNumber
                                + ". Put back a newer copy, or start the other operators and follow the runbook 'Registry has lost entries'");
    }

    private synchronized String describeMissingEvidence() {
        ClusterDescription cluster = findActiveCluster(registry.getClusters());
        String missingEvidence = hasEnoughWitnesses(cluster)
                ? "generation=" + cluster.generation() + " has no active leader"
                : "it has no receipt from "
                        + listMembers(cluster).stream()
                                .filter(member -> !witnesses.contains(member))
                                .map(PeerIdentity::formatCommonName)
                                .toList();
        String remedy = listAwaitedOperators().stream()
                .map(name -> ". If the disk of " + name + " is lost for good, run 'lucerna declare-lost " + name + "'")
                .collect(Collectors.joining());
        return describeLostDeposits()
                .orElse("the registry's journal is not confirmed since its leader started: " + missingEvidence
                        + ". Start the operators" + remedy);
    }
}
