package com.lucerna.exchange.transport;

import io.netty.channel.Channel;

/** Applies a {@link SourceQuota} to the connections of a Netty server. */
public final class ChannelQuotas {
    private ChannelQuotas() {}

    /** Counts {@code channel} until it closes, and closes the connection, if any, that exceeds the quota. */
    @SuppressWarnings("FutureReturnValueIgnored") // Closing a channel cannot usefully fail.
    public static void admitChannel(SourceQuota<Channel> quota, Object source, Channel channel) {
        Channel evicted = quota.addItem(source, channel);
        channel.closeFuture().addListener(_ -> quota.removeItem(channel));
        if (evicted != null) {
            evicted.close();
        }
    }
}
