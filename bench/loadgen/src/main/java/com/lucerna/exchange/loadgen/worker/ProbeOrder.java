package com.lucerna.exchange.loadgen.worker;

import com.lucerna.exchange.checker.OrderTerms;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.client.Queries;
import com.lucerna.exchange.loadgen.plan.MarketPlan;
import com.lucerna.exchange.loadgen.session.ClientSession;
import com.lucerna.exchange.loadgen.session.ClientThread;
import com.lucerna.exchange.loadgen.trading.OrderPages;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.Side;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A sell of one lot at the highest price of the last market. It is outside the price band, so it cannot trade. */
final class ProbeOrder {
    private final ClientThread thread;
    private final ClientSession session;
    private final int marketIndex;
    private final MarketPlan market;
    private long orderId;

    ProbeOrder(ClientThread thread, ClientSession session) {
        this.thread = thread;
        this.session = session;
        List<MarketPlan> markets = thread.getContext().plan().getMarkets();
        marketIndex = markets.size() - 1;
        market = markets.getLast();
    }

    /** Returns the id of the order while it is held as open, and otherwise 0. */
    long getOrderId() {
        return orderId;
    }

    long getTerms() {
        return orderId == 0 ? OrderTerms.CLOSED : OrderTerms.pack(false, market.getMaxPriceTicks(), 1);
    }

    /** Yields false if the administrator has closed the market to orders. */
    CompletableFuture<Boolean> placeOrder() {
        var order = new OrderRequest()
                .setLimit(market.marketId(), Side.SELL, market.getMaxPriceTicks(), 1)
                .setPostOnly(true);
        // The feed is audited from just before time 0, and nothing is placed between then and time 0.
        boolean isInAuditedFeed = thread.getContext().clock().getRunNs() >= 0;
        return session.placeOrder(order).thenApply(result -> {
            if (result.code() == ResultCode.MARKET_MODE) {
                return false;
            }
            if (result.status() != OrderStatus.OPEN) {
                throw new IllegalStateException("A probe order ended as " + result);
            }
            orderId = result.orderId();
            if (isInAuditedFeed) {
                thread.getHistory().getLedger().recordQueued(marketIndex, orderId, market.getMaxPriceTicks(), 1);
            }
            return true;
        });
    }

    CompletableFuture<Boolean> cancelOrder() {
        long cancelledId = orderId;
        return session.executeCommand(commands -> commands.cancelOrder(cancelledId))
                .thenApply(_ -> recordClosed());
    }

    /** Reads the order, and yields whether it has closed since it was last held as open. */
    CompletableFuture<Boolean> detectClosing() {
        return orderId == 0
                ? CompletableFuture.completedFuture(false)
                : session.read(Queries.encodeOrderQuery(orderId, ""), OrderPages::decodeTerms)
                        .thenApply(terms -> terms == OrderTerms.CLOSED && recordClosed());
    }

    private boolean recordClosed() {
        if (orderId != 0) {
            thread.getHistory().getLedger().recordClosed(marketIndex, orderId);
            orderId = 0;
        }
        return true;
    }
}
