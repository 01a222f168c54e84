package com.lucerna.exchange.transport.netty;

import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.transport.fairness.SourceQuota;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.net.InetSocketAddress;
import java.util.function.BiConsumer;

/** Binds Netty servers whose connections are shared fairly between their source addresses. */
public final class ServerChannels {
    private ServerChannels() {}

    /**
     * Returns the listening channel. A connection counts in {@code quota} until it closes.
     *
     * @param portName the setting that names {@code address}, for the error message
     * @param initializer gets each connection that the quota admits, and its source
     */
    public static Channel bindServer(
            EventLoopGroup eventLoops,
            String portName,
            InetSocketAddress address,
            SourceQuota<Channel> quota,
            BiConsumer<Channel, Object> initializer) {
        ChannelFuture binding = new ServerBootstrap()
                .group(eventLoops)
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

    @SuppressWarnings("FutureReturnValueIgnored") // Closing a channel cannot usefully fail.
    private static void admitChannel(SourceQuota<Channel> quota, Object source, Channel channel) {
        Channel evicted = quota.addItem(source, channel);
        channel.closeFuture().addListener(_ -> quota.removeItem(channel));
        if (evicted != null) {
            evicted.close();
        }
    }
}
