package com.lucerna.exchange.archive.history;

import com.lucerna.exchange.archive.index.Row;
import com.lucerna.exchange.archive.index.RowKey;
import com.lucerna.exchange.archive.index.Table;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.MessageListWriter;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/** Collects each account's events of one batch into few rows of {@link Table#EVENTS}. */
final class EventRuns {
    private static final int FULL_RUN_BYTES = 8 << 10;

    private static final class Run {
        final MessageListWriter events = new MessageListWriter();
        long firstTimeMs;
        long lastSequence;
    }

    private final Int2ObjectHashMap<Run> runs = new Int2ObjectHashMap<>();
    private final List<Row> rows;

    EventRuns(List<Row> rows) {
        this.rows = rows;
    }

    static long getFirstSequence(Row run) {
        return run.key().major()
                + 1
                - MessageList.countMessages(run.bytes(), 0, run.bytes().capacity());
    }

    void addEvent(int accountId, long sequence, long timeMs, DirectBuffer message) {
        Run run = runs.computeIfAbsent(accountId, _ -> new Run());
        if (run.events.getMessageCount() == 0) {
            run.firstTimeMs = timeMs;
        }
        run.events.append(message, 0, message.capacity());
        run.lastSequence = sequence;
        if (run.events.getLength() >= FULL_RUN_BYTES) {
            addRow(accountId, runs.remove(accountId));
        }
    }

    void flushRuns() {
        runs.forEachInt(this::addRow);
        runs.clear();
    }

    private void addRow(int accountId, Run run) {
        rows.add(new Row(
                new RowKey(Table.EVENTS, accountId, 0, run.lastSequence, 0),
                run.firstTimeMs,
                new UnsafeBuffer(run.events.getBuffer(), 0, run.events.getLength())));
    }
}
