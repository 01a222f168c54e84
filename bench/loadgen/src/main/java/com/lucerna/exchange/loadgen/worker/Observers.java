package com.lucerna.exchange.loadgen.worker;

import com.lucerna.exchange.loadgen.feed.AllMarketsSubscriber;
import com.lucerna.exchange.loadgen.feed.SnapshotSubscriber;
import com.lucerna.exchange.loadgen.plan.Roles;
import com.lucerna.exchange.loadgen.plan.RunPlan;
import com.lucerna.exchange.loadgen.result.Metric;
import com.lucerna.exchange.loadgen.session.ClientSession;
import com.lucerna.exchange.loadgen.session.ClientThread;
import com.lucerna.exchange.loadgen.session.FinalState;
import com.lucerna.exchange.loadgen.session.Futures;
import com.lucerna.exchange.loadgen.session.RunContext;
import com.lucerna.exchange.loadgen.workload.Event;
import com.lucerna.exchange.protocol.Limits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A worker's sessions that send no scheduled messages: its best prices, its share of the subscribers of all markets
 * and of the late subscribers and, in worker 0, the sweeper and the prober. Methods run on their thread.
 */
final class Observers {
    private static final int ALL_MARKETS_SUBSCRIBER_COUNT = 2;
    private static final int SNAPSHOT_SLOT = ALL_MARKETS_SUBSCRIBER_COUNT + 1;
    private static final double SETUP_POLL_SECONDS = 1;
    private static final double FEED_POLL_SECONDS = 0.05;
    private static final double FEED_TIMEOUT_SECONDS = 30;
    /** The interval grows with the workers, so that their best prices stay a small part of the gateways' traffic. */
    private static final int BEST_PRICE_INTERVAL_MS_PER_WORKER = 2;

    private static final int MIN_BEST_PRICE_INTERVAL_MS = 100;
    private static final int MAX_BEST_PRICE_INTERVAL_MS = 2_000;

    private final ClientThread thread;
    private final RunContext context;
    private final RunPlan plan;
    private final WorkerServices services;
    private final int workerIndex;
    private final List<AllMarketsSubscriber> allMarketsSubscribers = new ArrayList<>();
    private final List<SnapshotSubscriber> snapshotSubscribers = new ArrayList<>();
    private final List<CompletableFuture<Boolean>> activities = new ArrayList<>();
    private final Map<Integer, ClientSession> sessionsByClient = new HashMap<>();
    private @Nullable ClientSession reader;

    Observers(ClientThread thread, WorkerServices services, int workerIndex) {
        this.thread = thread;
        this.services = services;
        this.workerIndex = workerIndex;
        context = thread.getContext();
        plan = context.plan();
    }

    /** Waits until the controller has issued this worker's key, which is the last step of its set-up. */
    CompletableFuture<Boolean> waitForSetup() {
        return Futures.repeatWhile(() -> {
            reader = createReader(0);
            return reader.connect()
                    .thenApply(_ -> false)
                    .exceptionallyCompose(_ -> thread.createDelay(SETUP_POLL_SECONDS));
        });
    }

    /** Starts the subscriptions that must exist at time 0, and schedules the rest. */
    CompletableFuture<Boolean> startObserving() {
        thread.trackPhases();
        int intervalMs = Math.clamp(
                (long) BEST_PRICE_INTERVAL_MS_PER_WORKER * plan.getWorkerCount(),
                MIN_BEST_PRICE_INTERVAL_MS,
                MAX_BEST_PRICE_INTERVAL_MS);
        getReader().setFeedListener(services.bestPrices());
        plan.getMarkets().forEach(market -> getReader().getSession().subscribeDepth(market.marketId(), 1, intervalMs));
        List<CompletableFuture<Boolean>> starts = new ArrayList<>();
        for (int index = 0; index < ALL_MARKETS_SUBSCRIBER_COUNT; index++) {
            // The last workers have the least busy makers.
            if (Math.floorMod(-1 - index, plan.getWorkerCount()) == workerIndex) {
                ClientSession session = createReader(1 + index);
                var subscriber = new AllMarketsSubscriber(thread, session, services.feedLatency());
                allMarketsSubscribers.add(subscriber);
                starts.add(session.connect().thenCompose(_ -> subscriber.subscribeAll()));
            }
        }
        if (workerIndex == 0) {
            startActivity(
                    joinFeed(createReader(SNAPSHOT_SLOT), plan.getMarkets().size() - 1, true));
            startServiceAccounts();
        }
        scheduleLateSubscribers();
        return Futures.joinAll(starts.stream());
    }

    /** Waits until the markets have stopped changing and the feeds have delivered everything, and checks them. */
    CompletableFuture<Boolean> finishObserving(long lastDepositNumber) {
        var audit = new AccountAudit(context, services.transfers().getChecker());
        return Futures.joinAll(activities.stream())
                .thenCompose(_ -> FinalState.waitForQuiescence(thread, getReader(), lastDepositNumber))
                .thenCompose(sequences -> waitForFeeds(sequences).thenCompose(_ -> {
                    allMarketsSubscribers.forEach(subscriber -> subscriber.addEvidence(sequences));
                    return Futures.runEach(snapshotSubscribers, 1, subscriber -> subscriber.checkBook(sequences));
                }))
                .thenCompose(_ -> Futures.runEach(
                        sessionsByClient.entrySet(), 1, entry -> audit.auditAccount(entry.getValue(), entry.getKey())))
                .thenApply(_ -> audit.addEvidence());
    }

    /** Records the state after the final reads, which must equal that before them. */
    CompletableFuture<long[]> recordFinalState() {
        return FinalState.recordState(context, getReader());
    }

    private CompletableFuture<Boolean> waitForFeeds(long[] sequences) {
        double deadlineSeconds = context.clock().getRunSeconds() + FEED_TIMEOUT_SECONDS;
        return Futures.repeatWhile(() -> thread.createDelay(FEED_POLL_SECONDS)
                .thenApply(_ -> context.clock().getRunSeconds() < deadlineSeconds
                        && !(allMarketsSubscribers.stream().allMatch(subscriber -> subscriber.hasReached(sequences))
                                && snapshotSubscribers.stream()
                                        .allMatch(subscriber -> subscriber.hasReached(sequences)))));
    }

    private void startServiceAccounts() {
        Roles roles = plan.getRoles();
        ClientSession sweeper = thread.createClientSession(roles.getSweeperIndex());
        ClientSession writer = thread.createClientSession(roles.getProberIndex());
        ClientSession proberReader =
                thread.createSession(plan.getKeyId(roles.getProberIndex()), 1, roles.getProberIndex() + 1, false);
        sessionsByClient.put(roles.getSweeperIndex(), sweeper);
        sessionsByClient.put(roles.getProberIndex(), writer);
        CompletableFuture<Boolean> logins =
                Futures.joinAll(Stream.of(sweeper.connect(), writer.connect(), proberReader.connect()));
        startActivity(logins.thenCompose(_ -> ServiceTraders.probeReads(thread, writer, proberReader)));
        for (Event event : plan.getWorkload().events()) {
            if (event.action() instanceof Event.Sweep sweep) {
                startActivity(logins.thenCompose(_ -> thread.createDelayUntil(event.atSeconds()))
                        .thenCompose(_ -> ServiceTraders.sweepBook(thread, sweeper, sweep)));
            }
        }
    }

    private void scheduleLateSubscribers() {
        int readerIndex = 0;
        for (Event event : plan.getWorkload().events()) {
            if (!(event.action() instanceof Event.LateSubscribers late)) {
                continue;
            }
            for (int rank = 0; rank < late.count(); rank++, readerIndex++) {
                if (readerIndex % plan.getWorkerCount() == workerIndex) {
                    ClientSession session = thread.createSession(
                            plan.getReaderKeyId(readerIndex), Limits.FIRST_MARKET_DATA_SLOT, readerIndex, false);
                    // One book for each event bounds the memory.
                    boolean keepsBook = rank == 0;
                    startActivity(thread.createDelayUntil(event.atSeconds())
                            .thenCompose(_ -> joinFeed(session, late.market() - 1, keepsBook))
                            .thenApply(_ -> {
                                context.observations()
                                        .addInterval(
                                                Metric.LATE_SNAPSHOT,
                                                event.atSeconds(),
                                                context.clock().getRunSeconds(),
                                                0);
                                return true;
                            }));
                }
            }
        }
    }

    private CompletableFuture<Boolean> joinFeed(ClientSession session, int marketIndex, boolean keepsBook) {
        var subscriber = new SnapshotSubscriber(thread, session, services.feedLatency(), marketIndex, keepsBook);
        snapshotSubscribers.add(subscriber);
        return session.connect().thenCompose(_ -> subscriber.joinFeed());
    }

    private void startActivity(CompletableFuture<Boolean> activity) {
        thread.superviseTask(activity);
        activities.add(activity);
    }

    private ClientSession createReader(int slot) {
        return thread.createSession(
                plan.getReaderKeyId(plan.getLateSubscriberCount() + workerIndex),
                Limits.FIRST_MARKET_DATA_SLOT + slot,
                workerIndex + slot,
                false);
    }

    private ClientSession getReader() {
        return Objects.requireNonNull(reader);
    }
}
