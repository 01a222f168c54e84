package com.lucerna.exchange.loadgen.worker;

import com.lucerna.exchange.loadgen.plan.RandomStreams.Purpose;
import com.lucerna.exchange.loadgen.plan.Roles;
import com.lucerna.exchange.loadgen.result.Metric;
import com.lucerna.exchange.loadgen.session.ClientSession;
import com.lucerna.exchange.loadgen.session.ClientThread;
import com.lucerna.exchange.loadgen.session.Futures;
import com.lucerna.exchange.loadgen.session.RunContext;
import com.lucerna.exchange.loadgen.trading.Trader;
import com.lucerna.exchange.loadgen.workload.Event;
import com.lucerna.exchange.loadgen.workload.Range;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.transport.Link;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Carries out the events that the makers and traders of one thread take part in. */
final class ClientEvents {
    private static final int MAX_WATCHED_ACCOUNT_COUNT = 4;
    private static final double WATCH_LEAD_SECONDS = 2;
    private static final double WATCH_POLL_SECONDS = 0.005;
    /** A slow reader stays out of the timings while it reads its backlog. */
    private static final double SLOW_READER_RECOVERY_SECONDS = 5;

    private final ClientThread thread;
    private final RunContext context;
    private final Roles roles;
    private final List<Trader> traders;
    private final FeedHandlers feedHandlers;
    private final Map<Trader, ProbeOrder> handoffProbes;
    private final RegistryTransfers transfers;

    ClientEvents(
            ClientThread thread,
            List<Trader> traders,
            FeedHandlers feedHandlers,
            Map<Trader, ProbeOrder> handoffProbes,
            RegistryTransfers transfers) {
        this.thread = thread;
        this.traders = traders;
        this.feedHandlers = feedHandlers;
        this.handoffProbes = handoffProbes;
        this.transfers = transfers;
        context = thread.getContext();
        roles = context.plan().getRoles();
    }

    void scheduleEvents() {
        List<Event> events = context.getWorkload().events();
        for (int eventIndex = 0; eventIndex < events.size(); eventIndex++) {
            double atSeconds = events.get(eventIndex).atSeconds();
            switch (events.get(eventIndex).action()) {
                case Event.MassCancel massCancel -> scheduleMassCancels(eventIndex, atSeconds, massCancel);
                case Event.Disconnect disconnect -> scheduleDisconnects(eventIndex, atSeconds, disconnect);
                case Event.SlowReaders slowReaders -> scheduleSlowReaders(eventIndex, atSeconds, slowReaders);
                case Event.RepeatClaims repeat -> {
                    List<Trader> claimants = selectTraders(eventIndex, repeat.share(), _ -> true);
                    thread.scheduleAt(
                            atSeconds,
                            () -> claimants.forEach(trader ->
                                    transfers.repeatClaim(context.plan().getAccountId(trader.getClientIndex()))));
                }
                default -> {}
            }
        }
    }

    /** Selects a share of the eligible makers and of the eligible traders of the whole run, and returns this thread's. */
    private List<Trader> selectTraders(int eventIndex, double share, IntPredicate isEligible) {
        var selection = new BitSet();
        int[] bounds = {0, roles.getMakerCount(), roles.getSessionCount()};
        for (int kind = 0; kind < 2; kind++) {
            int[] candidates = IntStream.range(bounds[kind], bounds[kind + 1])
                    .filter(isEligible)
                    .toArray();
            long count = (long) Math.ceil(share * candidates.length - 1e-9);
            selection.or(context.plan()
                    .getStreams()
                    .selectMembers(Purpose.EVENTS, 2L * eventIndex + kind, IntStream.of(candidates), count));
        }
        return traders.stream()
                .filter(trader -> selection.get(trader.getClientIndex()))
                .toList();
    }

    private SplittableRandom createRandom(int eventIndex, Trader trader) {
        return context.plan()
                .getStreams()
                .createStream(Purpose.EVENTS, (eventIndex + 1L) << Integer.SIZE | trader.getClientIndex());
    }

    private void scheduleMassCancels(int eventIndex, double atSeconds, Event.MassCancel event) {
        for (Trader trader :
                selectTraders(eventIndex, event.share(), index -> event.isEveryone() || roles.isMaker(index))) {
            double dueSeconds = atSeconds + createRandom(eventIndex, trader).nextDouble() * event.spreadMs() / 1e3;
            trader.markAffected(atSeconds, dueSeconds);
            thread.scheduleAt(dueSeconds, () -> {
                if (!trader.isOffline()) {
                    thread.superviseTask(cancelOrders(trader, event.markets()).thenCompose(_ -> refreshProbe(trader)));
                }
            });
        }
    }

    /** One command covers all markets, and otherwise each market takes its own. */
    private CompletableFuture<Boolean> cancelOrders(Trader trader, Range markets) {
        int firstIndex = (int) markets.first() - 1;
        int endIndex = (int) markets.last();
        if (endIndex - firstIndex == context.plan().getMarkets().size()) {
            return sendMassCancel(trader, 0, firstIndex, endIndex);
        }
        return Futures.joinAll(IntStream.range(firstIndex, endIndex)
                .mapToObj(index -> sendMassCancel(trader, context.plan().getMarketId(index), index, index + 1)));
    }

    private CompletableFuture<Boolean> sendMassCancel(Trader trader, int marketId, int firstIndex, int endIndex) {
        return trader.getSession()
                .executeCommand(commands -> commands.cancelAllOrders(marketId, SideFilter.BOTH))
                .thenApply(result -> {
                    if (result.isOk()) {
                        IntStream.range(firstIndex, endIndex).forEach(trader::closeOrders);
                        context.observations()
                                .addToCount(
                                        Metric.ORDERS_MASS_CANCELLED,
                                        context.clock().getRunSeconds(),
                                        result.value());
                    }
                    return true;
                });
    }

    /** Forgets the trader's probe order if the event has cancelled it, so that no handoff is held responsible. */
    private CompletableFuture<Boolean> refreshProbe(Trader trader) {
        ProbeOrder probe = handoffProbes.get(trader);
        return probe == null ? Futures.createCompleted() : probe.detectClosing();
    }

    private void scheduleDisconnects(int eventIndex, double atSeconds, Event.Disconnect event) {
        int watchedCount = 0;
        for (Trader trader : selectTraders(eventIndex, event.share(), _ -> true)) {
            double returnSeconds = atSeconds + event.reconnectMs().drawUniform(createRandom(eventIndex, trader)) / 1e3;
            trader.markAffected(atSeconds, returnSeconds);
            thread.scheduleAt(atSeconds, () -> disconnectTrader(trader, eventIndex, event.isSilent(), returnSeconds));
            if (!event.isSilent()
                    && roles.hasCancelOnDisconnect(trader.getClientIndex())
                    && watchedCount++ < MAX_WATCHED_ACCOUNT_COUNT) {
                thread.scheduleAt(
                        atSeconds - WATCH_LEAD_SECONDS,
                        () -> thread.superviseTask(watchCancellation(trader, eventIndex, atSeconds)));
            }
        }
    }

    private void disconnectTrader(Trader trader, int eventIndex, boolean isSilent, double returnSeconds) {
        if (trader.isOffline()) {
            return;
        }
        trader.setOffline(true);
        trader.expectDisconnect();
        feedHandlers.setOffline(trader.getClientIndex(), true);
        Link link = trader.getSession().getSession().detachLink();
        if (link != null && isSilent) {
            link.setReadEnabled(false);
        } else if (link != null) {
            link.resetConnection();
        }
        thread.scheduleAt(
                returnSeconds,
                () -> thread.superviseTask(resynchronizeTrader(trader).thenAccept(_ -> {
                    context.observations().addReconnectTime(eventIndex, (long)
                            ((context.clock().getRunSeconds() - returnSeconds) * 1e6));
                    trader.setOffline(false);
                    if (link != null) {
                        link.close();
                    }
                })));
    }

    /** The SDK resends and resubscribes at the login. The reads follow the outcomes of what it resent. */
    private CompletableFuture<Boolean> resynchronizeTrader(Trader trader) {
        feedHandlers.setOffline(trader.getClientIndex(), false);
        ClientSession session = trader.getSession();
        return session.connect()
                .thenCompose(_ -> trader.waitUntilIdle())
                .thenCompose(_ -> refreshProbe(trader))
                .thenCompose(_ -> {
                    ProbeOrder probe = handoffProbes.get(trader);
                    return trader.auditOrders(probe == null ? 0 : probe.getOrderId());
                })
                .thenCombine(session.readAccount(), (closedCount, account) -> {
                    trader.updatePositions(account);
                    if (roles.hasCancelOnDisconnect(trader.getClientIndex()) && trader.getOrderCount() == 0) {
                        context.observations()
                                .addToCount(
                                        Metric.ORDERS_MASS_CANCELLED,
                                        context.clock().getRunSeconds(),
                                        closedCount);
                    }
                    return true;
                });
    }

    /** Polls the account through a second session until its orders are gone. A quick return can prevent that. */
    private CompletableFuture<Boolean> watchCancellation(Trader trader, int eventIndex, double resetSeconds) {
        int clientIndex = trader.getClientIndex();
        ClientSession watcher = thread.createSession(
                context.plan().getKeyId(clientIndex), 1 + eventIndex % 200, clientIndex + 1, false);
        return watcher.connect()
                .thenCompose(_ -> thread.createDelayUntil(resetSeconds + WATCH_POLL_SECONDS))
                .thenCompose(_ ->
                        Futures.repeatWhile(() -> watcher.readAccount().thenCompose(account -> {
                            if (account.openOrderCount() == 0) {
                                context.observations()
                                        .addInterval(
                                                Metric.DISCONNECT_CANCEL,
                                                resetSeconds,
                                                context.clock().getRunSeconds(),
                                                0);
                            }
                            return account.openOrderCount() > 0 && trader.isOffline()
                                    ? thread.createDelay(WATCH_POLL_SECONDS)
                                    : CompletableFuture.completedFuture(false);
                        })))
                .thenApply(_ -> {
                    thread.scheduleAfter(0, watcher.getSession()::close);
                    return true;
                });
    }

    private void scheduleSlowReaders(int eventIndex, double atSeconds, Event.SlowReaders event) {
        double forSeconds = Math.min(event.forSeconds(), context.getWorkload().getDurationSeconds() - atSeconds);
        double untimedEndSeconds = atSeconds + forSeconds + SLOW_READER_RECOVERY_SECONDS;
        for (Trader trader : selectTraders(
                eventIndex,
                event.share(),
                index -> roles.isFullSubscriber(index) || roles.isConflatedSubscriber(index))) {
            thread.scheduleAt(atSeconds, () -> {
                trader.excludeFromTimings(atSeconds, untimedEndSeconds);
                feedHandlers.throttleReading(
                        trader.getClientIndex(), event.readBytesPerSecond(), forSeconds, untimedEndSeconds);
                trader.getSession().throttleReading(event.readBytesPerSecond(), forSeconds);
            });
        }
    }
}
