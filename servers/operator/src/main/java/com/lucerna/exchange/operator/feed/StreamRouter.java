package com.lucerna.exchange.operator.feed;

import com.lucerna.exchange.operator.settings.OperatorSettings;
import com.lucerna.exchange.protocol.MalformedFrameException;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.SessionEndReason;
import com.lucerna.exchange.protocol.sbe.SessionEndedOutputDecoder;
import com.lucerna.exchange.protocol.sbe.StreamKind;
import com.lucerna.exchange.protocol.sbe.StreamStartEncoder;
import com.lucerna.exchange.replication.link.FrameWriter;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongArrayList;

/** Sorts verified outputs into streams, keeps their recent history, and copies them to subscribers. */
final class StreamRouter {
    /** Account events and fills have more bytes than market events, and must not overwrite them. */
    private final StreamHistory marketHistory;

    private final StreamHistory privateHistory;

    /** The copies of the fills, which must not overwrite the events of an account whose client is moving to another gateway. */
    private final StreamHistory fillHistory;

    private final Int2ObjectHashMap<Stream> marketStreams = new Int2ObjectHashMap<>();
    private final AccountStreams accountStreams;
    private final ExpandableArrayBuffer fillRecord = new ExpandableArrayBuffer();
    private final LongArrayList replayAddresses = new LongArrayList();
    private final FrameWriter writer = new FrameWriter();
    private final StreamStartEncoder startEncoder = new StreamStartEncoder();
    private final SessionEndedOutputDecoder endedDecoder = new SessionEndedOutputDecoder();
    private Stream fillStream = new Stream(0);
    private long position;
    private long revocationPosition;

    StreamRouter(OperatorSettings settings) {
        marketHistory = new StreamHistory(settings.feedHistoryBytes(), settings.maxReplayRecordCount());
        privateHistory = new StreamHistory(settings.feedHistoryBytes(), settings.maxReplayRecordCount());
        fillHistory = new StreamHistory(settings.feedHistoryBytes() / 2, settings.maxReplayRecordCount());
        accountStreams = new AccountStreams(privateHistory);
    }

    /** Returns the input position through which outputs have been routed or skipped. */
    long getPosition() {
        return position;
    }

    /** Returns the position of the last entry that has revoked the key of a connected session, or may have. */
    long getRevocationPosition() {
        return revocationPosition;
    }

    /** Continues after outputs that were never verified here. The caller has ended all subscriptions. */
    void restartAfter(long skippedPosition) {
        position = skippedPosition;
        revocationPosition = skippedPosition;
        marketHistory.restartAfter(skippedPosition);
        privateHistory.restartAfter(skippedPosition);
        fillHistory.restartAfter(skippedPosition);
        marketStreams.clear();
        accountStreams.clearStreams();
        fillStream = new Stream(0);
    }

    /** Routes the output records of the entry at {@code entryPosition}. */
    void routeOutputs(long entryPosition, DirectBuffer outputs, int length) {
        position = entryPosition;
        accountStreams.evictStreams();
        for (int offset = 0, recordLength; offset < length; offset += recordLength) {
            recordLength = OutputRecord.getRecordLength(outputs, offset);
            int route = OutputRecord.getRoute(outputs, offset);
            if (route == OutputRecord.ROUTE_GATEWAY) {
                revocationPosition = isRevocation(outputs, offset) ? entryPosition : revocationPosition;
                continue;
            }
            StreamKind kind = route == OutputRecord.ROUTE_MARKET ? StreamKind.MARKET : StreamKind.ACCOUNT;
            var history = route == OutputRecord.ROUTE_MARKET ? marketHistory : privateHistory;
            publishRecord(
                    history, getStream(kind, OutputRecord.getKey(outputs, offset)), outputs, offset, recordLength);
            if (OutputRecord.getTemplateId(outputs, offset) == FillEventDecoder.TEMPLATE_ID) {
                fillRecord.putBytes(0, outputs, offset, recordLength);
                OutputRecord.putHeader(
                        fillRecord, 0, StreamKind.FILLS.value(), 0, recordLength - OutputRecord.HEADER_BYTES);
                publishRecord(fillHistory, fillStream, fillRecord, 0, recordLength);
            }
        }
    }

    private boolean isRevocation(DirectBuffer outputs, int offset) {
        return OutputRecord.getTemplateId(outputs, offset) == SessionEndedOutputDecoder.TEMPLATE_ID
                && Messages.wrapDecoder(endedDecoder, outputs, offset + OutputRecord.HEADER_BYTES)
                                .reason()
                        == SessionEndReason.KEY_REVOKED;
    }

    private void publishRecord(StreamHistory history, Stream stream, DirectBuffer buffer, int offset, int length) {
        history.appendRecord(stream, position, buffer, offset, length);
        stream.lastSequence = OutputRecord.getSequence(buffer, offset);
        for (FeedLink subscriber : stream.subscribers) {
            subscriber.appendRecord(buffer, offset, length);
        }
    }

    /**
     * Answers a {@code StreamSubscribe} with a {@code StreamStart} and the replay; see link.xml. Returns the number of
     * records visited, which it may not have sent.
     */
    int startStream(
            FeedLink subscriber, StreamKind kind, int key, long fromSequence, long afterPosition, boolean isPage) {
        Stream stream = getStream(kind, key);
        boolean isFills = kind == StreamKind.FILLS;
        StreamHistory history = kind == StreamKind.MARKET ? marketHistory : isFills ? fillHistory : privateHistory;
        replayAddresses.clear();
        long firstSequence = isFills ? 0 : fromSequence;
        long heldPosition = isFills && fromSequence > 0 ? fromSequence - 1 : afterPosition;
        // An account's long replay would delay the results on its trading connection, and the archive serves it.
        boolean isLengthLimited = !isPage || kind == StreamKind.ACCOUNT;
        boolean isComplete = (fromSequence <= 0 && afterPosition <= 0)
                || (!(isLengthLimited && history.isReplayLong(stream, firstSequence, heldPosition))
                        && history.collectReplay(stream, firstSequence, heldPosition, isPage, replayAddresses));
        int replayCount = isComplete ? replayAddresses.size() : 0;
        long nextSequence = stream.lastAddress == Stream.NO_RECORD ? 0 : stream.lastSequence + 1;
        long completePosition = position;
        if (replayCount > 0) {
            long oldestAddress = replayAddresses.getLong(replayCount - 1);
            nextSequence = history.getSequence(oldestAddress);
            completePosition = history.getPosition(oldestAddress) - 1;
        }
        // The start reveals a sequence number, so the gateway must first witness the entry that covers it.
        subscriber.sendRecords(0);
        writer.begin(startEncoder).stream(kind)
                .key(key)
                .nextSequence(isFills ? 0 : nextSequence)
                .hasGap(FrameWriter.toFlag(!isComplete))
                .position(completePosition);
        writer.send(subscriber.getLink(), startEncoder);
        subscriber.unsubscribe(stream);
        for (int i = replayCount - 1; i >= 0; i--) {
            history.copyRecord(replayAddresses.getLong(i), subscriber);
        }
        if (isPage) {
            boolean isLast = replayCount == 0 || replayAddresses.getLong(0) == stream.lastAddress;
            subscriber.sendRecords(isLast ? position : history.getPosition(replayAddresses.getLong(0)));
        } else {
            subscriber.subscribe(stream);
            if (replayCount > 0) {
                subscriber.sendRecords(position);
            }
        }
        return replayAddresses.size();
    }

    void stopStream(FeedLink subscriber, StreamKind kind, int key) {
        Stream stream = getStream(kind, key);
        subscriber.unsubscribe(stream);
        // Clients choose the keys, so streams that do not exist must not accumulate.
        if (stream.lastAddress == Stream.NO_RECORD && stream.subscribers.length == 0 && kind == StreamKind.MARKET) {
            marketStreams.remove(key);
        }
    }

    private Stream getStream(StreamKind kind, int key) {
        return switch (kind) {
            case MARKET -> marketStreams.computeIfAbsent(key, (int marketId) -> new Stream(marketId));
            case ACCOUNT -> accountStreams.getStream(key);
            case FILLS -> fillStream;
            default -> throw new MalformedFrameException("unknown stream=" + kind);
        };
    }
}
