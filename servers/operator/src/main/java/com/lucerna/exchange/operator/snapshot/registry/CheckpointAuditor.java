package com.lucerna.exchange.operator.snapshot.registry;

import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.operator.snapshot.certification.Certifier;
import com.lucerna.exchange.replication.state.ClusterChunk;
import com.lucerna.exchange.telemetry.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the registered checkpoints with this operator's own history. It cannot judge an epoch that the operator
 * skipped by loading a snapshot, or whose snapshot it skipped. Only {@link #listAlarms} is thread-safe.
 */
public final class CheckpointAuditor {
    private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointAuditor.class);
    static final int MAX_HISTORY_LENGTH = 64;
    private static final String CRITICAL_PREFIX = "CRITICAL: ";

    /** The time that a lagging operator has to reach a registered epoch. */
    private static final long MAX_LAG_NS = TimeUnit.SECONDS.toNanos(10);

    /** One epoch that this operator has executed to its end. {@code computed} is null until its snapshot is saved. */
    private static final class OwnEpoch {
        final long inputPosition;
        final Digest outputHash;

        @Nullable
        Checkpoint computed;

        boolean isRejected;
        boolean isVerified;

        OwnEpoch(long inputPosition, Digest outputHash) {
            this.inputPosition = inputPosition;
            this.outputHash = outputHash;
        }

        boolean contradictsCheckpoint(Checkpoint registered) {
            return computed != null
                    ? !computed.equals(registered)
                    : isRejected
                            || inputPosition != registered.inputPosition()
                            || !outputHash.equals(registered.outputHash());
        }
    }

    private record Registration(Checkpoint checkpoint, long firstSeenNs) {}

    private final int generation;
    private final NanoClock clock;
    private final NavigableMap<Long, OwnEpoch> ownEpochs = new TreeMap<>();
    private final NavigableMap<Long, Registration> registrations = new TreeMap<>();
    private long reachedEpoch;
    private long lastRestoreNs;
    private long lastLagNs;
    private long contradictedEpoch;
    private volatile List<String> alarms = List.of();

    public CheckpointAuditor(int generation, NanoClock clock, Metrics metrics) {
        this.generation = generation;
        this.clock = clock;
        lastRestoreNs = clock.nanoTime();
        lastLagNs = lastRestoreNs;
        metrics.registerGauge(
                "uncomputed_checkpoint_alarms",
                "Above 0 if the registry holds a checkpoint that this operator did not compute",
                () -> alarms.stream()
                        .filter(alarm -> alarm.startsWith(CRITICAL_PREFIX))
                        .count());
    }

    public List<String> listAlarms() {
        return alarms;
    }

    /** Records the end of an epoch that this operator executed or loaded. */
    public void addEpochEnd(ClusterChunk state) {
        reachedEpoch = state.getEndedEpoch();
        ownEpochs.put(reachedEpoch, new OwnEpoch(state.copyState().getPosition(), new Digest(state.getOutputHash())));
        removeOldest(ownEpochs);
    }

    /** Forgets the epoch ends that no majority has verified, because the log may replace them during a restore. */
    public void forgetUnverifiedEpochs() {
        ownEpochs.values().removeIf(own -> !own.isVerified);
    }

    /**
     * Compares both histories. A majority has verified this operator's output up to {@code verifiedPosition}, and its log has ended {@code endedEpoch}.
     *
     * @param isRestoring whether it loads a snapshot, or must do so because its log is full
     * @param isLagging whether its log ends in the past, so that a later epoch may be true
     */
    public void updateAlarms(
            Certifier certifier, long verifiedPosition, long endedEpoch, boolean isRestoring, boolean isLagging) {
        if (isLagging) {
            lastLagNs = clock.nanoTime();
        }
        if (isRestoring) {
            lastRestoreNs = clock.nanoTime();
        }
        ownEpochs.forEach((epoch, own) -> {
            own.isVerified |= own.inputPosition <= verifiedPosition;
            own.isRejected |= epoch == certifier.getOutvotedEpoch();
            certifier.findComputedCheckpoint(epoch).ifPresent(computed -> own.computed = computed);
        });
        long unreachedEpoch = 0;
        for (Registration registration : registrations.values()) {
            Checkpoint registered = registration.checkpoint();
            OwnEpoch own = ownEpochs.get(registered.epoch());
            if (own != null && own.isVerified && own.contradictsCheckpoint(registered)) {
                contradictedEpoch = Math.max(contradictedEpoch, registered.epoch());
            } else if (registered.epoch() > Math.max(reachedEpoch, endedEpoch)
                    && registered.generation() == generation
                    && clock.nanoTime() - Math.max(registration.firstSeenNs(), lastRestoreNs) > MAX_LAG_NS) {
                unreachedEpoch = registered.epoch();
            }
        }
        publishAlarms(unreachedEpoch);
    }

    void addRegisteredCheckpoint(Checkpoint checkpoint) {
        registrations.putIfAbsent(checkpoint.epoch(), new Registration(checkpoint, clock.nanoTime()));
        removeOldest(registrations);
    }

    /** Returns the oldest own epoch that is not known to be registered; a checkpoint can arrive after a later one. */
    OptionalLong findFirstUnregisteredEpoch() {
        return ownEpochs.keySet().stream()
                .filter(epoch -> !registrations.containsKey(epoch))
                .mapToLong(Long::longValue)
                .findFirst();
    }

    private void publishAlarms(long unreachedEpoch) {
        List<String> current = new ArrayList<>();
        if (contradictedEpoch != 0) {
            current.add(CRITICAL_PREFIX + "the registered checkpoint of epoch=" + contradictedEpoch
                    + " differs from what this operator computed.");
        }
        if (unreachedEpoch != 0) {
            // A dishonest majority can cause the lag, so it only lowers the severity.
            String prefix =
                    clock.nanoTime() - lastLagNs > MAX_LAG_NS ? CRITICAL_PREFIX : "This operator lags or is cut off: ";
            current.add(prefix + "a checkpoint is registered for epoch=" + unreachedEpoch
                    + ", which this operator has not reached.");
        }
        if (!current.equals(alarms)) {
            current.forEach(LOGGER::error);
            alarms = List.copyOf(current);
        }
    }

    private static void removeOldest(NavigableMap<Long, ?> history) {
        if (history.size() > MAX_HISTORY_LENGTH) {
            history.pollFirstEntry();
        }
    }
}
