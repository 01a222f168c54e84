package com.lucerna.exchange.webapi.server;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.timeout.IdleStateEvent;
import java.util.concurrent.TimeUnit;

/** Closes a connection that has sent nothing for the timeout. A WebSocket first gets a ping, and a download may go on while it advances. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class IdleCloser extends ChannelInboundHandlerAdapter {
    static final int TIMEOUT_S = 60;

    private final ConnectionOutput output;

    IdleCloser(ConnectionOutput output) {
        this.output = output;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (!(event instanceof IdleStateEvent idle)) {
            context.fireUserEventTriggered(event);
        } else if (output.isUpgraded() && idle.isFirst()) {
            context.channel().writeAndFlush(new PingWebSocketFrame());
        } else if (output.isUpgraded() || !output.isPeerReading(TimeUnit.SECONDS.toNanos(TIMEOUT_S))) {
            context.channel().close();
        }
    }
}
