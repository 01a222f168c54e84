package com.lucerna.exchange.gateway.cluster;

import java.net.InetSocketAddress;
import java.util.List;

/** The addresses of one cluster generation. An operator's id is its index. */
public record ClusterEndpoints(int generation, List<OperatorEndpoints> operators) {
    public ClusterEndpoints {
        operators = List.copyOf(operators);
    }

    /** The addresses of one operator. Each connection attempt resolves them. */
    public record OperatorEndpoints(InetSocketAddress orderAddress, InetSocketAddress feedAddress) {}
}
