package com.lucerna.exchange.archive.index;

import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.config.UserInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.Checkpoint;
import org.rocksdb.CompressionType;
import org.rocksdb.Env;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RateLimiter;
import org.rocksdb.RateLimiterMode;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.TtlDB;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The index in RocksDB. It has no write-ahead log: a crash loses the latest whole batches, which the indexer derives
 * again. Thread-safe.
 */
public final class IndexStore implements AutoCloseable {
    /** Rows outlive the retention by this time, so a reference may be this much older than the row that it names. */
    public static final long RETENTION_MARGIN_MS = 120_000;

    private static final Logger LOGGER = LoggerFactory.getLogger(IndexStore.class);
    private static final long CACHE_BYTES = 256 << 20;
    private static final int BLOCK_BYTES = 16 << 10;
    private static final int BACKGROUND_JOB_COUNT = 8;
    private static final int MEMTABLE_COUNT = 32;

    /** About one full batch, so that its sorted rows are appended without a search. */
    private static final long MEMTABLE_BYTES = 24 << 20;

    /** Fewer and larger flushed files need fewer compactions. */
    private static final int MEMTABLES_PER_FLUSH = 8;

    /** Spreads the writeback of new files, which would otherwise delay other users of the disk. */
    private static final int BYTES_PER_SYNC = 64 << 10;

    /**
     * RocksDB adapts the rate of flushes and compactions to the demand, from a twentieth of this. With the paced deletions, a
     * log's sync on the same disk waits for one small write or discard at a time.
     */
    private static final long MAX_WRITE_BYTES_PER_SECOND = 800 << 20;

    private static final long REFILL_PERIOD_US = 1_000;
    private static final long DELETE_BYTES_PER_SECOND = 128 << 20;
    private static final long DELETE_CHUNK_BYTES = 1 << 20;

    /** Files are deleted at once while those that await deletion exceed this multiple of the index's size. */
    private static final double MAX_TRASH_RATIO = 1;

    private final RateLimiter rateLimiter;
    private final SstFileManager fileManager;
    private final LRUCache cache;
    private final Options options;
    private final WriteOptions writeOptions;

    private final Path databaseDirectory;
    private final IndexCheckpoints checkpoints;
    private final int retentionSeconds;

    /** Every use of {@link #database} holds the read lock, and its replacement the write lock. */
    private final ReadWriteLock lock = new ReentrantReadWriteLock();

    /** Exists from the copy of a checkpoint until its verification, which a restart may interrupt. */
    private final Path unverifiedMarker;

    private TtlDB database;
    private volatile @Nullable String alarm;
    private volatile @Nullable Path unverifiedBase;
    private volatile boolean isBaseDamaged;

    private interface DatabaseAction {
        void runAction() throws IOException, RocksDBException;
    }

    /** Opens or creates the store. Compactions delete the rows written over {@code retentionDays} ago, unless it is 0. */
    public IndexStore(Path directory, IndexCheckpoints checkpoints, int retentionDays) throws IOException {
        // By default each start leaves a copy of the library in the temporary directory if the process is killed.
        NativeLibraryLoader.getInstance()
                .loadLibrary(Files.createDirectories(directory).toString());
        RocksDB.loadLibrary();
        this.checkpoints = checkpoints;
        databaseDirectory = directory.resolve("rows");
        unverifiedMarker = directory.resolve("base-unverified");

        retentionSeconds = retentionDays == 0
                ? 0
                : Math.toIntExact(Duration.ofDays(retentionDays)
                        .plusMillis(RETENTION_MARGIN_MS)
                        .toSeconds());
        cache = new LRUCache(CACHE_BYTES);
        writeOptions = new WriteOptions().setDisableWAL(true);
        rateLimiter = new RateLimiter(
                MAX_WRITE_BYTES_PER_SECOND,
                REFILL_PERIOD_US,
                RateLimiter.DEFAULT_FAIRNESS,
                RateLimiterMode.WRITES_ONLY,
                /* autoTune= */ true);
        options = new Options()
                .setCreateIfMissing(true)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION)
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setBlockCache(cache)
                        .setBlockSize(BLOCK_BYTES)
                        .setCacheIndexAndFilterBlocks(true))
                .setMaxOpenFiles(4096)
                .setMinWriteBufferNumberToMerge(MEMTABLES_PER_FLUSH)
                .setMaxBackgroundJobs(BACKGROUND_JOB_COUNT)
                .setMaxWriteBufferNumber(MEMTABLE_COUNT)
                .setWriteBufferSize(MEMTABLE_BYTES)
                .setWritableFileMaxBufferSize(BYTES_PER_SYNC)
                .setBytesPerSync(BYTES_PER_SYNC)
                .setRateLimiter(rateLimiter)
                .setAllowFAllocate(false)
                .setPeriodicCompactionSeconds(retentionSeconds / 4)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setKeepLogFileNum(2);
        try {
            fileManager = new SstFileManager(
                    Env.getDefault(), null, DELETE_BYTES_PER_SECOND, MAX_TRASH_RATIO, DELETE_CHUNK_BYTES);
            options.setSstFileManager(fileManager);
            database = openDatabase();
        } catch (RocksDBException e) {
            throw new UserInputException(
                    "cannot open the index; delete directory=" + directory + " to rebuild it: " + e.getMessage(), e);
        }
    }

    private TtlDB openDatabase() throws IOException, RocksDBException {
        Optional<Path> base = checkpoints.findBase();
        if (base.isPresent() && !Files.exists(databaseDirectory) && !isBaseDamaged) {
            try (RocksDB source = RocksDB.openReadOnly(options, base.get().toString())) {
                DurableFiles.replaceFile(unverifiedMarker, "", DurableFiles.Access.PUBLIC);
                copyDatabase(source, databaseDirectory);
            } catch (RocksDBException e) {
                reportUnusableBase(base.get(), e);
                DurableFiles.deleteFile(unverifiedMarker);
            }
        }
        unverifiedBase = Files.exists(unverifiedMarker) && !isBaseDamaged ? base.orElse(null) : null;
        return TtlDB.open(options, databaseDirectory.toString(), retentionSeconds, false);
    }

    /**
     * Empties the index if it was just copied from a damaged checkpoint, whose files the copy links without reading them. That
     * takes long, so the indexer calls this, and the start of the archive does not wait.
     */
    public void verifyBase() {
        Path base = unverifiedBase;
        if (base == null) {
            return;
        }
        unverifiedBase = null;
        try (RocksDB source = RocksDB.openReadOnly(options, base.toString())) {
            source.verifyChecksum();
        } catch (RocksDBException e) {
            reportUnusableBase(base, e);
            isBaseDamaged = true;
            resetRows();
        }
        DurableFiles.deleteFile(unverifiedMarker);
    }

    private static void reportUnusableBase(Path base, RocksDBException cause) {
        LOGGER.warn("cannot use directory={}; rebuilding the index from the log alone: {}", base, cause.getMessage());
    }

    private static void copyDatabase(RocksDB source, Path target) throws RocksDBException {
        try (Checkpoint checkpoint = Checkpoint.create(source)) {
            checkpoint.createCheckpoint(target.toAbsolutePath().toString());
        }
    }

    /** Writes the batches atomically. */
    public void writeRows(RowBatch... batches) {
        runLocked(lock.readLock(), () -> {
            try (var target = new WriteBatch()) {
                for (RowBatch batch : batches) {
                    batch.copyTo(target);
                }
                database.write(writeOptions, target);
            }
        });
    }

    /** Makes all rows durable. */
    public void flushRows() {
        runLocked(lock.readLock(), () -> {
            try (var flushOptions = new FlushOptions()) {
                database.flush(flushOptions);
            }
        });
    }

    /** Copies the index, unless this release has a checkpoint for the snapshot at {@code timeMs}. */
    public void saveCheckpoint(long timeMs) {
        runLocked(lock.readLock(), () -> {
            if (!Files.exists(checkpoints.getPath(timeMs))) {
                copyDatabase(database, checkpoints.getPath(timeMs));
            }
            checkpoints.deleteSuperseded(timeMs);
        });
    }

    public void deleteExpiredCheckpoints(long expiryTimeMs) {
        runLocked(lock.readLock(), () -> checkpoints.deleteExpired(expiryTimeMs));
    }

    /** Deletes the rows that this release can derive again. It waits until every view is closed. */
    public void resetRows() {
        runLocked(lock.writeLock(), () -> {
            checkpoints.deleteOwnCheckpoints();
            database.close();
            IndexCheckpoints.deleteDatabase(databaseDirectory);
            database = openDatabase();
            alarm = null;
        });
    }

    /** Returns the rows as of now. */
    public IndexView openView() {
        acquireLock(lock.readLock());
        return new IndexView(database, lock.readLock(), this::recordReadFailure);
    }

    /** Describes the last failed read. It stays until a rebuild or a restart, because other reads may avoid a damaged file. */
    public Optional<String> findAlarm() {
        return Optional.ofNullable(alarm);
    }

    private IllegalStateException recordReadFailure(RocksDBException cause) {
        alarm = "The index cannot be read. If it is damaged, stop the archive and delete directory="
                + databaseDirectory.getParent() + ": " + cause.getMessage();
        return createFailure(cause);
    }

    private void runLocked(Lock heldLock, DatabaseAction action) {
        acquireLock(heldLock);
        try {
            action.runAction();
        } catch (IOException | RocksDBException e) {
            throw createFailure(e);
        } finally {
            heldLock.unlock();
        }
    }

    @SuppressWarnings("LockNotBeforeTry") // The caller unlocks it.
    private void acquireLock(Lock acquired) {
        acquired.lock();
        if (!database.isOwningHandle()) {
            acquired.unlock();
            throw new IllegalStateException(
                    "the index in directory=" + databaseDirectory + " is closed; restart the archive");
        }
    }

    private static IllegalStateException createFailure(Exception cause) {
        return new IllegalStateException("the history index failed: " + cause.getMessage(), cause);
    }

    @Override
    public void close() {
        CloseHelper.closeAll(database, options, writeOptions, cache, rateLimiter, fileManager);
    }
}
