package com.lucerna.exchange.archive.index;

import com.lucerna.exchange.config.UserInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.agrona.CloseHelper;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.CompressionType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.TtlDB;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The index in RocksDB. It has no write-ahead log: a crash loses the latest whole batches, which the indexer derives
 * again. Thread-safe.
 */
public final class IndexStore implements AutoCloseable {

    private static final long CACHE_BYTES = 256 << 20;
    private static final int BLOCK_BYTES = 16 << 10;
    private static final int BACKGROUND_JOB_COUNT = 4;
    private static final int MEMTABLE_COUNT = 4;

    /** Spreads the writeback of new files, which would otherwise delay other users of the disk. */
    private static final int BYTES_PER_SYNC = 256 << 10;

    private final LRUCache cache;
    private final Options options;
    private final WriteOptions writeOptions;
    private final TtlDB database;

    /** Opens or creates the store. Compactions delete the rows written over {@code retentionDays} ago, unless it is 0. */
    public IndexStore(Path directory, int retentionDays) throws IOException {
        // By default each start leaves a copy of the library in the temporary directory if the process is killed.
        NativeLibraryLoader.getInstance()
                .loadLibrary(Files.createDirectories(directory).toString());
        RocksDB.loadLibrary();
        int retentionSeconds = Math.toIntExact(TimeUnit.DAYS.toSeconds(retentionDays));
        cache = new LRUCache(CACHE_BYTES);
        writeOptions = new WriteOptions().setDisableWAL(true);
        options = new Options()
                .setCreateIfMissing(true)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION)
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setBlockCache(cache)
                        .setBlockSize(BLOCK_BYTES)
                        .setCacheIndexAndFilterBlocks(true))
                .setMaxOpenFiles(4096)
                .setMaxBackgroundJobs(BACKGROUND_JOB_COUNT)
                .setMaxWriteBufferNumber(MEMTABLE_COUNT)
                .setBytesPerSync(BYTES_PER_SYNC)
                .setPeriodicCompactionSeconds(retentionSeconds / 4)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setKeepLogFileNum(2);
        try {
            database = TtlDB.open(options, directory.toString(), retentionSeconds, false);
        } catch (RocksDBException e) {
            throw new UserInputException(
                    "cannot open the index; delete directory=" + directory + " to rebuild it: " + e.getMessage(), e);
        }
    }

    /** Writes the batches atomically. */
    public void writeRows(RowBatch... batches) {
        try (var target = new WriteBatch()) {
            for (RowBatch batch : batches) {
                batch.copyTo(target);
            }
            database.write(writeOptions, target);
        } catch (RocksDBException e) {
            throw createFailure(e);
        }
    }

    public void deleteAllRows() {
        try (var batch = new WriteBatch()) {
            batch.deleteRange(new byte[] {0}, new byte[] {-1});
            database.write(writeOptions, batch);
        } catch (RocksDBException e) {
            throw createFailure(e);
        }
    }

    /** Returns the rows as of now. */
    public IndexView openView() {
        return new IndexView(database);
    }

    static IllegalStateException createFailure(RocksDBException cause) {
        return new IllegalStateException("the history index failed: " + cause.getMessage(), cause);
    }

    @Override
    public void close() {
        CloseHelper.closeAll(database, options, writeOptions, cache);
    }
}
