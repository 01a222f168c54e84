package com.lucerna.exchange.gateway;

import static com.lucerna.exchange.gateway.TestMessages.encode;
import static com.lucerna.exchange.gateway.TestMessages.encodeRecord;
import static com.lucerna.exchange.protocol.Messages.wrapDecoder;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.gateway.MemoryNetwork.MemoryLink;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AccountQueryDecoder;
import com.lucerna.exchange.protocol.sbe.BookEventEncoder;
import com.lucerna.exchange.protocol.sbe.DepthQueryDecoder;
import com.lucerna.exchange.protocol.sbe.DepthReplyEncoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.LinkQueryDecoder;
import com.lucerna.exchange.protocol.sbe.QueryErrorEncoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ShardHelloDecoder;
import com.lucerna.exchange.protocol.sbe.StreamKind;
import com.lucerna.exchange.protocol.sbe.StreamRecordsEncoder;
import com.lucerna.exchange.protocol.sbe.StreamStartEncoder;
import com.lucerna.exchange.protocol.sbe.StreamSubscribeDecoder;
import com.lucerna.exchange.protocol.sbe.StreamUnsubscribeDecoder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/** The feed port of an operator with one market, whose event n is at input position n. */
final class TestFeedPort {
    static final int MARKET_ID = 7;

    /** The markets from here on have the same depth, and no events. */
    static final int FIRST_DEPTH_ONLY_MARKET_ID = 100;

    long lastSequence;
    long oldestSequence = 1;
    /** The last event that the loaded snapshot covers. Until a later one, the port holds no record of the stream. */
    long snapshotSequence = -1;

    /** The most events of a page, or 0 for an operator of an earlier release, which takes the request for a subscription. */
    int pageEventCount;

    long term = 1;
    long revocationPosition;
    /** Whether the events are fills instead. */
    boolean isFills;

    StreamKind streamKind = StreamKind.MARKET;

    int depthQueryCount;
    int queriedLevelCount;
    int replayCount;
    final List<Integer> queriedAccountIds = new ArrayList<>();
    UnaryOperator<byte[]> replyMutator = reply -> reply;

    /** The next sequence number that each link's subscription needs, or 0 without one. */
    private final Map<MemoryLink, Long> nextSequences = new LinkedHashMap<>();

    void addLink(MemoryLink link) {
        nextSequences.put(link, 0L);
    }

    boolean hasOpenLink() {
        return nextSequences.keySet().stream().anyMatch(MemoryLink::isOpen);
    }

    MemoryLink getSubscribedLink() {
        return nextSequences.entrySet().stream()
                .filter(entry -> entry.getValue() != 0)
                .findFirst()
                .orElseThrow()
                .getKey();
    }

    long countSubscriptions() {
        return nextSequences.entrySet().stream()
                .filter(entry -> entry.getKey().isOpen() && entry.getValue() != 0)
                .count();
    }

    void broadcast(byte[] frame) {
        nextSequences.keySet().forEach(link -> link.deliver(frame));
    }

    void closeLinks() {
        nextSequences.keySet().forEach(MemoryLink::close);
    }

    /** Serves the links for which {@code isServed} returns true. */
    void serve(BooleanSupplier isServed) {
        nextSequences.keySet().removeIf(link -> !link.isOpen());
        for (MemoryLink link : List.copyOf(nextSequences.keySet())) {
            if (isServed.getAsBoolean()) {
                while (!link.flushedFrames.isEmpty()) {
                    readFrame(link, link.flushedFrames.removeFirst());
                }
                sendEvents(link, lastSequence);
            }
        }
    }

    private void readFrame(MemoryLink link, DirectBuffer frame) {
        switch (Messages.getTemplateId(frame, 0)) {
            case StreamSubscribeDecoder.TEMPLATE_ID -> {
                long fromSequence =
                        wrapDecoder(new StreamSubscribeDecoder(), frame, 0).fromSequence();
                replayCount += fromSequence == 0 ? 0 : 1;
                boolean hasGap = fromSequence != 0 && fromSequence < oldestSequence;
                long next = fromSequence == 0 || hasGap ? lastSequence + 1 : Math.min(fromSequence, lastSequence + 1);
                nextSequences.put(link, next);
                if (lastSequence == snapshotSequence) {
                    link.deliver(encodeStartWithoutRecords(fromSequence));
                    return;
                }
                link.deliver(encode(
                        new StreamStartEncoder(),
                        start -> start.stream(isFills ? StreamKind.FILLS : streamKind)
                                .key(MARKET_ID)
                                .nextSequence(isFills ? 0 : next)
                                .hasGap(hasGap ? Flag.YES : Flag.NO)
                                .position(next - 1)));
                if (pageEventCount > 0
                        && wrapDecoder(new StreamSubscribeDecoder(), frame, 0).isPage() == Flag.YES) {
                    sendEvents(link, Math.min(lastSequence, next + pageEventCount - 1));
                    if (next > lastSequence) {
                        sendRecords(link, lastSequence, lastSequence, new byte[0]);
                    }
                    nextSequences.put(link, 0L);
                }
            }
            case StreamUnsubscribeDecoder.TEMPLATE_ID -> nextSequences.put(link, 0L);
            case LinkQueryDecoder.TEMPLATE_ID -> answerDepthQuery(link, wrapDecoder(new LinkQueryDecoder(), frame, 0));
            default -> assertThat(Messages.getTemplateId(frame, 0)).isEqualTo(ShardHelloDecoder.TEMPLATE_ID);
        }
    }

    private static byte[] encodeStartWithoutRecords(long fromSequence) {
        return encode(
                new StreamStartEncoder(),
                start -> start.stream(StreamKind.MARKET).key(MARKET_ID).hasGap(fromSequence == 0 ? Flag.NO : Flag.YES));
    }

    private void answerDepthQuery(MemoryLink link, LinkQueryDecoder linkQuery) {
        depthQueryCount++;
        queriedAccountIds.add(linkQuery.accountId());
        int queryOffset = linkQuery.limit() + LinkQueryDecoder.queryHeaderLength();
        if (Messages.getTemplateId(linkQuery.buffer(), queryOffset) == AccountQueryDecoder.TEMPLATE_ID) {
            link.deliver(TestOperator.encodeReply(
                    linkQuery.readId(),
                    lastSequence,
                    encode(new QueryErrorEncoder(), error -> error.code(ResultCode.OK))));
            return;
        }
        var query = wrapDecoder(new DepthQueryDecoder(), linkQuery.buffer(), queryOffset);
        queriedLevelCount += query.levelCount();
        byte[] reply = query.marketId() != MARKET_ID && query.marketId() < FIRST_DEPTH_ONLY_MARKET_ID
                ? encode(new QueryErrorEncoder(), error -> error.code(ResultCode.UNKNOWN_MARKET))
                : encode(new DepthReplyEncoder(), depth -> {
                    var bids = depth.sequence(lastSequence)
                            .marketId(query.marketId())
                            .bidsCount(query.levelCount());
                    IntStream.range(0, query.levelCount())
                            .forEach(level -> bids.next().priceTicks(99 - level));
                    var asks = depth.asksCount(query.levelCount());
                    IntStream.range(0, query.levelCount())
                            .forEach(level -> asks.next().priceTicks(101 + level));
                });
        link.deliver(TestOperator.encodeReply(linkQuery.readId(), lastSequence, replyMutator.apply(reply)));
    }

    private void sendEvents(MemoryLink link, long endSequence) {
        for (long next = nextSequences.get(link); next != 0 && next <= endSequence; next++) {
            long sequence = next;
            byte[] record = encodeRecord(
                    isFills ? StreamKind.FILLS.value() : streamKind.value(),
                    MARKET_ID,
                    encode(new BookEventEncoder(), event -> event.sequence(sequence)));
            sendRecords(link, sequence == endSequence ? sequence : 0, sequence, record);
            nextSequences.put(link, next + 1);
        }
    }

    private void sendRecords(MemoryLink link, long position, long logIndex, byte[] record) {
        link.deliver(encode(
                new StreamRecordsEncoder(),
                records -> records.position(position)
                        .generation(1)
                        .term(term)
                        .logIndex(logIndex)
                        .revocationPosition(revocationPosition)
                        .putRecords(record, 0, record.length)));
    }
}
