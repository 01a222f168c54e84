package com.lucerna.exchange.gateway.history;

import com.lucerna.exchange.protocol.Frame;
import com.lucerna.exchange.protocol.MalformedFrameException;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.ArchiveQueryEncoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.HistoryRefusalReason;
import com.lucerna.exchange.protocol.sbe.HistoryRefusedEncoder;
import com.lucerna.exchange.protocol.sbe.HistoryReplyDecoder;
import com.lucerna.exchange.protocol.sbe.LinkReplyDecoder;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.LinkListener;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.transport.PeerIdentity;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A shard's links to the archives, opened on demand. A read goes to each archive in turn until one answers it. If that
 * reply has gaps, another archive is asked too, and the one that lacks less serves this read and the later ones.
 */
public final class ArchiveLinks implements LinkListener {
    private static final long REPLY_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

    /** For this long, no read waits for a second reply after the other archive was silent, or had no less of the same gaps. */
    private static final long COMPARISON_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);

    /** Receives the reply message of a read. */
    public interface ReplyHandler {
        void onReply(long queryId, long position, DirectBuffer buffer, int offset, int length);
    }

    /** A {@code HistoryQuery} whose answer must cover the log up to {@code minPosition} and {@code minTimeMs}. */
    public record Query(long queryId, int accountId, long minPosition, long minTimeMs, DirectBuffer message) {}

    private record Reply(int archiveIndex, long position, DirectBuffer message, long missingMs) {}

    /** {@code firstReply} is another archive's, with gaps. */
    private record Attempt(
            Query query,
            int archiveIndex,
            int attemptCount,
            Link link,
            long startNs,
            @Nullable Reply firstReply) {}

    private final List<InetSocketAddress> addresses;
    private final Network network;
    private final NanoClock clock;
    private final ReplyHandler handler;
    private final Map<Integer, Link> linksByArchiveIndex = new HashMap<>();
    private final LinkedHashMap<Long, Attempt> attempts = new LinkedHashMap<>();
    private final MessageWriter writer = new MessageWriter();
    private final ArchiveQueryEncoder queryEncoder = new ArchiveQueryEncoder();
    private final LinkReplyDecoder replyDecoder = new LinkReplyDecoder();
    private final Frame frame = new Frame();
    private int preferredIndex;
    private long lastReplyNs;
    private long nextComparisonNs;
    private int comparisonCount;

    /** The results of {@link #listLostPeriods} that remained after a comparison, until {@link #sharedGapsExpiryNs}. */
    private final Set<List<Long>> sharedGaps = new HashSet<>();

    private long sharedGapsExpiryNs;

    public ArchiveLinks(List<InetSocketAddress> addresses, Network network, NanoClock clock, ReplyHandler handler) {
        this.addresses = addresses;
        this.network = network;
        this.clock = clock;
        this.handler = handler;
        nextComparisonNs = clock.nanoTime();
        sharedGapsExpiryNs = nextComparisonNs;
    }

    public void sendQuery(Query query) {
        startAttempt(query, preferredIndex, 1, null);
    }

    public void pollTimers(long nowNs) {
        while (!attempts.isEmpty() && nowNs - attempts.firstEntry().getValue().startNs() > REPLY_TIMEOUT_NS) {
            Attempt expired = attempts.firstEntry().getValue();
            if (nowNs - lastReplyNs > REPLY_TIMEOUT_NS) {
                expired.link().close();
            }
            retryAttempt(expired);
        }
    }

    private void startAttempt(Query query, int archiveIndex, int attemptCount, @Nullable Reply firstReply) {
        if (attemptCount > addresses.size()) {
            var refusal = writer.begin(new HistoryRefusedEncoder())
                    .reason(
                            addresses.isEmpty()
                                    ? HistoryRefusalReason.NO_ARCHIVE
                                    : HistoryRefusalReason.ARCHIVE_UNAVAILABLE);
            handler.onReply(
                    query.queryId(),
                    query.minPosition(),
                    writer.getBuffer(),
                    0,
                    MessageWriter.getMessageLength(refusal));
            return;
        }
        Link link = linksByArchiveIndex.computeIfAbsent(
                archiveIndex, index -> network.connect(addresses.get(index), LinkKind.INTERNAL, this));
        attempts.put(
                query.queryId(), new Attempt(query, archiveIndex, attemptCount, link, clock.nanoTime(), firstReply));
        if (link.getAttachment() instanceof PeerIdentity) {
            writeQuery(link, query);
        }
    }

    private void retryAttempt(Attempt failed) {
        attempts.remove(failed.query().queryId());
        if (failed.firstReply() != null) {
            nextComparisonNs = clock.nanoTime() + COMPARISON_INTERVAL_NS;
            deliverReply(failed.query(), failed.firstReply());
        } else {
            startAttempt(
                    failed.query(), (failed.archiveIndex() + 1) % addresses.size(), failed.attemptCount() + 1, null);
        }
    }

    private void handleReply(Attempt attempt, long position, DirectBuffer message) {
        var reply = new Reply(attempt.archiveIndex(), position, message, measureMissingMs(message));
        Reply first = attempt.firstReply();
        if (first != null) {
            Reply better = reply.missingMs() < first.missingMs() ? reply : first;
            preferredIndex = better.archiveIndex();
            if (better.missingMs() > 0) {
                sharedGaps.add(listLostPeriods(better.message()));
            }
            deliverReply(attempt.query(), better);
        } else if (reply.missingMs() > 0
                && attempt.attemptCount() == 1
                && addresses.size() > 1
                && isComparisonDue(message)) {
            var copy = new UnsafeBuffer(new byte[message.capacity()]);
            copy.putBytes(0, message, 0, message.capacity());
            int otherIndex = (reply.archiveIndex() + 1 + comparisonCount++ % (addresses.size() - 1)) % addresses.size();
            startAttempt(
                    attempt.query(), otherIndex, 2, new Reply(reply.archiveIndex(), position, copy, reply.missingMs()));
        } else {
            // A late reply of the previously preferred archive must not undo a comparison.
            preferredIndex = attempt.attemptCount() > 1 ? reply.archiveIndex() : preferredIndex;
            deliverReply(attempt.query(), reply);
        }
    }

    private boolean isComparisonDue(DirectBuffer message) {
        long nowNs = clock.nanoTime();
        if (nowNs - sharedGapsExpiryNs >= 0) {
            sharedGaps.clear();
            sharedGapsExpiryNs = nowNs + COMPARISON_INTERVAL_NS;
        }
        return nowNs - nextComparisonNs >= 0 && !sharedGaps.contains(listLostPeriods(message));
    }

    /** Returns the start and the end of each gap of a {@code HistoryReply}, except for the retention's, whose end moves with the time. */
    private static List<Long> listLostPeriods(DirectBuffer message) {
        List<Long> timesMs = new ArrayList<>();
        for (var gap :
                Messages.wrapDecoder(new HistoryReplyDecoder(), message, 0).gaps()) {
            if (gap.isExpired() != Flag.YES) {
                timesMs.addAll(List.of(gap.fromTimeMs(), gap.toTimeMs()));
            }
        }
        return timesMs;
    }

    /** Returns the total length of a reply's gaps. */
    private static long measureMissingMs(DirectBuffer message) {
        long missingMs = 0;
        if (Messages.getTemplateId(message, 0) == HistoryReplyDecoder.TEMPLATE_ID) {
            for (var gap :
                    Messages.wrapDecoder(new HistoryReplyDecoder(), message, 0).gaps()) {
                missingMs += gap.toTimeMs() - gap.fromTimeMs() + 1;
            }
        }
        return missingMs;
    }

    private void deliverReply(Query query, Reply reply) {
        handler.onReply(
                query.queryId(),
                reply.position(),
                reply.message(),
                0,
                reply.message().capacity());
    }

    private void writeQuery(Link link, Query query) {
        writer.begin(queryEncoder)
                .readId(query.queryId())
                .accountId(query.accountId())
                .minPosition(query.minPosition())
                .minTimeMs(query.minTimeMs())
                .putQuery(query.message(), 0, query.message().capacity());
        link.send(writer.getBuffer(), 0, MessageWriter.getMessageLength(queryEncoder));
        link.flush();
    }

    private List<Attempt> listAttempts(Link link) {
        return attempts.values().stream()
                .filter(attempt -> attempt.link().equals(link))
                .toList();
    }

    @Override
    public void onOpen(Link link) {
        if (link.getPeer().role() == PeerIdentity.Role.ARCHIVE) {
            link.setAttachment(link.getPeer());
            listAttempts(link).forEach(attempt -> writeQuery(link, attempt.query()));
        } else {
            link.close();
        }
    }

    @Override
    public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
        int replyLength;
        try {
            frame.wrap(buffer, offset, length).decode(replyDecoder);
            replyLength = frame.getDataLength(Integer.BYTES);
        } catch (MalformedFrameException _) {
            link.close();
            return;
        }
        lastReplyNs = clock.nanoTime();
        Attempt attempt = attempts.get(replyDecoder.readId());
        if (attempt == null || !attempt.link().equals(link)) {
            return;
        }
        if (replyLength == 0) {
            retryAttempt(attempt);
        } else {
            attempts.remove(replyDecoder.readId());
            handleReply(
                    attempt,
                    replyDecoder.position(),
                    new UnsafeBuffer(buffer, frame.getDataOffset(Integer.BYTES), replyLength));
        }
    }

    @Override
    public void onClose(Link link, String reason) {
        linksByArchiveIndex.values().remove(link);
        listAttempts(link).forEach(this::retryAttempt);
    }
}
