package com.lucerna.exchange.loadgen.web;

import com.lucerna.exchange.protocol.ApiKey;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler.ClientHandshakeStateEvent;
import java.net.InetSocketAddress;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Sends calls as WebSocket messages. */
final class WebSocketConnection extends WebConnection {
    WebSocketConnection(Transport transport, InetSocketAddress address, ApiKey key) {
        super(transport, address, key);
    }

    @Override
    void addHandlers(ChannelPipeline pipeline) {
        pipeline.addLast(new WebSocketClientProtocolHandler(WebSocketClientProtocolConfig.newBuilder()
                .webSocketUri("wss://gateway/ws-fapi/v1")
                .maxFramePayloadLength(MAX_REPLY_BYTES)
                .build()));
    }

    @Override
    boolean isReadyEvent(Object event) {
        return event == ClientHandshakeStateEvent.HANDSHAKE_COMPLETE;
    }

    @Override
    Object encodeCall(long callId, Call call) {
        call.parameters().put("apiKey", webKey);
        ObjectNode message = JsonMapper.shared()
                .createObjectNode()
                .put("id", callId)
                .put("method", call.isCancel() ? "order.cancel" : "order.place");
        ObjectNode parameters = message.putObject("params");
        call.parameters().forEach(parameters::put);
        parameters.put("signature", computeSignature(formatQuery(call.parameters())));
        return new TextWebSocketFrame(Unpooled.wrappedBuffer(JsonMapper.shared().writeValueAsBytes(message)));
    }

    @Override
    void handleReply(Object message) {
        if (message instanceof TextWebSocketFrame frame) {
            JsonNode reply = JsonMapper.shared().readTree(ByteBufUtil.getBytes(frame.content()));
            completeCall(reply.path("id").asLong(), reply.path(reply.has("result") ? "result" : "error"));
        }
    }
}
