package com.lucerna.exchange.webapi.server;

import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.webapi.access.Caller;
import com.lucerna.exchange.webapi.account.UserStream;
import com.lucerna.exchange.webapi.account.WebAccount;
import com.lucerna.exchange.webapi.call.ApiCall;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.call.Subscriber;
import io.netty.buffer.ByteBuf;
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
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.NullNode;

/** One WebSocket connection, which may take market streams, a user data stream and order entry. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class WebSocketHandler extends SimpleChannelInboundHandler<TextWebSocketFrame> implements Subscriber {
    private static final int MAX_PENDING_CALLS = 4_096;
    private static final int MAX_STREAMS_PER_CALL = 1_024;
    private static final int STREAMS_PER_WEIGHT = 16;
    private static final byte[] NULL_RESULT = toAscii("null");
    private static final byte[] REPLY_START = toAscii("{\"id\":");
    private static final byte[] RESULT_START = toAscii(",\"status\":200,\"result\":");
    private static final byte[] REPLY_END = toAscii("}");
    private static final int MAX_CLOSE_REASON_LENGTH = 100;
    private static final Map<String, String> ROUTES = Map.of(
            "order.place", "POST /fapi/v1/order",
            "order.modify", "PUT /fapi/v1/order",
            "order.cancel", "DELETE /fapi/v1/order",
            "order.status", "GET /fapi/v1/order",
            "v2/account.status", "GET /fapi/v3/account",
            "v2/account.position", "GET /fapi/v3/positionRisk",
            "depth", "GET /fapi/v1/depth");

    private final WebApi api;
    private final Caller caller;
    private final Channel channel;
    private boolean isUpgraded;
    private int pendingCount;
    /** Used only on the thread of the accounts' sessions. */
    private @Nullable UserStream userStream;

    WebSocketHandler(WebApi api, Caller caller, Channel channel) {
        this.api = api;
        this.caller = caller;
        this.channel = channel;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof HandshakeComplete handshake) {
            isUpgraded = true;
            caller.startCall(() -> openStreams(new QueryStringDecoder(handshake.requestUri())))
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
    private CompletableFuture<Void> openStreams(QueryStringDecoder uri) {
        String lastSegment = uri.path().substring(uri.path().lastIndexOf('/') + 1);
        if (lastSegment.contains("@")) {
            return setSubscribed(List.of(lastSegment), true);
        }
        String listenKey = uri.parameters()
                .getOrDefault("listenKey", List.of(ApiKey.parseKeyId(lastSegment) == 0 ? "" : lastSegment))
                .getFirst();
        if (listenKey.isEmpty()) {
            return CompletableFuture.allOf();
        }
        ApiKey key = caller.authenticateListener(listenKey);
        return api.getAccounts()
                .submitTask(sessions -> sessions.startCall(key, "", WebAccount::waitForStream)
                        .thenAccept(stream -> {
                            userStream = stream;
                            stream.getSubscribers().add(this);
                            leaveUserStreamIfClosed();
                        }));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, TextWebSocketFrame frame) {
        if (++pendingCount > MAX_PENDING_CALLS) {
            close("more than " + MAX_PENDING_CALLS + " calls are pending");
            return;
        }
        JsonNode[] id = {NullNode.getInstance()};
        caller.startCall(() -> {
                    JsonNode message = Json.parse("the message", frame.text());
                    id[0] = message.has("id") ? message.get("id") : id[0];
                    return handleMessage(message.path("method").asString(""), message.path("params"));
                })
                .whenCompleteAsync(
                        (result, failure) -> {
                            pendingCount--;
                            if (failure == null) {
                                sendFrame(Unpooled.copiedBuffer(
                                        REPLY_START, Json.toBytes(id[0]), RESULT_START, result, REPLY_END));
                            } else {
                                ApiException error = ApiException.fromFailure(failure);
                                send(Json.toBytes(Json.createObject()
                                        .set("id", id[0])
                                        .put("status", error.getHttpStatus())
                                        .set("error", error.toJson())));
                            }
                        },
                        context.executor());
    }

    private CompletableFuture<byte[]> handleMessage(String method, JsonNode params) {
        if (method.equals("SUBSCRIBE") || method.equals("UNSUBSCRIBE")) {
            if (params.size() > MAX_STREAMS_PER_CALL) {
                throw new ApiException(
                        ApiException.BAD_PARAMETER, "params names more than " + MAX_STREAMS_PER_CALL + " streams.");
            }
            return setSubscribed(
                            params.valueStream().map(name -> name.asString("")).toList(), method.equals("SUBSCRIBE"))
                    .thenApply(_ -> NULL_RESULT);
        }
        Parameters parameters = Parameters.fromJson(params);
        var signedText = new StringJoiner("&");
        parameters.values().forEach((name, value) -> {
            if (!name.equals("signature")) {
                signedText.add(name + "=" + value);
            }
        });
        return api.handleCall(
                new ApiCall(
                        ROUTES.getOrDefault(method, ""),
                        parameters,
                        parameters.getText("apiKey", ""),
                        signedText.toString()),
                caller);
    }

    private CompletableFuture<Void> setSubscribed(List<String> streamNames, boolean isSubscribed) {
        caller.chargeAnonymousCall(1 + streamNames.size() / STREAMS_PER_WEIGHT);
        Object source = caller.getSource();
        return api.getPublicData()
                .submitTask(data -> CompletableFuture.allOf(streamNames.stream()
                                .map(name -> CompletableFuture.completedFuture(name)
                                        .thenCompose(_ -> data.setSubscribed(name, source, this, isSubscribed)))
                                .toArray(CompletableFuture<?>[]::new))
                        .whenComplete((_, _) -> {
                            if (!channel.isOpen()) {
                                data.removeSubscriber(this);
                            }
                        }));
    }

    private static byte[] toAscii(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }

    @Override
    public void send(byte[] json) {
        sendFrame(Unpooled.wrappedBuffer(json));
    }

    private void sendFrame(ByteBuf json) {
        if (channel.isWritable()) {
            channel.writeAndFlush(new TextWebSocketFrame(json));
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
            api.getPublicData().runAction(data -> data.removeSubscriber(this));
            api.getAccounts().runAction(_ -> leaveUserStreamIfClosed());
        }
    }

    private void leaveUserStreamIfClosed() {
        if (userStream != null && !channel.isOpen()) {
            userStream.getSubscribers().remove(this);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }
}
