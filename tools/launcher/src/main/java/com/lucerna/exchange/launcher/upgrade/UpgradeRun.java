package com.lucerna.exchange.launcher.upgrade;

import com.lucerna.exchange.checkpoint.Announcement;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.JavaLauncher;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.provision.ProvisioningLock;
import com.lucerna.exchange.settlement.ClusterRecord;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A whole upgrade of the operators on one machine: start, wait until ready, announce, hand off, retire. */
public final class UpgradeRun {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final long REPORT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);

    /** An abort for the new cluster's lag does not count: it pauses no trading, and a later epoch may find less load. */
    private static final int MAX_ABORT_COUNT = 3;

    private final LocalCluster cluster;
    private final Upgrade upgrade;
    private final Duration timeout;
    private final Consumer<String> progress;
    private final long startNs = System.nanoTime();
    private UpgradeStatus.@Nullable Stage reportedStage;
    private long reportedNs;
    private boolean restartsArchives;

    /** Creates a run that writes lines to {@code progress}, and fails if it takes longer than {@code timeout}. */
    public UpgradeRun(LocalCluster cluster, Duration timeout, Consumer<String> progress) {
        this.cluster = cluster;
        this.upgrade = new Upgrade(cluster);
        this.timeout = timeout;
        this.progress = progress;
    }

    /** See {@link Upgrade#setAdoptsState}. */
    public UpgradeRun setAdoptsState(boolean adoptsState) {
        upgrade.setAdoptsState(adoptsState);
        return this;
    }

    /** Sets whether the archives get the new build after the handoff. The retirement needs them, and may have to wait. */
    UpgradeRun setRestartsArchives(boolean isRestarting) {
        restartsArchives = isRestarting;
        return this;
    }

    /** Hands off to the build of {@code launcher} under the same rules, and returns the new generation. On a failure both clusters keep running, and a repetition continues. */
    public int upgradeOperators(int operatorCount, JavaLauncher launcher) {
        return upgradeServers(operatorCount, launcher, () -> {});
    }

    /** The same, followed by {@code lastSteps}, which a repetition also runs. */
    int upgradeServers(int operatorCount, JavaLauncher launcher, Runnable lastSteps) {
        return ProvisioningLock.callWithUpgradeLock(cluster.getDeployment(), () -> {
            int generation = replaceCluster(operatorCount, launcher);
            lastSteps.run();
            PendingUpgrade.recordEnd(cluster.getDeployment());
            return generation;
        });
    }

    private int replaceCluster(int operatorCount, JavaLauncher launcher) {
        int generation = upgrade.startOrFindStandby(operatorCount, launcher);
        for (int abortCount = 0; !attemptHandoff(generation); ) {
            UpgradeStatus status = upgrade.getStatus(generation);
            if (!status.isAbortedForLag() && ++abortCount == MAX_ABORT_COUNT) {
                throw new UserInputException(
                        "the old cluster aborted " + abortCount + " handoffs: " + status.describe());
            }
        }
        int oldGeneration = waitForStatus(generation, status -> status.stage() == UpgradeStatus.Stage.COMPLETE)
                .oldGeneration();
        if (restartsArchives) {
            upgrade.restartNodes(Node.listArchives(cluster.getDeployment()), launcher);
        }
        upgrade.retire(oldGeneration);
        progress.accept("Retired generation " + oldGeneration + ".");
        return generation;
    }

    private boolean attemptHandoff(int generation) {
        // An interrupted run can have announced the handoff, which may also be over.
        UpgradeStatus awaited = waitForStatus(
                generation,
                status -> status.isHandedOff()
                        || status.stage() == UpgradeStatus.Stage.ANNOUNCED
                        || (status.isReadyForAnnouncement()
                                && status.epoch() > 0
                                && upgrade.findPendingAnnouncement().isEmpty()));
        if (awaited.isHandedOff()) {
            return true;
        }
        Optional<Announcement> announcement = awaited.isReadyForAnnouncement()
                ? Optional.of(upgrade.announceForEarliestEpoch(generation))
                : upgrade.findPendingAnnouncement();
        if (announcement.isEmpty()) {
            return waitForStatus(generation, status -> status.stage() != UpgradeStatus.Stage.ANNOUNCED)
                    .isHandedOff();
        }
        long announcementId = announcement.get().id();
        boolean isHandedOff = waitForStatus(
                        generation,
                        status -> status.isHandedOff()
                                || upgrade.getAnnouncementState(announcementId) == ClusterRecord.State.ABORTED)
                .isHandedOff();
        if (!isHandedOff) {
            upgrade.checkNotCancelled(announcementId);
        }
        return isHandedOff;
    }

    private UpgradeStatus waitForStatus(int generation, Predicate<UpgradeStatus> condition) {
        while (true) {
            UpgradeStatus status = upgrade.getStatus(generation);
            reportStatus(status);
            if (condition.test(status)) {
                return status;
            }
            Node.listOperators(cluster.getDeployment(), generation).forEach(cluster::checkRunning);
            if (status.stage() == UpgradeStatus.Stage.DIVERGED
                    || status.stage() == UpgradeStatus.Stage.SUPERSEDED
                    || System.nanoTime() - startNs > timeout.toNanos()) {
                throw new UserInputException("the upgrade stopped at " + status.describe());
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    private void reportStatus(UpgradeStatus status) {
        if (status.stage() != reportedStage || System.nanoTime() - reportedNs > REPORT_INTERVAL_NS) {
            reportedStage = status.stage();
            reportedNs = System.nanoTime();
            progress.accept(status.describe());
        }
    }
}
