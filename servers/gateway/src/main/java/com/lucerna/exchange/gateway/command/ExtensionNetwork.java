package com.lucerna.exchange.gateway.command;

import com.lucerna.exchange.gateway.GatewayExtension;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.LinkListener;
import com.lucerna.exchange.transport.Network;
import java.net.InetSocketAddress;

/** The network of one extension thread, whose links lead through memory to a trading shard or to a feed shard. */
record ExtensionNetwork(Network trading, Network marketData) implements Network {
    @Override
    public void listen(InetSocketAddress address, LinkKind kind, LinkListener listener) {
        trading.listen(address, kind, listener);
    }

    @Override
    public Link connect(InetSocketAddress address, LinkKind kind, LinkListener listener) {
        return (address.equals(GatewayExtension.MARKET_DATA_ADDRESS) ? marketData : trading)
                .connect(address, kind, listener);
    }

    @Override
    public int poll() {
        return trading.poll() + marketData.poll();
    }

    @Override
    public void close() {
        trading.close();
        marketData.close();
    }
}
