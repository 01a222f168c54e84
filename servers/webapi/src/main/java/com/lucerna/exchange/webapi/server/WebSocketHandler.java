package com.lucerna.exchange.webapi.server;

import com.lucerna.exchange.webapi.access.Caller;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Json;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler.HandshakeComplete;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** One WebSocket connection, which may take market streams, user data streams and calls. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class WebSocketHandler extends SimpleChannelInboundHandler<WebSocketFrame> {
    private static final int MAX_PENDING_CALLS = 4_096;
    private static final byte[] NULL_RESULT = WebSocketOutput.toAscii("null");
    private static final byte[] REPLY_START = WebSocketOutput.toAscii("{\"id\":");
    private static final byte[] RESULT_START = WebSocketOutput.toAscii(",\"status\":200,\"result\":");
    private static final byte[] REPLY_END = WebSocketOutput.toAscii("}");

    private final WebApi api;
    private final Caller caller;
    private final WebSocketOutput output;
    private final ConnectionStreams streams;
    private final PendingCalls pendingCalls;

    WebSocketHandler(WebApi api, Caller caller, ConnectionOutput connection) {
        this.api = api;
        this.caller = caller;
        pendingCalls = new PendingCalls(caller.getInput(), connection.getMemory(), MAX_PENDING_CALLS);
        output = new WebSocketOutput(connection);
        streams = new ConnectionStreams(api, caller, connection, output);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof HandshakeComplete) {
            output.completeUpgrade();
        }
    }

    /**
     * Completes once the streams that the URL names run. If one cannot, the connection closes after its handshake.
     *
     * @param writer that of the connection's thread, or null if this takes no market streams
     */
    CompletableFuture<Void> startUrlStreams(String requestUri, @Nullable StreamWriter writer) {
        streams.setWriter(writer);
        return caller.startCall(() -> openStreams(StreamUrl.parse(requestUri))).exceptionally(failure -> {
            output.close(String.valueOf(ApiException.fromFailure(failure).getMessage()));
            return null;
        });
    }

    private CompletableFuture<Void> openStreams(StreamUrl url) {
        streams.setCombined(url.isCombined());
        List<String> names = url.streamNames();
        if (names.size() > 1 || !names.stream().allMatch(StreamUrl::isListenKey)) {
            streams.chargeCall(names.size());
        }
        return streams.addStreams(names);
    }

    boolean isIdle() {
        return pendingCalls.isEmpty();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
        if (!(frame instanceof TextWebSocketFrame textFrame)) {
            output.close("only text frames are supported");
            return;
        }
        PendingCalls.Call call = pendingCalls.tryAddCall(frame.content().readableBytes());
        if (call == null) {
            return;
        }
        byte[][] id = {NULL_RESULT};
        caller.startCall(() -> {
                    JsonNode message = Json.parse("the message", textFrame.text());
                    id[0] = message.has("id") ? Json.toBytes(message.get("id")) : id[0];
                    return handleMessage(id[0], message.path("method").asString(""), message.path("params"));
                })
                .thenApply(call::retainReply)
                .whenCompleteAsync(
                        (result, failure) -> {
                            call.complete();
                            if (failure == null) {
                                output.sendText(REPLY_START, id[0], RESULT_START, result, REPLY_END);
                            } else {
                                sendError(id[0], ApiException.fromFailure(failure));
                            }
                        },
                        context.executor());
    }

    private void sendError(byte[] id, ApiException error) {
        byte[] errorStart =
                WebSocketOutput.toAscii(",\"status\":" + error.getHttpStatus(/* method= */ "") + ",\"error\":");
        output.sendText(REPLY_START, id, errorStart, Json.toBytes(error.formatReply()), REPLY_END);
    }

    private CompletableFuture<byte[]> handleMessage(byte[] id, String method, JsonNode params) {
        return switch (method) {
            case "SUBSCRIBE" -> streams.addStreams(readStreamNames(params)).thenApply(_ -> NULL_RESULT);
            case "UNSUBSCRIBE" -> {
                streams.removeStreams(readStreamNames(params));
                yield CompletableFuture.completedFuture(NULL_RESULT);
            }
            case "LIST_SUBSCRIPTIONS" -> {
                streams.chargeCall(0);
                yield CompletableFuture.completedFuture(Json.toBytes(streams.listNames()));
            }
            case "GET_PROPERTY" -> {
                checkProperty(params, params.size() == 1);
                yield CompletableFuture.completedFuture(Json.toBytes(streams.isCombined()));
            }
            case "SET_PROPERTY" -> {
                checkProperty(params, params.size() == 2 && params.path(1).isBoolean());
                streams.setCombined(params.path(1).booleanValue());
                yield CompletableFuture.completedFuture(NULL_RESULT);
            }
            default ->
                api.handleCall(
                        WebSocketCalls.parseCall(new String(id, StandardCharsets.UTF_8), method, params), caller);
        };
    }

    private List<String> readStreamNames(JsonNode params) {
        if (!params.isArray() || !params.valueStream().allMatch(JsonNode::isString)) {
            throw new ApiException(ApiException.BAD_PARAMETER, "params is not a list of stream names.");
        }
        streams.chargeCall(params.size());
        return params.valueStream().map(JsonNode::stringValue).toList();
    }

    private void checkProperty(JsonNode params, boolean hasValidArguments) {
        if (!hasValidArguments || !params.path(0).asString("").equals("combined")) {
            throw new ApiException(
                    ApiException.BAD_PARAMETER, "The only property is combined, which is true or false.");
        }
        streams.chargeCall(0);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        streams.removeStreams(streams.listNames());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }
}
