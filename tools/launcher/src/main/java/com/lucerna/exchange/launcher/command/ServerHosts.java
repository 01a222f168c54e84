package com.lucerna.exchange.launcher.command;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.SiteLayout;
import com.lucerna.exchange.launcher.Node;
import java.util.List;

/** The host of each server that one cluster needs. */
record ServerHosts(List<String> operators, List<String> gateways, List<String> registries, List<String> archives) {
    static ServerHosts fromDeployment(Deployment deployment, int generation) {
        return new ServerHosts(
                listHosts(deployment, Node.listOperators(deployment, generation)),
                listHosts(deployment, Node.listGateways(deployment)),
                listHosts(deployment, Node.listRegistryServers(deployment)),
                listHosts(deployment, Node.listArchives(deployment)));
    }

    private static List<String> listHosts(Deployment deployment, List<Node> nodes) {
        return nodes.stream()
                .map(node -> node.getStatusAddress(deployment).getHostString())
                .toList();
    }

    /** Throws unless these servers can lose any one site of {@code layout}. Without an archive, no operator waits for one. */
    void checkSiteLoss(SiteLayout layout) {
        layout.checkMajority("operators", operators);
        layout.checkMajority("gateways", gateways);
        layout.checkSurvivors("archives", archives, Math.min(1, archives.size()));
        layout.checkMajority("registry replicas", registries);
    }
}
