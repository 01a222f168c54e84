package com.lucerna.exchange.webapi.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.SessionGroup;
import com.lucerna.exchange.transport.Network;
import java.lang.reflect.Proxy;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class CallSequencerTest {
    @Test
    void stalledReadsShareOneTimeout() throws InterruptedException {
        int pairCount = 12;
        var idleNetwork = (Network) Proxy.newProxyInstance(
                Network.class.getClassLoader(),
                new Class<?>[] {Network.class},
                (_, method, _) -> method.getReturnType() == boolean.class ? (Object) false : (Object) 0);
        var nowNs = new AtomicLong();
        var group = new SessionGroup(idleNetwork, nowNs::get, () -> 0, new SplittableRandom(1));
        var timeouts = new CallTimeouts(group);
        var sequencer = new CallSequencer();
        var submissionCount = new AtomicInteger();
        for (int index = 0; index < pairCount; index++) {
            var _ = sequencer.runOrderedRead(timeouts, Runnable::run, _ -> new CompletableFuture<Integer>());
            var _ = sequencer
                    .addCommand(timeouts)
                    .submitInOrder(() -> CompletableFuture.completedFuture(submissionCount.incrementAndGet()));
        }
        assertThat(submissionCount).hasValue(0);

        // The sequencer reads the system's clock, and a longer sleep has the same result.
        Thread.sleep(600);
        nowNs.set(TimeUnit.MILLISECONDS.toNanos(600));
        group.doWork();

        assertThat(submissionCount).hasValue(pairCount);
    }
}
