package com.lucerna.exchange.launcher.doctor;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.settlement.RegistryTls;
import com.lucerna.exchange.telemetry.TelemetryServer;
import com.lucerna.exchange.transport.CertificateSubjects;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;

/** Checks of the links to other servers, and of those servers' clocks. */
record NetworkChecks(Deployment deployment) {
    private static final int TIMEOUT_MS = 10_000;
    private static final long MAX_CLOCK_OFFSET_MS = 250;
    private static final int CLOCK_SAMPLE_COUNT = 3;

    List<Check> listChecks(List<RequiredLinks.Endpoint> endpoints) {
        List<Check> checks = new ArrayList<>();
        Set<Node> nodes = new HashSet<>();
        for (RequiredLinks.Endpoint endpoint : endpoints) {
            String name = endpoint.node().getName();
            checks.add(new Check(
                    "link to " + name + " host=" + endpoint.host() + " " + endpoint.portName() + "=" + endpoint.port(),
                    () -> checkHandshake(endpoint)));
            if (nodes.add(endpoint.node())) {
                checks.add(new Check("clock of " + name, () -> checkClock(endpoint)));
            }
        }
        return checks;
    }

    /**
     * Presents no certificate, because an operator's would displace that operator's live link. In TLS 1.3 the client has
     * verified the server before the server can reject it.
     */
    private String checkHandshake(RequiredLinks.Endpoint endpoint) throws IOException {
        SSLContext context = RegistryTls.createClientContext(
                deployment, CertificateSubjects.createSubject(endpoint.node().getIdentity()));
        try (var socket = (SSLSocket) context.getSocketFactory().createSocket()) {
            socket.connect(new InetSocketAddress(endpoint.host(), endpoint.port()), TIMEOUT_MS);
            socket.setSoTimeout(TIMEOUT_MS);
            socket.startHandshake();
            return "the certificate is the expected one";
        }
    }

    /** A sample fails only if the server's time is outside the whole round trip, so a delay cannot fail it. */
    private static String checkClock(RequiredLinks.Endpoint endpoint) throws URISyntaxException {
        long maxOffsetMs = Long.MAX_VALUE;
        for (int sampleIndex = 0; sampleIndex < CLOCK_SAMPLE_COUNT; sampleIndex++) {
            long startMs = System.currentTimeMillis();
            long serverMs = readServerTimeMs(
                    new URI("http", null, endpoint.host(), endpoint.statusPort(), "/health", null, null));
            long endMs = System.currentTimeMillis();
            long minOffsetMs = Math.max(serverMs - endMs, startMs - serverMs);
            if (minOffsetMs > MAX_CLOCK_OFFSET_MS) {
                throw new UserInputException("it differs from this host's by at least offset_ms=" + minOffsetMs);
            }
            maxOffsetMs = Math.min(maxOffsetMs, Math.max(endMs - serverMs, serverMs - startMs));
        }
        return "max_offset_ms=" + maxOffsetMs;
    }

    private static long readServerTimeMs(URI uri) {
        try {
            var connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(TIMEOUT_MS);
            connection.setReadTimeout(TIMEOUT_MS);
            long timeMs = connection.getHeaderFieldLong(TelemetryServer.TIME_HEADER, -1);
            connection.disconnect();
            if (timeMs < 0) {
                throw new IOException("no answer with the header " + TelemetryServer.TIME_HEADER);
            }
            return timeMs;
        } catch (IOException e) {
            throw new Check.WarningException("cannot read the time from uri=" + uri + ": " + e.getMessage());
        }
    }
}
