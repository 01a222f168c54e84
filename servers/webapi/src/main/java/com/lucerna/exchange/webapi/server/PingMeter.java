package com.lucerna.exchange.webapi.server;

import com.lucerna.exchange.webapi.access.Caller;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;

/** Charges each ping to its caller, before the WebSocket protocol's handler answers it. */
final class PingMeter extends ChannelInboundHandlerAdapter {
    private final Caller caller;

    PingMeter(Caller caller) {
        this.caller = caller;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof PingWebSocketFrame ping && !caller.tryChargeOverhead()) {
            ping.release();
        } else {
            context.fireChannelRead(message);
        }
    }
}
