package com.lucerna.exchange.transport;

import com.lucerna.exchange.transport.cpu.CpuPlacement;
import com.lucerna.exchange.transport.cpu.CpuRequest;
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

    /** Creates loops that, like an {@link AgentLoop}, ask for a CPU while they are busy, and poll while they have it. */
    public static EventLoopGroup createPollingLoops(String name, int threadCount, Supplier<CpuRequest> requestFactory) {
        return new MultiThreadIoEventLoopGroup(
                threadCount,
                new DefaultThreadFactory(name, true),
                EpollIoHandler.newFactory(0, () -> new PollingStrategy(requestFactory.get())));
    }

    /** Closes the channels of {@code loops}, and waits for their threads to end. */
    public static void stopLoops(EventLoopGroup loops) {
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private static final class PollingStrategy implements SelectStrategy {
        private final CpuRequest request;
        private boolean isSubmitted;

        PollingStrategy(CpuRequest request) {
            this.request = request;
        }

        @Override
        @SuppressWarnings("ThreadPriorityCheck")
        public int calculateStrategy(IntSupplier pollSockets, boolean hasTasks) throws Exception {
            if (!isSubmitted) {
                isSubmitted = true;
                CpuPlacement.submitRequest(request);
            }
            if (!hasTasks && !request.isPollingAllowed()) {
                request.addWork(1);
                return SELECT;
            }
            int readyCount = pollSockets.get();
            request.addWork(readyCount);
            if (readyCount == 0 && !hasTasks) {
                Thread.yield();
            }
            return readyCount;
        }
    }
}
