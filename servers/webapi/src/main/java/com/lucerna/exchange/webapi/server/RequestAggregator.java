package com.lucerna.exchange.webapi.server;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.TooLongHttpContentException;
import org.jspecify.annotations.Nullable;

/** Collects requests and leaves their errors to the {@link RestHandler}. Netty's own responses would overtake earlier ones. */
final class RequestAggregator extends HttpObjectAggregator {
    private final RestHandler restHandler;

    RequestAggregator(RestHandler restHandler) {
        super(WebServer.MAX_REQUEST_BYTES);
        this.restHandler = restHandler;
    }

    /** RFC 9110 lets a server ignore an expectation, and a client send the body without status 100. */
    @Override
    protected @Nullable Object newContinueResponse(HttpMessage start, int maxContentLength, ChannelPipeline pipeline) {
        return HttpUtil.is100ContinueExpected(start)
                        && !isContentLengthInvalid(start, maxContentLength)
                        && restHandler.getLastResponse().isDone()
                ? super.newContinueResponse(start, maxContentLength, pipeline)
                : null;
    }

    @Override
    protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage oversized) {
        var head = (HttpRequest) oversized;
        var request = new DefaultFullHttpRequest(head.protocolVersion(), head.method(), head.uri());
        request.setDecoderResult(DecoderResult.failure(new TooLongHttpContentException()));
        // A client that awaits status 100 may or may not send the body, so the start of its next request is unknown.
        HttpUtil.setKeepAlive(request, HttpUtil.isKeepAlive(head) && !HttpUtil.is100ContinueExpected(head));
        context.fireChannelRead(request);
    }
}
