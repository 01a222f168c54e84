package com.lucerna.exchange.registry;

import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.RegistryJson;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import com.lucerna.exchange.transport.fairness.SourceQuota;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.InputStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Receives the requests of one connection, one at a time. A request takes a thread only once it has arrived in full, and
 * only the holder of a certificate may send a large one, so a stalled upload delays nobody.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class RequestHandler extends SimpleChannelInboundHandler<HttpObject> {
    static final int MAX_ANONYMOUS_BODY_BYTES = 64 << 10;

    /** The leaves of all account ids are 64 MiB in base64. */
    static final int MAX_BODY_BYTES = 65 << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(RequestHandler.class);

    /** The time to read a response and to send the next request. It exceeds the 30 s of the JDK client's idle pool. */
    private static final long CLIENT_TIMEOUT_S = 60;

    private final Routes routes;
    private final RequestScheduler scheduler;
    private final SourceQuota<Channel> connections;
    private final UploadBudget uploads;
    private Object source;
    private int maxBodyBytes = MAX_ANONYMOUS_BODY_BYTES;
    private @Nullable HttpRequest request;

    private @Nullable RequestBody body;

    private @Nullable CompletableFuture<CompletableFuture<FullHttpResponse>> answer;
    private @Nullable Future<?> timeout;

    RequestHandler(
            Routes routes,
            RequestScheduler scheduler,
            SourceQuota<Channel> connections,
            UploadBudget uploads,
            Object source) {
        this.routes = routes;
        this.scheduler = scheduler;
        this.connections = connections;
        this.uploads = uploads;
        this.source = source;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
            startTimeout(context);
            try {
                source = context.pipeline()
                        .get(SslHandler.class)
                        .engine()
                        .getSession()
                        .getPeerPrincipal();
                maxBodyBytes = routes.isAuthorized(source) ? MAX_BODY_BYTES : MAX_ANONYMOUS_BODY_BYTES;
                connections.moveItem(source, context.channel());
            } catch (SSLPeerUnverifiedException _) {
                // An anonymous client stays under its address.
            }
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (answer != null
                || !message.decoderResult().isSuccess()
                || !context.channel().isWritable()) {
            context.close();
            return;
        }
        if (message instanceof HttpRequest head) {
            request = head;
            discardBody();
            body = new RequestBody(uploads, source, maxBodyBytes);
        }
        if (message instanceof HttpContent part && body != null) {
            body.appendContent(part.content());
        }
        if (message instanceof LastHttpContent && request != null && body != null) {
            startAnswer(context, request, body);
        }
    }

    private void discardBody() {
        if (body != null) {
            body.discardContent();
        }
    }

    private void startAnswer(ChannelHandlerContext context, HttpRequest head, RequestBody content) {
        cancelTimeout();
        answer = scheduler.scheduleRequest(
                routes.selectQueue(source, head.method().name(), head.uri()), () -> answerRequest(head, content));
        answer.thenCompose(Function.identity())
                .whenCompleteAsync(
                        (response, failure) -> {
                            answer = null;
                            startTimeout(context);
                            if (failure == null) {
                                context.writeAndFlush(response);
                            } else {
                                context.close();
                            }
                        },
                        context.executor());
    }

    private CompletableFuture<FullHttpResponse> answerRequest(HttpRequest head, RequestBody content) {
        return CompletableFuture.completedFuture(content)
                .thenCompose(_ -> toFuture(content.consumeContent(input -> routeRequest(head, input))))
                .thenApply(value -> createResponse(HttpResponseStatus.OK.code(), value))
                .exceptionally(failure -> createFailureResponse(head, failure.getCause()));
    }

    private static CompletableFuture<?> toFuture(Object result) {
        return result instanceof CompletableFuture<?> future ? future : CompletableFuture.completedFuture(result);
    }

    private static FullHttpResponse createFailureResponse(HttpRequest head, @Nullable Throwable failure) {
        return switch (failure) {
            case RegistryUnavailableException e -> {
                LOGGER.debug("request failed: uri={}", head.uri(), e);
                // The message of a nested failure names files and hosts, which are not for anonymous clients.
                yield e.getCause() == null
                        ? createUnavailableResponse(String.valueOf(e.getMessage()))
                        : createUnavailableResponse();
            }
            case RegistryRefusalException e -> createResponse(e.getCode().getHttpStatus(), e.toRefusal());
            case null, default -> {
                LOGGER.error("request failed: uri={}", head.uri(), failure);
                yield createUnavailableResponse();
            }
        };
    }

    private Object routeRequest(HttpRequest head, InputStream input) {
        if (!routes.isAuthorized(source)) {
            throw new RegistryRefusalException(RefusalCode.UNAUTHORIZED, "source=" + source + " may not use this port");
        }
        return routes.handleRequest(source, head.method().name(), parseUri(head.uri()), input);
    }

    private static FullHttpResponse createUnavailableResponse() {
        return createUnavailableResponse("the registry cannot serve the request at present");
    }

    private static FullHttpResponse createUnavailableResponse(String cause) {
        return createResponse(
                HttpResponseStatus.SERVICE_UNAVAILABLE.code(),
                Map.of("message", "the outcome is unknown; repeat the request", "cause", cause));
    }

    private static URI parseUri(String text) {
        try {
            return new URI(text);
        } catch (URISyntaxException e) {
            throw new RegistryRefusalException(RefusalCode.INVALID_REQUEST, "invalid uri: " + e.getMessage());
        }
    }

    private static FullHttpResponse createResponse(int status, Object value) {
        var response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                HttpResponseStatus.valueOf(status),
                Unpooled.wrappedBuffer(RegistryJson.MAPPER.writeValueAsBytes(value)));
        response.headers().set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
        HttpUtil.setContentLength(response, response.content().readableBytes());
        return response;
    }

    private void startTimeout(ChannelHandlerContext context) {
        if (context.channel().isOpen()) {
            timeout = context.executor().schedule(() -> context.close(), CLIENT_TIMEOUT_S, TimeUnit.SECONDS);
        }
    }

    private void cancelTimeout() {
        if (timeout != null) {
            timeout.cancel(false);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (answer != null) {
            answer.cancel(false);
        }
        discardBody();
        cancelTimeout();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }
}
