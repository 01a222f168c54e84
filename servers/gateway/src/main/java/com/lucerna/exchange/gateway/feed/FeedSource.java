package com.lucerna.exchange.gateway.feed;

import com.lucerna.exchange.transport.PeerIdentity;
import java.net.InetSocketAddress;

/** A feed port: that of an operator, or of a gateway that relays. */
public record FeedSource(InetSocketAddress address, PeerIdentity identity) {}
