package com.lucerna.exchange.operator.snapshot.registry;

import com.lucerna.exchange.checkpoint.CanonicalReader;
import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.settlement.JournalPage;
import com.lucerna.exchange.settlement.JournalReceipt;
import com.lucerna.exchange.settlement.Registry;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An operator's copy of the registry's journal: a file of {@link JournalPage}s, each after its int32 length and CRC-32C. It decides
 * nothing, and is read only to return entries that every replica has lost.
 */
final class JournalCopy {
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    /** Bounds the time for which a new operator's copying delays its other calls to the registry. */
    private static final int MAX_PAGES_PER_FETCH = 16;

    /** Exceeds the entry of the largest funding, and bounds the memory that a damaged length takes. */
    private static final int MAX_PAGE_BYTES = 128 << 20;

    private static final int UPLOAD_BYTES = 1 << 20;

    /** The growth after which the copy asks the registry for obsolete entries again. */
    private static final int BASE_POLL_BYTES = 64 << 10;

    private final Registry registry;
    private final Path file;

    /** The length of the valid pages, whose last one has {@link #entryCount} and {@link #hashPrefix}. */
    private long validBytes;

    private long entryCount;
    private long hashPrefix;

    /** The {@link JournalPage#entryCount} of the first page. */
    private long firstPageEndCount;

    private long bytesAtBasePoll;

    JournalCopy(Registry registry, Path file) {
        this.registry = registry;
        this.file = file;
    }

    /**
     * Extends the copy, and returns whether it durably ends with the journal of {@code receipt}.
     *
     * @param isNewReceipt false for the presented receipt, which an unconfirmed registry returns even if its journal is longer
     */
    boolean fetchEntries(JournalReceipt receipt, boolean isNewReceipt) throws IOException {
        if (file.toFile().length() != validBytes) {
            readEnd();
        }
        for (int pageCount = 0; entryCount < receipt.entryCount(); pageCount++) {
            if (pageCount == MAX_PAGES_PER_FETCH) {
                return false;
            }
            JournalPage page = registry.getJournalPage(entryCount, receipt.entryCount());
            if (entryCount == 0 || page.precedingHashPrefix() == hashPrefix) {
                appendPage(page);
            } else {
                archiveFile();
            }
        }
        if (entryCount == receipt.entryCount() && hashPrefix == receipt.hashPrefix()) {
            if (isNewReceipt && validBytes - bytesAtBasePoll >= BASE_POLL_BYTES) {
                bytesAtBasePoll = validBytes;
                dropPages(registry.getJournalBase(entryCount));
            }
            return true;
        }
        if (isNewReceipt) {
            archiveFile();
        }
        return false;
    }

    /** Returns the entries that the registry lacks, for as long as it takes them. */
    void returnEntries() throws IOException {
        long registryCount = registry.restoreJournal(List.of());
        try (DataInputStream input = openFile()) {
            while (true) {
                List<JournalPage> pages = new ArrayList<>();
                long byteCount = 0;
                for (byte[] content; byteCount < UPLOAD_BYTES && (content = readContent(input)) != null; ) {
                    JournalPage page = JournalPage.readFrom(new CanonicalReader(content));
                    if (page.entryCount() > registryCount) {
                        pages.add(page);
                        byteCount += content.length;
                    }
                }
                if (pages.isEmpty()
                        || (registryCount = registry.restoreJournal(pages))
                                < pages.getLast().entryCount()) {
                    return;
                }
            }
        }
    }

    /** Drops the pages that end within the first {@code baseCount} entries. */
    private void dropPages(long baseCount) throws IOException {
        if (baseCount < firstPageEndCount) {
            return;
        }
        long offset = 0;
        try (DataInputStream input = openFile()) {
            for (byte[] content;
                    (content = readContent(input)) != null
                            && JournalPage.readFrom(new CanonicalReader(content))
                                            .entryCount()
                                    <= baseCount; ) {
                offset += HEADER_BYTES + content.length;
            }
        }
        Path partialFile = file.resolveSibling(file.getFileName() + ".partial");
        try (InputStream input = Files.newInputStream(file)) {
            input.skipNBytes(offset);
            Files.copy(input, partialFile, StandardCopyOption.REPLACE_EXISTING);
            DurableFiles.syncFile(partialFile);
            Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(partialFile);
        }
        DurableFiles.syncDirectory(Objects.requireNonNull(file.getParent()));
        readEnd();
    }

    /** Finds the last valid page, and removes a torn or damaged remainder, which the registry sends again. */
    private void readEnd() throws IOException {
        validBytes = 0;
        entryCount = 0;
        bytesAtBasePoll = 0;
        try (DataInputStream input = openFile()) {
            for (byte[] content; (content = readContent(input)) != null; ) {
                advanceEnd(JournalPage.readFrom(new CanonicalReader(content)), content.length);
            }
        }
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            channel.truncate(validBytes).force(true);
        }
    }

    private void appendPage(JournalPage page) throws IOException {
        Path directory = Objects.requireNonNull(file.getParent());
        // Anyone with a wallet can add entries, and trading needs the rest of this volume.
        if (validBytes > directory.toFile().getUsableSpace()) {
            throw new IOException("the copy of the journal has sizeBytes=" + validBytes
                    + ", which exceeds the free space of its volume");
        }
        byte[] content = page.toBytes();
        Files.write(
                file,
                ByteBuffer.allocate(HEADER_BYTES + content.length)
                        .putInt(content.length)
                        .putInt(computeChecksum(content))
                        .put(content)
                        .array(),
                StandardOpenOption.CREATE,
                StandardOpenOption.APPEND);
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.force(false);
        }
        if (validBytes == 0) {
            DurableFiles.syncDirectory(directory);
        }
        advanceEnd(page, content.length);
    }

    private void advanceEnd(JournalPage page, int contentBytes) {
        if (validBytes == 0) {
            firstPageEndCount = page.entryCount();
        }
        validBytes += HEADER_BYTES + contentBytes;
        entryCount = page.entryCount();
        hashPrefix = page.hashPrefix();
    }

    /** Starts a new file, because the registry has gone on without some entries of this one, or has dropped those that follow. */
    private void archiveFile() throws IOException {
        Files.move(file, file.resolveSibling(file.getFileName() + ".diverged"), StandardCopyOption.ATOMIC_MOVE);
        readEnd();
    }

    private DataInputStream openFile() throws IOException {
        return new DataInputStream(new BufferedInputStream(
                Files.exists(file) ? Files.newInputStream(file) : InputStream.nullInputStream()));
    }

    /** Returns the next page's bytes, or null after the last valid one. */
    private static byte @Nullable [] readContent(DataInputStream input) throws IOException {
        try {
            int length = input.readInt();
            int checksum = input.readInt();
            byte[] content = input.readNBytes(Math.clamp(length, 0, MAX_PAGE_BYTES));
            return content.length > 0 && computeChecksum(content) == checksum ? content : null;
        } catch (EOFException _) {
            return null;
        }
    }

    private static int computeChecksum(byte[] content) {
        var checksum = new CRC32C();
        checksum.update(content);
        return (int) checksum.getValue();
    }
}
