package com.lucerna.exchange.webapi.server;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import io.netty.util.ReferenceCountUtil;

/**
 * Installs the WebSocket protocol when a request asks for it. A connection that may take market streams first moves to a
 * thread for streams, so that no number of subscribers delays the thread that carries calls.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed registration closes the channel.
final class UpgradeHandler extends ChannelInboundHandlerAdapter {
    private final StreamThreads streamThreads;
    private final RestHandler restHandler;
    private final WebSocketHandler webSocketHandler;
    private boolean isMoving;

    UpgradeHandler(StreamThreads streamThreads, RestHandler restHandler, WebSocketHandler webSocketHandler) {
        this.webSocketHandler = webSocketHandler;
        this.restHandler = restHandler;
        this.streamThreads = streamThreads;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (isMoving) {
            // A client must await the reply to its upgrade request.
            ReferenceCountUtil.release(message);
            context.close();
        } else if (!(message instanceof FullHttpRequest request && isUpgradeRequest(request))) {
            context.fireChannelRead(message);
        } else {
            isMoving = true;
            restHandler.getLastResponse().thenRun(() -> selectThread(context, request));
        }
    }

    static boolean isUpgradeRequest(FullHttpRequest request) {
        return request.headers().contains(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET, true);
    }

    private void selectThread(ChannelHandlerContext context, FullHttpRequest request) {
        if (!context.channel().isOpen()) {
            request.release();
        } else if (StreamUrl.isForCalls(request.uri())) {
            upgradeConnection(context, request);
        } else {
            context.channel().deregister().addListener(_ -> moveConnection(context, request));
        }
    }

    private void moveConnection(ChannelHandlerContext context, FullHttpRequest request) {
        if (!context.channel().isOpen()) {
            request.release();
            return;
        }
        streamThreads.registerChannel(context.channel()).addListener(registration -> {
            if (registration.isSuccess()) {
                upgradeConnection(context, request);
            } else {
                request.release();
            }
        });
    }

    /** Status 101 is the only confirmation of the streams in a URL, so it waits until they run. */
    private void upgradeConnection(ChannelHandlerContext context, FullHttpRequest request) {
        webSocketHandler
                .startUrlStreams(request.uri(), streamThreads.findWriter(context.channel()))
                .thenRunAsync(() -> startHandshake(context, request), context.executor());
    }

    private void startHandshake(ChannelHandlerContext context, FullHttpRequest request) {
        if (!context.channel().isOpen()) {
            request.release();
            return;
        }
        var config = WebSocketServerProtocolConfig.newBuilder()
                .websocketPath("/")
                .checkStartsWith(true)
                .sendCloseFrame(new WebSocketCloseStatus(
                        WebSocketCloseStatus.ENDPOINT_UNAVAILABLE.code(),
                        "the gateway restarts or stops, or this connection has reached a limit"))
                .maxFramePayloadLength(WebServer.MAX_REQUEST_BYTES)
                .build();
        context.pipeline()
                .addAfter(context.name(), null, new WebSocketFrameAggregator(WebServer.MAX_REQUEST_BYTES))
                .addAfter(context.name(), null, new WebSocketServerProtocolHandler(config))
                .remove(this);
        context.fireChannelRead(request);
    }
}
