package com.lucerna.exchange.webapi.server;

import com.lucerna.exchange.affinity.LowPriority;
import com.lucerna.exchange.transport.Processors;
import com.lucerna.exchange.transport.netty.EventLoops;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The threads that own the connections which may take market streams. They have a low priority, so that they can
 * use all cores of a small host without delaying its orders.
 */
final class StreamThreads implements AutoCloseable {
    private static final int MAX_THREAD_COUNT = 8;

    private final EventLoopGroup loops =
            EventLoops.createLoops("web-streams", Math.min(Processors.COUNT, MAX_THREAD_COUNT));
    private final Map<EventExecutor, StreamWriter> writersByLoop = new HashMap<>();

    StreamThreads() {
        for (EventExecutor loop : loops) {
            writersByLoop.put(loop, new StreamWriter(loop));
            loop.execute(LowPriority::applyToCurrentThread);
        }
    }

    ChannelFuture registerChannel(Channel channel) {
        return loops.register(channel);
    }

    /** Returns null if none of these threads owns {@code channel}. */
    @Nullable
    StreamWriter findWriter(Channel channel) {
        return writersByLoop.get(channel.eventLoop());
    }

    @Override
    public void close() {
        EventLoops.stopLoops(loops);
    }
}
