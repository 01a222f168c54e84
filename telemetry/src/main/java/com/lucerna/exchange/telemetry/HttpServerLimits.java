package com.lucerna.exchange.telemetry;

import java.util.Map;

/** The limits of the JDK's HTTP server, which by default has no timeout and no limit on connections. */
public final class HttpServerLimits {
    private HttpServerLimits() {}

    /** Call it before creating a server: the JDK reads these properties once, when it creates the first. */
    public static void applyLimits() {
        Map.of(
                        "sun.net.httpserver.nodelay", "true",
                        "sun.net.httpserver.maxReqTime", "30",
                        "sun.net.httpserver.maxRspTime", "60",
                        "sun.net.httpserver.maxReqHeaderSize", "16384",
                        "jdk.httpserver.maxConnections", "4096")
                .forEach(System.getProperties()::putIfAbsent);
    }
}
