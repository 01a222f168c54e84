package com.lucerna.exchange.telemetry;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Answers the requests of one connection to the status port. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class StatusHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
    private static final PrometheusTextFormatWriter METRICS_WRITER = PrometheusTextFormatWriter.create();

    private final Metrics metrics;
    private final BooleanSupplier isHealthy;
    private final Supplier<String> statusJson;
    private boolean hasAnsweredThisRead;

    StatusHandler(Metrics metrics, BooleanSupplier isHealthy, Supplier<String> statusJson) {
        this.metrics = metrics;
        this.isHealthy = isHealthy;
        this.statusJson = statusJson;
    }

    /** Pipelining closes the connection, so each connection gets one reply in a turn of the event loop. */
    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) throws IOException {
        if (hasAnsweredThisRead
                || !request.decoderResult().isSuccess()
                || !context.channel().isWritable()) {
            context.close();
            return;
        }
        hasAnsweredThisRead = true;
        FullHttpResponse response = switch (new QueryStringDecoder(request.uri()).path()) {
            case "/metrics" -> createMetricsResponse();
            case "/status" -> createJsonResponse(HttpResponseStatus.OK, statusJson.get());
            case "/health" ->
                isHealthy.getAsBoolean()
                        ? createJsonResponse(HttpResponseStatus.OK, "{\"healthy\":true}")
                        : createJsonResponse(HttpResponseStatus.SERVICE_UNAVAILABLE, "{\"healthy\":false}");
            default ->
                createJsonResponse(
                        HttpResponseStatus.NOT_FOUND, "{\"error\":\"the paths are /health, /status and /metrics\"}");
        };
        response.headers().set(TelemetryServer.TIME_HEADER, System.currentTimeMillis());
        context.write(response);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        hasAnsweredThisRead = false;
        context.flush();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }

    private FullHttpResponse createMetricsResponse() throws IOException {
        var text = new ByteArrayOutputStream();
        METRICS_WRITER.write(text, metrics.collectSnapshots());
        return createResponse(HttpResponseStatus.OK, METRICS_WRITER.getContentType(), text.toByteArray());
    }

    private static FullHttpResponse createJsonResponse(HttpResponseStatus status, String json) {
        return createResponse(status, HttpHeaderValues.APPLICATION_JSON, (json + "\n").getBytes(UTF_8));
    }

    private static FullHttpResponse createResponse(HttpResponseStatus status, CharSequence contentType, byte[] body) {
        var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
        response.headers().set(HttpHeaderNames.CONTENT_TYPE, contentType);
        HttpUtil.setContentLength(response, body.length);
        return response;
    }
}
