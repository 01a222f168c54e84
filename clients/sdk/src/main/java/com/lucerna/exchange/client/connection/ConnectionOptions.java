package com.lucerna.exchange.client.connection;

import com.lucerna.exchange.protocol.ApiKey;
import java.net.InetSocketAddress;
import java.util.List;

/** The options of a session that its connection needs. */
public interface ConnectionOptions {
    List<InetSocketAddress> gateways();

    ApiKey apiKey();

    int slot();

    int subAccountId();

    boolean cancelOnDisconnect();

    int responseTimeoutMs();
}
