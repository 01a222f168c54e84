package com.lucerna.exchange.launcher.upgrade;

import com.lucerna.exchange.checkpoint.Announcement;
import com.lucerna.exchange.checkpoint.SignedAnnouncement;
import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.config.SiteLayout;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.launcher.AdminRequestSender;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.JavaLauncher;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.StatusClient;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import com.lucerna.exchange.launcher.provision.PendingChanges;
import com.lucerna.exchange.launcher.provision.Provisioner;
import com.lucerna.exchange.launcher.provision.ProvisioningLock;
import com.lucerna.exchange.operator.OperatorReport;
import com.lucerna.exchange.operator.handoff.ArchivePin;
import com.lucerna.exchange.protocol.sbe.AbortRequestEncoder;
import com.lucerna.exchange.replication.state.HandoffPhase;
import com.lucerna.exchange.settlement.ClusterHistory;
import com.lucerna.exchange.settlement.ClusterRecord;
import com.lucerna.exchange.settlement.DeploymentIdentities;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryException;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The administrator's steps of an upgrade. Each blocks until it is done, and throws {@link UserInputException} if refused. */
public final class Upgrade {
    private static final Duration ARCHIVE_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration ABORT_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration LOGGING_TIMEOUT = Duration.ofSeconds(60);

    /** The time in which an announcement normally reaches the old cluster's log through the registry. */
    private static final long ANNOUNCEMENT_LEAD_MS = 1000;

    private static final int MAX_ANNOUNCEMENT_COUNT = 4;

    private final LocalCluster cluster;
    private final Deployment deployment;
    private final Registry registry;
    private boolean adoptsState;

    public Upgrade(LocalCluster cluster) {
        this(cluster, HttpRegistry.createClient(cluster.getDeployment()));
    }

    public Upgrade(LocalCluster cluster, Registry registry) {
        this.cluster = cluster;
        this.deployment = cluster.getDeployment();
        this.registry = registry;
    }

    /** Sets whether the clusters that this object creates {@linkplain ClusterConfig#adoptsState adopt the state}. */
    public Upgrade setAdoptsState(boolean isAdopting) {
        adoptsState = isAdopting;
        return this;
    }

    /** Returns the generation that takes orders, as its operators report it. */
    public int findActiveGeneration() {
        return readActiveReport().generation();
    }

    /** Returns the rules version in force. A cluster's file has only the one with which it began. */
    public int readActiveRulesVersion() {
        return getRulesVersion(readActiveReport());
    }

    private static int getRulesVersion(OperatorReport report) {
        if (!report.hasRecovered()) {
            throw new UserInputException("no operator of the active cluster has recovered its state");
        }
        return report.execution().rulesVersion();
    }

    /** Returns the report of the active cluster's most advanced operator. */
    private OperatorReport readActiveReport() {
        return readReports(cluster.listOperators(), StatusClient.COMMAND_TIMEOUT).stream()
                .filter(OperatorReport::isActiveCluster)
                .max(Comparator.comparingInt(OperatorReport::generation)
                        .thenComparing(OperatorReport::hasRecovered)
                        .thenComparingLong(report -> report.execution().position()))
                .orElseThrow(() -> new UserInputException("no operator of the active cluster answers"));
    }

    /** Returns the newest generation that is not retired and takes over from another. */
    public int findStandbyGeneration() {
        int generation = cluster.listGenerations().getLast();
        if (deployment.loadCluster(generation).sourceGeneration() == 0) {
            throw new UserInputException("there is no new cluster; run 'lucerna upgrade start' first");
        }
        return generation;
    }

    /** Writes the configuration, keys and empty logs of a cluster that will take over from the active one. */
    public ClusterConfig createStandby(List<String> hosts) {
        return createStandby(hosts, Provisioner.createProvisioner(null), () -> {});
    }

    /**
     * Returns the generation that an interrupted command has created for the same arguments, or else creates it. The caller
     * {@linkplain PendingUpgrade#recordEnd records its end}.
     */
    int createOrFindStandby(List<String> hosts, Provisioner provisioner) {
        return createOrFindStandby(hosts, provisioner, "hosts=" + hosts);
    }

    private int createOrFindStandby(List<String> hosts, Provisioner provisioner, String options) {
        String request = options + " adopts_state=" + adoptsState;
        int generation = PendingUpgrade.findGeneration(cluster, request)
                .orElseGet(
                        () -> createStandby(hosts, provisioner, () -> PendingUpgrade.recordStart(deployment, request))
                                .generation());
        DeploymentBuilder.finishNodes(deployment, Node.listOperators(deployment, generation));
        return generation;
    }

    /** The same for a cluster on this machine, whose operators it starts. */
    int startOrFindStandby(int operatorCount, JavaLauncher launcher) {
        int generation = createOrFindStandby(
                listLocalHosts(operatorCount),
                Provisioner.createProvisioner(null),
                "operator_count=" + operatorCount + " build=" + launcher.describeBuild());
        cluster.startGeneration(generation, launcher);
        return generation;
    }

    private ClusterConfig createStandby(List<String> hosts, Provisioner provisioner, Runnable beforeCreation) {
        OperatorReport active = readActiveReport();
        int activeGeneration = active.generation();
        int rulesVersion = getRulesVersion(active);
        if (active.maxRulesVersion() == 0 && rulesVersion < RulesVersion.V6) {
            throw new UserInputException("the active cluster runs an earlier release with rulesVersion=" + rulesVersion
                    + ", and a live upgrade needs release 2dc7f208 with its own rules. Upgrade to that first, or restart all servers on"
                    + " this release and run 'lucerna upgrade raise-rules'");
        }
        checkNoHandoffPending(activeGeneration);
        deployment.loadManifest().getSiteLayout().checkMajority("operators", hosts);
        return ProvisioningLock.callWithLock(deployment, () -> {
            new PendingChanges(cluster).checkNoConflict(Node.listOperators(deployment, activeGeneration));
            beforeCreation.run();
            return DeploymentBuilder.addGeneration(
                    deployment, hosts, activeGeneration, rulesVersion, adoptsState, provisioner);
        });
    }

    /** Returns the registry's pending generation, or else its confirmed one. */
    int readAnnouncedGeneration() {
        ClusterHistory history = readHistory();
        return history.findPending()
                .map(record -> record.announcement().cluster())
                .orElseGet(history::getConfirmedCluster)
                .generation();
    }

    /** A cluster follows the one that was active at its creation, so one created during a handoff could never take over. */
    private void checkNoHandoffPending(int activeGeneration) {
        int nextGeneration = readAnnouncedGeneration();
        if (nextGeneration > activeGeneration) {
            throw new UserInputException("the handoff to generation=" + nextGeneration
                    + " is announced; when 'lucerna upgrade status' shows COMPLETE, run 'lucerna upgrade retire' and"
                    + " restart the gateways and the registry, or cancel it with 'lucerna upgrade abort'");
        }
    }

    /** Creates a cluster on this machine, starts it, and returns its generation without waiting for it. */
    public int startStandby(int operatorCount, JavaLauncher launcher) {
        int generation = createStandby(listLocalHosts(operatorCount)).generation();
        cluster.startGeneration(generation, launcher);
        return generation;
    }

    /** Spreads the operators evenly over the sites on this machine, if there are any. The layout also has hosts that a move has vacated. */
    List<String> listLocalHosts(int operatorCount) {
        SiteLayout layout = deployment.loadManifest().getSiteLayout();
        List<String> usedHosts = Stream.concat(cluster.listOperators().stream(), cluster.listNodes().stream())
                .map(node -> node.getStatusAddress(deployment).getHostString())
                .filter(host -> layout.findSite(host).isPresent())
                .toList();
        List<String> hosts = layout.chooseHosts(usedHosts, operatorCount);
        return IntStream.range(0, operatorCount)
                .mapToObj(id -> hosts.isEmpty() ? DeploymentPlan.LOOPBACK : hosts.get(id % hosts.size()))
                .toList();
    }

    public UpgradeStatus getStatus(int generation) {
        ClusterConfig standby = deployment.loadCluster(generation);
        if (standby.sourceGeneration() == 0) {
            throw new UserInputException("generation=" + generation + " is the first cluster, not an upgrade");
        }
        List<OperatorReport> blue =
                readReports(Node.listOperators(deployment, standby.sourceGeneration()), StatusClient.POLL_TIMEOUT);
        List<OperatorReport> green = readReports(Node.listOperators(deployment, generation), StatusClient.POLL_TIMEOUT);
        UpgradeStatus status = UpgradeStatus.fromReports(standby, blue, green);
        return cluster.listGenerations().contains(standby.sourceGeneration()) ? status : status.withRetiredSource();
    }

    /**
     * Announces that {@code generation} takes over at the start of {@code handoffEpoch}, and returns the announcement's
     * id. The cluster need not be ready yet: if it is not ready by then, the old cluster aborts without a pause.
     */
    public long announce(int generation, long handoffEpoch) {
        ClusterConfig standby = deployment.loadCluster(generation);
        var announcement = new Announcement(
                deployment.exchange().exchangeId(),
                Approvals.getNextAnnouncementId(readHistory()),
                DeploymentIdentities.describeCluster(standby),
                standby.rulesVersion(),
                handoffEpoch,
                standby.adoptsState());
        SigningKey key = DeploymentIdentities.loadSigningKey(deployment, Deployment.ADMINISTRATOR_NAME);
        try {
            new Approvals(deployment, registry).postApprovals(standby, announcement.id());
            postUntilAnswered(SignedAnnouncement.signAnnouncement(announcement, key));
        } catch (RegistryException e) {
            throw new UserInputException("the registry did not accept the announcement: " + e.getMessage(), e);
        }
        return announcement.id();
    }

    /** A request without an answer may have taken effect, so it is repeated until its outcome is known. */
    private void postUntilAnswered(SignedAnnouncement signed) {
        repeatUntilAnswered(signed.announcement().id(), () -> {
            try {
                registry.postAnnouncement(signed);
            } catch (RegistryRefusalException e) {
                // The registry refuses the repeat of an announcement that has been aborted since.
                if (registry.getClusters().records().stream()
                        .noneMatch(record -> record.announcement().equals(signed.announcement()))) {
                    throw e;
                }
            }
            return signed;
        });
    }

    private ClusterRecord readAnnouncementRecord(long announcementId) {
        return repeatUntilAnswered(announcementId, registry::getClusters)
                .findAnnouncement(announcementId)
                .orElseThrow();
    }

    private static <T> T repeatUntilAnswered(long announcementId, Supplier<T> registryCall) {
        String description = "the registry answers; announcementId=" + announcementId
                + " may be in effect, which 'lucerna upgrade status' shows";
        return Waits.waitForValue(description, LOGGING_TIMEOUT, () -> {
            try {
                return Optional.of(registryCall.get());
            } catch (RegistryUnavailableException _) {
                return Optional.empty();
            }
        });
    }

    /**
     * Announces the handoff for the first epoch that the old cluster can learn of before it begins, and waits until that
     * cluster has logged it. If it was late all the same, it is repeated for a later epoch.
     */
    public Announcement announceForEarliestEpoch(int generation) {
        for (int count = 0; count < MAX_ANNOUNCEMENT_COUNT; count++) {
            UpgradeStatus status =
                    waitForStatus(generation, "the old cluster has a leader", latest -> latest.epoch() > 0);
            long handoffEpoch =
                    status.epoch() + (1L << count) + (status.epochRemainingMs() < ANNOUNCEMENT_LEAD_MS ? 1 : 0);
            long id;
            try {
                id = announce(generation, handoffEpoch);
            } catch (UserInputException e) {
                if (count + 1 < MAX_ANNOUNCEMENT_COUNT
                        && e.getCause() instanceof RegistryRefusalException refusal
                        && refusal.getCode() == RefusalCode.STALE_ANNOUNCEMENT) {
                    // The checkpoint of handoffEpoch was registered after the status was read.
                    continue;
                }
                throw e;
            }
            UpgradeStatus decided = waitForStatus(
                    generation,
                    "the old cluster has logged announcementId=" + id,
                    latest -> latest.isHandedOff()
                            || isPendingBefore(latest, handoffEpoch)
                            || getAnnouncementState(id) == ClusterRecord.State.ABORTED);
            if (decided.isHandedOff() || decided.epoch() < handoffEpoch) {
                return readAnnouncementRecord(id).announcement();
            }
            checkNotCancelled(id);
        }
        throw new UserInputException("announcementCount=" + MAX_ANNOUNCEMENT_COUNT + " were aborted: "
                + getStatus(generation).describe());
    }

    /** On an active operator's host, approves the next announcement for {@code standby}, and returns its id. */
    long approveStandby(ClusterConfig standby) {
        var approvals = new Approvals(deployment, registry);
        if (standby.sourceGeneration() == 0
                || approvals.listLocalApprovers(standby).isEmpty()) {
            throw new UserInputException(deployment.directory()
                    + " holds no signing key of the cluster that generation=" + standby.generation() + " replaces");
        }
        long announcementId = Approvals.getNextAnnouncementId(readHistory());
        try {
            approvals.postApprovals(standby, announcementId);
        } catch (RegistryException e) {
            throw new UserInputException("the registry did not accept the approval: " + e.getMessage(), e);
        }
        return announcementId;
    }

    private static boolean isPendingBefore(UpgradeStatus status, long handoffEpoch) {
        return status.stage() == UpgradeStatus.Stage.ANNOUNCED
                && status.handoffEpoch() == handoffEpoch
                && status.epoch() < handoffEpoch;
    }

    private UpgradeStatus waitForStatus(int generation, String description, Predicate<UpgradeStatus> condition) {
        return Waits.waitForValue(
                description,
                LOGGING_TIMEOUT,
                () -> Optional.of(getStatus(generation)).filter(condition));
    }

    /** Returns the announcement that the registry has neither confirmed by a checkpoint nor voided. */
    public Optional<Announcement> findPendingAnnouncement() {
        return readHistory().findPending().map(ClusterRecord::announcement);
    }

    /** Returns the registry's record of an announcement. */
    public ClusterRecord.State getAnnouncementState(long announcementId) {
        return readAnnouncementRecord(announcementId).state();
    }

    /**
     * Asks the old cluster to abort the pending handoff, and waits until the registry holds its ABORT certificate. A handoff
     * needs no registry, so while none accepts changes this waits only until the old cluster has logged ABORT.
     */
    public void abort() {
        Announcement pending;
        try {
            pending = findPendingAnnouncement().orElseThrow(() -> new UserInputException("no handoff is announced"));
        } catch (UserInputException e) {
            if (!(e.getCause() instanceof RegistryUnavailableException)) {
                throw e;
            }
            abortLoggedHandoff(e);
            return;
        }
        requestAbort(
                pending.cluster().generation(),
                pending.id(),
                () -> getAnnouncementState(pending.id()) == ClusterRecord.State.ABORTED
                        || (isRegistryReadOnly() && hasLoggedAbort(pending.id())));
    }

    private boolean isRegistryReadOnly() {
        return Node.listRegistryServers(cluster.getDeployment()).stream()
                .flatMap(node -> cluster.getStatusClient().readStatus(node).stream())
                .anyMatch(status -> status.path("isLeader").asBoolean(true)
                        && !status.path("ready").asBoolean(true));
    }

    private boolean hasLoggedAbort(long announcementId) {
        return listLoggedHandoffs().stream()
                .anyMatch(handoff ->
                        handoff.announcementId() == announcementId && handoff.phase() == HandoffPhase.ABORTED);
    }

    private void abortLoggedHandoff(UserInputException registryFailure) {
        OperatorReport.Handoff logged = listLoggedHandoffs().stream()
                .filter(handoff -> handoff.phase().isPending())
                .max(Comparator.comparingLong(OperatorReport.Handoff::announcementId))
                .orElseThrow(() -> new UserInputException(
                        "the active cluster has logged no pending handoff, and " + registryFailure.getMessage(),
                        registryFailure));
        requestAbort(logged.generation(), logged.announcementId(), () -> hasLoggedAbort(logged.announcementId()));
    }

    private List<OperatorReport.Handoff> listLoggedHandoffs() {
        return readReports(cluster.listOperators(), StatusClient.POLL_TIMEOUT).stream()
                .filter(OperatorReport::isActiveCluster)
                .map(OperatorReport::handoff)
                .toList();
    }

    private void requestAbort(int generation, long announcementId, BooleanSupplier isAborted) {
        try {
            DurableFiles.replaceFile(
                    getCancellationMarker(announcementId),
                    "The administrator cancelled this announcement, so no running command repeats it.\n",
                    DurableFiles.Access.PUBLIC);
        } finally {
            sendAbort(generation, announcementId, isAborted);
        }
    }

    private Path getCancellationMarker(long announcementId) {
        return deployment.directory().resolve("announcement-" + announcementId + ".cancelled");
    }

    /** Throws if {@code upgrade abort} has run for an announcement, which the old cluster may also have aborted by itself. */
    void checkNotCancelled(long announcementId) {
        if (Files.exists(getCancellationMarker(announcementId))) {
            throw new UserInputException("the administrator cancelled announcementId=" + announcementId
                    + "; the old cluster stays active, and the new one keeps following it");
        }
    }

    private void sendAbort(int generation, long announcementId, BooleanSupplier isAborted) {
        ClusterConfig blue =
                deployment.loadCluster(deployment.loadCluster(generation).sourceGeneration());
        try (var _ = new AdminRequestSender(
                deployment,
                Node.listOperators(deployment, blue.generation()),
                writer -> writer.begin(new AbortRequestEncoder()).announcementId(announcementId))) {
            Waits.waitUntil("generation=" + blue.generation() + " has aborted the handoff", ABORT_TIMEOUT, () -> {
                if (getStatus(generation).isHandedOff()) {
                    throw new UserInputException(
                            "generation=" + generation + " has already taken over; to go back, upgrade again");
                }
                return isAborted.getAsBoolean();
            });
        }
    }

    /** Stops a cluster on this machine for good: an old one that is no longer needed, or one that never took over. */
    public void retire(int generation) {
        if (!Files.exists(deployment.getRetiredMarker(generation))) {
            checkRetirable(generation);
        }
        cluster.retireGeneration(generation);
    }

    private void checkRetirable(int generation) {
        ClusterHistory history = readHistory();
        int confirmedGeneration = history.getConfirmedCluster().generation();
        int pendingGeneration = history.findPending()
                .map(record -> record.announcement().cluster().generation())
                .orElse(0);
        if (generation == pendingGeneration) {
            throw new UserInputException(
                    "generation=" + generation + " is announced or active; abort the handoff first");
        }
        if (generation == confirmedGeneration
                && !RestoredClusters.isReplaced(deployment, generation, pendingGeneration)
                && readReports(Node.listOperators(deployment, generation), StatusClient.COMMAND_TIMEOUT).stream()
                        .noneMatch(report -> report.handoff().canShutDown())) {
            throw new UserInputException(
                    "generation=" + generation + " is active, or its successor or the registry still needs it");
        }
        if (generation <= confirmedGeneration) {
            waitUntilArchived(generation);
        }
    }

    private void waitUntilArchived(int generation) {
        var check = new ArchivalCheck(generation, deployment.listArchiveIds());
        BooleanSupplier isArchived = () -> check.isArchived(
                readReports(cluster.listOperators(), StatusClient.COMMAND_TIMEOUT),
                cluster.getStatusClient()
                        .readStatuses(Node.listArchives(deployment))
                        .values());
        if (!Waits.pollUntil(ARCHIVE_TIMEOUT, isArchived)) {
            throw new UserInputException("generation=" + generation
                    + " holds entries that no archive has, or only one of several, as far as the servers that answer know; start its operators and the archives, or remove a lost archive, and repeat the command."
                    + " Only if their disks are lost for good, accept a hole in the history with '"
                    + ArchivePin.DECLARATION_COMMAND + "'");
        }
    }

    /** Restarts the archives and gateways on this machine under another build, one at a time. */
    public void restartGateways(JavaLauncher launcher) {
        restartNodes(Node.listArchives(deployment), launcher);
        restartNodes(Node.listGateways(deployment), launcher);
    }

    void restartNodes(List<Node> nodes, JavaLauncher launcher) {
        cluster.restartInTurn(nodes, node -> restartNode(node, launcher));
    }

    /** Restarts one server on this machine under another build. */
    public void restartNode(Node node, JavaLauncher launcher) {
        cluster.setLauncher(node, launcher);
        cluster.restartNode(node);
    }

    private ClusterHistory readHistory() {
        try {
            return registry.getClusters();
        } catch (RegistryException e) {
            throw new UserInputException("cannot read the registry: " + e.getMessage(), e);
        }
    }

    private List<OperatorReport> readReports(List<Node> operators, Duration timeout) {
        return cluster.getStatusClient().readStatuses(operators, timeout).values().stream()
                .map(status -> OperatorReport.fromJson(status.toString()))
                .toList();
    }
}
