package com.lucerna.exchange.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.transport.PeerIdentity.Role;
import com.lucerna.exchange.transport.certificate.CertificateAuthority;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TlsLinkTest {
    private static final CertificateAuthority AUTHORITY = CertificateAuthority.generate();

    private final Network serverNetwork =
            new EpollNetwork(AUTHORITY.issueCredentials(new PeerIdentity(Role.OPERATOR, 7, 2)));
    private final Network clientNetwork =
            new EpollNetwork(AUTHORITY.issueCredentials(new PeerIdentity(Role.GATEWAY, 0, 1)));
    private final LinkRecorder server = new LinkRecorder();
    private final IllegalStateException listenerFailure = new IllegalStateException("the listener fails");
    private int propagatedFailureCount;

    @AfterEach
    void closeNetworks() {
        serverNetwork.close();
        clientNetwork.close();
    }

    /** The three frames share one TLS record, so one read returns them all. */
    @ParameterizedTest
    @CsvSource({"1, false", "3, false", "3, true"})
    void deliversBufferedFramesAfterAListenerException(int failureCount, boolean shouldClose) {
        InetSocketAddress address = EpollNetworkTest.findFreeAddress();
        serverNetwork.listen(address, LinkKind.INTERNAL, server);
        Link link = clientNetwork.connect(address, LinkKind.INTERNAL, new LinkRecorder());
        pollUntil(() -> link.isOpen() && !server.links.isEmpty());
        server.onFrame = () -> {
            if (server.frames.size() <= failureCount) {
                throw listenerFailure;
            }
        };

        byte[] frames = {1, 0, 0, 0, 1, 1, 0, 0, 0, 2, 1, 0, 0, 0, 3};
        link.sendFrames(new UnsafeBuffer(frames), 0, frames.length);
        link.flush();
        if (shouldClose) {
            link.close();
        }
        pollUntil(() -> shouldClose ? !server.closeReasons.isEmpty() : server.frames.size() == 3);

        assertThat(server.frames).containsExactly(new byte[] {1}, new byte[] {2}, new byte[] {3});
        assertThat(propagatedFailureCount).isEqualTo(failureCount);
    }

    private void pollUntil(BooleanSupplier condition) {
        long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
        while (!condition.getAsBoolean()) {
            assertThat(deadlineNs - System.nanoTime())
                    .as("frameCount=%d", server.frames.size())
                    .isPositive();
            for (Network network : List.of(serverNetwork, clientNetwork)) {
                try {
                    network.poll();
                } catch (IllegalStateException failure) {
                    assertThat(failure).isSameAs(listenerFailure);
                    propagatedFailureCount++;
                }
            }
        }
    }
}
