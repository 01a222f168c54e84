package com.lucerna.exchange.launcher;

import static com.lucerna.exchange.config.Deployment.ADMINISTRATOR_NAME;
import static com.lucerna.exchange.config.Deployment.REGISTRY_NAME;

import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.config.ArchiveConfig;
import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.ClusterConfig.OperatorConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeConfig;
import com.lucerna.exchange.config.ExchangeConfig.GatewayConfig;
import com.lucerna.exchange.config.ExchangeConfig.RegistryConfig;
import com.lucerna.exchange.config.SecretFiles;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.settlement.DeploymentIdentities;
import com.lucerna.exchange.storage.DirectVolume;
import com.lucerna.exchange.storage.LogSettings;
import com.lucerna.exchange.storage.SegmentedLog;
import com.lucerna.exchange.transport.CertificateAuthority;
import com.lucerna.exchange.transport.PeerIdentity;
import com.lucerna.exchange.transport.PeerIdentity.Role;
import com.lucerna.exchange.transport.PemCertificate;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Creates the configuration, keys, certificates and empty logs of a deployment and of its later clusters. */
public final class DeploymentBuilder {
    private static final int SECRET_BYTES = 32;
    private static final int EXCHANGE_ID_BYTES = 8;
    private static final SecureRandom RANDOM = new SecureRandom();

    private DeploymentBuilder() {}

    /** Fills {@code directory}, which holds no deployment yet. It may hold a settings file. */
    public static Deployment createDeployment(Path directory, DeploymentPlan plan) {
        if (Deployment.isInitialized(directory)
                || Files.exists(directory.resolve("keys"))
                || Files.exists(directory.resolve("data"))) {
            throw new UserInputException(directory + " holds a deployment, or part of one; choose another --dir");
        }
        PrimitiveIterator.OfInt ports = countFrom(plan.basePort() == 0 ? FreePorts.findRange() : plan.basePort());
        SigningKey adminKey = SigningKey.generateKey(RANDOM);
        List<SigningKey> operatorKeys = generateKeys(plan.operatorHosts().size());
        // Both files are validated before anything is written.
        ExchangeConfig exchange = checkInput(() -> new ExchangeConfig(
                Deployment.FORMAT_VERSION,
                "lucerna-" + HexFormat.of().formatHex(generateSecret(), 0, EXCHANGE_ID_BYTES),
                adminKey.getVerifyingKey().toString(),
                plan.epochLengthMs(),
                new RegistryConfig(plan.registryHost(), ports.nextInt(), ports.nextInt(), plan.hasFaucet()),
                plan.gatewayHosts().stream()
                        .map(host -> new GatewayConfig(
                                host, ports.nextInt(), ports.nextInt(), ports.nextInt(), plan.shardCount()))
                        .toList()));
        ClusterConfig cluster = checkInput(() -> new ClusterConfig(
                Deployment.FORMAT_VERSION,
                1,
                0,
                RulesVersion.CURRENT,
                plan.electionTimeoutMs(),
                describeOperators(plan.operatorHosts(), operatorKeys, ports)));
        var deployment = new Deployment(directory.toAbsolutePath().normalize(), exchange);
        var authority = CertificateAuthority.generate();
        authority.root().save(deployment.getAuthorityCertificateFile(), deployment.getAuthorityKeyFile());
        writeSharedKeys(deployment, authority, adminKey);
        writeCluster(deployment, authority, cluster, operatorKeys);
        deployment.saveExchange();
        return deployment;
    }

    /** Adds the next cluster, with new keys and unused ports, to take over from {@code sourceGeneration}. */
    public static ClusterConfig addGeneration(
            Deployment deployment, List<String> hosts, int sourceGeneration, int rulesVersion) {
        ClusterConfig newest =
                deployment.loadCluster(deployment.listGenerations().getLast());
        int electionTimeoutMs = deployment.loadCluster(sourceGeneration).electionTimeoutMs();
        PrimitiveIterator.OfInt ports = countFrom(findUnusedPort(deployment));
        List<SigningKey> keys = generateKeys(hosts.size());
        ClusterConfig cluster = checkInput(() -> new ClusterConfig(
                Deployment.FORMAT_VERSION,
                newest.generation() + 1,
                sourceGeneration,
                rulesVersion,
                electionTimeoutMs,
                describeOperators(hosts, keys, ports)));
        var authority = new CertificateAuthority(
                PemCertificate.load(deployment.getAuthorityCertificateFile(), deployment.getAuthorityKeyFile()));
        writeCluster(deployment, authority, cluster, keys);
        return cluster;
    }

    /** Adds an archive on {@code host}, with a certificate and unused ports, and returns its id. */
    public static int addArchive(Deployment deployment, String host) {
        List<Integer> archiveIds = deployment.listArchiveIds();
        int archiveId = archiveIds.isEmpty() ? 0 : archiveIds.getLast() + 1;
        int port = findUnusedPort(deployment);
        ArchiveConfig archive = checkInput(() -> new ArchiveConfig(Deployment.FORMAT_VERSION, host, port, port + 1));
        writeCertificate(
                deployment,
                CertificateAuthority.load(deployment),
                Deployment.getArchiveName(archiveId),
                new PeerIdentity(Role.ARCHIVE, 0, archiveId),
                List.of());
        deployment.saveArchive(archiveId, archive);
        return archiveId;
    }

    /** Returns the port after those of the newest cluster and of every archive. */
    private static int findUnusedPort(Deployment deployment) {
        ClusterConfig newest =
                deployment.loadCluster(deployment.listGenerations().getLast());
        return 1
                + deployment.listArchiveIds().stream()
                        .mapToInt(id -> deployment.loadArchive(id).statusPort())
                        .reduce(newest.operators().getLast().statusPort(), Math::max);
    }

    private static void writeSharedKeys(Deployment deployment, CertificateAuthority authority, SigningKey adminKey) {
        byte[] masterSecret = generateSecret();
        byte[] walletSecret = generateSecret();
        SecretFiles.writeSecret(deployment.getSigningKeyFile(ADMINISTRATOR_NAME), adminKey.getSeed());
        SecretFiles.writeSecret(deployment.getMasterSecretFile(ADMINISTRATOR_NAME), masterSecret);
        for (String name : List.of(ADMINISTRATOR_NAME, REGISTRY_NAME)) {
            SecretFiles.writeSecret(DeploymentIdentities.getWalletSecretFile(deployment, name), walletSecret);
        }
        writeCertificate(
                deployment, authority, ADMINISTRATOR_NAME, new PeerIdentity(Role.ADMINISTRATOR, 0, 0), List.of());
        writeCertificate(
                deployment,
                authority,
                REGISTRY_NAME,
                new PeerIdentity(Role.REGISTRY, 0, 0),
                List.of(deployment.exchange().registry().host()));
        for (int index = 0; index < deployment.exchange().gateways().size(); index++) {
            String name = Deployment.getGatewayName(index);
            SecretFiles.writeSecret(deployment.getMasterSecretFile(name), masterSecret);
            writeCertificate(
                    deployment,
                    authority,
                    name,
                    new PeerIdentity(Role.GATEWAY, 0, index),
                    List.of(deployment.exchange().getGateway(index).host()));
        }
    }

    private static void writeCluster(
            Deployment deployment, CertificateAuthority authority, ClusterConfig cluster, List<SigningKey> keys) {
        LogSettings logSettings = deployment.loadSettings("log", LogSettings.class, LogSettings.DEFAULT);
        for (int id = 0; id < keys.size(); id++) {
            String name = Deployment.getOperatorName(cluster.generation(), id);
            SecretFiles.writeSecret(
                    deployment.getSigningKeyFile(name), keys.get(id).getSeed());
            writeCertificate(
                    deployment, authority, name, new PeerIdentity(Role.OPERATOR, cluster.generation(), id), List.of());
            // The directory of an operator on another host is copied there, so it stays small.
            boolean isLocal = cluster.operators().get(id).host().equals(DeploymentPlan.LOOPBACK);
            SegmentedLog.format(
                    new DirectVolume(deployment.getDataDirectory(name)),
                    isLocal ? logSettings : logSettings.removePreallocation());
        }
        deployment.saveCluster(cluster);
    }

    private static void writeCertificate(
            Deployment deployment,
            CertificateAuthority authority,
            String name,
            PeerIdentity identity,
            List<String> hosts) {
        authority
                .issueCertificate(identity, hosts)
                .save(deployment.getCertificateFile(name), deployment.getTlsKeyFile(name));
    }

    private static List<OperatorConfig> describeOperators(
            List<String> hosts, List<SigningKey> keys, PrimitiveIterator.OfInt ports) {
        return IntStream.range(0, hosts.size())
                .mapToObj(id -> new OperatorConfig(
                        hosts.get(id),
                        ports.nextInt(),
                        ports.nextInt(),
                        ports.nextInt(),
                        ports.nextInt(),
                        ports.nextInt(),
                        keys.get(id).getVerifyingKey().toString()))
                .toList();
    }

    private static <T> T checkInput(Supplier<T> configFactory) {
        try {
            return configFactory.get();
        } catch (IllegalArgumentException exception) {
            throw new UserInputException(String.valueOf(exception.getMessage()), exception);
        }
    }

    private static PrimitiveIterator.OfInt countFrom(int firstPort) {
        return IntStream.iterate(firstPort, port -> port + 1).iterator();
    }

    private static List<SigningKey> generateKeys(int count) {
        return Stream.generate(() -> SigningKey.generateKey(RANDOM))
                .limit(count)
                .toList();
    }

    private static byte[] generateSecret() {
        byte[] secret = new byte[SECRET_BYTES];
        RANDOM.nextBytes(secret);
        return secret;
    }
}
