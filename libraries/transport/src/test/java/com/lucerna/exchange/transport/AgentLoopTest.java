package com.lucerna.exchange.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.transport.certificate.CertificateAuthority;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import org.agrona.concurrent.Agent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AgentLoopTest {
    private static final TlsCredentials CREDENTIALS =
            CertificateAuthority.generate().createClientCredentials();

    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

    @ParameterizedTest(name = "hasNetwork={0}")
    @CsvSource({"false", "true"})
    void losesNoWakeUp(boolean hasNetwork) throws Exception {
        var published = new AtomicInteger();
        var consumed = new Semaphore(0);
        try (var loop = new AgentLoop("test", failure::complete)) {
            loop.setMaxBlockNs(TimeUnit.HOURS.toNanos(1));
            Network network = hasNetwork ? loop.createNetwork(CREDENTIALS) : null;
            loop.start(new FunctionAgent(() -> {
                int workCount = published.getAndSet(0);
                consumed.release(workCount);
                return workCount + (network == null ? 0 : network.poll());
            }));
            for (int round = 0; round < 5000; round++) {
                published.setRelease(1);
                loop.wake();
                assertThat(consumed.tryAcquire(20, TimeUnit.SECONDS))
                        .as("round=%d", round)
                        .isTrue();
            }
        }
        assertThat(failure).isNotDone();
    }

    @ParameterizedTest(name = "hasNetwork={0}")
    @CsvSource({"false", "true"})
    void callsAnIdleAgentAfterTheMaximumBlockingTime(boolean hasNetwork) throws Exception {
        var calls = new Semaphore(0);
        try (var loop = new AgentLoop("test", failure::complete)) {
            Network network = hasNetwork ? loop.createNetwork(CREDENTIALS) : null;
            loop.start(new FunctionAgent(() -> {
                calls.release();
                return network == null ? 0 : network.poll();
            }));
            assertThat(calls.tryAcquire(200, 20, TimeUnit.SECONDS)).isTrue();
        }
    }

    @Test
    void reportsTheExceptionOfAnAgent() throws Exception {
        try (var loop = new AgentLoop("test", failure::complete)) {
            loop.start(new FunctionAgent(() -> {
                throw new IllegalStateException("sync failed");
            }));
            assertThat(failure.get(20, TimeUnit.SECONDS)).hasMessage("sync failed");
        }
    }

    private record FunctionAgent(IntSupplier work) implements Agent {
        @Override
        public int doWork() {
            return work.getAsInt();
        }

        @Override
        public String roleName() {
            return "test";
        }
    }
}
