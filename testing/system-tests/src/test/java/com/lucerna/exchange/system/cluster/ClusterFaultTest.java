package com.lucerna.exchange.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.config.ClusterConfig.OperatorConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.faults.ProcessFaults;
import com.lucerna.exchange.launcher.JavaLauncher;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.transport.EpollNetwork;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.LinkListener;
import com.lucerna.exchange.transport.TlsCredentials;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Faults on real processes while two traders place orders, one through each gateway. After each test every acknowledged
 * order must be open exactly once, in the order sent, and no other order may exist. Epochs are short, so that restarts
 * use snapshots and pruned logs.
 */
class ClusterFaultTest {
    private static final long EPOCH_LENGTH_MS = 3000;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static TestExchange exchange;
    private static LocalCluster cluster;
    private static ProcessFaults faults;

    private List<RecordingTrader> traders = List.of();
    private Node leader;
    private List<Node> followers;

    @BeforeAll
    static void startExchange() {
        exchange = new TestExchange(directory.resolve("exchange"), EPOCH_LENGTH_MS);
        cluster = exchange.getCluster();
        faults = new ProcessFaults(cluster);
        exchange.start();
    }

    @AfterAll
    static void stopExchange() {
        exchange.close();
    }

    @BeforeEach
    void startTraders() {
        exchange.waitUntilRecovered();
        traders = List.of(
                new RecordingTrader(exchange.connectNewTrader()), new RecordingTrader(exchange.connectNewTrader()));
        waitForAcceptance();
        leader = cluster.waitForLeader();
        followers = exchange.listFollowers(leader);
    }

    @AfterEach
    void checkPromises() {
        try {
            waitForAcceptance();
            traders.forEach(RecordingTrader::checkPromises);
        } finally {
            traders.forEach(RecordingTrader::close);
        }
    }

    @Test
    void survivesAKilledLeaderThatRestartsWithTheProductionOptions() {
        cluster.killNode(leader);
        cluster.setLauncher(leader, JavaLauncher.forThisBuild().withOptions(TestExchange.PRODUCTION_OPTIONS));
        cluster.startNode(leader);
        cluster.setLauncher(leader, JavaLauncher.forThisBuild());
    }

    @Test
    void survivesAPausedLeaderThatResumes() {
        faults.pauseNode(leader);
        try {
            waitForAcceptance();
        } finally {
            faults.resumeNode(leader);
        }
    }

    @Test
    void survivesTheLossOfEveryServerAtOnce() {
        cluster.close();
        traders.forEach(RecordingTrader::waitForRefusal);
        exchange.waitUntilRecovered();
    }

    @Test
    void refusesOrdersWithoutAMajorityAndResumesWhenOneOperatorReturns() {
        followers.forEach(cluster::killNode);
        traders.forEach(RecordingTrader::waitForRefusal);
        cluster.startNode(followers.getFirst());
    }

    @Test
    void wipedOperatorCatchesUpAndThenCarriesTheMajority() {
        faults.wipeDisk(followers.getFirst());
        exchange.waitUntilRecovered();
        cluster.killNode(leader);
    }

    @Test
    void wipedOperatorDoesNotCompleteAMajorityWithAStaleOne() {
        cluster.killNode(followers.getFirst());
        waitForAcceptance();
        cluster.killNode(leader);
        faults.wipeDisk(followers.getLast());
        followers.forEach(cluster::startNode);
        Waits.waitUntil(
                "both answer",
                TestExchange.TIMEOUT,
                () -> cluster.getStatusClient().readStatuses(followers).size() == 2);
        assertThat(Waits.pollUntil(
                        Duration.ofSeconds(3), () -> cluster.findLeader().isPresent()))
                .as("P12")
                .isFalse();
        traders.forEach(RecordingTrader::waitForRefusal);
        cluster.startNode(leader);
    }

    @Test
    void operatorWithAnOldCopyOfItsDiskCatchesUp() {
        Path copy = directory.resolve("copy");
        faults.copyDisk(leader, copy);
        waitForAcceptance();
        faults.restoreDisk(leader, copy);
        exchange.waitUntilRecovered();
        cluster.killNode(followers.getFirst());
    }

    @Test
    void rollingRestartOfOperatorsRefusesNothing() {
        for (Node operator : List.of(followers.getFirst(), leader, followers.getLast())) {
            cluster.stopNodes(List.of(operator));
            exchange.waitUntilRecovered();
        }
        traders.forEach(RecordingTrader::checkUninterruptedService);
        traders.forEach(RecordingTrader::close);
        traders = List.of();
    }

    @Test
    void clientsMoveAwayFromAKilledGateway() {
        cluster.killNode(Node.ofGateway(0));
    }

    @Test
    void secondProcessForOneOperatorExitsWithoutTouchingTheLog() throws InterruptedException {
        Path logFile = directory.resolve("duplicate.log");
        Process process = JavaLauncher.forThisBuild()
                .startProcess(leader.listArguments(exchange.getDeployment()), logFile, false);
        assertThat(process.waitFor(TestExchange.TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                .isTrue();
        assertThat(process.exitValue()).isNotZero();
        assertThat(logFile).content().contains("another process is using");
    }

    @Test
    void operatorPortsCloseLinksWithTheWrongRoleOrNoCertificate() {
        Deployment deployment = exchange.getDeployment();
        OperatorConfig operator = deployment.loadCluster(leader.generation()).getOperator(leader.id());
        TlsCredentials anonymous = TlsCredentials.loadAuthority(deployment.getAuthorityCertificateFile());
        TlsCredentials registry = TlsCredentials.load(deployment, Deployment.REGISTRY_NAME);
        for (int port :
                List.of(operator.peerPort(), operator.orderPort(), operator.feedPort(), operator.snapshotPort())) {
            checkRejected(anonymous, LinkKind.CLIENT, operator.host(), port);
            checkRejected(registry, LinkKind.INTERNAL, operator.host(), port);
        }
        checkRejected(
                TlsCredentials.load(deployment, Deployment.getGatewayName(0)),
                LinkKind.INTERNAL,
                operator.host(),
                operator.peerPort());
    }

    private void waitForAcceptance() {
        traders.forEach(RecordingTrader::waitForAcceptance);
    }

    static void checkRejected(TlsCredentials credentials, LinkKind kind, String host, int port) {
        var listener = new LinkListener() {
            boolean isClosed;
            int frameCount;

            @Override
            public void onOpen(Link link) {}

            @Override
            public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
                frameCount++;
            }

            @Override
            public void onClose(Link link, String reason) {
                isClosed = true;
            }
        };
        try (var network = new EpollNetwork(credentials)) {
            network.connect(new InetSocketAddress(host, port), kind, listener);
            Waits.waitUntil("port=" + port + " closes the link", TestExchange.TIMEOUT, () -> {
                network.poll();
                return listener.isClosed;
            });
        }
        assertThat(listener.frameCount).as("frames from port=%d", port).isZero();
    }
}
