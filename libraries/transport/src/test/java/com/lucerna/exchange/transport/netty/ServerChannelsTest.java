package com.lucerna.exchange.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.transport.fairness.SourceQuota;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.Test;

class ServerChannelsTest {
    private static final int CONNECTION_COUNT = 100;

    @Test
    void acceptsConnectionsWhileTheirEventLoopIsBusy() throws Exception {
        EventLoopGroup acceptLoops = EventLoops.createLoops("accept-test", 1);
        EventLoopGroup loops = EventLoops.createLoops("connection-test", 1);
        List<Socket> sockets = new ArrayList<>();
        try {
            var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
            Channel listener = ServerChannels.bindServer(
                    acceptLoops, loops, "port", address, new SourceQuota<>(1_000), (_, _) -> {});
            var accepts = new CountDownLatch(CONNECTION_COUNT);
            listener.pipeline().addFirst(new ChannelInboundHandlerAdapter() {
                @Override
                public void channelRead(ChannelHandlerContext context, Object channel) {
                    accepts.countDown();
                    context.fireChannelRead(channel);
                }
            });
            int port = ((InetSocketAddress) listener.localAddress()).getPort();

            Future<Boolean> busyTask = loops.submit(() -> {
                while (sockets.size() < CONNECTION_COUNT) {
                    sockets.add(new Socket(address.getAddress(), port));
                }
                return accepts.await(1, TimeUnit.MINUTES);
            });

            assertThat(busyTask.get()).as("all connections are accepted").isTrue();
        } finally {
            EventLoops.stopLoops(acceptLoops);
            EventLoops.stopLoops(loops);
            CloseHelper.closeAll(sockets);
        }
    }
}
