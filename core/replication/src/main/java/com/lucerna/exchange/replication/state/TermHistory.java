package com.lucerna.exchange.replication.state;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.agrona.DirectBuffer;

/**
 * The first entry of each recent leader term. A rollback replaces entries only from the start of a new term on, and at later
 * log times. So a copy of an entry was replaced exactly if it is older than the start of the term that now has its position,
 * and that can be decided after the log is pruned. Little endian: the int64 count, then each start's components as int64.
 */
public record TermHistory(List<TermStart> starts) {
    public static final TermHistory EMPTY = new TermHistory(List.of());

    static final int MAX_TERM_COUNT = 1024;

    private static final int START_BYTES = 3 * Long.BYTES;

    /** {@code termId} is that of {@link LogEntry#getTermId}. */
    public record TermStart(long termId, long position, long timeMs) {}

    public TermHistory {
        starts = List.copyOf(starts);
    }

    /** Returns the tag for the entries of a leader that continues this history. It differs from the last recorded one. */
    public short getNextTermTag() {
        return (short) (starts.isEmpty() ? 1 : starts.getLast().termId() + 1);
    }

    /** Returns the history after {@code entry}. A new cluster may rebuild COMMIT without its term, so that starts none. */
    TermHistory applyEntry(LogEntry entry) {
        if ((!starts.isEmpty() && starts.getLast().termId() == entry.getTermId())
                || entry.getKind() == EntryKind.COMMIT) {
            return this;
        }
        List<TermStart> next = new ArrayList<>(starts.subList(starts.size() == MAX_TERM_COUNT ? 1 : 0, starts.size()));
        next.add(new TermStart(entry.getTermId(), entry.getPosition(), entry.getTimeMs()));
        return new TermHistory(next);
    }

    /**
     * Returns the log time before which a copy of the entry at {@code position} may be a replaced one: {@link Long#MAX_VALUE}
     * if the position precedes every recorded term, and 0 under rules that record none.
     */
    public long getMinTimeMs(long position) {
        return findStart(position).map(TermStart::timeMs).orElse(starts.isEmpty() ? 0 : Long.MAX_VALUE);
    }

    /** Returns the first position of the term that has {@code position}, or 0 if that is not recorded. */
    public long getStartPosition(long position) {
        return findStart(position).map(TermStart::position).orElse(0L);
    }

    private Optional<TermStart> findStart(long position) {
        return starts.reversed().stream()
                .filter(start -> start.position() <= position)
                .findFirst();
    }

    /**
     * Decodes the output of {@link #encode}, which other bytes may follow.
     *
     * @throws IllegalArgumentException if it is malformed
     */
    static TermHistory decode(DirectBuffer buffer, int offset, int length) {
        long count = length < Long.BYTES ? -1 : buffer.getLong(offset, LITTLE_ENDIAN);
        if (count < 0 || count > Math.min(MAX_TERM_COUNT, (length - Long.BYTES) / START_BYTES)) {
            throw new IllegalArgumentException("term history of length=" + length + " has count=" + count);
        }
        byte[] bytes = new byte[(int) count * START_BYTES];
        buffer.getBytes(offset + Long.BYTES, bytes);
        ByteBuffer input = ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
        List<TermStart> starts = new ArrayList<>();
        while (input.hasRemaining()) {
            starts.add(new TermStart(input.getLong(), input.getLong(), input.getLong()));
        }
        return new TermHistory(starts);
    }

    int getEncodedBytes() {
        return Long.BYTES + starts.size() * START_BYTES;
    }

    byte[] encode() {
        ByteBuffer output = ByteBuffer.allocate(getEncodedBytes()).order(LITTLE_ENDIAN);
        output.putLong(starts.size());
        starts.forEach(start ->
                output.putLong(start.termId()).putLong(start.position()).putLong(start.timeMs()));
        return output.array();
    }
}
