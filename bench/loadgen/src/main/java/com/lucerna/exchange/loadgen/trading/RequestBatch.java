package com.lucerna.exchange.loadgen.trading;

import com.lucerna.exchange.checker.OrderTerms;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.loadgen.plan.RunPlan;
import com.lucerna.exchange.loadgen.session.ClientThread;
import com.lucerna.exchange.loadgen.workload.Flow.OrderKind;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TimeInForce;

/** Encodes the requests of one frame, and keeps their descriptions until the frame has its sequence numbers. */
final class RequestBatch {
    /** The request being drawn. The caller sets its time, phase and target before it adds the request. */
    final Request request = new Request();

    private DrawnFrame frame = new DrawnFrame();

    private final OrderRequest order = new OrderRequest();
    private final RunPlan plan;
    private long orderCount;

    RequestBatch(ClientThread thread) {
        plan = thread.getContext().plan();
    }

    DrawnFrame getFrame() {
        return frame;
    }

    /** Returns the frame drawn so far, and continues with {@code emptyFrame}. */
    DrawnFrame replaceFrame(DrawnFrame emptyFrame) {
        DrawnFrame drawn = frame;
        frame = emptyFrame;
        return drawn;
    }

    void addOrder(int listIndex, int marketIndex, long terms, OrderKind kind) {
        boolean isAggressive = kind == OrderKind.IOC || kind == OrderKind.REDUCE_ONLY;
        request.listIndex = listIndex;
        request.newTerms = terms;
        describeRequest(Request.Kind.PLACE, kind == OrderKind.REDUCE_ONLY);
        frame.commands.placeOrder(order.setLimit(
                        plan.getMarketId(marketIndex),
                        OrderTerms.isBuy(terms) ? Side.BUY : Side.SELL,
                        OrderTerms.getPriceTicks(terms),
                        OrderTerms.getQuantityLots(terms))
                .setClientOrderId(plan.getWorkload().clients().hasClientOrderIds() ? "order-" + ++orderCount : "")
                .setTimeInForce(isAggressive ? TimeInForce.IOC : TimeInForce.GTC)
                .setPostOnly(!isAggressive && kind != OrderKind.GTC)
                .setReduceOnly(kind == OrderKind.REDUCE_ONLY));
    }

    void addCancel(Request.Kind kind) {
        describeRequest(kind, true);
        frame.commands.cancelOrder(request.orderId);
    }

    void addAmend(Request.Kind kind, long newTerms) {
        request.newTerms = newTerms;
        describeRequest(kind, false);
        frame.commands.amendOrder(
                request.orderId, OrderTerms.getPriceTicks(newTerms), OrderTerms.getQuantityLots(newTerms));
    }

    private void describeRequest(Request.Kind kind, boolean isRiskReducing) {
        request.kind = kind;
        request.isRiskReducing = isRiskReducing;
        frame.describeRequest(request);
    }
}
