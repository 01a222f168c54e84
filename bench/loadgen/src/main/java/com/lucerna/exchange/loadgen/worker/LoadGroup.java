package com.lucerna.exchange.loadgen.worker;

import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.loadgen.plan.ArrivalSchedule;
import com.lucerna.exchange.loadgen.plan.RunPlan;
import com.lucerna.exchange.loadgen.result.LoadRecorder;
import com.lucerna.exchange.loadgen.result.Metric;
import com.lucerna.exchange.loadgen.session.ClientSession;
import com.lucerna.exchange.loadgen.session.ClientThread;
import com.lucerna.exchange.loadgen.session.Futures;
import com.lucerna.exchange.loadgen.session.RunContext;
import com.lucerna.exchange.loadgen.trading.Preloader;
import com.lucerna.exchange.loadgen.trading.ScheduledSender;
import com.lucerna.exchange.loadgen.trading.Trader;
import com.lucerna.exchange.loadgen.trading.TradingContext;
import com.lucerna.exchange.loadgen.workload.Event;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The clients of one load thread, through the stages of a run. Methods run on that thread unless stated. */
final class LoadGroup {
    private static final int MAX_CONCURRENT_LOGINS = 64;
    private static final int MAX_CONCURRENT_FRAMES = 16;
    private static final int MAX_CONCURRENT_AUDITS = 8;
    private static final double DRAIN_POLL_SECONDS = 0.1;
    /** From the start of a second until it is displayed, when nearly all its messages have been answered. */
    private static final double PUBLISH_DELAY_SECONDS = 1.4;

    private final ClientThread thread;
    private final RunContext context;
    private final RunPlan plan;
    private final WorkerServices services;
    private final TradingContext trading;
    private final Preloader preloader;
    private final int[] clientIndexes;
    private final List<Trader> traders = new ArrayList<>();
    private final Map<Trader, ProbeOrder> handoffProbes = new HashMap<>();

    private volatile LoadRecorder.@Nullable LiveSecond lastSecond;
    private @Nullable ScheduledSender sender;

    /** Any thread may construct it. */
    LoadGroup(ClientThread thread, WorkerServices services, int[] clientIndexes) {
        this.thread = thread;
        this.services = services;
        this.clientIndexes = clientIndexes;
        context = thread.getContext();
        plan = context.plan();
        trading = new TradingContext(thread, services.bestPrices(), services.feedLatency());
        preloader = new Preloader(trading, services.preloadedCount());
    }

    /** Thread-safe. */
    Optional<LoadRecorder.LiveSecond> getLastSecond() {
        return Optional.ofNullable(lastSecond);
    }

    /** Logs the makers and traders in, and opens every position. An offline account logs in only for that. */
    CompletableFuture<Boolean> openPositions() {
        return Futures.runEach(IntStream.of(clientIndexes).boxed().toList(), MAX_CONCURRENT_LOGINS, clientIndex -> {
            if (clientIndex >= plan.getRoles().getSessionCount()) {
                return plan.getRoles().isLeveraged(clientIndex)
                        ? visitAccount(thread, clientIndex, session -> preloader.openPositions(session, clientIndex))
                        : Futures.createCompleted();
            }
            var trader = new Trader(trading, clientIndex);
            traders.add(trader);
            return trader.getSession()
                    .connect()
                    .thenCompose(_ -> preloader.openPositions(trader.getSession(), clientIndex))
                    .thenApply(termsById -> {
                        trader.setOpeningOrders(termsById);
                        return true;
                    });
        });
    }

    CompletableFuture<Boolean> preloadBook() {
        return Futures.runEach(traders, MAX_CONCURRENT_FRAMES, preloader::preloadBook)
                .thenCompose(_ -> Futures.joinAll(traders.stream()
                        .filter(trader -> plan.getRoles().isDeepQueueOwner(trader.getClientIndex()))
                        .map(preloader::preloadDeepQueue)))
                .thenCompose(_ -> Futures.runEach(traders, MAX_CONCURRENT_FRAMES, this::placeHandoffProbe));
    }

    CompletableFuture<Boolean> startLoad() {
        traders.forEach(new TraderSubscriptions(thread)::subscribeTrader);
        new ClientEvents(thread, traders, services.feedHandlers(), handoffProbes, services.transfers())
                .scheduleEvents();
        new BackgroundLoad(thread, traders, trading.getReads(), services.transfers()).startProcesses();
        sender = new ScheduledSender(trading, traders);
        thread.startSending(sender);
        long sessionCount = traders.stream()
                .filter(trader -> trader.getSession().getSession().isConnected())
                .count();
        context.observations().addValue(Metric.SESSIONS, 0, (double) sessionCount);
        context.observations().addValue(Metric.ORDERS_AT_ONE_PRICE, 0, (double) trading.getBestBidOrderCount());
        publishSecond(0);
        return Futures.createCompleted();
    }

    /** Waits for the outcome of every request. Those that get none in time have an infinite latency. */
    CompletableFuture<Boolean> drainRequests(double timeoutSeconds) {
        double deadlineSeconds = context.clock().getRunSeconds() + timeoutSeconds;
        return Futures.repeatWhile(() -> thread.createDelay(DRAIN_POLL_SECONDS)
                        .thenApply(_ -> !isDrained() && context.clock().getRunSeconds() < deadlineSeconds))
                .thenApply(_ -> {
                    recordTotals();
                    return true;
                });
    }

    CompletableFuture<Boolean> auditAccounts() {

        var audit = new AccountAudit(context, services.transfers().getChecker());
        return Futures.runEach(
                        traders,
                        MAX_CONCURRENT_AUDITS,
                        trader -> auditTrader(trader, audit)
                                .thenApply(_ -> services.auditedCount().incrementAndGet()))
                .thenApply(_ -> audit.addEvidence());
    }

    /** Logs out, because a lost connection would cancel orders while other processes still read the final state. */
    CompletableFuture<Boolean> logOutTraders() {
        traders.forEach(trader -> trader.getSession().getSession().logOut());
        return Futures.createCompleted();
    }

    private boolean isDrained() {
        return Objects.requireNonNull(sender).getNextArrivalNs() == ArrivalSchedule.END_NS
                && traders.stream()
                        .allMatch(trader -> !trader.isOffline()
                                && trader.getSession().getSession().getPendingCount() == 0);
    }

    private void recordTotals() {
        if (Objects.requireNonNull(sender).getNextArrivalNs() != ArrivalSchedule.END_NS) {
            throw new UserInputException(
                    "The load generator cannot offer this rate: a thread is still sending the messages of runSeconds="
                            + (float) (sender.getNextArrivalNs() / 1e9) + ". Use more threads or machines.");
        }
        long unansweredCount =
                traders.stream().mapToLong(Trader::recordUnanswered).sum();
        if (unansweredCount > 0) {
            context.getViolations()
                    .report(
                            Promise.P10,
                            "requestCount=" + unansweredCount + " requests were neither acknowledged nor refused");
            context.evidence().addOmission("some requests have no outcome");
        }
        context.observeValue(Metric.UNEXPECTED_DISCONNECTS, trading.getUnexpectedDisconnectCount());
        context.observeValue(Metric.RESENT_REQUESTS, (double) traders.stream()
                .mapToLong(trader -> trader.getSession().getSession().getResentCount())
                .sum());
    }

    private CompletableFuture<Boolean> auditTrader(Trader trader, AccountAudit audit) {
        if (trader.getSession().getSession().getPendingCount() > 0) {
            return Futures.createCompleted();
        }
        ProbeOrder probe = handoffProbes.get(trader);
        CompletableFuture<Boolean> isProbeLost =
                probe == null ? CompletableFuture.completedFuture(false) : probe.detectClosing();
        return isProbeLost.thenCompose(isLost -> trader.auditOrders(probe == null ? 0 : probe.getOrderId())
                .thenCompose(closedCount -> {
                    if (isLost) {
                        context.observeValue(Metric.ORDERS_LOST_TO_HANDOFF, closedCount + 1);
                    }
                    return audit.auditAccount(trader.getSession(), trader.getClientIndex());
                }));
    }

    /** Only the loss of its session cancels an order that cannot trade, which tells that loss from fills. */
    private CompletableFuture<Boolean> placeHandoffProbe(Trader trader) {
        if (!plan.getRoles().hasCancelOnDisconnect(trader.getClientIndex())
                || plan.getWorkload().listActions(Event.RequestHandoff.class).isEmpty()) {
            return Futures.createCompleted();
        }
        var probe = new ProbeOrder(thread, trader.getSession());
        handoffProbes.put(trader, probe);
        return probe.placeOrder();
    }

    /** Logs in, runs {@code task} and closes the session. */
    static CompletableFuture<Boolean> visitAccount(
            ClientThread thread, int clientIndex, Function<ClientSession, CompletableFuture<?>> task) {
        ClientSession session = thread.createClientSession(clientIndex);
        return session.connect().thenCompose(_ -> task.apply(session)).thenApply(_ -> {
            // The session is still inside the callback that completed the task.
            thread.scheduleAfter(0, session.getSession()::close);
            return true;
        });
    }

    private void publishSecond(int secondIndex) {
        if (secondIndex < context.getWorkload().getDurationSeconds()) {
            thread.scheduleAt(secondIndex + PUBLISH_DELAY_SECONDS, () -> {
                lastSecond = thread.getRecorder().describeSecond(secondIndex);
                publishSecond(secondIndex + 1);
            });
        }
    }
}
