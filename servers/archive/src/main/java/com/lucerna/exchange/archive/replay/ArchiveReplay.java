package com.lucerna.exchange.archive.replay;

import com.lucerna.exchange.archive.log.ArchivedLog;
import com.lucerna.exchange.archive.log.LogCursor;
import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.MarginWaivers;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.replication.snapshot.RestoredEpoch;
import com.lucerna.exchange.replication.state.BacklogPrefetcher;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.replication.state.OutputChain;
import com.lucerna.exchange.replication.state.StateMachine;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** An engine that executes the archived entries one at a time, and checks their output hashes. Not thread-safe. */
public final class ArchiveReplay implements AutoCloseable {
    private final StateMachine machine;
    private final OutputChain chain;
    private final LogCursor cursor;
    private final BacklogPrefetcher prefetcher = new BacklogPrefetcher();
    private final IntFunction<@Nullable LogEntry> entryByDistance;

    private long matchedPosition;

    /** Takes ownership of {@code start}'s engine. */
    public ArchiveReplay(ArchivedLog log, RestoredEpoch start, MarginWaivers waivers) {
        start.engine().setMarginWaivers(waivers);
        machine = new StateMachine(start.cluster().copyState(), start.engine());
        chain = new OutputChain(start.cluster().getOutputHash());
        cursor = new LogCursor(log);
        matchedPosition = getState().getPosition();
        entryByDistance = distance -> cursor.peekEntry(getState().getPosition() + 1 + distance);
    }

    /**
     * Executes the next entry and returns it, or null if the archive does not hold it.
     *
     * @throws OutputMismatchException if the result is not the one that the operators verified
     */
    public @Nullable LogEntry executeNextEntry(OutputBuffer outputs) {
        long position = getState().getPosition() + 1;
        if (cursor.readEntry(position) == null) {
            return null;
        }
        prefetcher.prefetchEntries(getEngine(), entryByDistance);
        LogEntry entry = Objects.requireNonNull(cursor.peekEntry(position));
        int offset = outputs.getLength();
        if (!machine.applyEntry(entry, outputs)) {
            throw new IllegalStateException(
                    "the entry at position=" + position + " does not continue the state " + getState());
        }
        chain.appendOutputs(position, getState().getTimeMs(), outputs.getArray(), offset, outputs.getLength() - offset);
        if (entry.getExpectedHashPrefix() != LogEntry.NO_EXPECTED_HASH) {
            if (entry.getExpectedHashPrefix() != chain.getHashPrefix()) {
                throw new OutputMismatchException(position);
            }
            matchedPosition = position;
        }
        return entry;
    }

    /** Returns the last position through which the outputs are known to equal the verified ones. */
    public long getMatchedPosition() {
        return matchedPosition;
    }

    public ClusterState getState() {
        return machine.getState();
    }

    public Engine getEngine() {
        return machine.getEngine();
    }

    public OutputChain getChain() {
        return chain;
    }

    @Override
    public void close() {
        cursor.close();
        machine.close();
    }
}
