package com.lucerna.exchange.affinity;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.transport.AgentLoop;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.transport.certificate.CertificateAuthority;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.concurrent.Agent;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A loop that gains and loses its CPU, and so changes between polling and blocking. */
class PollingLoopTest {
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

    @ParameterizedTest(name = "hasNetwork={0}")
    @ValueSource(booleans = {false, true})
    void losesNoWakeUp(boolean hasNetwork) throws InterruptedException {
        var random = new SplittableRandom(1);
        var published = new AtomicInteger();
        var consumed = new Semaphore(0);
        CpuRequest request = CpuRequest.forServer();
        try (var loop = new AgentLoop("test", failure::complete)) {
            loop.setMaxBlockNs(TimeUnit.HOURS.toNanos(1)).setPollingPolicy(request);
            Network network = hasNetwork
                    ? loop.createNetwork(CertificateAuthority.generate().createClientCredentials())
                    : null;
            loop.start(new Agent() {
                @Override
                public int doWork() {
                    int workCount = published.getAndSet(0);
                    consumed.release(workCount);
                    return workCount + (network == null ? 0 : network.poll());
                }

                @Override
                public String roleName() {
                    return "test";
                }
            });
            for (int round = 0; round < 1000; round++) {
                request.setGranted(random.nextBoolean());
                published.setRelease(1);
                loop.wake();
                assertThat(consumed.tryAcquire(60, TimeUnit.SECONDS))
                        .as("round=%d", round)
                        .isTrue();
            }
        }
        assertThat(failure).isNotDone();
    }
}
