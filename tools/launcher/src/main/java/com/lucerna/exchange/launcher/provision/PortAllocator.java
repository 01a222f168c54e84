package com.lucerna.exchange.launcher.provision;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.RegistryReplicas;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Gives each server consecutive ports, of which the last is its status port. With fixed ports, a server takes the first
 * block of its kind that no server in use has on its host. Otherwise it takes the ports after all earlier ones.
 */
public final class PortAllocator {
    private static final int BLOCK_STRIDE = 20;

    private record Block(int offset, int portCount) {}

    private record Address(String host, int port) {}

    private final int basePort;
    private final boolean hasFixedPorts;
    private final Set<Address> usedAddresses = new HashSet<>();

    public PortAllocator(int basePort, boolean hasFixedPorts) {
        this.basePort = basePort;
        this.hasFixedPorts = hasFixedPorts;
    }

    /** Returns an allocator that avoids the ports of the servers in {@code deployment}. */
    public static PortAllocator fromDeployment(Deployment deployment, boolean hasFixedPorts) {
        var allocator = new PortAllocator(deployment.exchange().registry().port(), hasFixedPorts);
        List<Node> nodes = new ArrayList<>(new LocalCluster(deployment, true).listNodes());
        if (!hasFixedPorts) {
            nodes.addAll(
                    Node.listOperators(deployment, deployment.listGenerations().getLast()));
        }
        for (Node node : nodes) {
            String host = node.getStatusAddress(deployment).getHostString();
            listPorts(deployment, node).forEach(port -> allocator.usedAddresses.add(new Address(host, port)));
        }
        // Servers forward the connections for these addresses.
        deployment
                .loadManifest()
                .moves()
                .forEach(move ->
                        move.ports().forEach(port -> allocator.usedAddresses.add(new Address(move.fromHost(), port))));
        return allocator;
    }

    static List<Integer> listPorts(Deployment deployment, Node node) {
        int statusPort = node.getStatusAddress(deployment).getPort();
        IntStream ports =
                IntStream.rangeClosed(statusPort + 1 - getBlock(node.kind()).portCount(), statusPort);
        IntStream peerPorts = node.kind() == Node.Kind.REGISTRY
                ? IntStream.of(
                        RegistryReplicas.listReplicas(deployment).get(node.id()).peerPort())
                : IntStream.empty();
        return IntStream.concat(ports, peerPorts).distinct().boxed().toList();
    }

    /** Returns the first port of a new server. */
    public int allocatePorts(Node.Kind kind, String host) {
        return allocateBlock(getBlock(kind), host);
    }

    /** Returns the peer port of a replica of the registry, which a single replica does not have. */
    int allocateRegistryPeerPort(String host) {
        return allocateBlock(new Block(2, 1), host);
    }

    private int allocateBlock(Block block, String host) {
        int port = hasFixedPorts
                ? basePort + block.offset()
                : usedAddresses.stream()
                        .mapToInt(address -> address.port() + 1)
                        .max()
                        .orElse(basePort);
        while (!Collections.disjoint(usedAddresses, listAddresses(host, port, block.portCount()))) {
            port += BLOCK_STRIDE;
        }
        usedAddresses.addAll(listAddresses(host, port, block.portCount()));
        return port;
    }

    private static Block getBlock(Node.Kind kind) {
        return switch (kind) {
            case REGISTRY -> new Block(0, 2);

            case ARCHIVE -> new Block(4, 2);
            case GATEWAY -> new Block(6, 3);
            case OPERATOR -> new Block(10, 5);
        };
    }

    private static List<Address> listAddresses(String host, int firstPort, int portCount) {
        return IntStream.range(0, portCount)
                .mapToObj(index -> new Address(host, firstPort + index))
                .toList();
    }
}
