package com.lucerna.exchange.webapi.server;

import com.lucerna.exchange.webapi.access.Caller;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The files of the browser's trading page. They hold no data: the page reads everything through the public API. */
final class TradingPage {
    private static final String SCRIPT = "text/javascript; charset=utf-8";
    private static final String STYLE = "text/css; charset=utf-8";
    private static final String CHART_DIRECTORY = "/META-INF/resources/webjars/uplot/1.6.30/dist/";
    private static final String PAGE_DIRECTORY = "/com/lucerna/exchange/webapi/page/";

    /** The page signs with the owner key, so it runs no script from elsewhere, and no other page may frame it. */
    private static final String SECURITY_POLICY =
            "default-src 'self'; img-src data:; connect-src https: wss:; frame-ancestors 'none'; form-action 'none'; base-uri 'none'";

    private static final int BYTES_PER_WEIGHT = 4_096;

    @SuppressWarnings("ArrayRecordComponent") // Never compared, and never written after loading.
    private record File(String contentType, byte[] bytes) {}

    private static final Map<String, File> FILES_BY_PATH = loadFiles();

    private TradingPage() {}

    private static Map<String, File> loadFiles() {
        Map<String, File> files = new HashMap<>();
        files.put("/", loadFile("text/html; charset=utf-8", PAGE_DIRECTORY + "index.html"));
        files.put("/page/page.css", loadFile(STYLE, PAGE_DIRECTORY + "page.css"));
        files.put("/page/uplot.css", loadFile(STYLE, CHART_DIRECTORY + "uPlot.min.css"));
        files.put("/page/uplot.js", loadFile(SCRIPT, CHART_DIRECTORY + "uPlot.iife.min.js"));
        for (String name : List.of(
                "api",
                "chart",
                "elements",
                "forms",
                "funds",
                "main",
                "market",
                "notices",
                "owner",
                "requests",
                "trading")) {
            files.put("/page/" + name + ".js", loadFile(SCRIPT, PAGE_DIRECTORY + name + ".js"));
        }
        return Map.copyOf(files);
    }

    private static File loadFile(String contentType, String resourceName) {
        try (InputStream input = TradingPage.class.getResourceAsStream(resourceName)) {
            return new File(
                    contentType, Objects.requireNonNull(input, resourceName).readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static boolean hasFile(String path) {
        return FILES_BY_PATH.containsKey(path);
    }

    static FullHttpResponse createResponse(String path, Caller caller) {
        File file = Objects.requireNonNull(FILES_BY_PATH.get(path));
        caller.chargeAnonymousCall(1 + file.bytes().length / BYTES_PER_WEIGHT);
        var response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, HttpResponseStatus.OK, Unpooled.wrappedBuffer(file.bytes()));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, file.contentType())
                .setInt(HttpHeaderNames.CONTENT_LENGTH, file.bytes().length)
                .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, SECURITY_POLICY)
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_CACHE);
        return response;
    }
}
