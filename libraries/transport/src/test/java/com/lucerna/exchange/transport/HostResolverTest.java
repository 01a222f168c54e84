package com.lucerna.exchange.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class HostResolverTest {
    private static final InetAddress FIRST = InetAddress.ofLiteral("127.0.0.2");
    private static final InetAddress SECOND = InetAddress.ofLiteral("127.0.0.3");

    private final Semaphore permittedAnswers = new Semaphore(0);
    private final AtomicReference<InetAddress> answer = new AtomicReference<>();
    private final AtomicInteger lookupCount = new AtomicInteger();
    private final HostResolver resolver = new HostResolver(host -> {
        lookupCount.incrementAndGet();
        permittedAnswers.acquireUninterruptibly();
        return Optional.ofNullable(answer.get()).orElseThrow(() -> new UnknownHostException(host));
    });

    @Test
    void callersShareOneBlockedLookupAndItsFailure() {
        CompletableFuture<InetAddress> first = resolver.resolveHost("operator");
        assertThat(resolver.resolveHost("operator")).isSameAs(first).isNotDone();

        permittedAnswers.release();

        assertThatThrownBy(first::join).hasRootCauseInstanceOf(UnknownHostException.class);
    }

    @Test
    @Timeout(60)
    void keepsLastAddressWhileLookupsBlockOrFailAndThenFollowsChange() {
        answer.set(FIRST);
        permittedAnswers.release();
        assertThat(resolver.resolveHost("operator").join()).isEqualTo(FIRST);

        answer.set(null);
        permittedAnswers.release();
        // The second lookup fails, and the third blocks.
        while (lookupCount.get() < 3) {
            assertThat(resolver.resolveHost("operator")).isCompletedWithValue(FIRST);
        }

        answer.set(SECOND);
        permittedAnswers.release(2);
        while (!resolver.resolveHost("operator").join().equals(SECOND)) {
            Thread.onSpinWait();
        }
    }
}
