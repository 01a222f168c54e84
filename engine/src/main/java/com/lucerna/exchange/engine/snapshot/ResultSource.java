package com.lucerna.exchange.engine.snapshot;

import com.lucerna.exchange.engine.memory.FrozenTable;
import com.lucerna.exchange.engine.state.SessionRecord;

/** Lists the frozen stored results, by session id and then by sequence number. */
final class ResultSource implements RecordSource {
    private final FrozenTable sessions;
    private final LinkedRecordSource results;
    private int sessionId;

    ResultSource(FrozenTable sessions, FrozenTable results) {
        this.sessions = sessions;
        this.results = new LinkedRecordSource(results, SessionRecord.RESULTS.next());
    }

    @Override
    public boolean readNextRecord(long target) {
        while (!results.readNextRecord(target)) {
            if (sessionId + 1 >= sessions.indexLimit()) {
                return false;
            }
            sessions.readRecord(++sessionId, target);
            results.startList(SessionRecord.RESULTS.head().get(target), SessionRecord.RESULT_COUNT.get(target));
        }
        return true;
    }
}
