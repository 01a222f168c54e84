package com.lucerna.exchange.loadgen.trading;

import com.lucerna.exchange.client.AccountState;
import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.Queries;
import com.lucerna.exchange.loadgen.result.Count;
import com.lucerna.exchange.loadgen.result.LoadRecorder;
import com.lucerna.exchange.loadgen.result.Timing;
import com.lucerna.exchange.loadgen.session.ClientThread;
import java.util.function.Consumer;

/** Sends and checks the reads that the traders of one thread make of their own orders, positions and balance. */
public final class OwnReads {
    private static final int MAX_DUE_COUNT = 64;
    private static final int ORDERS_PAGE_SIZE = 50;
    private static final byte[] ACCOUNT_QUERY = Queries.encodeAccountQuery();
    private static final byte[] ORDERS_QUERY = Queries.encodeOrdersQuery(0, ORDERS_PAGE_SIZE, new byte[0]);

    private final ClientThread thread;
    private int dueFollowUpCount;

    OwnReads(ClientThread thread) {
        this.thread = thread;
    }

    /** Makes a read follow the thread's next acknowledgment. */
    public void requestFollowUp() {
        dueFollowUpCount = Math.min(MAX_DUE_COUNT, dueFollowUpCount + 1);
    }

    /** Reads the positions and the balance. */
    public void readAccount(Trader trader) {
        sendRead(trader, ACCOUNT_QUERY, AccountState::decode, trader::updatePositions);
    }

    /** Reads the first page of the open orders. */
    public void readOrders(Trader trader) {
        sendRead(trader, ORDERS_QUERY, (_, _) -> true, _ -> {});
    }

    void readOwnState(Trader trader) {
        readOrders(trader);
        readAccount(trader);
    }

    /** Reads the acknowledged order, if a follow-up is due. It must have {@code terms}, unless it has traded. */
    void handleAcknowledgment(Trader trader, long orderId, long terms) {
        if (dueFollowUpCount == 0 || orderId == 0) {
            return;
        }
        dueFollowUpCount--;
        int watchNumber = trader.watchOrder(orderId);
        sendRead(trader, Queries.encodeOrderQuery(orderId, ""), OrderPages::decodeTerms, readTerms -> {
            if (trader.isWatchValid(watchNumber)) {
                trader.getSession().getChecker().checkOrderRead(orderId, terms, readTerms, /* canTrade= */ true);
            }
        });
    }

    private <T> void sendRead(Trader trader, byte[] query, AsyncSession.ReplyDecoder<T> decoder, Consumer<T> handler) {
        int phaseIndex = thread.getPhaseIndex();
        long startNs = System.nanoTime();
        LoadRecorder recorder = thread.getRecorder();
        recorder.addCount(phaseIndex, Count.READS, 1);
        thread.superviseTask(trader.getSession().tryRead(query, decoder).thenAccept(reply -> {
            if (reply.isEmpty()) {
                recorder.addCount(phaseIndex, Count.READS_REFUSED, 1);
            } else {
                recorder.recordTiming(phaseIndex, Timing.READ, System.nanoTime() - startNs, 1);
                handler.accept(reply.get());
            }
        }));
    }
}
