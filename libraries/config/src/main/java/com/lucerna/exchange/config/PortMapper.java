package com.lucerna.exchange.config;

import java.util.ServiceLoader;

/** A service that chooses the destination port of each outgoing connection. Peers are verified as usual. */
public interface PortMapper {
    int mapPort(int port);

    /** Returns the provider on the class path. The product has none, which leaves every port as it is. */
    static PortMapper loadProvider() {
        return ServiceLoader.load(PortMapper.class).findFirst().orElse(port -> port);
    }
}
