package com.lucerna.exchange.loadgen.worker;

import com.lucerna.exchange.loadgen.feed.ConflatedSubscriber;
import com.lucerna.exchange.loadgen.feed.FeedLatencyProbe;
import com.lucerna.exchange.loadgen.feed.FullSubscriber;
import com.lucerna.exchange.loadgen.feed.Subscriber;
import com.lucerna.exchange.loadgen.plan.RandomStreams.Purpose;
import com.lucerna.exchange.loadgen.plan.RunPlan;
import com.lucerna.exchange.loadgen.session.ClientThread;
import com.lucerna.exchange.loadgen.trading.Trader;
import com.lucerna.exchange.loadgen.workload.Distribution;
import com.lucerna.exchange.loadgen.workload.Flow;
import com.lucerna.exchange.loadgen.workload.Workload;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** The market data that the makers and traders of one thread take: markets of their own, and the hot market. */
final class TraderSubscriptions {
    /** Subscribers move to a phase's hot market within this time before the phase starts. */
    private static final double MOVE_SPREAD_SECONDS = 0.5;

    private final ClientThread thread;
    private final RunPlan plan;
    private final FeedLatencyProbe feedLatency;
    private final Distribution markets;
    private final Map<Trader, FullSubscriber> fullSubscribers = new HashMap<>();

    TraderSubscriptions(ClientThread thread, FeedLatencyProbe feedLatency) {
        this.thread = thread;
        this.feedLatency = feedLatency;
        plan = thread.getContext().plan();
        markets = Distribution.createZipf(
                plan.getMarkets().size(), plan.getWorkload().defaultFlow().marketZipf());
    }

    /** Starts the subscriptions, if any, that the trader's role has. */
    void subscribeTrader(Trader trader) {
        Workload.Feed feed = plan.getWorkload().feed();
        if (plan.getRoles().isFullSubscriber(trader.getClientIndex())) {
            var subscriber = new FullSubscriber(thread, trader.getSession(), feedLatency);
            fullSubscribers.put(trader, subscriber);
            subscribeMarkets(trader, subscriber, feed.fullMarketsEach());
        } else if (plan.getRoles().isConflatedSubscriber(trader.getClientIndex())) {
            subscribeMarkets(trader, new ConflatedSubscriber(thread, trader.getSession()), feed.conflatedMarketsEach());
        }
    }

    void excludeFromTimings(Trader trader, double untilSeconds) {
        FullSubscriber subscriber = fullSubscribers.get(trader);
        if (subscriber != null) {
            subscriber.excludeFromTimings(untilSeconds);
        }
    }

    void endStreams() {
        fullSubscribers.values().forEach(FullSubscriber::endStreams);
    }

    private void subscribeMarkets(Trader trader, Subscriber subscriber, int marketCount) {
        SplittableRandom random = plan.getStreams().createStream(Purpose.SUBSCRIPTIONS, trader.getClientIndex());
        int[] ownIndexes = markets.drawDistinctIndexes(marketCount, -1, random);
        IntStream.of(ownIndexes).forEach(subscriber::subscribeMarket);
        int followedIndex = -1;
        double moveSeconds = Double.NEGATIVE_INFINITY;
        for (Workload.Phase phase : plan.getWorkload().phases()) {
            Flow.Hot hot = phase.flow().hot();
            int oldIndex = followedIndex;
            int newIndex = hot == null || IntStream.of(ownIndexes).anyMatch(index -> index == hot.market() - 1)
                    ? -1
                    : hot.market() - 1;
            if (newIndex != oldIndex) {
                moveSeconds =
                        Math.max(moveSeconds + 0.001, phase.startSeconds() - random.nextDouble(MOVE_SPREAD_SECONDS));
                thread.scheduleAt(moveSeconds, () -> moveSubscription(subscriber, oldIndex, newIndex));
            }
            followedIndex = newIndex;
        }
    }

    private static void moveSubscription(Subscriber subscriber, int oldIndex, int newIndex) {
        if (oldIndex >= 0) {
            subscriber.unsubscribeMarket(oldIndex);
        }
        if (newIndex >= 0) {
            subscriber.subscribeMarket(newIndex);
        }
    }
}
