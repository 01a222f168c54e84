package com.lucerna.exchange.archive.history;

import com.lucerna.exchange.archive.index.IndexView;
import com.lucerna.exchange.archive.index.Row;
import com.lucerna.exchange.archive.index.RowKey;
import com.lucerna.exchange.archive.index.Table;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.HistoryReplyEncoder;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Scans a key range from a query's cursor, and collects the rows of one reply. */
final class PageBuilder {
    private final IndexView view;
    private final HistoryFilter filter;
    private final int scanLimit;
    private final MessageListWriter messages = new MessageListWriter();
    private @Nullable RowKey nextKey;
    private int scannedCount;

    PageBuilder(IndexView view, HistoryFilter filter, int scanLimit) {
        this.view = view;
        this.filter = filter;
        this.scanLimit = scanLimit;
    }

    /** Passes the rows with a major in {@code [minMajor, maxMajor]} to {@code visitor} until the page has ended. */
    void scanRange(
            Table table, int owner, List<Integer> partitions, long minMajor, long maxMajor, Consumer<Row> visitor) {
        RowKey start = filter.isDescending()
                ? new RowKey(table, owner, 0, maxMajor, Long.MAX_VALUE)
                : new RowKey(table, owner, 0, minMajor, 0);
        if (isBeforeCursor(start)) {
            // The cursor may name the second ledger row of a fill, which is stored under the first one's key.
            start = start.withOrder(
                    filter.cursorMajor(), Math.max(0, filter.cursorMinor() - (filter.isDescending() ? 0 : 1)));
        }
        view.scanRows(start, minMajor <= maxMajor ? partitions : List.of(), filter.isDescending(), row -> {
            if (row.key().major() < minMajor || row.key().major() > maxMajor) {
                return false;
            }
            if (++scannedCount > scanLimit) {
                endPage(getFirstMessageKey(row));
            } else {
                visitor.accept(row);
            }
            return !hasEnded();
        });
    }

    /** A stored row can yield several messages, and the next page must start with the first in the query's direction. */
    private RowKey getFirstMessageKey(Row row) {
        RowKey key = row.key();
        return switch (filter.kind()) {
            case LEDGER -> key.withOrder(key.major(), key.minor() + (filter.isDescending() ? 1 : 0));
            case EVENTS -> key.withOrder(EventRuns.getFirstSequence(row), 0);
            default -> key;
        };
    }

    /** Adds a message, or ends a full page before it. */
    void addMessage(RowKey key, DirectBuffer message) {
        if (isBeforeCursor(key)) {
            return;
        }
        if (messages.getMessageCount() < filter.maxCount()) {
            messages.append(message, 0, message.capacity());
        } else if (!hasEnded()) {
            endPage(key);
        }
    }

    void addRow(Row row) {
        addMessage(row.key(), row.bytes());
    }

    /** Makes {@code key} the start of the next page. */
    void endPage(RowKey key) {
        nextKey = key;
    }

    boolean hasEnded() {
        return nextKey != null;
    }

    private boolean isBeforeCursor(RowKey key) {
        int order =
                key.compareWithinPartition(new RowKey(key.table(), 0, 0, filter.cursorMajor(), filter.cursorMinor()));
        return filter.cursorMajor() != 0 && (filter.isDescending() ? order > 0 : order < 0);
    }

    /** {@code gaps} are rows of {@link Table#GAPS}. The rows before {@code retentionStartMs} have expired. */
    DirectBuffer encodeReply(List<Row> gaps, long retentionStartMs) {
        return RowMessages.encodeMessage(new HistoryReplyEncoder(), reply -> {
            if (nextKey != null) {
                reply.cursorMajor(nextKey.major()).cursorMinor(nextKey.minor());
            }
            HistoryReplyEncoder.GapsEncoder group = reply.gapsCount(gaps.size());
            gaps.forEach(gap -> group.next()
                    .fromTimeMs(gap.number())
                    .toTimeMs(gap.key().major())
                    .isExpired(gap.key().major() < retentionStartMs ? Flag.YES : Flag.NO));
            reply.putRows(messages.getBuffer(), 0, messages.getLength());
        });
    }
}
