package com.lucerna.exchange.loadgen.worker;

import com.lucerna.exchange.loadgen.feed.ConflatedSubscriber;
import com.lucerna.exchange.loadgen.feed.Subscriber;
import com.lucerna.exchange.loadgen.plan.RandomStreams.Purpose;
import com.lucerna.exchange.loadgen.plan.RunPlan;
import com.lucerna.exchange.loadgen.session.ClientThread;
import com.lucerna.exchange.loadgen.trading.Trader;
import com.lucerna.exchange.loadgen.workload.Distribution;
import com.lucerna.exchange.loadgen.workload.Flow;
import com.lucerna.exchange.loadgen.workload.Workload;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** The market data that the makers and traders of one thread take: markets of their own, and the hot market. */
final class TraderSubscriptions {
    /** Subscribers move to a phase's hot market within this time before the phase starts. */
    private static final double MOVE_SPREAD_SECONDS = 0.5;

    private final ClientThread thread;
    private final RunPlan plan;

    private final Distribution markets;

    TraderSubscriptions(ClientThread thread) {
        this.thread = thread;

        plan = thread.getContext().plan();
        markets = Distribution.createZipf(
                plan.getMarkets().size(), plan.getWorkload().defaultFlow().marketZipf());
    }

    /** Starts the feeds that the trader's role has on its own session. */
    void subscribeTrader(Trader trader) {
        if (plan.getWorkload().clients().hasPrivateStreams() && plan.getRoles().isMaker(trader.getClientIndex())) {
            trader.getSession().getSession().subscribe(FeedKind.ACCOUNT, 0, 0);
        }
        if (plan.getRoles().isConflatedSubscriber(trader.getClientIndex())) {
            subscribeMarkets(
                    trader.getClientIndex(),
                    new ConflatedSubscriber(thread, trader.getSession()),
                    plan.getWorkload().feed().conflatedMarketsEach());
        }
    }

    void subscribeMarkets(int clientIndex, Subscriber subscriber, int marketCount) {
        SplittableRandom random = plan.getStreams().createStream(Purpose.SUBSCRIPTIONS, clientIndex);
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
