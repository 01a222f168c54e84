package com.lucerna.exchange.launcher.provision;

import static com.lucerna.exchange.config.Deployment.ADMINISTRATOR_NAME;
import static com.lucerna.exchange.config.Deployment.FORMAT_VERSION;

import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.config.ArchiveConfig;
import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.ClusterConfig.OperatorConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DeploymentManifest;
import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.config.ExchangeConfig;
import com.lucerna.exchange.config.ExchangeConfig.GatewayConfig;
import com.lucerna.exchange.config.ExchangeConfig.RegistryConfig;
import com.lucerna.exchange.config.ManifestDraft;
import com.lucerna.exchange.config.RegistryReplicas;
import com.lucerna.exchange.config.SecretFiles;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.NodeCertificates;
import com.lucerna.exchange.launcher.ScrapeTargets;
import com.lucerna.exchange.launcher.SettingsCheck;
import com.lucerna.exchange.settlement.DeploymentIdentities;
import com.lucerna.exchange.transport.PeerIdentity;
import com.lucerna.exchange.transport.certificate.CertificateAuthority;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Creates a deployment and adds servers to it. Each step validates its configuration before it writes a file. */
public final class DeploymentBuilder {
    private static final int SECRET_BYTES = 32;
    private static final int EXCHANGE_ID_BYTES = 8;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Provisioner provisioner;
    private final PortAllocator ports;
    private final String registryHost;
    private final Map<Node, String> hostsByNewNode = new LinkedHashMap<>();

    private DeploymentBuilder(Provisioner provisioner, PortAllocator ports, String registryHost) {
        this.provisioner = provisioner;
        this.ports = ports;
        this.registryHost = registryHost;
    }

    private DeploymentBuilder(Deployment deployment, Provisioner provisioner) {
        this(
                provisioner,
                PortAllocator.fromDeployment(deployment, provisioner.hasFixedPorts()),
                deployment.exchange().registry().host());
    }

    /** Creates a deployment for this machine, without an archive. */
    public static Deployment createDeployment(Path directory, DeploymentPlan plan) {
        return createDeployment(directory, plan, List.of(), List.of(), Provisioner.createProvisioner(null));
    }

    /** Creates a deployment, and a cluster that is not started yet and dies with this process. */
    public static LocalCluster createLocalCluster(Path directory, DeploymentPlan plan) {
        return new LocalCluster(createDeployment(directory, plan), false);
    }

    /** Fills {@code directory}, which holds no deployment yet. It may hold a settings file. */
    public static Deployment createDeployment(
            Path directory,
            DeploymentPlan plan,
            List<String> otherRegistryHosts,
            List<String> archiveHosts,
            Provisioner provisioner) {
        return createDeployment(directory, plan, otherRegistryHosts, archiveHosts, _ -> {}, provisioner);
    }

    /** The same, with the sites of {@code siteChange}. It replaces the files of an interrupted call. */
    public static Deployment createDeployment(
            Path directory,
            DeploymentPlan plan,
            List<String> otherRegistryHosts,
            List<String> archiveHosts,
            Consumer<ManifestDraft> siteChange,
            Provisioner provisioner) {
        var staged = new StagedDeployment(directory);
        staged.checkUnused();
        int basePort = plan.basePort() == 0 ? FreePorts.findRange() : plan.basePort();
        var builder = new DeploymentBuilder(
                provisioner, new PortAllocator(basePort, provisioner.hasFixedPorts()), plan.registryHost());
        SigningKey adminKey = SigningKey.generateKey(RANDOM);
        var deployment = new Deployment(directory.toAbsolutePath().normalize(), builder.planExchange(plan, adminKey));
        if (staged.hasAttempt()) {
            ProvisioningLock.runWithLock(deployment, staged::deleteAttempt);
        }
        Optional<List<RegistryReplicas.Replica>> replicas = Optional.of(otherRegistryHosts)
                .filter(hosts -> !hosts.isEmpty())
                .map(hosts -> builder.planReplicas(
                        deployment,
                        Stream.concat(Stream.of(plan.registryHost()), hosts.stream())
                                .toList()));
        ClusterConfig cluster = builder.planCluster(
                plan.operatorHosts(), 1, 0, RulesVersion.CURRENT, plan.electionTimeoutMs(), /* adoptsState= */ false);
        List<DeploymentManifest.Archive> archives = mapWithIndex(archiveHosts, builder::planArchive);

        SettingsCheck.checkAllTables(deployment);
        ProvisioningLock.runWithLock(deployment, () -> {
            staged.startAttempt(deployment.exchange());
            writeAdministratorKeys(deployment, adminKey);
            builder.provisionNodes(deployment);
            deployment.updateManifest(siteChange.andThen(draft -> {
                replicas.ifPresent(list -> replaceReplicas(draft, list));
                draft.archives.addAll(archives);
            }));
            deployment.saveCluster(cluster);
            builder.finishNodes(deployment);
            staged.commitAttempt();
        });
        return deployment;
    }

    /** Adds the next cluster, with new keys, to take over from {@code sourceGeneration}. */
    public static ClusterConfig addGeneration(
            Deployment deployment,
            List<String> hosts,
            int sourceGeneration,
            int rulesVersion,
            Provisioner provisioner) {
        return addGeneration(deployment, hosts, sourceGeneration, rulesVersion, /* adoptsState= */ false, provisioner);
    }

    /** The same, for a cluster that may {@linkplain ClusterConfig#adoptsState adopt the state}. */
    public static ClusterConfig addGeneration(
            Deployment deployment,
            List<String> hosts,
            int sourceGeneration,
            int rulesVersion,
            boolean adoptsState,
            Provisioner provisioner) {
        return ProvisioningLock.callWithLock(deployment, () -> {
            var builder = new DeploymentBuilder(deployment, provisioner);
            ClusterConfig cluster = builder.planCluster(
                    hosts,
                    deployment.listGenerations().getLast() + 1,
                    sourceGeneration,
                    rulesVersion,
                    deployment.loadCluster(sourceGeneration).electionTimeoutMs(),
                    adoptsState);
            builder.provisionNodes(deployment);
            // A failed 'upgrade retire' of an earlier release can have left it.
            DurableFiles.deleteFile(deployment.getRetiredMarker(cluster.generation()));
            deployment.saveCluster(cluster);
            builder.finishNodes(deployment);
            return cluster;
        });
    }

    /** Adds an archive whose keys are in this directory, and returns its id. */
    public static int addArchive(Deployment deployment, String host) {
        return addArchive(deployment, host, Provisioner.createProvisioner(null));
    }

    public static int addArchive(Deployment deployment, String host, Provisioner provisioner) {
        return ProvisioningLock.callWithLock(deployment, () -> {
            int archiveId = getNextArchiveId(deployment);
            var builder = new DeploymentBuilder(deployment, provisioner);
            DeploymentManifest.Archive archive = builder.planArchive(archiveId, host);
            builder.provisionNodes(deployment);
            deployment.updateManifest(draft -> draft.archives.add(archive));
            builder.finishNodes(deployment);
            return archiveId;
        });
    }

    public static int getNextArchiveId(Deployment deployment) {
        List<Integer> archiveIds = deployment.listArchiveIds();
        int archiveId = archiveIds.isEmpty() ? 0 : archiveIds.getLast() + 1;
        while (NodeCertificates.isRevoked(deployment, Deployment.getArchiveName(archiveId))) {
            archiveId++;
        }
        return archiveId;
    }

    /** Adds a suspended gateway on each of {@code hosts}, and returns them. */
    static List<Node> addGateways(Deployment deployment, List<String> hosts, int shardCount, Provisioner provisioner) {
        var builder = new DeploymentBuilder(deployment, provisioner);
        int firstId = deployment.loadManifest().gateways().size();
        List<GatewayConfig> gateways =
                mapWithIndex(hosts, (index, host) -> builder.planGateway(firstId + index, host, shardCount));
        List<Node> nodes = List.copyOf(builder.hostsByNewNode.keySet());
        builder.provisionNodes(deployment);
        deployment.updateManifest(draft -> {
            draft.gateways.addAll(gateways);
            nodes.forEach(node -> draft.suspendedNodes.add(node.getName()));
        });
        return nodes;
    }

    /** Gives a single registry a replica on each of {@code hosts}, and returns the changed deployment. One that stays keeps its ports and key. */
    public static Deployment setRegistryHosts(Deployment deployment, List<String> hosts, Provisioner provisioner) {
        var builder = new DeploymentBuilder(deployment, provisioner);
        List<RegistryReplicas.Replica> replicas = builder.planReplicas(deployment, hosts);
        builder.provisionNodes(deployment);
        deployment.updateManifest(draft -> replaceReplicas(draft, replicas));
        builder.finishNodes(deployment);
        return Deployment.load(deployment.directory());
    }

    private static void replaceReplicas(ManifestDraft draft, List<RegistryReplicas.Replica> replicas) {
        draft.registryReplicas.clear();
        draft.registryReplicas.addAll(replicas);
    }

    /** Certifies the new TLS keys of existing servers, and revokes their earlier certificates. */
    public static void replaceKeys(Deployment deployment, List<Node> nodes, Provisioner provisioner) {
        var builder = new DeploymentBuilder(deployment, provisioner);
        for (Node node : nodes) {
            if (!new LocalCluster(deployment, true).listNodes().contains(node)) {
                throw new UserInputException("the deployment has no node=" + node.getName());
            }
            builder.addNode(node, node.getStatusAddress(deployment).getHostString());
            checkSigningKey(deployment, node, provisioner);
        }
        builder.provisionNodes(deployment);
    }

    static void checkSigningKey(Deployment deployment, Node node, Provisioner provisioner) {
        if (node.kind() == Node.Kind.OPERATOR
                && !provisioner
                        .getVerifyingKey(node)
                        .equals(deployment
                                .loadCluster(node.generation())
                                .getOperator(node.id())
                                .publicKey())) {
            throw new UserInputException(
                    "node=" + node.getName() + " has another signing key, which only an upgrade can change");
        }
    }

    private GatewayConfig planGateway(int id, String host, int shardCount) {
        return planNode(
                Node.ofGateway(id), host, port -> new GatewayConfig(host, port, port + 1, port + 2, shardCount));
    }

    private ExchangeConfig planExchange(DeploymentPlan plan, SigningKey adminKey) {
        RegistryConfig registry = planNode(
                Node.REGISTRY,
                registryHost,
                port -> new RegistryConfig(registryHost, port, port + 1, plan.hasFaucet()));
        List<GatewayConfig> gateways =
                mapWithIndex(plan.gatewayHosts(), (id, host) -> planGateway(id, host, plan.shardCount()));
        return checkInput(() -> new ExchangeConfig(
                FORMAT_VERSION,
                "lucerna-" + HexFormat.of().formatHex(generateSecret(), 0, EXCHANGE_ID_BYTES),
                adminKey.getVerifyingKey().toString(),
                plan.epochLengthMs(),
                registry,
                gateways));
    }

    private ClusterConfig planCluster(
            List<String> hosts,
            int generation,
            int sourceGeneration,
            int rulesVersion,
            int electionTimeoutMs,
            boolean adoptsState) {
        List<OperatorConfig> operators = mapWithIndex(hosts, (id, host) -> {
            Node node = Node.ofOperator(generation, id);
            return planNode(
                    node,
                    host,
                    port -> new OperatorConfig(
                            host, port, port + 1, port + 2, port + 3, port + 4, provisioner.getVerifyingKey(node)));
        });
        ClusterConfig cluster = checkInput(() -> new ClusterConfig(
                FORMAT_VERSION, generation, sourceGeneration, rulesVersion, electionTimeoutMs, adoptsState, operators));
        // This refuses two operators with one key.
        checkInput(() -> DeploymentIdentities.describeCluster(cluster));
        return cluster;
    }

    private List<RegistryReplicas.Replica> planReplicas(Deployment deployment, List<String> hosts) {
        if (hosts.size() != RegistryReplicas.REPLICATED_COUNT) {
            throw new UserInputException(
                    "a replicated registry needs " + RegistryReplicas.REPLICATED_COUNT + " hosts, not " + hosts);
        }
        if (provisioner.hasFixedPorts() && Set.copyOf(hosts).size() < hosts.size()) {
            throw new UserInputException("the registry's replicas need different hosts, not " + hosts);
        }
        List<RegistryReplicas.Replica> existing = RegistryReplicas.listReplicas(deployment);
        if (existing.size() > 1
                && !existing.stream()
                        .map(RegistryReplicas.Replica::host)
                        .toList()
                        .equals(hosts)) {
            throw new UserInputException(
                    "the registry already has its replicas; move one with 'lucerna cluster move-node'");
        }
        return mapWithIndex(hosts, (id, host) -> {
            if (id >= existing.size() || !existing.get(id).host().equals(host)) {
                return planNode(
                        Node.ofRegistry(id),
                        host,
                        port -> new RegistryReplicas.Replica(
                                host, port, port + 1, ports.allocateRegistryPeerPort(host)));
            }
            RegistryReplicas.Replica replica = existing.get(id);
            return existing.size() > 1
                    ? replica
                    : new RegistryReplicas.Replica(
                            host, replica.port(), replica.statusPort(), ports.allocateRegistryPeerPort(host));
        });
    }

    private DeploymentManifest.Archive planArchive(int id, String host) {
        return DeploymentManifest.Archive.fromConfig(
                id,
                planNode(Node.ofArchive(id), host, port -> new ArchiveConfig(FORMAT_VERSION, host, port, port + 1)));
    }

    /** Returns the configuration that {@code configFactory} creates from the server's first port. */
    private <T> T planNode(Node node, String host, IntFunction<T> configFactory) {
        addNode(node, host);
        return checkInput(() -> configFactory.apply(ports.allocatePorts(node.kind(), host)));
    }

    private void addNode(Node node, String host) {
        provisioner.checkNode(node, host, registryHost);
        hostsByNewNode.put(node, host);
    }

    private void provisionNodes(Deployment deployment) {
        hostsByNewNode.forEach((node, host) -> provisioner.provisionNode(deployment, node, host));
    }

    private void finishNodes(Deployment deployment) {
        finishNodes(deployment, hostsByNewNode.keySet());
    }

    /** Call it once the configuration names the new {@code nodes}. It can be repeated. */
    public static void finishNodes(Deployment deployment, Collection<Node> nodes) {
        for (Node node : nodes) {
            DurableFiles.deleteFile(deployment.getKeys(node.getName()).getUnfinishedMarker());
        }
        ScrapeTargets.writeFile(deployment);
    }

    private static void writeAdministratorKeys(Deployment deployment, SigningKey adminKey) {
        var authority = CertificateAuthority.generate();
        authority.root().save(deployment.getAuthorityCertificateFile(), deployment.getAuthorityKeyFile());
        authority
                .issueCertificate(new PeerIdentity(PeerIdentity.Role.ADMINISTRATOR, 0, 0), List.of())
                .save(deployment.getCertificateFile(ADMINISTRATOR_NAME), deployment.getTlsKeyFile(ADMINISTRATOR_NAME));
        SecretFiles.writeSecret(deployment.getSigningKeyFile(ADMINISTRATOR_NAME), adminKey.getSeed());
        SecretFiles.writeSecret(deployment.getMasterSecretFile(ADMINISTRATOR_NAME), generateSecret());
        SecretFiles.writeSecret(
                DeploymentIdentities.getWalletSecretFile(deployment, ADMINISTRATOR_NAME), generateSecret());
    }

    private static <T> List<T> mapWithIndex(List<String> hosts, BiFunction<Integer, String, T> mapper) {
        return IntStream.range(0, hosts.size())
                .mapToObj(id -> mapper.apply(id, hosts.get(id)))
                .toList();
    }

    private static <T> T checkInput(Supplier<T> configFactory) {
        try {
            return configFactory.get();
        } catch (IllegalArgumentException exception) {
            throw new UserInputException(String.valueOf(exception.getMessage()), exception);
        }
    }

    private static byte[] generateSecret() {
        byte[] secret = new byte[SECRET_BYTES];
        RANDOM.nextBytes(secret);
        return secret;
    }
}
