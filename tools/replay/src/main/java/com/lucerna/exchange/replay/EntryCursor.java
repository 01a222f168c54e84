package com.lucerna.exchange.replay;

import com.lucerna.exchange.consensus.EntryType;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.storage.OfflineLogReader;
import org.jspecify.annotations.Nullable;

/** Iterates over the application entries of an offline log. Cursors that share a reader must not be interleaved. */
final class EntryCursor implements ReplaySource.Entries {
    private final OfflineLogReader log;
    private final LogEntry entry = new LogEntry();
    private long index;

    EntryCursor(OfflineLogReader log, long afterIndex) {
        this.log = log;
        index = afterIndex;
    }

    @Override
    public @Nullable LogEntry readNextEntry() {
        while (index < log.getLastIndex()) {
            if (log.tryRead(++index) && log.getType() == EntryType.APPLICATION) {
                return entry.wrap(log.getBuffer(), log.getOffset(), log.getLength());
            }
        }
        return null;
    }

    long getIndex() {
        return index;
    }
}
