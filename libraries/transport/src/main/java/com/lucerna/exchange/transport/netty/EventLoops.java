package com.lucerna.exchange.transport.netty;

import com.lucerna.exchange.transport.AgentLoop;
import com.lucerna.exchange.transport.PollingPolicy;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SelectStrategy;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.IntSupplier;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Creates Netty event loops, on daemon threads. */
public final class EventLoops {
    private EventLoops() {}

    public static EventLoopGroup createLoops(String name, int threadCount) {
        return new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory(name, true), EpollIoHandler.newFactory());
    }

    /** Creates loops that, like an {@link AgentLoop}, poll while their policy allows it. */
    public static EventLoopGroup createPollingLoops(
            String name, int threadCount, Supplier<PollingPolicy> policyFactory) {
        return new MultiThreadIoEventLoopGroup(
                threadCount,
                new DefaultThreadFactory(name, true),
                EpollIoHandler.newFactory(0, () -> new PollingStrategy(policyFactory.get())));
    }

    /** Closes the channels of {@code loops}, and waits for their threads to end. */
    public static void stopLoops(EventLoopGroup loops) {
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private static final class PollingStrategy implements SelectStrategy {
        private final PollingPolicy policy;
        private boolean isSubmitted;

        PollingStrategy(PollingPolicy policy) {
            this.policy = policy;
        }

        @Override
        @SuppressWarnings("ThreadPriorityCheck")
        public int calculateStrategy(IntSupplier pollSockets, boolean hasTasks) throws Exception {
            if (!isSubmitted) {
                isSubmitted = true;
                policy.registerThread();
            }
            if (!hasTasks && !policy.isPollingAllowed()) {
                policy.addWork(1);
                return SELECT;
            }
            int readyCount = pollSockets.get();
            policy.addWork(readyCount);
            if (readyCount == 0 && !hasTasks) {
                Thread.yield();
            }
            return readyCount;
        }
    }
}
