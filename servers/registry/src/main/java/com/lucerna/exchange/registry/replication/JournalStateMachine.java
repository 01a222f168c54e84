package com.lucerna.exchange.registry.replication;

import com.lucerna.exchange.checkpoint.CanonicalReader;
import com.lucerna.exchange.checkpoint.CanonicalWriter;
import com.lucerna.exchange.config.RegistryReplicas;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.registry.journal.FileJournal;
import com.lucerna.exchange.registry.journal.JournalEntry;
import com.lucerna.exchange.registry.journal.JournalHead;
import com.lucerna.exchange.settlement.JsonHttpClient;
import com.lucerna.exchange.settlement.RegistryException;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies committed records to one replica's journal, which is also its Raft snapshot. A record is a head and the entries that lead
 * to it. Journals hold only committed entries, and the hash chain admits only those of one history, so a replica may copy from any
 * other. One thread at a time uses it.
 */
final class JournalStateMachine implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(JournalStateMachine.class);

    private enum CopyResult {
        COMPLETE,
        UNAVAILABLE,
        DIVERGED
    }

    /** Longer than an election or the copy of a journal's first page, so that no ordinary start raises the alarm. */
    private static final long PEER_LAG_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

    /** A peer whose journal has had {@code entryCount} entries, fewer than this replica's, since {@code startNs}. */
    private record PeerLag(int replicaId, long entryCount, long startNs) {}

    private final FileJournal journal;
    private final Map<Integer, JsonHttpClient> peersById;

    /** The head in the last applied record, or null if no replica is known to have that. */
    private @Nullable JournalHead committedHead;

    /** Whether a record since the last verification is in the log alone. */
    private boolean hasFailedAppend;

    private volatile boolean hasAbandonedEntries;

    /** The reason for which the last {@link #copyCommittedEntries} returned false, or null if it had another. */
    private volatile @Nullable PeerLag peerLag;

    JournalStateMachine(FileJournal journal, Map<Integer, JsonHttpClient> peersById) {
        this.journal = journal;
        this.peersById = peersById;
    }

    /**
     * An attachment is an array of its own, so that it is not copied. Only an entry that is appended alone has one. A further int32 marks
     * a record that replaces the journal.
     */
    static List<byte[]> encodeRecord(JournalHead head, List<JournalEntry> entries, boolean isReplacement) {
        var writer = new CanonicalWriter();
        head.writeTo(writer);
        writer.writeList(entries, JournalEntry::writeTo);
        if (isReplacement) {
            writer.writeInt(1);
        }
        return Stream.concat(
                        Stream.of(writer.toBytes()),
                        entries.stream().map(JournalEntry::attachment).filter(attachment -> attachment.length > 0))
                .toList();
    }

    /** Appends the entries that continue the journal, and leaves a gap to {@link #verifyOrRepair}. Returns false if the disk fails. */
    boolean applyRecord(List<byte[]> record) {
        var reader = new CanonicalReader(record.getFirst());
        committedHead = JournalHead.readFrom(reader);
        try {
            JournalHead head = journal.getHead();
            List<JournalEntry> entries = reader.readList(JournalEntry::readFrom);
            if (reader.hasRemaining() && entries.getFirst().isBeyond(head)) {
                journal.replaceEntries(entries);
                return true;
            }
            journal.appendEntries(entries.stream()
                    .dropWhile(entry -> !entry.previousHead().equals(head))
                    .map(entry -> record.size() > 1 ? entry.withAttachment(record.getLast()) : entry)
                    .toList());
            return true;
        } catch (RegistryUnavailableException e) {
            hasFailedAppend = true;
            LOGGER.error("cannot apply a record: {}", e.getMessage());
            return false;
        }
    }

    /** Returns whether the journal holds the last applied record. If not, it tries a repair, and the caller replays the log. */
    boolean verifyOrRepair(int leaderId) {
        if (hasFailedAppend) {
            hasFailedAppend = false;
            return false;
        }
        try {
            JournalHead head = journal.getHead();
            if (committedHead == null || journal.containsHead(committedHead)) {
                return true;
            }
            if (head.entryCount() >= committedHead.entryCount()) {
                throw discardJournal();
            }
            boolean hasLeaderHelped = peersById.containsKey(leaderId)
                    && copyJournal(leaderId)
                    && !journal.getHead().equals(head);
            if (!hasLeaderHelped
                    && copyFromAll().equals(Set.of(CopyResult.COMPLETE))
                    && journal.getHead().equals(head)) {
                // A leader must exist for the operators to return these entries.
                LOGGER.error(
                        "no replica has the entries after entryCount={}, up to {}",
                        head.entryCount(),
                        committedHead.entryCount());
                committedHead = null;
                hasAbandonedEntries = true;
                return true;
            }
        } catch (RegistryUnavailableException e) {
            LOGGER.error("cannot verify the journal: {}", e.getMessage());
        }
        return false;
    }

    /** Returns whether it has gone on without entries that no replica has. Any thread may call it. */
    boolean hasAbandonedEntries() {
        return hasAbandonedEntries;
    }

    /** Returns whether the journal now holds all that the leader's did. */
    boolean copyJournal(int leaderId) {
        CopyResult result = copyEntries(leaderId);
        if (result == CopyResult.DIVERGED) {
            throw discardJournal();
        }
        return result == CopyResult.COMPLETE;
    }

    /**
     * Returns whether the journal now holds every applied entry, which takes the leader's journal or those of all other replicas.
     * Those must be equal, because a replica with a new log would vote for one that is behind.
     */
    boolean copyCommittedEntries() {
        for (Map.Entry<Integer, JsonHttpClient> peer : peersById.entrySet()) {
            if (peer.getValue().isLeader()) {
                peerLag = null;
                return copyJournal(peer.getKey());
            }
        }
        Set<CopyResult> results = copyFromAll();
        if (results.contains(CopyResult.DIVERGED)) {
            throw new UserInputException(
                    "journal=" + journal
                            + " and that of another replica have different histories; remove the one that does not belong to this deployment");
        }
        if (results.contains(CopyResult.UNAVAILABLE)) {
            peerLag = null;
            return false;
        }
        return compareHeads();
    }

    /** Returns whether every peer has this journal's head, and updates {@link #peerLag}. */
    private boolean compareHeads() {
        try {
            JournalHead head = journal.getHead();
            for (Map.Entry<Integer, JsonHttpClient> peer : peersById.entrySet()) {
                JournalHead peerHead = peer.getValue().getResource("head", JournalHead.class);
                if (!peerHead.equals(head)) {
                    peerLag = peerHead.entryCount() < head.entryCount()
                            ? continueLag(peer.getKey(), peerHead.entryCount())
                            : null;
                    return false;
                }
            }
            peerLag = null;
            return true;
        } catch (RegistryException _) {
            peerLag = null;
            return false;
        }
    }

    private PeerLag continueLag(int replicaId, long entryCount) {
        PeerLag previous = peerLag;
        return previous != null && previous.replicaId() == replicaId && previous.entryCount() == entryCount
                ? previous
                : new PeerLag(replicaId, entryCount, System.nanoTime());
    }

    /** Returns an alarm while a peer with an older journal keeps this replica from getting a new log. Any thread may call it. */
    Optional<String> findAlarm() {
        return Optional.ofNullable(peerLag)
                .filter(lag -> System.nanoTime() - lag.startNs() > PEER_LAG_TIMEOUT_NS)
                .map(
                        lag -> "CRITICAL: this replica has no Raft log, and gets none while no replica leads and "
                                + RegistryReplicas.getNodeName(lag.replicaId())
                                + " has an older journal, with entryCount="
                                + lag.entryCount() + ". If two replicas have this alarm, stop "
                                + RegistryReplicas.getNodeName(lag.replicaId())
                                + ", empty its data directory, and start it. Otherwise let the other two replicas reach each other.");
    }

    private Set<CopyResult> copyFromAll() {
        return peersById.keySet().stream().map(this::copyEntries).collect(Collectors.toSet());
    }

    private CopyResult copyEntries(int peerId) {
        JsonHttpClient peer = Objects.requireNonNull(peersById.get(peerId));
        try {
            // A fixed target ends the copy while the peer's journal grows.
            JournalHead target = peer.getResource("head", JournalHead.class);
            for (JournalHead head = journal.getHead();
                    head.entryCount() < target.entryCount();
                    head = journal.getHead()) {
                List<JournalEntry> page =
                        List.of(peer.getResource("entries/" + head.entryCount(), JournalEntry[].class));
                if (page.isEmpty()
                        || !(page.getFirst().previousHead().equals(head)
                                || page.getFirst().isBeyond(head))) {
                    return page.isEmpty() ? CopyResult.UNAVAILABLE : CopyResult.DIVERGED;
                }
                journal.importEntries(page);
                LOGGER.warn(
                        "copied entries from replicaId={} up to entryCount={}",
                        peerId,
                        page.getLast().previousHead().entryCount() + 1);
            }
            return journal.containsHead(target) ? CopyResult.COMPLETE : CopyResult.DIVERGED;
        } catch (RegistryException e) {
            LOGGER.debug("cannot copy from replicaId={}", peerId, e);
            return CopyResult.UNAVAILABLE;
        }
    }

    /** The process must end, because its tables hold the discarded entries. */
    private UserInputException discardJournal() {
        return new UserInputException(
                "journal=" + journal + " and that of the other replicas have different histories. It was renamed to "
                        + journal.discardJournal() + "; start this server again, and it catches up");
    }

    @Override
    public void close() {
        peersById.values().forEach(JsonHttpClient::close);
    }
}
