package com.lucerna.exchange.archive.snapshot;

import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.replication.snapshot.SnapshotManifest;
import com.lucerna.exchange.replication.state.ClusterChunk;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.agrona.CloseHelper;
import org.agrona.ExpandableArrayBuffer;

/** Writes downloaded chunks as an {@link ArchivedSnapshot}, which appears in the catalog with the last chunk. */
final class SnapshotWriter implements SnapshotDownload.ChunkSink, AutoCloseable {
    /** Bounds the dirty pages, whose writeback would delay other users of the disk. */
    private static final int CHUNKS_PER_SYNC = 4;

    private final SnapshotCatalog catalog;
    private final CheckpointCertificate certificate;
    private final Path temporaryFile;
    private final FileChannel channel;
    private final OutputStream output;
    private final ZstdOutputStreamNoFinalizer compressor;

    SnapshotWriter(SnapshotCatalog catalog, CheckpointCertificate certificate) throws IOException {
        this.catalog = catalog;
        this.certificate = certificate;
        temporaryFile = catalog.getDirectory().resolve("download");
        channel = FileChannel.open(
                temporaryFile,
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE,
                StandardOpenOption.TRUNCATE_EXISTING);
        output = Channels.newOutputStream(channel);
        compressor = new ZstdOutputStreamNoFinalizer(output).setCloseFrameOnFlush(true);
    }

    @Override
    public void addChunk(SnapshotManifest manifest, int chunkIndex, ExpandableArrayBuffer content) {
        int length = manifest.chunks().get(chunkIndex).length();
        try {
            if (chunkIndex == 0) {
                long timeMs =
                        ClusterChunk.decode(content, 0, length).copyState().getTimeMs();
                output.write(ArchivedSnapshot.encodePrefix(certificate, timeMs, manifest));
            }
            compressor.write(content.byteArray(), 0, length);
            if (chunkIndex == manifest.chunks().size() - 1) {
                commitFile(manifest.getEpoch());
            } else if (chunkIndex % CHUNKS_PER_SYNC == CHUNKS_PER_SYNC - 1) {
                channel.force(false);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write file=" + temporaryFile + ": " + e, e);
        }
    }

    private void commitFile(long epoch) throws IOException {
        compressor.flush();
        channel.force(true);
        catalog.installFile(temporaryFile, epoch);
    }

    @Override
    public void close() {
        CloseHelper.quietCloseAll(compressor, channel);
        DurableFiles.deleteFile(temporaryFile);
    }
}
