package com.lucerna.exchange.archive.replay;

import com.lucerna.exchange.archive.ArchiveDirectory;
import com.lucerna.exchange.archive.log.ArchivedLog;
import com.lucerna.exchange.archive.log.LogCursor;
import com.lucerna.exchange.archive.log.LogRange;
import com.lucerna.exchange.archive.snapshot.ArchivedSnapshot;
import com.lucerna.exchange.archive.snapshot.SnapshotCatalog;
import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.protocol.sbe.ArchiveMode;
import com.lucerna.exchange.replay.LogTail;
import com.lucerna.exchange.replay.ReplaySource;
import com.lucerna.exchange.replication.snapshot.RestoredEpoch;
import com.lucerna.exchange.replication.state.ArchiveWatermark;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An archive as the source of {@code lucerna replay} and {@code lucerna restore}. The archive may be running. */
public final class ArchiveSource implements ReplaySource {
    private static final Pattern ARCHIVE_NAME = Pattern.compile("archive-([0-9]{1,9})");

    private final Deployment deployment;
    private final ArchivedLog log;
    private final SnapshotCatalog catalog;
    private final LogCursor cursor;
    private final List<StartState> states;
    private final StartState start;

    /** Opens an archive by its name or its directory. */
    public static final class ArchiveProvider implements Provider {
        @Override
        public Optional<ReplaySource> openSource(Deployment deployment, String name, @Nullable Long startEpoch) {
            return findDirectory(deployment, name)
                    .map(directory -> new ArchiveSource(deployment, directory, startEpoch));
        }

        @Override
        public Optional<LogTail> openLogTail(Deployment deployment, String name) {
            return findDirectory(deployment, name).flatMap(directory -> {
                directory.checkExchange(deployment.exchange().exchangeId());
                var log = new ArchivedLog(directory.getLogDirectory());
                var cursor = new LogCursor(log);
                return log.listRanges().reversed().stream()
                        .findFirst()
                        .map(range -> new LogTail(
                                range.firstPosition(),
                                range.lastPosition(),
                                createWatermark(log),
                                cursor::readEntry,
                                cursor::close));
            });
        }

        private static Optional<ArchiveDirectory> findDirectory(Deployment deployment, String name) {
            Matcher matcher = ARCHIVE_NAME.matcher(name);
            ArchiveDirectory directory = matcher.matches()
                    ? ArchiveDirectory.locateArchive(deployment, Integer.parseInt(matcher.group(1)))
                    : new ArchiveDirectory(Path.of(name));
            return matcher.matches() || directory.isInitialized() ? Optional.of(directory) : Optional.empty();
        }
    }

    private ArchiveSource(Deployment deployment, ArchiveDirectory directory, @Nullable Long startEpoch) {
        this.deployment = deployment;
        directory.checkExchange(deployment.exchange().exchangeId());
        log = new ArchivedLog(directory.getLogDirectory());
        catalog = new SnapshotCatalog(directory.getSnapshotDirectory());
        cursor = new LogCursor(log);
        states = StartState.listStates(deployment, log, catalog).stream()
                .filter(state -> log.listRanges().stream().anyMatch(range -> range.isContinuationOf(state.position())))
                .toList();
        Stream<StartState> candidates = Objects.equals(startEpoch, Provider.NEWEST_EPOCH)
                ? states.reversed().stream().filter(ArchiveSource::isLoadable)
                : states.stream().filter(state -> startEpoch == null || state.epoch() == startEpoch);
        start = candidates
                .findFirst()
                .orElseThrow(() -> new UserInputException(
                        directory.root() + " has no such start; this release can replay it from epochs="
                                + states.stream().map(StartState::epoch).toList()));
    }

    private static boolean isLoadable(StartState state) {
        Optional<RestoredEpoch> loaded = state.loader().get();
        loaded.ifPresent(restored -> restored.engine().close());
        return loaded.isPresent();
    }

    @Override
    public String getExchangeId() {
        return deployment.exchange().exchangeId();
    }

    @Override
    public RestoredEpoch loadStartState() {
        return start.loader().get().orElseThrow(() -> new UserInputException(String.join("; ", catalog.listDefects())));
    }

    @Override
    public Optional<Checkpoint> findStartCheckpoint() {
        return findCertifiedCheckpoint(start.epoch());
    }

    @Override
    public NavigableMap<Long, Long> listStartEpochs() {
        NavigableMap<Long, Long> epochs = new TreeMap<>();
        states.forEach(state -> epochs.put(state.position(), state.epoch()));
        return epochs;
    }

    @Override
    public Entries openEntries() {
        var position = new AtomicLong(start.position());
        long lastPosition = findNextHole().map(hole -> hole.firstPosition() - 1).orElse(log.getLastPosition());
        return () -> position.get() < lastPosition ? cursor.readEntry(position.incrementAndGet()) : null;
    }

    @Override
    public Optional<CheckpointCertificate> findCertificate(long epoch) {
        return catalog.listSnapshots().stream()
                .map(ArchivedSnapshot::certificate)
                .filter(certificate -> certificate.checkpoint().epoch() == epoch)
                .findFirst();
    }

    @Override
    public Optional<String> findDamage() {
        return findNextHole()
                .map(hole -> "the archive has a hole from position=" + hole.firstPosition() + " to position="
                        + hole.lastPosition() + "; --from-epoch replays the entries after it");
    }

    private Optional<LogRange> findNextHole() {
        return log.listHoles().stream()
                .filter(hole -> hole.firstPosition() > start.position())
                .findFirst();
    }

    @Override
    public ArchiveWatermark loadArchiveWatermark() {
        return createWatermark(log);
    }

    private static ArchiveWatermark createWatermark(ArchivedLog log) {
        long startPosition = log.listRanges().stream()
                .mapToLong(LogRange::firstPosition)
                .findFirst()
                .orElse(1);
        return new ArchiveWatermark(ArchiveMode.EXPECTED, startPosition, log.getLastPosition(), log.getLastTimeMs());
    }

    @Override
    public void close() {
        cursor.close();
    }
}
