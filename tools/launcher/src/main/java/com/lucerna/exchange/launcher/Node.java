package com.lucerna.exchange.launcher;

import com.lucerna.exchange.config.ArchiveConfig;
import com.lucerna.exchange.config.ClusterConfig.OperatorConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeConfig;
import com.lucerna.exchange.config.RegistryReplicas;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.transport.PeerIdentity;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** One server of a deployment. {@code generation} is 0 except for an operator. */
public record Node(Kind kind, int generation, int id) {
    public static final Node REGISTRY = new Node(Kind.REGISTRY, 0, 0);

    private static final Pattern NAME =
            Pattern.compile("registry(?:-[12])?|(gateway|archive|operator-([1-9][0-9]{0,8}))-(0|[1-9][0-9]{0,8})");

    /** The kinds of server. */
    public enum Kind {
        REGISTRY,

        OPERATOR,
        GATEWAY,
        ARCHIVE
    }

    public static Node ofRegistry(int replicaId) {
        return new Node(Kind.REGISTRY, 0, replicaId);
    }

    public static Node ofOperator(int generation, int operatorId) {
        return new Node(Kind.OPERATOR, generation, operatorId);
    }

    public static Node ofGateway(int gatewayIndex) {
        return new Node(Kind.GATEWAY, 0, gatewayIndex);
    }

    public static Node ofArchive(int archiveId) {
        return new Node(Kind.ARCHIVE, 0, archiveId);
    }

    public static List<Node> listArchives(Deployment deployment) {
        return deployment.listArchiveIds().stream().map(Node::ofArchive).toList();
    }

    public static List<Node> listOperators(Deployment deployment, int generation) {
        return IntStream.range(0, deployment.loadCluster(generation).operators().size())
                .mapToObj(id -> ofOperator(generation, id))
                .toList();
    }

    public static List<Node> listGateways(Deployment deployment) {
        return deployment.loadManifest().listGatewayIds().stream()
                .map(Node::ofGateway)
                .toList();
    }

    public static List<Node> listRegistryServers(Deployment deployment) {
        return IntStream.range(0, RegistryReplicas.listReplicas(deployment).size())
                .mapToObj(Node::ofRegistry)
                .toList();
    }

    public static Node parseName(String name) {
        Matcher matcher = NAME.matcher(name);
        if (!matcher.matches()) {
            throw new UserInputException(
                    "name=" + name
                            + " is none of operator-GENERATION-ID, gateway-ID, archive-ID, registry, registry-1 and registry-2");
        }
        if (matcher.group(1) == null) {
            return name.equals(REGISTRY.getName())
                    ? REGISTRY
                    : ofRegistry(Integer.parseInt(name.substring(name.length() - 1)));
        }
        int id = Integer.parseInt(matcher.group(3));
        return switch (matcher.group(1)) {
            case "gateway" -> ofGateway(id);
            case "archive" -> ofArchive(id);
            default -> ofOperator(Integer.parseInt(matcher.group(2)), id);
        };
    }

    public PeerIdentity getIdentity() {
        return new PeerIdentity(PeerIdentity.Role.valueOf(kind.name()), generation, id);
    }

    public String getName() {
        return switch (kind) {
            case REGISTRY -> RegistryReplicas.getNodeName(id);
            case OPERATOR -> Deployment.getOperatorName(generation, id);
            case GATEWAY -> Deployment.getGatewayName(id);
            case ARCHIVE -> Deployment.getArchiveName(id);
        };
    }

    /** Returns the arguments of {@code lucerna} that run this server. */
    public List<String> listArguments(Deployment deployment) {
        String directory = deployment.directory().toString();
        return switch (kind) {
            case REGISTRY -> List.of("registry", "--dir", directory, "--id", "" + id);
            case OPERATOR -> List.of("operator", "--dir", directory, "--generation", "" + generation, "--id", "" + id);
            case GATEWAY -> List.of("gateway", "--dir", directory, "--id", "" + id);
            case ARCHIVE -> List.of("archive", "--dir", directory, "--id", "" + id);
        };
    }

    public InetSocketAddress getStatusAddress(Deployment deployment) {

        return switch (kind) {
            case REGISTRY -> {
                RegistryReplicas.Replica replica =
                        RegistryReplicas.listReplicas(deployment).get(id);
                yield InetSocketAddress.createUnresolved(replica.host(), replica.statusPort());
            }
            case GATEWAY -> {
                ExchangeConfig.GatewayConfig gateway =
                        deployment.loadManifest().gateways().get(id);
                yield InetSocketAddress.createUnresolved(gateway.host(), gateway.statusPort());
            }
            case ARCHIVE -> {
                ArchiveConfig archive = deployment.loadArchive(id);
                yield InetSocketAddress.createUnresolved(archive.host(), archive.statusPort());
            }
            case OPERATOR -> {
                OperatorConfig operator = deployment.loadCluster(generation).getOperator(id);
                yield InetSocketAddress.createUnresolved(operator.host(), operator.statusPort());
            }
        };
    }
}
