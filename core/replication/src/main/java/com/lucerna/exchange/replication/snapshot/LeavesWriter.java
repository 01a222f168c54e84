package com.lucerna.exchange.replication.snapshot;

import com.lucerna.exchange.checkpoint.CanonicalWriter;
import com.lucerna.exchange.checkpoint.LeafPages;
import com.lucerna.exchange.checkpoint.WithdrawalLeaves;
import com.lucerna.exchange.volume.VolumeFile;
import java.nio.ByteBuffer;

/** Writes a leaves file one page at a time: the leaves, the hashes of the pages, the int32 leaf count and the root. */
public final class LeavesWriter implements AutoCloseable {
    private final VolumeFile file;
    private final BlockIo io;
    private long position;
    /** It ends inside a block, so it is written together with the trailer. */
    private byte[] partialPage = new byte[0];

    /** Takes ownership of the empty {@code file}. */
    public LeavesWriter(VolumeFile file, BlockIo io) {
        this.file = file;
        this.io = io;
    }

    public void appendPage(WithdrawalLeaves page) {
        if (page.getLeafCount() < LeafPages.PAGE_LEAF_COUNT) {
            partialPage = page.toBytes();
        } else {
            io.writeUnsynced(file, position, page.toBytes());
            position += LeafPages.PAGE_BYTES;
        }
    }

    /** Writes the trailer, and syncs the file. */
    public void finishFile(LeafPages pages) {
        var writer = new CanonicalWriter();
        pages.hashes().forEach(writer::writeFixed);
        byte[] trailer = writer.writeInt(pages.leafCount())
                .writeFixed(pages.computeRoot())
                .toBytes();
        byte[] tail = ByteBuffer.allocate(partialPage.length + trailer.length)
                .put(partialPage)
                .put(trailer)
                .array();
        io.writeUnsynced(file, position, tail);
        file.truncate(position + tail.length);
    }

    @Override
    public void close() {
        file.close();
    }
}
