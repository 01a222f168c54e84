package com.lucerna.exchange.loadgen.control;

import com.lucerna.exchange.checker.Balances;
import com.lucerna.exchange.client.AccountState;
import com.lucerna.exchange.client.AdminCommands;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.ExchangeStatistics;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.loadgen.plan.MarketPlan;
import com.lucerna.exchange.loadgen.plan.RunPlan;
import com.lucerna.exchange.loadgen.result.Metric;
import com.lucerna.exchange.loadgen.result.ObservationLog;
import com.lucerna.exchange.loadgen.session.ClientSession;
import com.lucerna.exchange.loadgen.session.FinalState;
import com.lucerna.exchange.loadgen.session.Futures;
import com.lucerna.exchange.loadgen.session.RegistryCalls;
import com.lucerna.exchange.loadgen.session.RunClock;
import com.lucerna.exchange.loadgen.session.RunContext;
import com.lucerna.exchange.loadgen.session.StallException;
import com.lucerna.exchange.loadgen.workload.Event;
import com.lucerna.exchange.loadgen.workload.Workload;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.settlement.Registry;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Does everything in a run that is not the work of a client. One thread calls its methods, in the order declared. */
public final class Controller implements AutoCloseable {
    private static final long OPERATOR_POLL_MS = 200;
    private static final long REGISTRY_POLL_MS = 500;
    private static final double SAMPLE_SECONDS = 5;
    /** The epoch schedule is set at least this long before time 0. */
    private static final double SCHEDULE_LEAD_SECONDS = 2.5;

    private static final double STATUS_LEAD_SECONDS = 1;

    private final RunContext context;
    private final Workload workload;
    private final Testbed testbed;
    private final Registry registry;
    private final Administrator administrator;
    private final ExchangeSetup setup;
    private final ClusterMonitor clusterMonitor;
    private final RegistryMonitor registryMonitor;
    private final CpuTimeMonitor cpuTimes;
    private final FaultInjector faults;
    private final UpgradeEvents upgrades;
    private final @Nullable LiquidationMonitor liquidations;
    private final ScheduledExecutorService pollers = Executors.newScheduledThreadPool(
            3, Thread.ofPlatform().daemon().name("poller-", 0).factory());
    private final ExecutorService eventExecutor = Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().daemon().name("event-", 0).factory());
    private final CompletableFuture<Void> failure = new CompletableFuture<>();
    private final Balances.Accumulator systemBalances = new Balances.Accumulator();
    private final Set<Node> exitedNodes = new HashSet<>();
    private @Nullable PriceReporter priceReporter;
    private @Nullable ClientSession insuranceSession;

    public Controller(RunContext context, Testbed testbed) {
        this.context = context;
        this.testbed = testbed;
        workload = context.getWorkload();
        registry = HttpRegistry.createClient(context.deployment(), Deployment.ADMINISTRATOR_NAME);
        administrator = new Administrator(context);
        setup = new ExchangeSetup(context, administrator, registry);
        clusterMonitor = new ClusterMonitor(context, testbed.cluster());
        registryMonitor = new RegistryMonitor(context, registry, clusterMonitor);
        cpuTimes = new CpuTimeMonitor(testbed.cluster(), context.observations());
        faults = new FaultInjector(context, testbed.cluster(), testbed.network(), clusterMonitor);
        upgrades = new UpgradeEvents(context, testbed.cluster(), clusterMonitor, registryMonitor);
        liquidations = LiquidationMonitor.isNeeded(workload) ? new LiquidationMonitor(context) : null;
    }

    public ExchangeSetup getSetup() {
        return setup;
    }

    /** Throws the exception, if any, that has stopped a part of the controller. Any thread may call it. */
    public void checkFailure() {
        Stream.of(failure, administrator.getThread().getFailure())
                .filter(CompletableFuture::isDone)
                .forEach(ExchangeClient::awaitResult);
    }

    /** Prepares the exchange, with the default listings. */
    public void setUpExchange() {
        setUpExchange(context.plan().getMarkets().stream()
                .map(MarketPlan::getDefaultListing)
                .toList());
    }

    /** Prepares the exchange. The workers start their preload when this ends. */
    public void setUpExchange(List<MarketPlan.Listing> listings) {
        RunPlan plan = context.plan();
        setup.listMarkets(listings);
        setup.createAccounts();
        List<ClientSession> sources = IntStream.range(0, RunPlan.PRICE_SOURCE_COUNT)
                .mapToObj(index -> administrator.openSession(plan.getOracleKeyId(index), 0))
                .toList();
        priceReporter = new PriceReporter(administrator.getThread(), sources);
        administrator.runTask(priceReporter::reportStartPrices);
        insuranceSession = administrator.openSession(plan.getInsuranceKeyId(), 0);
        systemBalances.subtractSurplus(readSystemAccounts());
        if (testbed.access() != Testbed.Access.REMOTE
                && !workload.listActions(Event.StartCandidate.class).isEmpty()) {
            upgrades.prepareStandby();
        }
        setup.issueReaderKeys();
    }

    /** Starts the oracle, the events and the monitors. Returns a future that completes when every event has ended. */
    public CompletableFuture<Boolean> startRun() {
        RunClock clock = context.clock();
        clock.sleepUntil(-SCHEDULE_LEAD_SECONDS);
        long epochMs = Math.round(workload.cluster().epochSeconds() * 1e3);
        administrator.administer(new AdminCommands().setEpochSchedule(clock.getStartTimeMs() + epochMs, epochMs));
        startOracle();
        clock.sleepUntil(-STATUS_LEAD_SECONDS);
        clusterMonitor.startMonitoring(
                RegistryCalls.callWithRetries(registry::getStatus).latestEpoch());
        startPolling(clusterMonitor::pollOperators, OPERATOR_POLL_MS);
        startPolling(registryMonitor::pollRegistry, REGISTRY_POLL_MS);
        if (testbed.access() != Testbed.Access.REMOTE) {
            context.observeValue(Metric.FAULTS_CONTROLLED, 1);
            startPolling(this::superviseServers, REGISTRY_POLL_MS);
        }
        return Futures.joinAll(Stream.concat(
                Stream.of(runAsync(this::sampleStatistics)),
                workload.events().stream()
                        .filter(event -> testbed.findObstacle(event.action()).isEmpty())
                        .map(event -> runAsync(() -> runEvent(event)))));
    }

    /** Makes the final reads and checks, once every event has ended. The context then holds the evidence. */
    public void finishRun(Consumer<String> progressPrinter) {
        context.clock().sleepUntil(workload.getDurationSeconds());
        try {
            readFinalState(progressPrinter);
            registryMonitor.finishMonitoring(administrator::readStatistics);
        } catch (StallException e) {
            e.reportFinalReads(context);
        }
        if (testbed.access() == Testbed.Access.OWNED) {
            registryMonitor.submitConflictingCheckpoint();
        }
        pollers.close();
        checkFailure();
        clusterMonitor.finishMonitoring();
        upgrades.checkExpectations();
    }

    @Override
    public void close() {
        pollers.shutdownNow();
        eventExecutor.shutdownNow();
        administrator.close();
    }

    private void readFinalState(Consumer<String> progressPrinter) {
        administrator.runTask(
                () -> FinalState.waitForQuiescence(administrator.getThread(), administrator.getSession(), 0));
        systemBalances.addBalances(readSystemAccounts());
        systemBalances.addBalances(new OfflineAccountAudit(context, progressPrinter).readAccounts(administrator));
        context.evidence().addBalances(systemBalances.getBalances());
        administrator.runTask(() -> {
            if (liquidations != null) {
                liquidations.recordTotals();
            }
            return FinalState.recordState(context, administrator.getSession());
        });
    }

    private void startOracle() {
        LiquidationMonitor monitor = liquidations;
        ClientSession fills =
                monitor == null ? null : administrator.openSession(Limits.ADMIN_KEY_ID, Administrator.FIRST_SLOT + 1);
        administrator.runTask(() -> {
            if (monitor != null && fills != null) {
                fills.setFeedListener(monitor);
                fills.getSession().subscribe(FeedKind.FILLS, 0, 0);
            }
            Objects.requireNonNull(priceReporter).scheduleUpdates(monitor == null ? _ -> {} : monitor::applyPrices);
            return Futures.createCompleted();
        });
    }

    private void runEvent(Event event) {
        if (event.action() instanceof Event.Fault fault) {
            faults.runFault(event.atSeconds(), fault);
            return;
        }
        context.clock().sleepUntil(event.atSeconds());
        switch (event.action()) {
            case Event.KillGateway kill -> faults.killGateway(event.atSeconds(), kill);
            case Event.StallDisks stall -> faults.stallDisks(stall);
            case Event.Funding funding -> settleFunding(funding.rateBps());
            case Event.StartCandidate start -> upgrades.startStandby(start);
            case Event.StopCandidate _ -> upgrades.stopStandby();
            case Event.RequestHandoff request -> upgrades.requestHandoff(request);
            case Event.OldClusterCheckpoint checkpoint ->
                registryMonitor.submitOldClusterCheckpoint(checkpoint.epoch());
            default -> {}
        }
    }

    private void settleFunding(double rateBps) {
        var markets = context.plan().getMarkets();
        administrator.administerEach(
                markets.size(),
                (commands, index) -> commands.settleFunding(markets.get(index).marketId(), Math.round(rateBps * 1e5)));
        administrator.runTask(() -> {
            if (liquidations != null) {
                liquidations.applyFunding(rateBps);
            }
            return Futures.createCompleted();
        });
    }

    /** Samples at each phase boundary, and at intervals between them. */
    private void sampleStatistics() {
        for (Workload.Phase phase : workload.phases()) {
            for (double seconds = phase.startSeconds(); seconds < phase.getEndSeconds(); seconds += SAMPLE_SECONDS) {
                recordSample(seconds);
            }
        }
        recordSample(workload.getDurationSeconds());
    }

    private void recordSample(double seconds) {
        context.clock().sleepUntil(seconds);
        cpuTimes.recordSample(seconds);
        ExchangeStatistics statistics = administrator.readStatistics();
        ObservationLog observations = context.observations();
        observations.addValue(Metric.FILL_COUNT, seconds, (double) statistics.fillCount());
        observations.addValue(Metric.LIQUIDATION_COUNT, seconds, (double) statistics.liquidationCount());
        observations.addValue(Metric.RESTING_ORDER_COUNT, seconds, (double) statistics.restingOrderCount());
        observations.addValue(Metric.STATE_BYTES, seconds, (double) statistics.stateBytes());
    }

    /** Retires old clusters, and reports a server that has exited without a fault. */
    private void superviseServers() {
        upgrades.retireOldClusters();
        LocalCluster cluster = testbed.cluster();
        for (Node node : cluster.listNodes()) {
            boolean isExpected = node.generation() == 0 || node.generation() == clusterMonitor.getActiveGeneration();
            if (isExpected
                    && !faults.isFaulty(node)
                    && cluster.findProcess(node).isEmpty()
                    && !faults.isFaulty(node)
                    && exitedNodes.add(node)) {
                context.observations()
                        .addMissedExpectation(node.getName() + " exited without a fault at runSeconds="
                                + Math.round(context.clock().getRunSeconds()));
            }
        }
    }

    private Balances readSystemAccounts() {
        var balances = new Balances.Accumulator();
        for (ClientSession session :
                List.<ClientSession>of(administrator.getSession(), Objects.requireNonNull(insuranceSession))) {
            AccountState account = administrator.runTask(() -> session.readAccount());
            balances.addAccount(account.equity(), account.depositedTotal(), account.withdrawnTotal());
        }
        return balances.getBalances();
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void startPolling(Runnable poll, long periodMs) {
        pollers.scheduleWithFixedDelay(() -> runSupervised(poll), 0, periodMs, TimeUnit.MILLISECONDS);
    }

    private CompletableFuture<Void> runAsync(Runnable task) {
        return CompletableFuture.runAsync(() -> runSupervised(task), eventExecutor);
    }

    private void runSupervised(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException e) {
            failure.completeExceptionally(e);
        }
    }
}
