package com.lucerna.exchange.operator.snapshot.certification;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import com.lucerna.exchange.checkpoint.Abort;
import com.lucerna.exchange.checkpoint.AbortCertificate;
import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.ClusterDescription;
import com.lucerna.exchange.checkpoint.MemberSignature;
import com.lucerna.exchange.checkpoint.Signable;
import com.lucerna.exchange.operator.snapshot.peer.PartialSnapshot;
import com.lucerna.exchange.operator.snapshot.peer.PeerSummary;
import com.lucerna.exchange.operator.snapshot.peer.PeerSummary.Vote;
import com.lucerna.exchange.operator.snapshot.peer.SnapshotPeer;
import com.lucerna.exchange.operator.snapshot.store.ClusterLineage;
import com.lucerna.exchange.operator.snapshot.store.SnapshotStore;
import com.lucerna.exchange.replication.snapshot.SnapshotFiles;
import com.lucerna.exchange.replication.snapshot.SnapshotManifest;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Signs the checkpoints that this operator computed, collects majorities, and detects that it is outvoted. */
public final class Certifier {
    private static final Logger LOGGER = LoggerFactory.getLogger(Certifier.class);
    private static final int MAX_OWN_STATEMENTS = 4;

    private final MemberKey key;
    private final SnapshotStore store;
    private final ClusterLineage lineage;
    private final List<SnapshotPeer> peers;
    /** The durable, audited checkpoints that the present engine produced. A restore forgets them and their votes. */
    private final NavigableMap<Long, Checkpoint> computedCheckpoints = new TreeMap<>();

    private final NavigableMap<Long, Vote<Checkpoint>> ownVotes = new TreeMap<>();
    private final Deque<Vote<Abort>> ownAbortVotes = new ArrayDeque<>();
    private long nextSignablePosition = Long.MAX_VALUE;
    private long signedEpoch;
    private long reproducedEpoch;
    private long outvotedEpoch;
    private volatile int minorityVoteCount;

    public Certifier(MemberKey key, SnapshotStore store, List<SnapshotPeer> peers) {
        this.key = key;
        this.store = store;
        lineage = store.getLineage();
        this.peers = peers;
    }

    /** Returns whether this operator and its connected peers, which have its history id, are a majority. */
    public boolean isMajorityConnected() {
        long peerCount = peers.stream()
                .filter(peer -> peer.isInOwnCluster() && peer.hasSummary())
                .count();
        return peerCount + 1 >= lineage.cluster().getMajorityCount();
    }

    public long getSignedEpoch() {
        return signedEpoch;
    }

    public long getReproducedEpoch() {
        return reproducedEpoch;
    }

    public long getOutvotedEpoch() {
        return outvotedEpoch;
    }

    /** Any thread may call it. */
    public int getMinorityVoteCount() {
        return minorityVoteCount;
    }

    /** Returns the signable position at which {@link #updateVotes} has something to sign. */
    public long getNextSignablePosition() {
        return nextSignablePosition;
    }

    public Optional<Checkpoint> findComputedCheckpoint(long epoch) {
        return Optional.ofNullable(computedCheckpoints.get(epoch));
    }

    public void addComputedCheckpoint(Checkpoint checkpoint) {
        computedCheckpoints.put(checkpoint.epoch(), checkpoint);
        if (computedCheckpoints.size() > MAX_OWN_STATEMENTS) {
            ownVotes.remove(computedCheckpoints.pollFirstEntry().getKey());
        }
    }

    /** Stops signing until the next restore, and records why. */
    public void rejectCheckpoint(Checkpoint checkpoint, String reason) {
        outvotedEpoch = Math.max(outvotedEpoch, checkpoint.epoch());
        LOGGER.error(
                "the state of operatorId={} at epoch={} is rejected: {}", key.operatorId(), checkpoint.epoch(), reason);
        store.saveEvidence(SnapshotFiles.getBaseName(checkpoint.epoch()) + ".txt", reason + "\n" + checkpoint + "\n");
    }

    public void forgetComputedCheckpoints() {
        computedCheckpoints.clear();
        ownVotes.clear();
        outvotedEpoch = 0;
    }

    public void signAbort(long announcementId) {
        var abort = new Abort(lineage.exchangeId(), lineage.cluster().generation(), announcementId);
        if (ownAbortVotes.stream().noneMatch(vote -> vote.statement().equals(abort))) {
            ownAbortVotes.add(createVote(abort));
        }
        if (ownAbortVotes.size() > MAX_OWN_STATEMENTS) {
            ownAbortVotes.remove();
        }
    }

    /** Returns a certificate for each abort that this operator and a majority have signed, other than {@code postedIds}. */
    public List<AbortCertificate> collectAbortCertificates(Set<Long> postedIds) {
        List<Vote<Abort>> votes = collectVotes(ownAbortVotes, PeerSummary::abortVotes);
        return ownAbortVotes.stream()
                .map(Vote::statement)
                .filter(abort -> !postedIds.contains(abort.announcementId()))
                .map(abort -> new AbortCertificate(abort, getValidSignatures(votes, abort::equals)))
                .filter(certificate ->
                        certificate.signatures().size() >= lineage.cluster().getMajorityCount())
                .toList();
    }

    /** Takes in the peers' summaries, judges this operator's checkpoints, and signs those up to {@code signablePosition}. */
    public void updateVotes(long signablePosition) {
        nextSignablePosition = Long.MAX_VALUE;
        for (SnapshotPeer peer : peers) {
            for (CheckpointCertificate certificate : peer.getSummary().certificates()) {
                if (isCertificateNeeded(certificate.checkpoint().epoch()) && lineage.verifyCertificate(certificate)) {
                    store.addCertificate(certificate);
                }
            }
        }
        signCheckpoints(signablePosition);
        List<Vote<Checkpoint>> votes = collectVotes(ownVotes.values(), PeerSummary::votes);
        votes.stream().map(Vote::statement).distinct().forEach(checkpoint -> certifyIfMajority(checkpoint, votes));
        for (Checkpoint checkpoint : computedCheckpoints.values()) {
            judgeCheckpoint(checkpoint, votes);
        }
        minorityVoteCount = countMinorityVotes(votes);
    }

    private int countMinorityVotes(List<Vote<Checkpoint>> votes) {
        long certifiedEpoch = store.findLatestCertified().map(Checkpoint::epoch).orElse(0L);
        Map<Long, Map<Checkpoint, Integer>> voteCountsByEpoch = votes.stream()
                .map(Vote::statement)
                .filter(checkpoint -> checkpoint.epoch() > certifiedEpoch)
                .collect(groupingBy(Checkpoint::epoch, toMap(Function.identity(), _ -> 1, Integer::sum)));
        return voteCountsByEpoch.values().stream()
                .map(Map::values)
                .mapToInt(counts -> counts.stream().reduce(0, Integer::sum) - Collections.max(counts))
                .max()
                .orElse(0);
    }

    public PeerSummary createSummary(List<PartialSnapshot> partialSnapshots) {
        return new PeerSummary(
                store.getManifests().stream().map(SnapshotManifest::header).toList(),
                List.copyOf(ownVotes.values()),
                store.getRelevantCertificates(),
                List.copyOf(ownAbortVotes),
                partialSnapshots);
    }

    private boolean isCertificateNeeded(long epoch) {
        return !store.hasCertificate(epoch) && store.isRelevant(epoch);
    }

    private void signCheckpoints(long signablePosition) {
        for (Checkpoint checkpoint : computedCheckpoints.values()) {
            if (outvotedEpoch != 0 || store.isContradicted(checkpoint)) {
                return;
            }
            if (checkpoint.generation() != lineage.cluster().generation() || ownVotes.containsKey(checkpoint.epoch())) {
                continue;
            }
            if (checkpoint.inputPosition() > signablePosition) {
                nextSignablePosition = checkpoint.inputPosition();
                return;
            }
            ownVotes.put(checkpoint.epoch(), createVote(checkpoint));
            signedEpoch = Math.max(signedEpoch, checkpoint.epoch());
        }
    }

    private void certifyIfMajority(Checkpoint checkpoint, List<Vote<Checkpoint>> votes) {
        if (isCertificateNeeded(checkpoint.epoch())) {
            var certificate = new CheckpointCertificate(checkpoint, getValidSignatures(votes, checkpoint::equals));
            if (certificate.signatures().size() >= lineage.cluster().getMajorityCount()
                    && lineage.verifyCertificate(certificate)) {
                store.addCertificate(certificate);
                LOGGER.info(
                        "checkpoint certified: epoch={} stateDigest={}", checkpoint.epoch(), checkpoint.stateDigest());
            }
        }
    }

    private void judgeCheckpoint(Checkpoint checkpoint, List<Vote<Checkpoint>> votes) {
        if (store.isCertified(checkpoint)) {
            reproducedEpoch = Math.max(reproducedEpoch, checkpoint.epoch());
            return;
        }
        if (outvotedEpoch != 0) {
            return;
        }
        int dissentCount = getValidSignatures(
                        votes, other -> other.epoch() == checkpoint.epoch() && !other.equals(checkpoint))
                .size();
        ClusterDescription cluster = lineage.cluster();
        if (store.isContradicted(checkpoint) || cluster.members().size() - dissentCount < cluster.getMajorityCount()) {
            rejectCheckpoint(checkpoint, "too many operators signed a different checkpoint");
            store.quarantineSnapshot(checkpoint);
        }
    }

    private <T extends Signable> Vote<T> createVote(T statement) {
        return new Vote<>(statement, MemberSignature.signStatement(key.operatorId(), key.signingKey(), statement));
    }

    private <T extends Signable> List<Vote<T>> collectVotes(
            Collection<Vote<T>> own, Function<PeerSummary, List<Vote<T>>> peerVotes) {
        return Stream.concat(
                        own.stream(),
                        peers.stream()
                                .filter(SnapshotPeer::isInOwnCluster)
                                .flatMap(peer -> peerVotes.apply(peer.getSummary()).stream()))
                .toList();
    }

    /** Returns at most one signature for each member, by member id. */
    private <T extends Signable> List<MemberSignature> getValidSignatures(List<Vote<T>> votes, Predicate<T> filter) {
        NavigableMap<Integer, MemberSignature> signatures = new TreeMap<>();
        for (Vote<T> vote : votes) {
            if (filter.test(vote.statement())
                    && lineage.cluster().verifySignature(vote.statement(), vote.signature())) {
                signatures.put(vote.signature().memberId(), vote.signature());
            }
        }
        return List.copyOf(signatures.values());
    }
}
