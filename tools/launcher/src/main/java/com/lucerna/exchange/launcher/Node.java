package com.lucerna.exchange.launcher;

import com.lucerna.exchange.config.ArchiveConfig;
import com.lucerna.exchange.config.ClusterConfig.OperatorConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeConfig;
import com.lucerna.exchange.config.MirrorConfig;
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
    public static final Node MIRROR = new Node(Kind.MIRROR, 0, 1);

    private static final Pattern NAME = Pattern.compile(
            "registry|registry-mirror|(gateway|archive|operator-([1-9][0-9]{0,8}))-(0|[1-9][0-9]{0,8})");

    /** The kinds of server. */
    public enum Kind {
        REGISTRY,
        MIRROR,
        OPERATOR,
        GATEWAY,
        ARCHIVE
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
        return IntStream.range(0, deployment.exchange().gateways().size())
                .mapToObj(Node::ofGateway)
                .toList();
    }

    /** Returns the registry, and its mirror if that is a server of its own. */
    public static List<Node> listRegistryServers(Deployment deployment) {
        return MirrorConfig.findConfig(deployment).isPresent() ? List.of(REGISTRY, MIRROR) : List.of(REGISTRY);
    }

    public static Node parseName(String name) {
        Matcher matcher = NAME.matcher(name);
        if (!matcher.matches()) {
            throw new UserInputException("name=" + name
                    + " is none of operator-GENERATION-ID, gateway-ID, archive-ID, registry and registry-mirror");
        }
        if (matcher.group(1) == null) {
            return name.equals(REGISTRY.getName()) ? REGISTRY : MIRROR;
        }
        int id = Integer.parseInt(matcher.group(3));
        return switch (matcher.group(1)) {
            case "gateway" -> ofGateway(id);
            case "archive" -> ofArchive(id);
            default -> ofOperator(Integer.parseInt(matcher.group(2)), id);
        };
    }

    public PeerIdentity getIdentity() {
        return new PeerIdentity(
                kind == Kind.MIRROR ? PeerIdentity.Role.REGISTRY : PeerIdentity.Role.valueOf(kind.name()),
                generation,
                id);
    }

    public String getName() {
        return switch (kind) {
            case REGISTRY -> Deployment.REGISTRY_NAME;
            case MIRROR -> MirrorConfig.NODE_NAME;
            case OPERATOR -> Deployment.getOperatorName(generation, id);
            case GATEWAY -> Deployment.getGatewayName(id);
            case ARCHIVE -> Deployment.getArchiveName(id);
        };
    }

    /** Returns the arguments of {@code lucerna} that run this server. */
    public List<String> listArguments(Deployment deployment) {
        String directory = deployment.directory().toString();
        return switch (kind) {
            case REGISTRY, MIRROR -> List.of(getName(), "--dir", directory);
            case OPERATOR -> List.of("operator", "--dir", directory, "--generation", "" + generation, "--id", "" + id);
            case GATEWAY -> List.of("gateway", "--dir", directory, "--id", "" + id);
            case ARCHIVE -> List.of("archive", "--dir", directory, "--id", "" + id);
        };
    }

    public InetSocketAddress getStatusAddress(Deployment deployment) {
        ExchangeConfig exchange = deployment.exchange();
        return switch (kind) {
            case REGISTRY ->
                InetSocketAddress.createUnresolved(
                        exchange.registry().host(), exchange.registry().statusPort());
            case MIRROR -> {
                MirrorConfig mirror = MirrorConfig.findConfig(deployment).orElseThrow();
                yield InetSocketAddress.createUnresolved(mirror.host(), mirror.statusPort());
            }
            case GATEWAY ->
                InetSocketAddress.createUnresolved(
                        exchange.getGateway(id).host(), exchange.getGateway(id).statusPort());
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
