package com.lucerna.exchange.webapi;

import com.lucerna.exchange.protocol.ApiKey;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler.HandshakeComplete;
import io.netty.handler.timeout.IdleStateEvent;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** One WebSocket connection, which may take market streams, a user data stream and order entry. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class WebSocketHandler extends SimpleChannelInboundHandler<TextWebSocketFrame> implements Subscriber {
    private static final int MAX_PENDING_CALLS = 4_096;
    private static final int MAX_STREAMS_PER_CALL = 1_024;
    private static final int MAX_CLOSE_REASON_LENGTH = 100;
    private static final Map<String, String> ROUTES = Map.of(
            "order.place", "POST /fapi/v1/order",
            "order.modify", "PUT /fapi/v1/order",
            "order.cancel", "DELETE /fapi/v1/order",
            "order.status", "GET /fapi/v1/order",
            "v2/account.status", "GET /fapi/v3/account",
            "v2/account.position", "GET /fapi/v3/positionRisk",
            "depth", "GET /fapi/v1/depth");

    private final ApiExecutor executor;
    private final Channel channel;
    private boolean isUpgraded;
    private int pendingCount;
    /** Used only on the session thread. */
    private @Nullable UserStream userStream;

    WebSocketHandler(ApiExecutor executor, Channel channel) {
        this.executor = executor;
        this.channel = channel;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof HandshakeComplete handshake) {
            isUpgraded = true;
            executor.submit(api -> openStreams(api, new QueryStringDecoder(handshake.requestUri())))
                    .exceptionally(failure -> {
                        close(String.valueOf(ApiException.fromFailure(failure).getMessage()));
                        return null;
                    });
        } else if (event instanceof IdleStateEvent idle) {
            if (isUpgraded && idle.isFirst()) {
                channel.writeAndFlush(new PingWebSocketFrame());
            } else {
                channel.close();
            }
        }
    }

    /** The URL may name a listen key, as a parameter or as the last path segment, or a market stream. */
    private CompletableFuture<Void> openStreams(WebApi api, QueryStringDecoder uri) {
        String lastSegment = uri.path().substring(uri.path().lastIndexOf('/') + 1);
        if (lastSegment.contains("@")) {
            return api.getPublicData().setSubscribed(lastSegment, this, true);
        }
        String listenKey = uri.parameters()
                .getOrDefault("listenKey", List.of(ApiKey.parseKeyId(lastSegment) == 0 ? "" : lastSegment))
                .getFirst();
        if (listenKey.isEmpty()) {
            return CompletableFuture.allOf();
        }
        return api.getAccounts()
                .authenticateListener(listenKey)
                .thenCompose(WebAccount::waitForStream)
                .thenAccept(stream -> {
                    userStream = stream;
                    stream.getSubscribers().add(this);
                    removeIfClosed(api);
                });
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, TextWebSocketFrame frame) {
        if (++pendingCount > MAX_PENDING_CALLS) {
            close("more than " + MAX_PENDING_CALLS + " calls are pending");
            return;
        }
        ObjectNode reply = Json.createObject();
        CompletableFuture.completedFuture(frame.text())
                .thenCompose(text -> {
                    JsonNode message = Json.parse("the message", text);
                    reply.set("id", message.get("id"));
                    return handleMessage(message.path("method").asString(""), message.path("params"));
                })
                .whenCompleteAsync(
                        (result, failure) -> {
                            pendingCount--;
                            if (failure == null) {
                                reply.put("status", 200).set("result", result);
                            } else {
                                ApiException error = ApiException.fromFailure(failure);
                                reply.put("status", error.getHttpStatus()).set("error", error.toJson());
                            }
                            send(Json.toBytes(reply));
                        },
                        context.executor());
    }

    private CompletableFuture<JsonNode> handleMessage(String method, JsonNode params) {
        if (method.equals("SUBSCRIBE") || method.equals("UNSUBSCRIBE")) {
            if (params.size() > MAX_STREAMS_PER_CALL) {
                throw new ApiException(
                        ApiException.BAD_PARAMETER, "params names more than " + MAX_STREAMS_PER_CALL + " streams.");
            }
            return executor.submit(api -> OrderEndpoints.collectAll(params.valueStream()
                            .map(name -> api.getPublicData()
                                    .setSubscribed(name.asString(""), this, method.equals("SUBSCRIBE")))
                            .toList())
                    .whenComplete((_, _) -> removeIfClosed(api))
                    .thenApply(_ -> JsonNodeFactory.instance.nullNode()));
        }
        Parameters parameters = Parameters.fromJson(params);
        String signedText = parameters.values().entrySet().stream()
                .filter(entry -> !entry.getKey().equals("signature"))
                .map(entry -> entry.getKey() + "=" + entry.getValue())
                .collect(Collectors.joining("&"));
        var call =
                new ApiCall(ROUTES.getOrDefault(method, ""), parameters, parameters.getText("apiKey", ""), signedText);
        return executor.submit(api -> api.handleCall(call));
    }

    @Override
    public void send(byte[] json) {
        if (channel.isWritable()) {
            channel.writeAndFlush(new TextWebSocketFrame(Unpooled.wrappedBuffer(json)));
        } else {
            channel.close();
        }
    }

    @Override
    public void close(String reason) {
        String asciiReason = reason.substring(0, Math.min(reason.length(), MAX_CLOSE_REASON_LENGTH))
                .replaceAll("[^ -~]", "?");
        channel.writeAndFlush(new CloseWebSocketFrame(WebSocketCloseStatus.POLICY_VIOLATION, asciiReason));
        channel.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (isUpgraded) {
            executor.run(this::removeIfClosed);
        }
    }

    private void removeIfClosed(WebApi api) {
        if (!channel.isOpen()) {
            api.getPublicData().removeSubscriber(this);
            if (userStream != null) {
                userStream.getSubscribers().remove(this);
            }
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }
}
