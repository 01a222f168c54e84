package com.lucerna.exchange.replay;

import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.replication.snapshot.RestoredEpoch;
import com.lucerna.exchange.replication.state.ArchiveWatermark;
import com.lucerna.exchange.replication.state.LogEntry;
import java.util.Optional;
import java.util.ServiceLoader;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * A backup, continued by an archive's later log. It needs none of the archive's snapshots. Where both have a position the
 * archive's entry counts, because a majority verified it, and a backup can end with entries that were never committed.
 */
final class ContinuedHistory implements ReplaySource {
    static final String OPTION_DESCRIPTION =
            "An archive whose later log continues SOURCE, by its name or its directory.";

    private final ReplaySource backup;
    private final LogTail archive;

    /** The last position that comes from the backup. */
    private final long joinPosition;

    /** Takes ownership of both sources, unless it throws because {@code archive} does not continue {@code backup}. */
    ContinuedHistory(ReplaySource backup, LogTail archive) {
        this.backup = backup;
        this.archive = archive;
        long startPosition =
                backup.findStartCheckpoint().map(Checkpoint::inputPosition).orElse(0L);
        joinPosition = Math.max(startPosition, archive.firstPosition() - 1);
        long endPosition = startPosition;
        Entries entries = backup.openEntries();
        for (LogEntry entry; (entry = entries.readNextEntry()) != null; ) {
            endPosition += entry.getPosition() == endPosition + 1 ? 1 : 0;
        }
        if (endPosition < joinPosition || endPosition > archive.lastPosition()) {
            throw new UserInputException("the archive does not continue the source, which ends at position="
                    + endPosition + ": after its last hole it has firstPosition=" + archive.firstPosition()
                    + " lastPosition=" + archive.lastPosition());
        }
    }

    /** Opens the source {@code name}, and continues it with the archive {@code archiveName} unless that is null. */
    static ReplaySource openSource(
            Deployment deployment, String name, @Nullable Long startEpoch, @Nullable String archiveName) {
        ReplaySource source = ReplaySource.openProvidedSource(deployment, name, startEpoch)
                .orElseGet(() ->
                        new RecordedHistory(deployment, DataLocation.resolveSource(deployment, name), startEpoch));
        if (archiveName == null) {
            return source;
        }
        LogTail archive = null;
        try {
            archive = ServiceLoader.load(Provider.class).stream()
                    .flatMap(provider -> provider.get().openLogTail(deployment, archiveName).stream())
                    .findFirst()
                    .orElseThrow(() ->
                            new UserInputException("--archive=" + archiveName + " names no archive that has entries"));
            return new ContinuedHistory(source, archive);
        } catch (RuntimeException e) {
            CloseHelper.quietCloseAll(source, archive);
            throw e;
        }
    }

    @Override
    public Entries openEntries() {
        Entries earlierEntries = backup.openEntries();
        Entries laterEntries = archive.openEntries(joinPosition);
        return new Entries() {
            private boolean hasJoined;

            @Override
            public @Nullable LogEntry readNextEntry() {
                while (!hasJoined) {
                    LogEntry entry = earlierEntries.readNextEntry();
                    hasJoined = entry == null;
                    if (entry != null && entry.getPosition() <= joinPosition) {
                        return entry;
                    }
                }
                return laterEntries.readNextEntry();
            }
        };
    }

    @Override
    public String getExchangeId() {
        return backup.getExchangeId();
    }

    @Override
    public RestoredEpoch loadStartState() {
        return backup.loadStartState();
    }

    @Override
    public Optional<Checkpoint> findStartCheckpoint() {
        return backup.findStartCheckpoint();
    }

    @Override
    public Optional<CheckpointCertificate> findCertificate(long epoch) {
        return backup.findCertificate(epoch);
    }

    @Override
    public Optional<String> findDamage() {
        return Optional.empty();
    }

    @Override
    public ArchiveWatermark loadArchiveWatermark() {
        return archive.watermark();
    }

    @Override
    public void close() {
        CloseHelper.closeAll(backup, archive);
    }
}
