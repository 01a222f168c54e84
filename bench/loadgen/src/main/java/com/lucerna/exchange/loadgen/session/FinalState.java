package com.lucerna.exchange.loadgen.session;

import com.lucerna.exchange.client.ExchangeStatistics;
import com.lucerna.exchange.client.MarketState;
import com.lucerna.exchange.client.Queries;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the state in which a run ends, without a message between its processes. The sum of the markets' sequence
 * numbers identifies a state, because every change of an order or a position raises it.
 */
public final class FinalState {
    private static final double POLL_SECONDS = 0.25;
    private static final int STABLE_POLL_COUNT = 6;
    private static final double TIMEOUT_SECONDS = 120;

    private FinalState() {}

    /**
     * Waits until a deposit has been credited and no market has changed for 1.5 s, then records the state. Yields the
     * last sequence number by market index.
     */
    public static CompletableFuture<long[]> waitForQuiescence(
            ClientThread thread, ClientSession session, long depositNumber) {
        RunContext context = thread.getContext();
        double deadlineSeconds = context.clock().getRunSeconds() + TIMEOUT_SECONDS;
        var progress = new Object() {
            long[] sequences = {};
            int stableCount;
        };
        return Futures.repeatWhile(() -> thread.createDelay(POLL_SECONDS)
                        .thenCompose(_ -> session.read(Queries.encodeExchangeQuery(), ExchangeStatistics::decode))
                        .thenCompose(statistics -> readSequences(context, session)
                                .thenApply(sequences -> {
                                    boolean isStable = Arrays.equals(sequences, progress.sequences)
                                            && statistics.depositCursor() >= depositNumber;
                                    progress.sequences = sequences;
                                    progress.stableCount = isStable ? progress.stableCount + 1 : 0;
                                    return progress.stableCount < STABLE_POLL_COUNT
                                            && context.clock().getRunSeconds() < deadlineSeconds;
                                })))
                .thenCompose(_ -> recordState(context, session));
    }

    /** Adds the present state's id to the evidence, and yields the last sequence number by market index. */
    public static CompletableFuture<long[]> recordState(RunContext context, ClientSession session) {
        return readSequences(context, session).thenApply(sequences -> {
            context.evidence().addFinalStateId(Arrays.stream(sequences).sum());
            return sequences;
        });
    }

    private static CompletableFuture<long[]> readSequences(RunContext context, ClientSession session) {
        return session.read(Queries.encodeMarketsQuery(0), MarketState::decodeList)
                .thenApply(markets -> markets.stream()
                        .filter(market -> context.plan()
                                        .findMarketIndex(market.parameters().marketId())
                                >= 0)
                        .mapToLong(MarketState::sequence)
                        .toArray());
    }
}
