package com.lucerna.exchange.webapi.server;

import com.lucerna.exchange.webapi.access.Caller;
import com.lucerna.exchange.webapi.call.ApiCall;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.memory.MemoryBudget;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http.TooLongHttpContentException;
import io.netty.util.AsciiString;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Answers the HTTP requests of one connection, in order. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class RestHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
    static final String API_KEY_HEADER = "X-MBX-APIKEY";
    private static final int MAX_PIPELINED_REQUESTS = 256;
    private static final String SIGNATURE_PREFIX = "signature=";

    /** A browser hides other headers than the standard few from a page of another origin. */
    private static final AsciiString EXPOSED_HEADERS =
            AsciiString.cached(HttpHeaderNames.RETRY_AFTER + ", " + HistoryHeaderWriter.HEADER_NAME);

    private final WebApi api;
    private final Caller caller;
    private final PendingCalls pendingCalls;
    private CompletableFuture<?> lastResponse = CompletableFuture.completedFuture(true);

    /** Whether a request has ended the connection. Later ones would get no response, so they must not execute. */
    private boolean isClosing;

    RestHandler(WebApi api, Caller caller, MemoryBudget.Allocation memory) {
        this.api = api;
        this.caller = caller;
        pendingCalls = new PendingCalls(caller.getInput(), memory, MAX_PIPELINED_REQUESTS);
    }

    /** Returns a future that completes, on the connection's thread, once every request so far has its response. */
    CompletableFuture<?> getLastResponse() {
        return lastResponse;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
        PendingCalls.Call call = isClosing
                ? null
                : pendingCalls.tryAddCall(
                        request.uri().length() + request.content().readableBytes());
        if (call == null) {
            return;
        }
        boolean isOversized = request.decoderResult().cause() instanceof TooLongHttpContentException;
        boolean isKeepAlive = HttpUtil.isKeepAlive(request)
                && (isOversized || request.decoderResult().isSuccess());
        isClosing = !isKeepAlive;
        String method = request.method().name();
        CompletableFuture<FullHttpResponse> reply = caller.startCall(() -> handleRequest(request, call));
        lastResponse = lastResponse
                .thenCompose(_ -> reply)
                .handleAsync(
                        (success, failure) -> {
                            call.complete();
                            FullHttpResponse response = failure == null
                                    ? success
                                    : createErrorResponse(ApiException.fromFailure(failure), method);
                            if (isOversized) {
                                response.setStatus(HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE);
                            }
                            HttpUtil.setKeepAlive(response, isKeepAlive);
                            return context.writeAndFlush(response);
                        },
                        context.executor());
    }

    private CompletableFuture<FullHttpResponse> handleRequest(FullHttpRequest request, PendingCalls.Call pendingCall) {
        ApiCall call = parseCall(request);
        String path = call.route().substring(call.route().indexOf(' ') + 1);
        if (request.method().equals(HttpMethod.GET) && TradingPage.hasFile(path)) {
            return CompletableFuture.completedFuture(TradingPage.createResponse(path, caller));
        }
        if (request.method().equals(HttpMethod.OPTIONS)) {
            caller.chargeAnonymousCall(1);
            FullHttpResponse preflight = createResponse(HttpResponseStatus.OK.code(), new byte[0]);
            preflight
                    .headers()
                    .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, "*")
                    .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS, API_KEY_HEADER);
            return CompletableFuture.completedFuture(preflight);
        }
        return api.handleCall(call, caller)
                .thenApply(body -> createResponse(HttpResponseStatus.OK.code(), pendingCall.retainReply(body)));
    }

    private static ApiCall parseCall(FullHttpRequest request) {
        if (!request.decoderResult().isSuccess()) {
            throw new ApiException(ApiException.BAD_PARAMETER, "The request is malformed or too large.");
        }
        var uri = new QueryStringDecoder(request.uri());
        String query = uri.rawQuery();
        String body = request.content().toString(StandardCharsets.UTF_8);
        Map<String, String> values = new HashMap<>();
        addParameters(body, values);
        addParameters(query, values);
        return new ApiCall(
                request.method().name() + " " + uri.path(),
                new Parameters(values),
                request.headers().get(API_KEY_HEADER, ""),
                SignedForms.listSpellings(removeSignature(query) + removeSignature(body)));
    }

    /** The text {@code null} becomes an empty value, which is absent. */
    private static void addParameters(String form, Map<String, String> values) {
        if (!form.isEmpty()) {
            QueryStringDecoder.builder()
                    .hasPath(false)
                    .semicolonIsNormalChar(true)
                    .build(form)
                    .parameters()
                    .forEach((name, list) -> {
                        for (String text : list) {
                            addValue(name, text.equals("null") ? "" : text, values);
                        }
                    });
        }
    }

    private static void addValue(String name, String value, Map<String, String> values) {
        if (!values.computeIfAbsent(name, _ -> value).equals(value)) {
            throw new ApiException(ApiException.BAD_PARAMETER, "The parameter " + name + " has more than one value.");
        }
    }

    /** Removes the first {@code signature} parameter, with the separator before it. */
    private static String removeSignature(String form) {
        int startIndex = form.startsWith(SIGNATURE_PREFIX) ? 0 : form.indexOf("&" + SIGNATURE_PREFIX);
        if (startIndex < 0) {
            return form;
        }
        int endIndex = form.indexOf('&', startIndex + 1);
        return form.substring(0, startIndex) + (endIndex < 0 ? "" : form.substring(endIndex));
    }

    /** A page of any origin may read a reply, because no call depends on a cookie or other credential that a browser adds. */
    private static FullHttpResponse createResponse(int status, byte[] body) {
        var response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), Unpooled.wrappedBuffer(body));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
                .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*")
                .set(HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, EXPOSED_HEADERS)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
        return response;
    }

    private static FullHttpResponse createErrorResponse(ApiException error, String method) {
        FullHttpResponse response = createResponse(error.getHttpStatus(method), Json.toBytes(error.formatReply()));
        if (error.isRefusal()) {
            response.headers().setInt(HttpHeaderNames.RETRY_AFTER, error.getRetryAfterSeconds());
        }
        return response;
    }
}
