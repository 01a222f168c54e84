package com.lucerna.exchange.loadgen.feed;

import com.lucerna.exchange.checker.FeedAuditor;
import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.loadgen.session.ClientSession;
import com.lucerna.exchange.loadgen.session.ClientThread;
import com.lucerna.exchange.loadgen.session.RunContext;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Takes every event of every market from before time 0, and builds the ledger that the clients' own must equal. */
public final class AllMarketsSubscriber {
    private final RunContext context;
    private final FeedAuditor auditor;
    private final FullSubscriber subscriber;
    private boolean isComplete = true;

    public AllMarketsSubscriber(ClientThread thread, ClientSession session, FeedLatencyProbe latencyProbe) {
        context = thread.getContext();
        auditor = new FeedAuditor(context.plan().getMarkets().size(), context.getViolations());
        subscriber = new FullSubscriber(thread, session, latencyProbe, new LedgerWriter());
    }

    public CompletableFuture<Boolean> subscribeAll() {
        IntStream.range(0, context.plan().getMarkets().size()).forEach(subscriber::subscribeMarket);
        return subscriber
                .waitUntilSubscribed()
                .thenApply(_ -> isComplete &= context.clock().getRunNs() < 0);
    }

    /** Returns whether each stream has reached the sequence, by market index, of the final state. */
    public boolean hasReached(long[] finalSequences) {
        return !isComplete
                || IntStream.range(0, finalSequences.length)
                        .allMatch(index ->
                                auditor.hasGap(index) || subscriber.getLastSequence(index) >= finalSequences[index]);
    }

    public void addEvidence(long[] finalSequences) {
        if (!hasReached(finalSequences)) {
            context.getViolations()
                    .report(
                            Promise.P3,
                            "A subscriber of all markets did not receive the last events, and no gap was marked");
        } else if (isComplete) {
            context.evidence().addFeedLedger(auditor.listEntries());
        }
        subscriber.endStreams();
    }

    private final class LedgerWriter implements BookChangeListener {
        @Override
        public void onQueued(int marketIndex, long sequence, long orderId, long priceTicks, long remainingLots) {
            auditor.recordAdd(marketIndex, orderId, priceTicks, remainingLots);
        }

        @Override
        public void onReduced(int marketIndex, long sequence, long orderId, long remainingLots) {
            if (remainingLots == 0) {
                auditor.recordRemoval(marketIndex, orderId);
            }
        }

        @Override
        public void onGap(int marketIndex) {
            auditor.recordGap(marketIndex);
        }
    }
}
