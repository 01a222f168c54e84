package com.lucerna.exchange.loadgen.web;

import com.lucerna.exchange.protocol.ApiKey;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.net.InetSocketAddress;
import tools.jackson.databind.json.JsonMapper;

/** Sends calls as HTTP requests. It pipelines them, so a call is sent without waiting for earlier replies. */
final class RestConnection extends WebConnection {
    RestConnection(Transport transport, InetSocketAddress address, ApiKey key) {
        super(transport, address, key);
    }

    @Override
    void addHandlers(ChannelPipeline pipeline) {}

    @Override
    boolean isReadyEvent(Object event) {
        return event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess();
    }

    @Override
    Object encodeCall(long callId, Call call) {
        String query = formatQuery(call.parameters());
        var request = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1,
                call.isCancel() ? HttpMethod.DELETE : HttpMethod.POST,
                "/fapi/v1/order?" + query + "&signature=" + computeSignature(query));
        request.headers().set(HttpHeaderNames.HOST, address.getHostString()).set("X-MBX-APIKEY", webKey);
        return request;
    }

    @Override
    void handleReply(Object message) {
        if (message instanceof FullHttpResponse response) {
            completeCall(getOldestCallId(), JsonMapper.shared().readTree(ByteBufUtil.getBytes(response.content())));
        }
    }
}
