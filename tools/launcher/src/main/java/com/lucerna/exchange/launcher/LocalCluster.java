package com.lucerna.exchange.launcher;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.UserInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Runs the servers of a deployment as processes on this machine. It also controls those that an earlier command
 * started. Thread-safe for different nodes.
 */
public final class LocalCluster implements AutoCloseable {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(15);
    private static final int LOG_TAIL_LINES = 12;

    private final Deployment deployment;
    private final boolean isDetached;
    private final ProcessTable processes;
    private final StatusClient statusClient;
    private final Map<Node, JavaLauncher> launchers = new ConcurrentHashMap<>();
    private final Map<Node, Process> children = new ConcurrentHashMap<>();
    private volatile Function<Node, List<String>> extraOptions = _ -> List.of();
    private volatile boolean isCpuPlacementEnabled = true;
    private volatile Duration archiveStartTimeout = START_TIMEOUT;

    /** Starts nothing yet. Unless {@code isDetached}, the servers that it starts die with this process. */
    public LocalCluster(Deployment deployment, boolean isDetached) {
        this.deployment = deployment;
        this.isDetached = isDetached;
        this.processes = new ProcessTable(deployment);
        this.statusClient = new StatusClient(deployment);
    }

    /** Stops later servers from taking CPUs of their own and from touching their heap ahead, for a light load. */
    public LocalCluster disableCpuPlacement() {
        isCpuPlacementEnabled = false;
        return this;
    }

    /** An archive answers only once it has opened its files, which takes longer the more history they hold. */
    public LocalCluster setArchiveStartTimeout(Duration timeout) {
        archiveStartTimeout = timeout;
        return this;
    }

    /** Adds JVM options to the servers started from now on. */
    public synchronized LocalCluster addJvmOptions(Function<Node, List<String>> options) {
        Function<Node, List<String>> previous = extraOptions;
        extraOptions = node -> Stream.concat(previous.apply(node).stream(), options.apply(node).stream())
                .toList();
        return this;
    }

    /** Selects the build that a server runs from its next start on. */
    public void setLauncher(Node node, JavaLauncher launcher) {
        launchers.put(node, launcher);
    }

    /** Starts the servers that are neither running nor suspended, and waits until every gateway accepts logins. */
    public LocalCluster start() {
        List<String> suspendedNames = deployment.loadManifest().suspendedNodes();
        List<Node> nodes = listLocalNodes().stream()
                .filter(node -> !suspendedNames.contains(node.getName()))
                .toList();
        killRetiredOperators();
        checkNoUnmanagedServer(nodes);
        nodes.forEach(this::startNode);
        waitUntilReady(nodes);
        return this;
    }

    /** Returns those of {@code nodes} at whose address a server answers that {@link #startNode} did not start. */
    public List<Node> listUnmanagedNodes(List<Node> nodes) {
        return statusClient.listOccupiedNodes(
                nodes.stream().filter(node -> findProcess(node).isEmpty()).toList());
    }

    private void checkNoUnmanagedServer(List<Node> nodes) {
        listUnmanagedNodes(nodes).stream().findFirst().ifPresent(node -> {
            throw new UserInputException("a server that was not started from " + deployment.directory()
                    + " answers at the address of " + node.getName() + "; stop it first");
        });
    }

    /** A bundle can retire a cluster that still runs on this host, and give its ports to a later one. */
    private void killRetiredOperators() {
        deployment.listGenerations().stream()
                .filter(generation -> Files.exists(deployment.getRetiredMarker(generation)))
                .flatMap(generation -> Node.listOperators(deployment, generation).stream())
                .forEach(this::killNode);
    }

    /** Starts the operators of a generation that was added to the deployment. */
    public void startGeneration(int generation, JavaLauncher launcher) {
        new RecordedBuilds(deployment).recordBuild(generation, launcher);
        for (Node node : Node.listOperators(deployment, generation)) {
            setLauncher(node, launcher);
            startNode(node);
        }
    }

    /** Kills the operators of a cluster, and leaves it out of later starts. Its files stay. */
    public void retireGeneration(int generation) {
        List<Node> operators = Node.listOperators(deployment, generation);
        deployment.markRetired(generation);
        ScrapeTargets.writeFile(deployment);
        operators.forEach(this::killNode);
    }

    /** Starts one server unless it is running, and does not wait for it. */
    public void startNode(Node node) {
        if (findProcess(node).isEmpty()) {
            JavaLauncher build = selectLauncher(node);
            Path logFile = deployment.getLogFile(node.getName());
            Process process = new JavaLauncher(
                            build.classPath(),
                            build.mainClass(),
                            ServerOptions.listOptions(node, isCpuPlacementEnabled))
                    .withOptions(ServerOptions.listClassArchiveOptions(
                            node, build.classPath(), logFile.resolveSibling(node.getName() + ".classes")))
                    .withOptions(extraOptions.apply(node))
                    .withOptions(build.jvmOptions())
                    .startProcess(node.listArguments(deployment), logFile, isDetached);
            processes.recordProcess(node, process.toHandle());
            children.put(node, process);
        }
    }

    JavaLauncher selectLauncher(Node node) {
        return Optional.ofNullable(launchers.get(node))
                .or(() -> new RecordedBuilds(deployment).findBuild(node, listGenerations()))
                .orElseGet(JavaLauncher::forThisBuild);
    }

    /**
     * Restarts those of {@code nodes} that run on this machine, one at a time, with {@code restart}, which waits until its server is ready. Those that are not
     * ready go first, so that the last one that serves is never stopped. Next are those with a replaced certificate, which are about to be cut off.
     */
    public void restartInTurn(List<Node> nodes, Consumer<Node> restart) {
        SettingsCheck.checkAllTables(deployment);
        List<Node> remainingNodes = new ArrayList<>(nodes);
        remainingNodes.retainAll(listLocalNodes());
        List<Node> restartedNodes = new ArrayList<>();
        while (!remainingNodes.isEmpty()) {
            waitUntilReady(restartedNodes);
            List<Node> readyNodes = listReadyNodes(remainingNodes, StatusClient.COMMAND_TIMEOUT);
            Node next = remainingNodes.stream()
                    .filter(node -> !readyNodes.contains(node))
                    .findFirst()
                    .or(() -> remainingNodes.stream()
                            .filter(this::hasReplacedCertificate)
                            .findFirst())
                    .orElse(remainingNodes.getFirst());
            restart.accept(next);
            remainingNodes.remove(next);
            restartedNodes.add(next);
        }
    }

    private boolean hasReplacedCertificate(Node node) {
        return processes.isModifiedSinceStart(node, deployment.getCertificateFile(node.getName()));
    }

    /** Stops one server, starts it, and waits until it is ready. */
    public void restartNode(Node node) {
        checkNoUnmanagedServer(List.of(node));
        stopNodes(List.of(node));
        startNode(node);
        waitUntilReady(List.of(node));
    }

    public List<Node> listReadyNodes(List<Node> nodes, Duration timeout) {
        return statusClient.readStatuses(nodes, timeout).entrySet().stream()
                .filter(entry -> isReady(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    public static boolean isReady(JsonNode status) {
        return status.path("ready").asBoolean(true)
                && !status.path("role").asString("").equals("RECOVERING");
    }

    /** Waits until the registry answers, operators have recovered and gateways accept logins. Fails if one exits. */
    public void waitUntilReady(List<Node> nodes) {
        Duration timeout =
                nodes.stream().anyMatch(node -> node.kind() == Node.Kind.ARCHIVE) ? archiveStartTimeout : START_TIMEOUT;
        boolean isReady = Waits.pollUntil(timeout, () -> {
            nodes.forEach(this::checkRunning);
            return listReadyNodes(nodes, StatusClient.POLL_TIMEOUT).size() == nodes.size();
        });
        if (!isReady) {
            throw new UserInputException(
                    "timed out after " + timeout.toSeconds() + " s waiting until the servers are ready; see "
                            + deployment.directory().resolve("logs") + describeUnreadyNodes(nodes));
        }
    }

    /** The others wait for the registry, which comes first. */
    private String describeUnreadyNodes(List<Node> nodes) {
        List<Node> relevantNodes = Stream.concat(Node.listRegistryServers(deployment).stream(), nodes.stream())
                .distinct()
                .toList();
        Map<Node, JsonNode> statuses = statusClient.readStatuses(relevantNodes, StatusClient.COMMAND_TIMEOUT);
        var text = new StringBuilder();
        for (Node node : relevantNodes) {
            JsonNode status = statuses.get(node);
            if (status == null) {
                text.append('\n').append(node.getName()).append(" does not answer.");
            } else if (!isReady(status) || !status.path("alarms").isEmpty()) {
                text.append('\n').append(node.getName()).append(isReady(status) ? " has an alarm." : " is not ready.");
                status.path("alarms").forEach(alarm -> text.append(' ').append(alarm.asString("")));
            }
        }
        return text.toString();
    }

    /** Throws, with the end of the server's log, unless it is running. */
    public void checkRunning(Node node) {
        if (findProcess(node).isEmpty()) {
            Path logFile = deployment.getLogFile(node.getName());
            try {
                List<String> lines = Files.readAllLines(logFile);
                throw new UserInputException(node.getName() + " has exited" + describeExit(node) + "; " + logFile
                        + " ends with:\n"
                        + String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size())));
            } catch (IOException exception) {
                throw new UserInputException(node.getName() + " is not running", exception);
            }
        }
    }

    /** A signal leaves nothing in the log, so only the exit code, which is then 128 plus its number, shows it. */
    private String describeExit(Node node) {
        Process child = children.get(node);
        return child != null && Waits.pollUntil(Duration.ofSeconds(1), () -> !child.isAlive())
                ? " with exitCode=" + child.exitValue()
                : "";
    }

    /** Sends SIGKILL, and waits for the process to end. */
    public void killNode(Node node) {
        killProcess(node.getName());
    }

    private void killProcess(String nodeName) {
        processes.findProcess(nodeName).ifPresent(ProcessHandle::destroyForcibly);
        Waits.waitUntil(
                nodeName + " has exited",
                START_TIMEOUT,
                () -> processes.findProcess(nodeName).isEmpty());
    }

    /** Sends SIGTERM, on which a gateway drains, and SIGKILL to those that have not ended in time. */
    public void stopNodes(List<Node> nodes) {
        nodes.forEach(node -> findProcess(node).ifPresent(ProcessHandle::destroy));
        Waits.pollUntil(
                STOP_TIMEOUT,
                () -> nodes.stream().allMatch(node -> findProcess(node).isEmpty()));
        nodes.forEach(this::killNode);
    }

    public Optional<ProcessHandle> findProcess(Node node) {
        return processes.findProcess(node.getName());
    }

    public Optional<Node> findLeader() {
        return statusClient.findLeader(listOperators());
    }

    public Node waitForLeader() {
        return Waits.waitForValue("an operator leads", START_TIMEOUT, this::findLeader);
    }

    /** Returns the generations that are not retired, in ascending order. */
    public List<Integer> listGenerations() {
        return deployment.listGenerations().stream()
                .filter(generation -> !Files.exists(deployment.getRetiredMarker(generation)))
                .toList();
    }

    /** Returns the operators of all clusters that are not retired. */
    public List<Node> listOperators() {
        return listGenerations().stream()
                .flatMap(generation -> Node.listOperators(deployment, generation).stream())
                .toList();
    }

    public List<Node> listNodes() {
        return Stream.of(
                        Node.listRegistryServers(deployment),
                        listOperators(),
                        Node.listGateways(deployment),
                        Node.listArchives(deployment))
                .flatMap(List::stream)
                .toList();
    }

    /** Returns the servers whose keys belong in this directory: all of them, unless each host generates its own. */
    public List<Node> listLocalNodes() {
        boolean isAdministrator = Files.exists(deployment.getKeyDirectory(Deployment.ADMINISTRATOR_NAME));
        return listNodes().stream()
                .filter(node -> Files.exists(deployment.getTlsKeyFile(node.getName()))
                        ? isAdministrator || !hasMovedAway(node)
                        : isAdministrator
                                && !Files.exists(
                                        deployment.getKeys(node.getName()).getPublicKeysFile()))
                .toList();
    }

    /** A server's old host keeps its files, with the certificate that the move has revoked. */
    private boolean hasMovedAway(Node node) {
        return deployment.loadManifest().findMovedHost(node.getName()).isPresent()
                && NodeCertificates.isRevoked(deployment, node.getName());
    }

    public Deployment getDeployment() {
        return deployment;
    }

    public StatusClient getStatusClient() {
        return statusClient;
    }

    /** Kills every server. That is safe: whatever was acknowledged is synced. */
    @Override
    public void close() {
        List<Node> nodes = listNodes();
        nodes.forEach(node -> findProcess(node).ifPresent(ProcessHandle::destroyForcibly));
        nodes.forEach(this::killNode);
        killRetiredOperators();
    }
}
