package com.lucerna.exchange.transport.netty;

import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.transport.fairness.SourceQuota;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.util.function.BiConsumer;

/** Binds Netty servers whose connections are shared fairly between their source addresses, and have bounded output. */
public final class ServerChannels {
    private ServerChannels() {}

    /**
     * Returns the listening channel. A connection counts in {@code quota} until it closes.
     *
     * @param acceptLoops accepts one connection in each cycle, from a queue without fairness, so it must have no long cycles
     * @param portName the setting that names {@code address}, for the error message
     * @param initializer gets each connection that the quota admits, and its source
     */
    public static Channel bindServer(
            EventLoopGroup acceptLoops,
            EventLoopGroup eventLoops,
            String portName,
            InetSocketAddress address,
            SourceQuota<Channel> quota,
            BiConsumer<Channel, Object> initializer) {
        var portOutput = new OutputLimiter.PortOutput();
        return bindServerWithoutOutputLimit(acceptLoops, eventLoops, portName, address, quota, (channel, source) -> {
            initializer.accept(channel, source);
            limitOutput(channel.pipeline(), new OutputLimiter(portOutput, channel.pipeline()));
        });
    }

    /** As {@link #bindServer}, for an {@code initializer} that bounds the output itself. */
    public static Channel bindServerWithoutOutputLimit(
            EventLoopGroup acceptLoops,
            EventLoopGroup eventLoops,
            String portName,
            InetSocketAddress address,
            SourceQuota<Channel> quota,
            BiConsumer<Channel, Object> initializer) {
        ChannelFuture binding = new ServerBootstrap()
                .group(acceptLoops, eventLoops)
                .channel(EpollServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        Object source =
                                SourceQuota.getSource(((InetSocketAddress) channel.remoteAddress()).getAddress());
                        admitChannel(quota, source, channel);
                        if (channel.isOpen()) {
                            initializer.accept(channel, source);
                        }
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new UserInputException(
                    "cannot listen on " + portName + " address=" + address + ": " + binding.cause(), binding.cause());
        }
        return binding.channel();
    }

    /** The limiter precedes encryption, where each message is still a write of its own. */
    private static void limitOutput(ChannelPipeline pipeline, OutputLimiter limiter) {
        ChannelHandlerContext tls = pipeline.context(SslHandler.class);
        if (tls == null) {
            pipeline.addFirst(limiter);
        } else {
            pipeline.addAfter(tls.name(), null, limiter);
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Closing a channel cannot usefully fail.
    private static void admitChannel(SourceQuota<Channel> quota, Object source, Channel channel) {
        Channel evicted = quota.addItem(source, channel);
        channel.closeFuture().addListener(_ -> quota.removeItem(channel));
        if (evicted != null) {
            evicted.close();
        }
    }
}
