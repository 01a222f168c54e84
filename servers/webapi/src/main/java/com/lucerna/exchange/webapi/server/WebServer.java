package com.lucerna.exchange.webapi.server;

import com.lucerna.exchange.transport.netty.EventLoops;
import com.lucerna.exchange.transport.netty.ServerChannels;
import com.lucerna.exchange.webapi.access.Caller;
import com.lucerna.exchange.webapi.memory.MemoryBudget;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.net.InetSocketAddress;

/** Accepts HTTPS and secure WebSocket connections, within limits of count, size and idle time. */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a channel cannot usefully fail.
public final class WebServer implements AutoCloseable {
    static final int MAX_REQUEST_BYTES = 64 << 10;

    /** Without it the kernel would queue up to 4 MiB for each peer that does not read, outside the memory budget. */
    private static final long MAX_UNSENT_SOCKET_BYTES = 128 << 10;

    private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, /* stayClosed= */ true);
    private final StreamThreads streamThreads = new StreamThreads();
    private final EventLoopGroup acceptLoops = EventLoops.createLoops("web-accept", 1);
    private final InetSocketAddress boundAddress;

    public WebServer(
            EventLoopGroup eventLoops,
            InetSocketAddress address,
            SslContext tls,
            Caller.Policy policy,
            MemoryBudget memory,
            WebApi api) {
        // Sampling one buffer in 128 records a stack trace, and nothing here keeps a buffer beyond its handler.
        ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);

        Channel listener = ServerChannels.bindServerWithoutOutputLimit(
                acceptLoops, eventLoops, "web_port", address, policy.connections(), (channel, source) -> {
                    // A handshake runs on a thread that also carries public calls, and the first call of each key.
                    if (policy.newConnections().tryAcquire(source, 1)) {
                        var output = new ConnectionOutput(channel, memory);
                        addHandlers(output, tls, api, new Caller(policy, channel, source, output.getMemory()::evict));
                        channels.add(channel);
                    } else {
                        channel.close();
                    }
                });
        channels.add(listener);
        boundAddress = InetSocketAddress.createUnresolved(
                address.getHostString(), ((InetSocketAddress) listener.localAddress()).getPort());
    }

    /** Returns the configured host name, which the certificate has, and the bound port. */
    public InetSocketAddress getAddress() {
        return boundAddress;
    }

    private void addHandlers(ConnectionOutput output, SslContext tls, WebApi api, Caller caller) {
        Channel channel = output.getChannel();
        channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_SOCKET_BYTES);
        var inputMeter = new InputMeter(output);
        var restHandler = new RestHandler(api, caller, output.getMemory());
        var webSocketHandler = new WebSocketHandler(api, caller, output);
        channel.pipeline()
                .addLast(
                        caller.getInput(),
                        tls.newHandler(channel.alloc()),
                        inputMeter,
                        output,
                        new FlushConsolidationHandler(
                                FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES, true),
                        // PendingCalls bounds the pipelined requests. At its own limit the codec would drop their
                        // responses.
                        new HttpServerCodec(
                                new HttpDecoderConfig().setMaxInitialLineLength(MAX_REQUEST_BYTES), Integer.MAX_VALUE),
                        new HttpServerKeepAliveHandler(),
                        new HistoryHeaderWriter(caller.getHistoryId()),
                        new RequestAggregator(restHandler),
                        inputMeter.createMessageObserver(),
                        // After the aggregator, so that a request that trickles in does not count as activity.
                        new IdleStateHandler(IdleCloser.TIMEOUT_S, 0, 0),
                        new IdleCloser(output),
                        new PingMeter(caller),
                        new ThreadAffinity(
                                keyId -> api.selectAccounts(keyId).getLoop(),
                                caller,
                                () -> restHandler.getLastResponse().isDone() && webSocketHandler.isIdle()),
                        new UpgradeHandler(streamThreads, restHandler, webSocketHandler),
                        restHandler,
                        webSocketHandler);
    }

    @Override
    public void close() {
        channels.close().awaitUninterruptibly();
        EventLoops.stopLoops(acceptLoops);
        streamThreads.close();
    }
}
