package com.lucerna.exchange.replay;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.GatewayRevocations;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.replication.snapshot.RestoredEpoch;
import com.lucerna.exchange.replication.state.ClusterChunk;
import com.lucerna.exchange.replication.state.StateMachine;
import com.lucerna.exchange.settlement.KeyChanges;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The source ends at position 4. The scripted archive ends at position 8, and has states at positions 0, 3 and 6. */
class LostKeyChangesTest {
    private static final long LAST_POSITION = 8;

    @TempDir
    Path directory;

    private final List<Long> replayedPositions = new CopyOnWriteArrayList<>();
    private final StringWriter output = new StringWriter();
    private long damagedEpoch = -1;
    private long missingPosition = -1;
    private long loopingPosition = -1;

    @Test
    void replaysTheEntriesBetweenTheSourceAndTheNewestSnapshot() throws IOException {
        searchArchive();

        assertThat(replayedPositions).containsExactly(4L, 5L, 6L, 7L, 8L);
        assertThat(output.toString()).isEmpty();
    }

    @Test
    void startsBeforeADamagedSnapshot() throws IOException {
        damagedEpoch = 3;

        searchArchive();

        assertThat(replayedPositions).containsExactly(1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L);
    }

    @Test
    void reportsAHoleAndContinuesAfterIt() throws IOException {
        missingPosition = 6;

        searchArchive();

        assertThat(replayedPositions).containsExactly(4L, 5L, 7L, 8L);
        assertThat(output.toString()).contains("from position=6 to position=6");
    }

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void reportsAnEntryOnWhichTheEngineLoopsAndContinuesAfterIt() throws IOException {
        loopingPosition = 5;

        searchArchive();

        assertThat(replayedPositions).containsExactly(4L, 5L, 7L, 8L);
        assertThat(output.toString()).contains("stalled at position=5");
    }

    @Test
    void reportsAnUnreadableFileOfAGatewayAndContinues() throws IOException {
        Deployment deployment = new RecordedExchange(directory).deployment;
        Files.createDirectories(new GatewayRevocations(deployment.getDataDirectory("gateway-0")).getFile());

        try (Engine engine = createState(deployment, 0).engine()) {
            KeyChanges changes = new LostKeyChanges(KeyChanges.NONE, 0, new PrintWriter(output))
                    .collectChanges(deployment, 1, LostKeyChanges.listRecordedKeyIds(deployment, engine));
            assertThat(changes).isEqualTo(KeyChanges.NONE);
        }
        assertThat(output.toString()).contains("cannot search", "revoked-keys");
    }

    @Test
    void listsOnlyTheRevokedKeysThatTheRestoredStateAccepts() {
        var restored = (Engine) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Engine.class},
                (_, _, arguments) -> (int) arguments[0] < 999);
        var registered =
                new KeyChanges(1_000, IntStream.rangeClosed(2, 1_000).boxed().toList(), 7);

        assertThat(LostKeyChanges.omitRevokedKeys(registered, restored))
                .isEqualTo(new KeyChanges(1_000, List.of(999, 1_000), 7));
    }

    private void searchArchive() throws IOException {
        Deployment deployment = new RecordedExchange(directory).deployment;
        new LostKeyChanges(new KeyChanges(0, List.of()), 4, new PrintWriter(output))
                .searchArchive("archive-0", epoch -> Optional.of(openArchive(deployment, epoch == null ? 0 : epoch)));
    }

    private ReplaySource openArchive(Deployment deployment, long startEpoch) {
        var isStateLoaded = new AtomicBoolean();
        return (ReplaySource) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ReplaySource.class},
                (_, method, _) -> switch (method.getName()) {
                    case "listStartEpochs" -> new TreeMap<>(Map.of(0L, 0L, 3L, 3L, 6L, 6L));
                    case "loadStartState" -> {
                        if (startEpoch == damagedEpoch) {
                            throw new UserInputException("the snapshot of epoch=" + startEpoch + " is damaged");
                        }
                        isStateLoaded.set(true);
                        RestoredEpoch start = createState(deployment, startEpoch);
                        yield new RestoredEpoch(start.address(), start.cluster(), addLoop(start.engine()));
                    }
                    case "openEntries" -> openEntries(startEpoch, isStateLoaded.get());
                    case "close" -> null;
                    default -> throw new AssertionError("unexpected method=" + method);
                });
    }

    /** The state machine reads the rules version for each entry. The blocked thread is a daemon. */
    private Engine addLoop(Engine engine) {
        return (Engine) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Engine.class}, (_, method, arguments) -> {
                    if (method.getName().equals("getRulesVersion") && replayedPositions.getLast() == loopingPosition) {
                        new CountDownLatch(1).await();
                    }
                    return method.invoke(engine, arguments);
                });
    }

    private static RestoredEpoch createState(Deployment deployment, long epoch) {
        RestoredEpoch genesis = ReplaySource.createGenesis(deployment, deployment.loadCluster(1));
        var machine = new StateMachine(genesis.cluster().copyState(), genesis.engine());
        for (long position = 1; position <= epoch; position++) {
            machine.applyEntry(RecordedExchange.createEntry(position), new OutputBuffer(0));
        }
        return new RestoredEpoch(
                genesis.address(),
                new ClusterChunk(machine.getState(), genesis.cluster().getOutputHash()),
                machine.getEngine());
    }

    private ReplaySource.Entries openEntries(long startPosition, boolean isReplay) {
        var position = new AtomicLong(startPosition);
        return () -> {
            if (position.incrementAndGet() > LAST_POSITION || position.get() == missingPosition) {
                return null;
            }
            if (isReplay) {
                replayedPositions.add(position.get());
            }
            return RecordedExchange.createEntry(position.get());
        };
    }
}
