package com.lucerna.exchange.replication.snapshot;

import com.lucerna.exchange.checkpoint.CanonicalReader;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.checkpoint.LeafPages;
import com.lucerna.exchange.checkpoint.WithdrawalLeaves;
import com.lucerna.exchange.volume.VolumeFile;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads verified pages from the file of a {@link LeavesWriter}. The caller owns the file. */
public final class LeavesReader {
    /** A file of an earlier release has this tag, the int32 leaf count, the leaves, and the SHA-256 of all that. */
    private static final String VERSION_1_TAG = "lucerna.leaves.v1";

    private static final int VERSION_1_HEADER_BYTES = 2 * Integer.BYTES + VERSION_1_TAG.length();
    private static final int VERSION_1_MAX_BYTES = 49 << 20;
    private static final int FOOTER_BYTES = Integer.BYTES + Digest.LENGTH_BYTES;

    private final VolumeFile file;
    private final int leavesOffset;
    private final LeafPages pages;

    private LeavesReader(VolumeFile file, int leavesOffset, LeafPages pages) {
        this.file = file;
        this.leavesOffset = leavesOffset;
        this.pages = pages;
    }

    /** Returns nothing if the trailer of {@code file} is damaged. */
    public static Optional<LeavesReader> openReader(VolumeFile file) {
        return file.getSizeBytes() < FOOTER_BYTES
                ? Optional.empty()
                : readTrailer(file).or(() -> readVersion1(file));
    }

    public LeafPages getPages() {
        return pages;
    }

    /** Returns up to {@code maxPageCount} pages, or nothing if one of them is damaged. */
    public Optional<WithdrawalLeaves> readPages(int firstPageIndex, int maxPageCount) {
        int offset = firstPageIndex * LeafPages.PAGE_BYTES;
        int length =
                Math.min(maxPageCount * LeafPages.PAGE_BYTES, pages.leafCount() * WithdrawalLeaves.LEAF_BYTES - offset);
        byte[] bytes = readBytes(file, (long) leavesOffset + offset, length);
        try {
            return Optional.of(WithdrawalLeaves.wrapBytes(bytes))
                    .filter(leaves -> pages.containsPages(firstPageIndex, LeafPages.hashPages(leaves)));
        } catch (IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    private static Optional<LeavesReader> readTrailer(VolumeFile file) {
        var footer = new CanonicalReader(readBytes(file, file.getSizeBytes() - FOOTER_BYTES, FOOTER_BYTES));
        int leafCount = footer.readInt();
        int pageCount = LeafPages.countPages(leafCount);
        long hashesOffset = (long) leafCount * WithdrawalLeaves.LEAF_BYTES;
        int hashesBytes = pageCount * Digest.LENGTH_BYTES;
        if (leafCount > LeafPages.MAX_LEAF_COUNT || hashesOffset + hashesBytes + FOOTER_BYTES != file.getSizeBytes()) {
            return Optional.empty();
        }
        var hashes = new CanonicalReader(readBytes(file, hashesOffset, hashesBytes));
        var pages = new LeafPages(
                leafCount, Stream.generate(hashes::readDigest).limit(pageCount).toList());
        return pages.computeRoot().equals(footer.readDigest())
                ? Optional.of(new LeavesReader(file, 0, pages))
                : Optional.empty();
    }

    private static Optional<LeavesReader> readVersion1(VolumeFile file) {
        if (file.getSizeBytes() > VERSION_1_MAX_BYTES) {
            return Optional.empty();
        }
        return SnapshotFiles.verifyChecksum(readBytes(file, 0, (int) file.getSizeBytes()))
                .map(reader -> {
                    reader.readTag(VERSION_1_TAG);
                    return new LeavesReader(
                            file, VERSION_1_HEADER_BYTES, LeafPages.hashPages(WithdrawalLeaves.readFrom(reader)));
                });
    }

    private static byte[] readBytes(VolumeFile file, long position, int length) {
        byte[] bytes = new byte[length];
        file.read(position, ByteBuffer.wrap(bytes));
        return bytes;
    }
}
