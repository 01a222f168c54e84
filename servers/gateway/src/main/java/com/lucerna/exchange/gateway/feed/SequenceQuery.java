package com.lucerna.exchange.gateway.feed;

import static com.lucerna.exchange.protocol.Messages.wrapDecoder;

import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AccountQueryEncoder;
import com.lucerna.exchange.protocol.sbe.AccountReplyDecoder;
import com.lucerna.exchange.protocol.sbe.DepthReplyDecoder;
import com.lucerna.exchange.protocol.sbe.StreamKind;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Reads a stream's sequence number from an operator's engine. The feed port knows it only for the streams that have had
 * an event since the operator loaded a snapshot. The reply follows the events that it covers on the same link.
 */
final class SequenceQuery {
    private static final long QUERY_ID_FLAG = 1L << 61;

    private SequenceQuery() {}

    static boolean ownsQuery(long queryId) {
        return queryId >= QUERY_ID_FLAG && queryId < 2 * QUERY_ID_FLAG;
    }

    static long getStreamId(long queryId) {
        return queryId - QUERY_ID_FLAG;
    }

    static void sendQuery(FeedChannel channel, StreamKind kind, int key) {
        long queryId = QUERY_ID_FLAG + Feeds.getStreamId(kind.value(), key);
        if (kind == StreamKind.MARKET) {
            channel.sendQuery(
                    queryId, Limits.CONFLATED_DEPTH_ACCOUNT_ID, DepthFeed.encodeQuery(key, /* levelCount= */ 1));
        } else {
            byte[] query = new byte[Messages.HEADER_BYTES + AccountQueryEncoder.BLOCK_LENGTH];
            MessageWriter.beginMessage(new AccountQueryEncoder(), new UnsafeBuffer(query), 0);
            channel.sendQuery(queryId, key, query);
        }
    }

    /** Returns the number of the stream's next event. The query fails only if the market or account does not exist yet. */
    static long decodeNextSequence(DirectBuffer buffer, int offset) {
        long lastSequence = switch (Messages.getTemplateId(buffer, offset)) {
            case DepthReplyDecoder.TEMPLATE_ID ->
                wrapDecoder(new DepthReplyDecoder(), buffer, offset).sequence();
            case AccountReplyDecoder.TEMPLATE_ID ->
                wrapDecoder(new AccountReplyDecoder(), buffer, offset).sequence();
            default -> 0;
        };
        return lastSequence + 1;
    }
}
