package com.lucerna.exchange.benchmarks.engine;

import com.lucerna.exchange.benchmarks.engine.EngineRunner.Batch;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeConfig;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.consensus.EntryType;
import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.storage.OfflineLogReader;
import com.lucerna.exchange.volume.DirectVolume;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.stream.LongStream;

/** The batches in the log of a stopped deployment's first operator. That log must still start at the genesis. */
public final class ClusterLog implements AutoCloseable {
    private static final int FIRST_GENERATION = 1;

    private final Deployment deployment;
    private final OfflineLogReader reader;
    private final LogEntry entry = new LogEntry();
    private long timeMs;

    public ClusterLog(Path deploymentDirectory) {
        deployment = Deployment.load(deploymentDirectory);
        Path dataDirectory = deployment.getDataDirectory(Deployment.getOperatorName(FIRST_GENERATION, 0));
        if (!Files.isDirectory(dataDirectory)) {
            throw new UserInputException(dataDirectory + " does not exist");
        }
        reader = new OfflineLogReader(new DirectVolume(dataDirectory));
        if (reader.getBaseIndex() != 0) {
            reader.close();
            throw new UserInputException("the log in " + dataDirectory
                    + " does not start at the genesis; record it with a longer cluster.epoch_s");
        }
    }

    /** Returns the genesis, with the rules version that the cluster started with. */
    public EngineRunner.Start getStart() {
        ExchangeConfig exchange = deployment.exchange();
        return new EngineRunner.Start(
                exchange.exchangeId(),
                exchange.adminPublicKey(),
                exchange.epochLengthMs(),
                deployment.loadCluster(FIRST_GENERATION).rulesVersion());
    }

    public Iterator<Batch> readBatches() {
        return LongStream.rangeClosed(1, reader.getLastIndex())
                .filter(this::readEntry)
                .mapToObj(_ -> copyBatch())
                .iterator();
    }

    /** Returns whether the entry is a batch. */
    private boolean readEntry(long index) {
        if (!reader.tryRead(index)) {
            throw new UserInputException("the log entry with index=" + index + " is unreadable");
        }
        if (reader.getType() != EntryType.APPLICATION) {
            return false;
        }
        entry.wrap(reader.getBuffer(), reader.getOffset(), reader.getLength());
        timeMs = Math.max(timeMs, entry.getTimeMs());
        return entry.getKind() == EntryKind.BATCH;
    }

    private Batch copyBatch() {
        byte[] inputs = new byte[entry.getPayloadLength()];
        entry.getBuffer().getBytes(entry.getPayloadOffset(), inputs);
        return new Batch(entry.getPosition(), timeMs, inputs);
    }

    @Override
    public void close() {
        reader.close();
    }
}
