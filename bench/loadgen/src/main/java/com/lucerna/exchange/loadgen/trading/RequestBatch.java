package com.lucerna.exchange.loadgen.trading;

import com.lucerna.exchange.checker.HistoryChecker;
import com.lucerna.exchange.checker.OrderTerms;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.loadgen.plan.RunPlan;
import com.lucerna.exchange.loadgen.session.ClientThread;
import com.lucerna.exchange.loadgen.workload.Flow.OrderKind;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TimeInForce;

/** Encodes the requests of one frame, and keeps their descriptions until the frame has its sequence numbers. */
final class RequestBatch {
    /** The request being drawn. The caller sets its time, phase and target before it adds the request. */
    final Request request = new Request();

    final Commands commands = new Commands();
    final long[] words = new long[Limits.MAX_COMMANDS_PER_FRAME * Request.WORD_COUNT];

    private final OrderRequest order = new OrderRequest();
    private final RunPlan plan;
    private final HistoryChecker history;

    RequestBatch(ClientThread thread) {
        plan = thread.getContext().plan();
        history = thread.getHistory();
    }

    void addOrder(int listIndex, int marketIndex, long terms, OrderKind kind) {
        boolean isAggressive = kind == OrderKind.IOC || kind == OrderKind.REDUCE_ONLY;
        request.listIndex = listIndex;
        request.newTerms = terms;
        describeRequest(Request.Kind.PLACE, kind == OrderKind.REDUCE_ONLY);
        commands.placeOrder(order.setLimit(
                        plan.getMarketId(marketIndex),
                        OrderTerms.isBuy(terms) ? Side.BUY : Side.SELL,
                        OrderTerms.getPriceTicks(terms),
                        OrderTerms.getQuantityLots(terms))
                .setTimeInForce(isAggressive ? TimeInForce.IOC : TimeInForce.GTC)
                .setPostOnly(!isAggressive && kind != OrderKind.GTC)
                .setReduceOnly(kind == OrderKind.REDUCE_ONLY));
    }

    void addCancel(Request.Kind kind) {
        describeRequest(kind, true);
        commands.cancelOrder(request.orderId);
    }

    void addAmend(Request.Kind kind, long newTerms) {
        request.newTerms = newTerms;
        describeRequest(kind, false);
        commands.amendOrder(request.orderId, OrderTerms.getPriceTicks(newTerms), OrderTerms.getQuantityLots(newTerms));
    }

    private void describeRequest(Request.Kind kind, boolean isRiskReducing) {
        request.kind = kind;
        request.isRiskReducing = isRiskReducing;
        request.positionAtSend = history.getAcknowledgedPosition();
        request.writeTo(words, commands.getCount() * Request.WORD_COUNT);
    }
}
