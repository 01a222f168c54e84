package com.lucerna.exchange.engine.trading.query;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.trading.wire.InputBuffer;
import com.lucerna.exchange.protocol.MessageRole;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.sbe.AccountQueryDecoder;
import com.lucerna.exchange.protocol.sbe.AccountsQueryDecoder;
import com.lucerna.exchange.protocol.sbe.BookQueryDecoder;
import com.lucerna.exchange.protocol.sbe.DepthQueryDecoder;
import com.lucerna.exchange.protocol.sbe.ExchangeQueryDecoder;
import com.lucerna.exchange.protocol.sbe.KeyQueryDecoder;
import com.lucerna.exchange.protocol.sbe.MarketsQueryDecoder;
import com.lucerna.exchange.protocol.sbe.OrderQueryDecoder;
import com.lucerna.exchange.protocol.sbe.OrdersQueryDecoder;
import com.lucerna.exchange.protocol.sbe.OwnerQueryDecoder;
import com.lucerna.exchange.protocol.sbe.PublicKeyQueryDecoder;
import com.lucerna.exchange.protocol.sbe.QuoteGroupQueryDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.StopsQueryDecoder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Answers queries. It changes only caches. */
public final class QueryExecutor {
    private final ExchangeState state;
    private final InputBuffer input;
    private final SummaryQueries summaries;
    private final OrderQueries orderQueries;
    private final BookQueries bookQueries;
    private final AccountPages accountPages;
    private final ReplyWriter reply = new ReplyWriter();
    private final OrdersQueryDecoder ordersQuery = new OrdersQueryDecoder();
    private final QuoteGroupQueryDecoder quoteGroupQuery = new QuoteGroupQueryDecoder();
    private final MarketsQueryDecoder marketsQuery = new MarketsQueryDecoder();
    private final AccountsQueryDecoder accountsQuery = new AccountsQueryDecoder();
    private final DepthQueryDecoder depthQuery = new DepthQueryDecoder();
    private final BookQueryDecoder bookQuery = new BookQueryDecoder();

    public QueryExecutor(ExchangeState state) {
        this.state = state;
        input = new InputBuffer(state);
        accountPages = new AccountPages(state, reply);
        summaries = new SummaryQueries(state, reply);
        orderQueries = new OrderQueries(state, input, reply);
        bookQueries = new BookQueries(state, reply);
    }

    /** See {@link Engine#readsVoidedOrders}. */
    public boolean readsVoidedOrders(DirectBuffer query, int offset, int length) {
        long message = input.loadBytes(query, offset, length);
        return switch (input.classifyMessage(MessageRole.QUERY, message, length)) {
            case DepthQueryDecoder.TEMPLATE_ID ->
                bookQueries.mayHaveVoidedOrders(
                        input.wrapDecoder(depthQuery, message).marketId());
            case BookQueryDecoder.TEMPLATE_ID ->
                bookQueries.mayHaveVoidedOrders(
                        input.wrapDecoder(bookQuery, message).marketId());
            default -> false;
        };
    }

    /** See {@link Engine#query}. */
    public int executeQuery(
            int accountId, DirectBuffer query, int offset, int length, MutableDirectBuffer target, int targetOffset) {

        long message = input.loadBytes(query, offset, length);
        reply.setTarget(target, targetOffset);
        MessageEncoderFlyweight encoder = switch (input.classifyMessage(MessageRole.QUERY, message, length)) {
            case AccountQueryDecoder.TEMPLATE_ID ->
                state.accounts.hasAccount(accountId)
                        ? summaries.describeAccount(accountId)
                        : reply.writeError(ResultCode.UNKNOWN_ACCOUNT);
            case AccountsQueryDecoder.TEMPLATE_ID ->
                accountPages.listAccounts(input.wrapDecoder(accountsQuery, message));
            case OrdersQueryDecoder.TEMPLATE_ID ->
                orderQueries.listOrders(accountId, input.wrapDecoder(ordersQuery, message), /* selectsStops= */ false);
            // It has the layout of OrdersQuery.
            case StopsQueryDecoder.TEMPLATE_ID ->
                orderQueries.listOrders(accountId, input.wrapDecoder(ordersQuery, message), /* selectsStops= */ true);
            case OrderQueryDecoder.TEMPLATE_ID -> orderQueries.describeOrder(accountId, message);
            case QuoteGroupQueryDecoder.TEMPLATE_ID ->
                orderQueries.describeQuoteGroup(
                        accountId, input.wrapDecoder(quoteGroupQuery, message).groupId());
            case MarketsQueryDecoder.TEMPLATE_ID ->
                summaries.describeMarkets(
                        input.wrapDecoder(marketsQuery, message).marketId());
            case DepthQueryDecoder.TEMPLATE_ID -> bookQueries.listLevels(input.wrapDecoder(depthQuery, message));
            case BookQueryDecoder.TEMPLATE_ID -> bookQueries.listOrders(input.wrapDecoder(bookQuery, message));
            case OwnerQueryDecoder.TEMPLATE_ID ->
                new OwnerQueries(state, reply)
                        .describeOwner(accountId, input.wrapDecoder(new OwnerQueryDecoder(), message));
            case KeyQueryDecoder.TEMPLATE_ID ->
                new OwnerQueries(state, reply)
                        .describeKey(
                                accountId,
                                input.wrapDecoder(new KeyQueryDecoder(), message)
                                        .keyId());
            case PublicKeyQueryDecoder.TEMPLATE_ID ->
                new OwnerQueries(state, reply)
                        .describePublicKey(input.wrapDecoder(new PublicKeyQueryDecoder(), message)
                                .keyId());
            case ExchangeQueryDecoder.TEMPLATE_ID -> summaries.describeExchange();
            default -> reply.writeError(ResultCode.MALFORMED);
        };
        return MessageWriter.getMessageLength(encoder);
    }
}
