package com.lucerna.exchange.operator.snapshot.store;

import static com.lucerna.exchange.replication.snapshot.SnapshotFiles.CERTIFICATE;
import static com.lucerna.exchange.replication.snapshot.SnapshotFiles.CHUNKS;
import static com.lucerna.exchange.replication.snapshot.SnapshotFiles.LEAVES;
import static com.lucerna.exchange.replication.snapshot.SnapshotFiles.MANIFEST;
import static com.lucerna.exchange.replication.snapshot.SnapshotFiles.getBaseName;

import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.replication.snapshot.BlockIo;
import com.lucerna.exchange.replication.snapshot.SnapshotFiles;
import com.lucerna.exchange.replication.snapshot.SnapshotManifest;
import com.lucerna.exchange.volume.Volume;
import com.lucerna.exchange.volume.VolumeFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The durable snapshots and certificates of one operator. A snapshot exists once its manifest does, which is written
 * last and deleted first. A checkpoint is queued for the registry while it has both a certificate and a leaves file.
 */
public final class SnapshotStore {
    /** The chunk file being saved. Between saves it is a retired snapshot's, so that a save allocates no blocks. */
    public static final String SCRATCH_NAME = "scratch" + CHUNKS;

    public static final String SCRATCH_LEAVES_NAME = "scratch" + LEAVES;
    public static final String DOWNLOAD_NAME = "download" + CHUNKS;

    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotStore.class);
    static final String EVIDENCE_PREFIX = "evidence-";
    private static final String EVIDENCE_SNAPSHOT = EVIDENCE_PREFIX + "snapshot";
    private static final int MAX_EVIDENCE_FILES = 64;
    private static final int MAX_REPORTED_FILES = 16;
    private static final int MAX_SNAPSHOTS_OF_A_KIND = 2;
    private static final int RECENT_CERTIFICATE_COUNT = 4;
    /** A later checkpoint covers every withdrawal of an earlier one, so dropping the oldest loses no claim. */
    private static final int MAX_QUEUED_CHECKPOINTS = 256;

    private final Volume volume;
    private final ClusterLineage lineage;
    private final int ioBlockKib;
    private final SnapshotFiles files;
    private final NavigableMap<Long, SnapshotManifest> manifests = new TreeMap<>();
    private final NavigableMap<Long, CheckpointCertificate> certificates = new TreeMap<>();
    private final NavigableSet<Long> leavesEpochs;
    private final NavigableSet<String> damagedFileNames = new TreeSet<>();

    /** Reads the manifests and certificates of {@code volume}, and deletes the files that are unusable. */
    public SnapshotStore(Volume volume, ClusterLineage lineage, int ioBlockKib) {
        this.volume = volume;
        this.lineage = lineage;
        this.ioBlockKib = ioBlockKib;
        files = openFiles();
        files.checkExchangeId(lineage.exchangeId());
        NavigableSet<Long> chunkEpochs = files.listEpochs(CHUNKS);
        Set<Long> keptSnapshotEpochs = loadFiles(MANIFEST, epoch -> loadManifest(epoch, chunkEpochs));
        Set<Long> keptCertificateEpochs = loadFiles(CERTIFICATE, this::loadCertificate);
        deleteUnusableFiles(MANIFEST, keptSnapshotEpochs);
        deleteUnusableFiles(CHUNKS, keptSnapshotEpochs);
        deleteUnusableFiles(CERTIFICATE, keptCertificateEpochs);
        leavesEpochs = files.listEpochs(LEAVES);
    }

    /** Returns the epochs that {@code loader} accepts or cannot read; a later start may be able to read those. */
    private Set<Long> loadFiles(String extension, LongPredicate loader) {
        Set<Long> keptEpochs = new TreeSet<>();
        for (long epoch : files.listEpochs(extension)) {
            try {
                if (loader.test(epoch)) {
                    keptEpochs.add(epoch);
                }
            } catch (UncheckedIOException e) {
                reportDamage(getBaseName(epoch) + extension, "it cannot be read: " + e);
                keptEpochs.add(epoch);
            }
        }
        return keptEpochs;
    }

    private boolean loadManifest(long epoch, Set<Long> chunkEpochs) {
        if (chunkEpochs.contains(epoch)) {
            files.readManifest(getBaseName(epoch))
                    .ifPresentOrElse(
                            manifest -> manifests.put(epoch, manifest),
                            () -> reportDamage(getBaseName(epoch) + MANIFEST, "its checksum fails"));
        } else {
            reportDamage(getBaseName(epoch) + CHUNKS, "it is missing");
        }
        return manifests.containsKey(epoch);
    }

    /** A registered certificate of a cluster outside the lineage is intact, but only the registry can vouch for it again. */
    private boolean loadCertificate(long epoch) {
        CheckpointCertificate certificate = files.readCertificate(epoch).orElse(null);
        if (certificate != null && lineage.verifyCertificate(certificate)) {
            certificates.put(epoch, certificate);
        } else if (certificate == null || !lineage.isOfOtherCluster(certificate.checkpoint())) {
            reportDamage(getBaseName(epoch) + CERTIFICATE, "its checksum or a signature fails");
        }
        return certificates.containsKey(epoch);
    }

    public ClusterLineage getLineage() {
        return lineage;
    }

    public Volume getVolume() {
        return volume;
    }

    /** Returns a new accessor of the files, for the use of one thread. */
    public SnapshotFiles openFiles() {
        return new SnapshotFiles(volume, new BlockIo(ioBlockKib));
    }

    /** Records that a complete file has changed. A repair does not clear that, because the disk may be failing. */
    public void reportDamage(String fileName, String cause) {
        if (damagedFileNames.add(fileName)) {
            LOGGER.error("a snapshot file is damaged: volume={} file={} cause={}", volume, fileName, cause);
        }
        if (damagedFileNames.size() > MAX_REPORTED_FILES) {
            damagedFileNames.pollFirst();
        }
    }

    public List<String> listDamagedFiles() {
        return List.copyOf(damagedFileNames);
    }

    /** Returns the snapshots, the newest first. */
    public List<SnapshotManifest> getManifests() {
        return List.copyOf(manifests.descendingMap().values());
    }

    @Nullable
    public SnapshotManifest getManifest(long epoch) {
        return manifests.get(epoch);
    }

    public boolean hasCertificate(long epoch) {
        return certificates.containsKey(epoch);
    }

    public boolean isCertified(Checkpoint checkpoint) {
        CheckpointCertificate certificate = certificates.get(checkpoint.epoch());
        return certificate != null && certificate.checkpoint().equals(checkpoint);
    }

    /** Returns whether a majority signed a different checkpoint for the same epoch. */
    public boolean isContradicted(Checkpoint checkpoint) {
        return hasCertificate(checkpoint.epoch()) && !isCertified(checkpoint);
    }

    public Optional<Checkpoint> findLatestCertified() {
        return Optional.ofNullable(certificates.lastEntry())
                .map(entry -> entry.getValue().checkpoint());
    }

    /** Returns the certificates of the latest epochs and of the snapshots held here. */
    public List<CheckpointCertificate> getRelevantCertificates() {
        return certificates.values().stream()
                .filter(certificate -> isRelevant(certificate.checkpoint().epoch()))
                .toList();
    }

    public boolean isRelevant(long epoch) {
        return manifests.containsKey(epoch)
                || certificates.tailMap(epoch, false).size() < RECENT_CERTIFICATE_COUNT;
    }

    /** Returns the certificates that await the registry, the oldest first. */
    public List<CheckpointCertificate> getQueuedCertificates() {
        return leavesEpochs.stream()
                .flatMap(epoch -> Stream.ofNullable(certificates.get(epoch)))
                .toList();
    }

    /** Opens a chunk file without truncating it, and creates it if it does not exist. */
    public VolumeFile openChunkFile(String name) {
        return volume.listNames().contains(name) ? volume.open(name) : volume.create(name);
    }

    /** Frees the space of the scratch and download files. No save or download may be in progress. */
    public void deleteWorkFiles() {
        volume.listNames().stream()
                .filter(name ->
                        name.equals(SCRATCH_NAME) || name.equals(SCRATCH_LEAVES_NAME) || name.equals(DOWNLOAD_NAME))
                .forEach(volume::delete);
    }

    /** Turns the complete chunk file {@code chunkFileName} into a snapshot. Only the scratch file comes with leaves. */
    public void commitSnapshot(String chunkFileName, SnapshotManifest manifest) {
        long epoch = manifest.getEpoch();
        SnapshotManifest previous = manifests.get(epoch);
        if (previous != null && !previous.getCheckpoint().equals(manifest.getCheckpoint())) {
            deleteSnapshot(previous);
        }
        volume.rename(chunkFileName, getBaseName(epoch) + CHUNKS);
        try {
            if (chunkFileName.equals(SCRATCH_NAME)) {
                volume.rename(SCRATCH_LEAVES_NAME, getBaseName(epoch) + LEAVES);
                leavesEpochs.add(epoch);
            }
            files.writeManifest(getBaseName(epoch), manifest);
            manifests.put(epoch, manifest);
        } finally {
            if (!manifests.containsKey(epoch)) {
                volume.delete(getBaseName(epoch) + CHUNKS);
            }
        }
    }

    public void addCertificate(CheckpointCertificate certificate) {
        if (!isCertified(certificate.checkpoint())) {
            files.writeCertificate(certificate);
            certificates.put(certificate.checkpoint().epoch(), certificate);
        }
    }

    /** Like {@link #dequeueCheckpoint}, but the leaves replace those of the previous registered checkpoint. */
    public void dequeueLatestCheckpoint(long epoch) {
        if (leavesEpochs.contains(epoch)) {
            volume.rename(getBaseName(epoch) + LEAVES, SnapshotFiles.REGISTERED_LEAVES_NAME);
            leavesEpochs.remove(epoch);
        }
    }

    public void dequeueCheckpoint(long epoch) {
        if (leavesEpochs.contains(epoch)) {
            volume.delete(getBaseName(epoch) + LEAVES);
            leavesEpochs.remove(epoch);
        }
    }

    /** Keeps a chunk file that must not be used as the evidence snapshot, which replaces any earlier one. */
    public void keepAsEvidence(String chunkFileName, SnapshotManifest manifest) {
        volume.delete(EVIDENCE_SNAPSHOT + MANIFEST);
        volume.rename(chunkFileName, EVIDENCE_SNAPSHOT + CHUNKS);
        files.writeManifest(EVIDENCE_SNAPSHOT, manifest);
    }

    /** Moves the snapshot with {@code checkpoint}, if it is held, to the evidence. */
    public void quarantineSnapshot(Checkpoint checkpoint) {
        SnapshotManifest manifest = manifests.get(checkpoint.epoch());
        if (manifest != null && manifest.getCheckpoint().equals(checkpoint)) {
            removeManifest(manifest);
            keepAsEvidence(getBaseName(checkpoint.epoch()) + CHUNKS, manifest);
        }
    }

    public void saveEvidence(String name, String text) {
        if (volume.listNames().stream()
                        .filter(existing -> existing.startsWith(EVIDENCE_PREFIX))
                        .count()
                >= MAX_EVIDENCE_FILES) {
            LOGGER.warn("not saving evidence name={}: the volume holds {} evidence files", name, MAX_EVIDENCE_FILES);
            return;
        }
        files.writeAtomically(EVIDENCE_PREFIX + name, text.getBytes(StandardCharsets.UTF_8));
    }

    /**
     * Bounds the disk use. It keeps the two newest certified snapshots, the two newest that may still be certified, and
     * two of {@code pinnedEpochs}, which are being read. It also keeps the newest certified snapshot with an index in this
     * cluster's log: after a restart a pruned log continues no other, and a standby's later ones may all be its source's.
     */
    public void deleteObsoleteFiles(Set<Long> pinnedEpochs) {
        int certifiedCount = 0;
        int uncertifiedCount = 0;
        int pinnedCount = 0;
        long logStartEpoch = getManifests().stream()
                .filter(manifest -> isCertified(manifest.getCheckpoint())
                        && lineage.getLogIndex(manifest.header().address()) > 0)
                .mapToLong(SnapshotManifest::getEpoch)
                .max()
                .orElse(-1);
        for (SnapshotManifest manifest : getManifests()) {
            Checkpoint checkpoint = manifest.getCheckpoint();
            boolean isKept = isCertified(checkpoint)
                    ? ++certifiedCount <= MAX_SNAPSHOTS_OF_A_KIND || checkpoint.epoch() == logStartEpoch
                    : !isContradicted(checkpoint)
                            && certifiedCount < MAX_SNAPSHOTS_OF_A_KIND
                            && ++uncertifiedCount <= MAX_SNAPSHOTS_OF_A_KIND;
            if (!isKept && (!pinnedEpochs.contains(checkpoint.epoch()) || ++pinnedCount > MAX_SNAPSHOTS_OF_A_KIND)) {
                deleteSnapshot(manifest);
            }
        }
        for (long epoch : List.copyOf(leavesEpochs)) {
            if (leavesEpochs.size() > MAX_QUEUED_CHECKPOINTS
                    || (!manifests.containsKey(epoch) && !hasCertificate(epoch))) {
                dequeueCheckpoint(epoch);
            }
        }
        for (long epoch : List.copyOf(certificates.keySet())) {
            if (!leavesEpochs.contains(epoch) && !pinnedEpochs.contains(epoch) && !isRelevant(epoch)) {
                volume.delete(getBaseName(epoch) + CERTIFICATE);
                certificates.remove(epoch);
            }
        }
    }

    private void deleteSnapshot(SnapshotManifest manifest) {
        removeManifest(manifest);
        String chunkFileName = getBaseName(manifest.getEpoch()) + CHUNKS;
        if (volume.listNames().contains(SCRATCH_NAME)) {
            volume.delete(chunkFileName);
        } else {
            volume.rename(chunkFileName, SCRATCH_NAME);
        }
    }

    private void removeManifest(SnapshotManifest manifest) {
        if (!isCertified(manifest.getCheckpoint())) {
            dequeueCheckpoint(manifest.getEpoch());
        }
        volume.delete(getBaseName(manifest.getEpoch()) + MANIFEST);
        manifests.remove(manifest.getEpoch());
    }

    private void deleteUnusableFiles(String extension, Set<Long> usableEpochs) {
        for (long epoch : files.listEpochs(extension)) {
            if (!usableEpochs.contains(epoch)) {
                LOGGER.warn("deleting the unusable file={}{}", getBaseName(epoch), extension);
                try {
                    volume.delete(getBaseName(epoch) + extension);
                } catch (UncheckedIOException e) {
                    LOGGER.warn("the file stays until the next start: {}", e.toString());
                }
            }
        }
    }
}
