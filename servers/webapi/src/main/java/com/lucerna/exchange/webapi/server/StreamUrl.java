package com.lucerna.exchange.webapi.server;

import com.lucerna.exchange.protocol.ApiKey;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the URL of a WebSocket asks for: {@code /ws/a/b}, {@code /stream?streams=a/b} or {@code ?listenKey=key}.
 *
 * @param isCombined whether each event is wrapped as {@code {"stream": name, "data": event}}
 */
record StreamUrl(List<String> streamNames, boolean isCombined) {
    static StreamUrl parse(String requestUri) {
        var uri = new QueryStringDecoder(requestUri);
        List<String> segments = splitNames(uri.path());
        List<String> names = new ArrayList<>();
        boolean isAfterPrefix = false;
        for (String segment : segments) {
            // CCXT numbers its connections in the path.
            if (segment.contains("@") || isListenKey(segment) || (isAfterPrefix && !segment.matches("[0-9]+"))) {
                names.add(segment);
            }
            isAfterPrefix |= segment.equals("ws");
        }
        for (String parameter : List.of("streams", "listenKey")) {
            uri.parameters().getOrDefault(parameter, List.of()).forEach(value -> names.addAll(splitNames(value)));
        }
        return new StreamUrl(names, segments.contains("stream"));
    }

    /** Returns whether the connection stays on the thread that carries calls, and so takes no market streams. */
    static boolean isForCalls(String requestUri) {
        return requestUri.startsWith("/ws-fapi");
    }

    static boolean isListenKey(String streamName) {
        return !streamName.contains("@") && ApiKey.parseKeyId(streamName) != 0;
    }

    private static List<String> splitNames(String text) {
        return Stream.of(text.split("/", -1)).filter(name -> !name.isEmpty()).toList();
    }
}
