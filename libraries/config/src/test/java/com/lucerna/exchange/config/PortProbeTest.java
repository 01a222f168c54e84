package com.lucerna.exchange.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.junit.jupiter.api.Test;

final class PortProbeTest {
    @Test
    void refusalProvesAStopOnlyOnThisHost() throws IOException {
        try (var unusedSocket = new Socket()) {
            unusedSocket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            String host = unusedSocket.getLocalAddress().getHostAddress();
            int port = unusedSocket.getLocalPort();

            assertThat(PortProbe.probeServer(host, PortProbe.TIMEOUT, port).join())
                    .isEqualTo(PortProbe.State.STOPPED);
            assertThat(PortProbe.probePort(host, port, PortProbe.TIMEOUT, _ -> false))
                    .isEqualTo(PortProbe.State.UNKNOWN);
        }
    }

    @Test
    void addressOfNoInterfaceIsNotLocal() {
        // RFC 5737 reserves this address for documentation. The call sends nothing.
        assertThat(PortProbe.isLocalAddress(InetAddress.ofLiteral("203.0.113.7")))
                .isFalse();
    }
}
