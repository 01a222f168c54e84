package com.lucerna.exchange.webapi.server;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.util.AsciiString;

/** Names the exchange's history in every HTTP response, including the one that opens a WebSocket. */
final class HistoryHeaderWriter extends ChannelOutboundHandlerAdapter {
    static final AsciiString HEADER_NAME = AsciiString.cached("x-lucerna-history-id");

    private final AsciiString historyId;

    HistoryHeaderWriter(long historyId) {
        this.historyId = new AsciiString(Long.toString(historyId));
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // It is the caller's promise.
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        if (message instanceof HttpResponse response) {
            response.headers().set(HEADER_NAME, historyId);
        }
        context.write(message, promise);
    }
}
