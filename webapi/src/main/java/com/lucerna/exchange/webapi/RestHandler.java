package com.lucerna.exchange.webapi;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** Answers the HTTP requests of one connection, in order. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class RestHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
    private static final int MAX_PIPELINED_REQUESTS = 256;
    private static final Pattern SIGNATURE_PARAMETER = Pattern.compile("(^|&)signature=[^&]*");

    private final ApiExecutor executor;
    private CompletableFuture<?> lastResponse = CompletableFuture.completedFuture(true);
    private int pendingCount;

    RestHandler(ApiExecutor executor) {
        this.executor = executor;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
        if (++pendingCount > MAX_PIPELINED_REQUESTS || !context.channel().isWritable()) {
            context.close();
            return;
        }
        boolean isWellFormed = request.decoderResult().isSuccess();
        CompletableFuture<JsonNode> reply = CompletableFuture.completedFuture(request)
                .thenApply(RestHandler::parseCall)
                .thenCompose(call -> executor.submit(api -> api.handleCall(call)));
        lastResponse = lastResponse
                .thenCompose(_ -> reply)
                .handleAsync(
                        (body, failure) -> {
                            pendingCount--;
                            FullHttpResponse response = failure == null
                                    ? createResponse(HttpResponseStatus.OK.code(), body)
                                    : createErrorResponse(ApiException.fromFailure(failure));
                            HttpUtil.setKeepAlive(response, isWellFormed);
                            return context.writeAndFlush(response);
                        },
                        context.executor());
    }

    private static ApiCall parseCall(FullHttpRequest request) {
        if (!request.decoderResult().isSuccess()) {
            throw new ApiException(ApiException.BAD_PARAMETER, "The request is malformed or too large.");
        }
        var uri = new QueryStringDecoder(request.uri());
        String body = request.content().toString(StandardCharsets.UTF_8);
        Map<String, String> values = new HashMap<>();
        for (String text : List.of(body, uri.rawQuery())) {
            QueryStringDecoder.builder()
                    .hasPath(false)
                    .semicolonIsNormalChar(true)
                    .build(text)
                    .parameters()
                    .forEach((name, list) -> values.put(name, list.getFirst()));
        }
        String signedText = SIGNATURE_PARAMETER.matcher(uri.rawQuery()).replaceFirst("")
                + SIGNATURE_PARAMETER.matcher(body).replaceFirst("");
        return new ApiCall(
                request.method().name() + " " + uri.path(),
                new Parameters(values),
                request.headers().get("X-MBX-APIKEY", ""),
                signedText);
    }

    private static FullHttpResponse createErrorResponse(ApiException error) {
        return createResponse(error.getHttpStatus(), error.toJson());
    }

    private static FullHttpResponse createResponse(int status, JsonNode body) {
        byte[] bytes = Json.toBytes(body);
        var response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), Unpooled.wrappedBuffer(bytes));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, bytes.length);
        return response;
    }
}
