package com.lucerna.exchange.loadgen.web;

import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Hmac;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** One client's connection to the web API, which is opened again at the next call if it closes. Not thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed connect or write closes the channel.
abstract class WebConnection {
    static final int MAX_REPLY_BYTES = 64 << 10;

    /** The server closes a connection with more than 256. */
    private static final int MAX_WRITTEN_CALLS = 200;

    private static final long REPEAT_DELAY_MS = 100;

    private final Hmac hmac;
    final String webKey;
    final InetSocketAddress address;

    private final Bootstrap bootstrap;
    private final SequencedMap<Long, Call> writtenCalls = new LinkedHashMap<>();
    private final ArrayDeque<Call> waitingCalls = new ArrayDeque<>();
    private int delayedCallCount;
    private @Nullable Channel channel;
    private boolean isReady;
    private long lastCallId;

    /**
     * A new order or a cancel.
     *
     * @param onReply gets the order or the error, or a missing node if the connection closed first
     */
    record Call(boolean isCancel, SortedMap<String, String> parameters, Consumer<JsonNode> onReply) {}

    /** What the connections of one thread share. */
    record Transport(Bootstrap bootstrap, SslContext tls) {}

    WebConnection(Transport transport, InetSocketAddress address, ApiKey key) {
        hmac = key.createHmac();
        this.address = address;
        webKey = key.computeWebKey();
        bootstrap = transport.bootstrap().clone().handler(new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel newChannel) {
                newChannel
                        .pipeline()
                        .addLast(
                                transport
                                        .tls()
                                        .newHandler(newChannel.alloc(), address.getHostString(), address.getPort()),
                                new HttpClientCodec(),
                                new HttpObjectAggregator(MAX_REPLY_BYTES));
                addHandlers(newChannel.pipeline());
                newChannel.pipeline().addLast(new ReplyHandler());
            }
        });
    }

    /** Adds the protocol's own handlers after the HTTP codec. */
    abstract void addHandlers(ChannelPipeline pipeline);

    /** Returns whether this user event of the pipeline means that calls can be written. */
    abstract boolean isReadyEvent(Object event);

    abstract Object encodeCall(long callId, Call call);

    abstract void handleReply(Object message);

    final void connect() {
        if (channel == null) {
            Channel newChannel = bootstrap.connect(address).channel();
            channel = newChannel;
            newChannel.closeFuture().addListener(_ -> failPendingCalls());
        }
    }

    final void sendCall(Call call) {
        waitingCalls.add(call);
        connect();
        writeWaitingCalls();
    }

    final void sendCallLater(Call call) {
        delayedCallCount++;
        bootstrap
                .config()
                .group()
                .schedule(
                        () -> {
                            delayedCallCount--;
                            sendCall(call);
                        },
                        REPEAT_DELAY_MS,
                        TimeUnit.MILLISECONDS);
    }

    private void writeWaitingCalls() {
        while (channel != null && isReady && !waitingCalls.isEmpty() && writtenCalls.size() < MAX_WRITTEN_CALLS) {
            Call call = waitingCalls.remove();
            call.parameters().put("timestamp", Long.toString(System.currentTimeMillis()));
            writtenCalls.put(++lastCallId, call);
            channel.writeAndFlush(encodeCall(lastCallId, call));
        }
    }

    final boolean hasPendingCalls() {
        return writtenCalls.size() + waitingCalls.size() + delayedCallCount > 0;
    }

    final long getOldestCallId() {
        return writtenCalls.firstEntry().getKey();
    }

    final void completeCall(long callId, JsonNode reply) {
        Call call = writtenCalls.remove(callId);
        if (call == null) {
            throw new IllegalStateException("a reply names the unknown callId=" + callId);
        }
        call.onReply().accept(reply);
        writeWaitingCalls();
    }

    /** Returns {@code parameters} as a query string. Their values need no escaping. */
    static String formatQuery(SortedMap<String, String> parameters) {
        return parameters.entrySet().stream()
                .map(entry -> entry.getKey() + "=" + entry.getValue())
                .collect(Collectors.joining("&"));
    }

    final String computeSignature(String query) {
        return HexFormat.of().formatHex(hmac.computeTag(query.getBytes(StandardCharsets.US_ASCII)));
    }

    private void failPendingCalls() {
        channel = null;
        isReady = false;
        List<Call> calls = new ArrayList<>(writtenCalls.values());
        calls.addAll(waitingCalls);
        writtenCalls.clear();
        waitingCalls.clear();
        calls.forEach(call -> call.onReply().accept(MissingNode.getInstance()));
    }

    private final class ReplyHandler extends ChannelInboundHandlerAdapter {
        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (isReadyEvent(event)) {
                isReady = true;
                writeWaitingCalls();
            }
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            try {
                handleReply(message);
            } finally {
                ReferenceCountUtil.release(message);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}
