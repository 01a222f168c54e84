package com.lucerna.exchange.loadgen.worker;

import com.lucerna.exchange.loadgen.feed.BestPrices;
import com.lucerna.exchange.loadgen.feed.FeedLatencyProbe;
import com.lucerna.exchange.loadgen.plan.RunPlan;
import com.lucerna.exchange.loadgen.result.LoadRecorder;
import com.lucerna.exchange.loadgen.session.ClientThread;
import com.lucerna.exchange.loadgen.session.Futures;
import com.lucerna.exchange.loadgen.session.RunContext;
import com.lucerna.exchange.loadgen.session.StallException;
import com.lucerna.exchange.loadgen.web.WebLoad;
import com.lucerna.exchange.loadgen.worker.Progress.Stage;
import com.lucerna.exchange.settlement.HttpRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs one worker's share of a workload on several load threads, one thread for the full feeds and one of observers. */
public final class Worker {
    /** Subscriptions start this long before time 0, when every worker must have finished its preload. */
    public static final double LEAD_SECONDS = 3;

    private static final double DRAIN_TIMEOUT_SECONDS = 30;
    private static final double STALL_TIMEOUT_SECONDS = 90;

    private final RunContext context;
    private final int workerIndex;
    private final List<ClientThread> threads = new ArrayList<>();
    private final List<LoadGroup> groups = new ArrayList<>();
    private final AtomicLong preloadedCount = new AtomicLong();
    private final AtomicLong auditedCount = new AtomicLong();
    private final RegistryTransfers transfers;
    private final Observers observers;
    private final FeedHandlers feedHandlers;
    private final WebLoad webLoad;
    private final List<Quoter> quoters = new ArrayList<>();
    private volatile Stage stage = Stage.WAITING_FOR_SETUP;

    /** Starts the threads, which connect nothing yet. */
    public Worker(RunContext context, int workerIndex, int threadCount, boolean isCpuPlacementEnabled) {
        this.context = context;
        this.workerIndex = workerIndex;
        RunPlan plan = context.plan();
        transfers = new RegistryTransfers(context, HttpRegistry.createClient(context.deployment()));
        var feedThread = new ClientThread("market-data", context, /* isCpuPlacementEnabled= */ false);
        var feedLatency = new FeedLatencyProbe();
        feedHandlers = new FeedHandlers(feedThread, feedLatency);
        var services = new WorkerServices(
                new BestPrices(plan), feedLatency, feedHandlers, transfers, preloadedCount, auditedCount);
        int[] clientIndexes = plan.listWorkerClients(workerIndex);
        for (int threadIndex = 0; threadIndex < threadCount; threadIndex++) {
            threads.add(new ClientThread("load-" + threadIndex, context, isCpuPlacementEnabled));
            groups.add(new LoadGroup(
                    threads.getLast(), services, plan.selectClients(clientIndexes, threadIndex, threadCount)));
        }
        if (workerIndex == 0 && plan.getWorkload().quoting().quoterCount() > 0) {
            threads.add(new ClientThread("quoters", context, /* isCpuPlacementEnabled= */ false));
            plan.getRoles().listQuoterIndexes().forEach(index -> quoters.add(new Quoter(threads.getLast(), index)));
        }
        threads.add(feedThread);
        threads.add(new ClientThread("observers", context, /* isCpuPlacementEnabled= */ false));
        observers = new Observers(threads.getLast(), services, workerIndex);
        webLoad = new WebLoad(context, workerIndex, isCpuPlacementEnabled);
    }

    /** Thread-safe. */
    public Progress getProgress() {
        return new Progress(
                stage,
                preloadedCount.get(),
                auditedCount.get(),
                groups.stream()
                        .map(LoadGroup::getLastSecond)
                        .flatMap(Optional::stream)
                        .toList());
    }

    /**
     * Runs the workload, and returns the records of all threads. The context then holds the evidence.
     *
     * @param startTimeSupplier called after the preload; returns time 0 in Unix milliseconds
     */
    public LoadRecorder runWorkload(LongSupplier startTimeSupplier) {
        try {
            preloadState();
            stage = Stage.READY;
            context.clock().setStartTimeMs(startTimeSupplier.getAsLong());
            offerLoad();
            auditState();
        } finally {
            transfers.close();
            webLoad.close();
            threads.forEach(ClientThread::close);
        }
        var total = new LoadRecorder(context.getWorkload());
        for (ClientThread thread : threads) {
            total.addRecorder(thread.getRecorder());
            thread.getHistory().addEvidence(context.evidence());
        }
        webLoad.exportResults(total);
        return total;
    }

    private void preloadState() {
        waitFor(threads.getLast().submitTask(observers::waitForSetup), Double.POSITIVE_INFINITY);
        stage = Stage.OPENING_POSITIONS;
        runOnGroups(LoadGroup::openPositions);
        stage = Stage.PRELOADING;
        runOnGroups(LoadGroup::preloadBook);
        waitFor(runOnQuoters(Quoter::prepareSession), STALL_TIMEOUT_SECONDS);
        // The preload's garbage would otherwise be collected during the run.
        System.gc();
    }

    private void offerLoad() {
        waitUntil(-LEAD_SECONDS);
        CompletableFuture<Boolean> observersStarted = threads.getLast().submitTask(observers::startObserving);
        CompletableFuture<Boolean> feedsStarted =
                feedHandlers.startHandlers(context.plan().listWorkerClients(workerIndex));
        runOnGroups(LoadGroup::startLoad);
        CompletableFuture<Boolean> webLoadEnded = webLoad.startLoad();
        CompletableFuture<Boolean> quotingEnded = runOnQuoters(Quoter::runRequotes);
        transfers.startClaiming();
        waitFor(Futures.joinAll(Stream.of(observersStarted, feedsStarted)), STALL_TIMEOUT_SECONDS);
        stage = Stage.RUNNING;
        waitUntil(context.getWorkload().getDurationSeconds());
        stage = Stage.DRAINING;
        runOnGroups(group -> group.drainRequests(DRAIN_TIMEOUT_SECONDS));
        waitFor(webLoadEnded, Double.POSITIVE_INFINITY);
        waitFor(quotingEnded, STALL_TIMEOUT_SECONDS);
    }

    private void auditState() {
        stage = Stage.AUDITING;
        ClientThread observerThread = threads.getLast();
        try {
            long lastDepositNumber = transfers.finishTransfers();
            waitFor(
                    observerThread.submitTask(() -> observers.finishObserving(lastDepositNumber)),
                    STALL_TIMEOUT_SECONDS);
            waitFor(feedHandlers.endStreams(), STALL_TIMEOUT_SECONDS);
            runOnGroups(LoadGroup::auditAccounts);
            waitFor(
                    runOnQuoters(quoter -> quoter.auditAccount(new AccountAudit(context, transfers.getChecker()))),
                    STALL_TIMEOUT_SECONDS);
            runOnGroups(LoadGroup::logOutTraders);
            waitFor(observerThread.submitTask(observers::recordFinalState), STALL_TIMEOUT_SECONDS);
        } catch (StallException e) {
            e.reportFinalReads(context);
        }
    }

    private void runOnGroups(Function<LoadGroup, CompletableFuture<Boolean>> task) {
        waitFor(
                Futures.joinAll(IntStream.range(0, groups.size())
                        .mapToObj(index -> threads.get(index).submitTask(() -> task.apply(groups.get(index))))),
                STALL_TIMEOUT_SECONDS);
    }

    private CompletableFuture<Boolean> runOnQuoters(Function<Quoter, CompletableFuture<Boolean>> task) {
        return Futures.joinAll(quoters.stream().map(quoter -> quoter.thread.submitTask(() -> task.apply(quoter))));
    }

    private void waitUntil(double runSeconds) {
        long delayNs = (long) ((runSeconds - context.clock().getRunSeconds()) * 1e9);
        waitFor(
                new CompletableFuture<Boolean>().completeOnTimeout(true, delayNs, TimeUnit.NANOSECONDS),
                Double.POSITIVE_INFINITY);
    }

    /** Waits for a task. Throws if a thread fails, or if the exchange answers nothing for {@code stallSeconds}. */
    private void waitFor(CompletableFuture<?> task, double stallSeconds) {
        CompletableFuture<?> outcome = CompletableFuture.anyOf(Stream.concat(
                        Stream.of(task, transfers.getFailure()),
                        threads.stream().map(ClientThread::getFailure))
                .toArray(CompletableFuture<?>[]::new));
        StallException.awaitProgress(
                outcome,
                () -> threads.stream().mapToLong(ClientThread::getReplyCount).sum(),
                stallSeconds,
                "stage=" + stage + " of workerIndex=" + workerIndex);
    }
}
