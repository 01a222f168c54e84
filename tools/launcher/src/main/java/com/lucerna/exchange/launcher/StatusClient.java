package com.lucerna.exchange.launcher;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.settlement.RegistryTls;
import com.lucerna.exchange.transport.CertificateSubjects;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads the {@code /status} documents of a deployment's servers, on any host. */
public final class StatusClient {
    /** For a caller that asks again. */
    public static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
    /** For a command that asks once, from a cold JVM. */
    public static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(10);

    private static final HttpClient HTTP = createBuilder().build();

    private final Deployment deployment;
    private final String scheme;
    private final Function<Node, HttpClient> clientFactory;
    private final Map<Node, HttpClient> clientsByNode = new ConcurrentHashMap<>();

    public StatusClient(Deployment deployment) {
        this(deployment, "http", _ -> HTTP);
    }

    private StatusClient(Deployment deployment, String scheme, Function<Node, HttpClient> clientFactory) {
        this.deployment = deployment;
        this.scheme = scheme;
        this.clientFactory = clientFactory;
    }

    /** Returns a client for which a server counts as silent unless it presents its own valid certificate.  */
    public static StatusClient createAuthenticated(Deployment deployment) {
        return new StatusClient(
                deployment,
                "https",
                node -> createBuilder()
                        .sslContext(RegistryTls.createClientContext(
                                deployment, CertificateSubjects.createSubject(node.getIdentity())))
                        .build());
    }

    private static HttpClient.Builder createBuilder() {
        return HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).proxy(HttpClient.Builder.NO_PROXY);
    }

    /** Returns nothing if the server does not answer within a second. */
    public Optional<JsonNode> readStatus(Node node) {
        return requestStatus(node, POLL_TIMEOUT).join();
    }

    /** Reads in parallel, and returns the servers that answered, in the order given. */
    public Map<Node, JsonNode> readStatuses(List<Node> nodes) {
        return readStatuses(nodes, POLL_TIMEOUT);
    }

    public Map<Node, JsonNode> readStatuses(List<Node> nodes, Duration timeout) {
        List<CompletableFuture<Optional<JsonNode>>> replies =
                nodes.stream().map(node -> requestStatus(node, timeout)).toList();
        Map<Node, JsonNode> statuses = new LinkedHashMap<>();
        for (int index = 0; index < nodes.size(); index++) {
            Node node = nodes.get(index);
            replies.get(index).join().ifPresent(status -> statuses.put(node, status));
        }
        return statuses;
    }

    /** Returns the one of {@code operators} that serves clients: the leader with the highest generation and term. */
    public Optional<Node> findLeader(List<Node> operators) {
        return selectLeader(readStatuses(operators));
    }

    public static Optional<Node> selectLeader(Map<Node, JsonNode> statuses) {
        return statuses.entrySet().stream()
                .filter(entry -> entry.getValue().path("role").asString("").equals("LEADER"))
                .max(Comparator.<Map.Entry<Node, JsonNode>>comparingInt(
                                entry -> entry.getKey().generation())
                        .thenComparingLong(
                                entry -> entry.getValue().path("term").asLong(0)))
                .map(Map.Entry::getKey);
    }

    /** Returns a server's metrics in the Prometheus text format, or nothing if it does not answer. */
    public CompletableFuture<Optional<String>> requestMetrics(Node node) {
        return requestMetrics(node, POLL_TIMEOUT);
    }

    public CompletableFuture<Optional<String>> requestMetrics(Node node, Duration timeout) {
        return requestDocument(node, "/metrics", timeout, text -> text);
    }

    private CompletableFuture<Optional<JsonNode>> requestStatus(Node node, Duration timeout) {
        return requestAnyStatus(node, timeout).thenApply(reply -> reply.filter(status -> isStatusOf(node, status)));
    }

    /** An operator of a retired cluster can hold the ports of a later one. */
    private static boolean isStatusOf(Node node, JsonNode status) {
        return node.kind() != Node.Kind.OPERATOR
                || (status.path("generation").asInt(node.generation()) == node.generation()
                        && status.path("operatorId").asInt(node.id()) == node.id());
    }

    /** Returns those of {@code nodes} at whose address any server answers. */
    List<Node> listOccupiedNodes(List<Node> nodes) {
        List<CompletableFuture<Optional<JsonNode>>> replies = nodes.stream()
                .map(node -> requestAnyStatus(node, COMMAND_TIMEOUT))
                .toList();
        return IntStream.range(0, nodes.size())
                .filter(index -> replies.get(index).join().isPresent())
                .mapToObj(nodes::get)
                .toList();
    }

    private CompletableFuture<Optional<JsonNode>> requestAnyStatus(Node node, Duration timeout) {
        return requestDocument(node, "/status", timeout, JsonMapper.shared()::readTree);
    }

    private <T> CompletableFuture<Optional<T>> requestDocument(
            Node node, String path, Duration timeout, Function<String, T> parser) {
        return clientsByNode
                .computeIfAbsent(node, clientFactory)
                .sendAsync(
                        HttpRequest.newBuilder(createUri(node, path))
                                .timeout(timeout)
                                .build(),
                        HttpResponse.BodyHandlers.ofString())
                // The request's own timeout ends with the headers.
                .orTimeout(2 * timeout.toMillis(), TimeUnit.MILLISECONDS)
                .thenApply(response -> Optional.of(parser.apply(response.body())))
                .exceptionally(_ -> Optional.empty());
    }

    private URI createUri(Node node, String path) {
        InetSocketAddress address = node.getStatusAddress(deployment);
        try {
            return new URI(scheme, null, address.getHostString(), address.getPort(), path, null, null);
        } catch (URISyntaxException exception) {
            throw new UserInputException("host=" + address.getHostString() + " is not valid in a URL", exception);
        }
    }
}
