package com.lucerna.exchange.registry;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeConfig;
import com.lucerna.exchange.config.RegistryReplicas;
import com.lucerna.exchange.config.SecretFiles;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.settlement.JournalReceipt;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import com.lucerna.exchange.transport.PeerIdentity;
import com.lucerna.exchange.transport.certificate.CertificateAuthority;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.agrona.IoUtil;

/** Three replicas in this process, with real links and disks. Their loopback addresses derive from the process id. */
final class ReplicaCluster implements AutoCloseable {
    private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(90);

    private record Replica(StoredRegistry stored, RegistryServer server, ScheduledExecutorService timer) {}

    final CertificateAuthority authority = CertificateAuthority.generate();
    final Deployment deployment;
    final HttpRegistry client;

    /** The failures after which a process would exit. */
    final Map<Integer, RuntimeException> fatalErrors = new ConcurrentHashMap<>();

    private final Map<Integer, Replica> replicas = new HashMap<>();

    ReplicaCluster(Path directory) {
        long pid = ProcessHandle.current().pid();
        List<RegistryReplicas.Replica> configs = IntStream.range(0, 3)
                .mapToObj(id -> new RegistryReplicas.Replica(
                        "127.%d.%d.%d".formatted(128 + pid / 256 % 127, pid % 256, id + 1), 7400, 7401, 7402))
                .toList();
        String host = configs.getFirst().host();
        deployment = new Deployment(
                directory,
                new ExchangeConfig(
                        1,
                        RegistryFixture.EXCHANGE_ID,
                        RegistryFixture.ADMINISTRATOR_KEY.getVerifyingKey().toString(),
                        1000,
                        new ExchangeConfig.RegistryConfig(host, 7400, 7401, true),
                        List.of(new ExchangeConfig.GatewayConfig(host, 1, 2, 3, 1))));
        authority.root().save(deployment.getAuthorityCertificateFile(), deployment.getAuthorityKeyFile());
        SecretFiles.writeSecret(
                deployment.getSigningKeyFile(Deployment.ADMINISTRATOR_NAME),
                RegistryFixture.ADMINISTRATOR_KEY.getSeed());
        deployment.updateManifest(draft -> {
            draft.registryReplicas.clear();
            draft.registryReplicas.addAll(configs);
        });
        for (int id = 0; id < configs.size(); id++) {
            issueCertificate(
                    RegistryReplicas.getNodeName(id),
                    new PeerIdentity(PeerIdentity.Role.REGISTRY, 0, id),
                    List.of(configs.get(id).host()));
        }
        client = HttpRegistry.createClient(deployment, Deployment.REGISTRY_NAME);
    }

    void issueCertificate(String nodeName, PeerIdentity identity, List<String> hosts) {
        authority
                .issueCertificate(identity, hosts)
                .save(deployment.getCertificateFile(nodeName), deployment.getTlsKeyFile(nodeName));
    }

    /** Starts three operators without receipts, which confirm the journal to whichever replica leads, as a default read requires. */
    Operators startOperators() {
        return new Operators();
    }

    final class Operators implements AutoCloseable {
        private final ScheduledExecutorService timer = Executors.newScheduledThreadPool(3);
        private final List<HttpRegistry> clients = new ArrayList<>();
        private final Set<Integer> confirmingIds = ConcurrentHashMap.newKeySet();

        private Operators() {
            IntStream.range(0, 3).forEach(this::startOperator);
        }

        private void startOperator(int id) {
            String name = Deployment.getOperatorName(1, id);
            if (!Files.exists(deployment.getCertificateFile(name))) {
                issueCertificate(name, new PeerIdentity(PeerIdentity.Role.OPERATOR, 1, id), List.of());
            }
            HttpRegistry operator = HttpRegistry.createClient(deployment, name);
            clients.add(operator);
            var receipt = new AtomicReference<>(JournalReceipt.NONE);
            var _ = timer.scheduleWithFixedDelay(
                    () -> {
                        try {
                            receipt.set(operator.renewReceipt(requireNonNull(receipt.get())));
                            var _ = operator.getDepositsWithRequests(0, 1);
                            confirmingIds.add(id);
                        } catch (RegistryUnavailableException _) {
                            // The next call tries again.
                        }
                    },
                    0,
                    50,
                    TimeUnit.MILLISECONDS);
        }

        void waitForConfirmation() {
            waitUntil("every operator has a receipt", () -> confirmingIds.size() == clients.size());
        }

        @Override
        public void close() {
            timer.shutdownNow();
            timer.close();
            clients.forEach(HttpRegistry::close);
        }
    }

    /** Starts the replicas, and waits until they are ready. */
    void startReplicas(int... ids) {
        IntStream.of(ids).forEach(this::launchReplica);
        waitUntil(
                "the replicas are ready",
                () -> IntStream.of(ids).allMatch(id -> getStored(id).isReady()));
    }

    void launchReplica(int id) {
        launchReplica(id, StoredRegistry::catchUp);
    }

    /** Calls {@code catchUp} periodically. */
    void launchReplica(int id, Consumer<StoredRegistry> catchUp) {
        fatalErrors.remove(id);
        StoredRegistry stored = StoredRegistry.openReplica(deployment, id, RegistryFixture.GENESIS);
        RegistryReplicas.Replica config =
                RegistryReplicas.listReplicas(deployment).get(id);
        var server = new RegistryServer(
                stored,
                new InetSocketAddress(config.host(), config.port()),
                RegistryServer.createTlsContext(deployment, RegistryReplicas.getNodeName(id)));
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
        var _ = timer.scheduleWithFixedDelay(
                () -> {
                    try {
                        catchUp.accept(stored);
                    } catch (RegistryUnavailableException _) {
                        // The next call tries again.
                    } catch (RuntimeException e) {
                        fatalErrors.put(id, e);
                        throw e;
                    }
                },
                0,
                50,
                TimeUnit.MILLISECONDS);
        replicas.put(id, new Replica(stored, server, timer));
    }

    void stopReplicas(int... ids) {
        for (int id : ids) {
            Replica replica = replicas.remove(id);
            replica.timer().shutdown();
            replica.stored().getReplication().getJournal().close();
            CloseHelper.closeAll(replica.timer(), replica.stored(), replica.server());
        }
    }

    long reloadManifestVersion(int id) {
        return getStored(id).reloadManifestVersion(replicas.get(id).server());
    }

    StoredRegistry getStored(int id) {
        return replicas.get(id).stored();
    }

    /** Returns the leader's registry, whose calls need no operators. */
    SqliteRegistry waitForLeader(int id) {
        waitUntil("replicaId=" + id + " leads", () -> {
            try {
                getStored(id).confirmLeadership();
                return true;
            } catch (RegistryUnavailableException _) {
                return false;
            }
        });
        return getStored(id).getRegistry();
    }

    Path getDataDirectory(int id) {
        return deployment.getDataDirectory(RegistryReplicas.getNodeName(id));
    }

    Path getJournalFile(int id) {
        return getDataDirectory(id).resolve(SqliteRegistry.DATABASE_FILE_NAME);
    }

    void wipeDisk(int id) {
        IoUtil.delete(getDataDirectory(id).toFile(), false);
    }

    /** Reads a stopped replica's disk, and returns the action that puts it back. */
    Runnable saveDisk(int id) throws IOException {
        Map<Path, byte[]> contents = new HashMap<>();
        try (Stream<Path> files = Files.walk(getDataDirectory(id))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                contents.put(file, Files.readAllBytes(file));
            }
        }
        return () -> {
            wipeDisk(id);
            try {
                for (Map.Entry<Path, byte[]> file : contents.entrySet()) {
                    Files.createDirectories(file.getKey().getParent());
                    Files.write(file.getKey(), file.getValue());
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
    }

    void waitUntil(String description, BooleanSupplier condition) {
        for (long startNs = System.nanoTime(); !condition.getAsBoolean(); LockSupport.parkNanos(10_000_000)) {
            assertThat(System.nanoTime() - startNs)
                    .as("wait until %s; fatalErrors=%s", description, fatalErrors)
                    .isLessThan(TIMEOUT_NS);
        }
    }

    @Override
    public void close() {
        client.close();
        List.copyOf(replicas.keySet()).forEach(this::stopReplicas);
    }
}
