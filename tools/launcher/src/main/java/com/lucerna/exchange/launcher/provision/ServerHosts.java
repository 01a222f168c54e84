package com.lucerna.exchange.launcher.provision;

import com.lucerna.exchange.config.SiteLayout;
import com.lucerna.exchange.launcher.Node;
import java.util.List;
import java.util.Map;

/** The host of each server that one cluster needs. */
public record ServerHosts(
        List<String> operators, List<String> gateways, List<String> registries, List<String> archives) {
    static ServerHosts selectHosts(Map<Node, String> hostsByNode, int generation) {
        return new ServerHosts(
                listHosts(hostsByNode, Node.Kind.OPERATOR, generation),
                listHosts(hostsByNode, Node.Kind.GATEWAY, 0),
                listHosts(hostsByNode, Node.Kind.REGISTRY, 0),
                listHosts(hostsByNode, Node.Kind.ARCHIVE, 0));
    }

    private static List<String> listHosts(Map<Node, String> hostsByNode, Node.Kind kind, int generation) {
        return hostsByNode.entrySet().stream()
                .filter(entry -> entry.getKey().kind() == kind && entry.getKey().generation() == generation)
                .map(Map.Entry::getValue)
                .toList();
    }

    /** Throws unless these servers can lose any one site of {@code layout}. Without an archive, no operator waits for one. */
    public void checkSiteLoss(SiteLayout layout) {
        layout.checkMajority("operators", operators);
        layout.checkMajority("gateways", gateways);
        layout.checkSurvivors("archives", archives, Math.min(1, archives.size()));
        layout.checkMajority("registry replicas", registries);
    }
}
