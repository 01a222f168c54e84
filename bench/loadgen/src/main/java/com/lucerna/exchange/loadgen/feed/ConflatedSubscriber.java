package com.lucerna.exchange.loadgen.feed;

import com.lucerna.exchange.client.ExchangeSession;
import com.lucerna.exchange.client.SessionListener;
import com.lucerna.exchange.loadgen.plan.RunPlan;
import com.lucerna.exchange.loadgen.result.Count;
import com.lucerna.exchange.loadgen.session.ClientSession;
import com.lucerna.exchange.loadgen.session.ClientThread;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import org.agrona.DirectBuffer;

/** Takes the best levels of some markets at the workload's interval. */
public final class ConflatedSubscriber implements Subscriber {
    private static final int LEVEL_COUNT = 20;

    private final RunPlan plan;
    private final ExchangeSession session;

    public ConflatedSubscriber(ClientThread thread, ClientSession clientSession) {
        plan = thread.getContext().plan();
        session = clientSession.getSession();
        clientSession.setFeedListener(new SessionListener() {
            @Override
            public void onEvent(FeedKind feed, int templateId, DirectBuffer buffer, int offset, int length) {
                thread.getRecorder().addCount(thread.getPhaseIndex(), Count.CONFLATED_UPDATES, 1);
            }
        });
    }

    @Override
    public void subscribeMarket(int marketIndex) {
        session.subscribeDepth(
                plan.getMarketId(marketIndex),
                LEVEL_COUNT,
                plan.getWorkload().feed().conflatedIntervalMs());
    }

    @Override
    public void unsubscribeMarket(int marketIndex) {
        session.unsubscribe(FeedKind.DEPTH, plan.getMarketId(marketIndex));
    }
}
