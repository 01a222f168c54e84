package com.lucerna.exchange.client.request;

import com.lucerna.exchange.client.connection.FrameCodecs;
import com.lucerna.exchange.transport.Link;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The unanswered reads of a session, kept for resending. */
public final class PendingReads {
    private record PendingRead(DirectBuffer query, long submitTimeMs) {}

    private final Map<Long, PendingRead> reads = new LinkedHashMap<>();
    private final FrameCodecs codecs;

    public PendingReads(FrameCodecs codecs) {
        this.codecs = codecs;
    }

    public void addRead(long readId, byte[] query, long nowMs, @Nullable Link link) {
        var read = new PendingRead(new UnsafeBuffer(query), nowMs);
        reads.put(readId, read);
        if (link != null) {
            sendRead(link, readId, read.query());
        }
    }

    public void resendAll(Link link) {
        reads.forEach((readId, read) -> sendRead(link, readId, read.query()));
    }

    private void sendRead(Link link, long readId, DirectBuffer query) {
        codecs.sendMessage(link, codecs.writer.begin(codecs.read).readId(readId).putQuery(query, 0, query.capacity()));
    }

    /** Forgets a read, or returns false if it has had its answer. */
    public boolean finishRead(long readId) {
        return reads.remove(readId) != null;
    }

    /** Returns the ids of the reads submitted up to {@code submitTimeMs}. */
    public List<Long> listReadIds(long submitTimeMs) {
        List<Long> readIds = new ArrayList<>();
        for (Map.Entry<Long, PendingRead> entry : reads.entrySet()) {
            if (entry.getValue().submitTimeMs() > submitTimeMs) {
                break;
            }
            readIds.add(entry.getKey());
        }
        return readIds;
    }

    public boolean isEmpty() {
        return reads.isEmpty();
    }
}
