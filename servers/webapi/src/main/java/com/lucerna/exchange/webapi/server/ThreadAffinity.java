package com.lucerna.exchange.webapi.server;

import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.webapi.access.Caller;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.util.ReferenceCountUtil;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Moves a connection from the thread of its TLS handshake to that of the first API key that it names, and then leaves the pipeline. So
 * no handshake delays an order, and a call changes no thread between its socket and its session. The key is only a hint, because any
 * thread can pass on any call.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed registration closes the channel.
final class ThreadAffinity extends ChannelInboundHandlerAdapter {
    private static final Pattern API_KEY_PROPERTY = Pattern.compile("\"apiKey\"\\s{0,9}:\\s{0,9}\"([^\"]{1,16})");
    private static final int MAX_SEARCHED_BYTES = 2 << 10;

    /** The messages of the read during which the move began. */
    private final List<Object> heldMessages = new ArrayList<>();

    private final IntFunction<EventLoop> loopSelector;
    private final Caller caller;
    private final BooleanSupplier isIdle;
    private boolean hasUpgradeRequest;

    /** @param isIdle whether no call is pending, whose reply the present thread would write */
    ThreadAffinity(IntFunction<EventLoop> loopSelector, Caller caller, BooleanSupplier isIdle) {
        this.loopSelector = loopSelector;
        this.caller = caller;
        this.isIdle = isIdle;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (!heldMessages.isEmpty()) {
            heldMessages.add(message);
            return;
        }
        if (message instanceof FullHttpRequest request && UpgradeHandler.isUpgradeRequest(request)) {
            hasUpgradeRequest = true;
            if (!StreamUrl.isForCalls(request.uri())) {
                context.pipeline().remove(this);
            }
        }
        int keyId = isIdle.getAsBoolean() ? findKeyId(message) : 0;
        if (keyId == 0) {
            context.fireChannelRead(message);
            return;
        }
        heldMessages.add(message);
        // The key is unchecked, so anybody can bring input to any call thread.
        caller.limitInputUntilLogin();
        caller.getInput().pauseInput();
        context.channel().deregister().addListener(_ -> registerChannel(context, loopSelector.apply(keyId)));
    }

    /** Returns 0 if {@code message} names no key, or is the connection's last. */
    private int findKeyId(Object message) {
        if (message instanceof TextWebSocketFrame frame) {
            ByteBuf text = frame.content();
            Matcher property = API_KEY_PROPERTY.matcher(text.toString(
                    text.readerIndex(),
                    Math.min(text.readableBytes(), MAX_SEARCHED_BYTES),
                    StandardCharsets.ISO_8859_1));
            return property.find() ? ApiKey.parseKeyId(property.group(1)) : 0;
        }
        return !hasUpgradeRequest && message instanceof FullHttpRequest request && HttpUtil.isKeepAlive(request)
                ? ApiKey.parseKeyId(request.headers().get(RestHandler.API_KEY_HEADER, ""))
                : 0;
    }

    private void registerChannel(ChannelHandlerContext context, EventLoop loop) {
        Channel channel = context.channel();
        if (!channel.isOpen()) {
            heldMessages.forEach(ReferenceCountUtil::release);
            return;
        }
        loop.register(channel).addListener(registration -> {
            if (!registration.isSuccess()) {
                heldMessages.forEach(ReferenceCountUtil::release);
                return;
            }
            heldMessages.forEach(context::fireChannelRead);
            if (!context.isRemoved()) {
                context.pipeline().remove(this);
            }
            caller.getInput().resumeInput();
        });
    }
}
