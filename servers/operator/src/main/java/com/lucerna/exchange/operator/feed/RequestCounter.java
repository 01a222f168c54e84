package com.lucerna.exchange.operator.feed;

import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.RequestsInputDecoder;
import com.lucerna.exchange.protocol.sbe.SourceInputDecoder;
import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.LogEntry;
import java.nio.ByteOrder;
import java.util.function.IntConsumer;
import org.agrona.DirectBuffer;

/** Counts the client requests in log entries, for the rates that an operator reports. */
public final class RequestCounter {
    private RequestCounter() {}

    public static int countRequests(LogEntry entry) {
        return countRequests(entry, _ -> {});
    }

    /**
     * Also passes the shard id of each input with requests to {@code shardConsumer}. The leader has checked the entry's
     * message list, but not the command lists inside it.
     */
    static int countRequests(LogEntry entry, IntConsumer shardConsumer) {
        if (entry.getKind() != EntryKind.BATCH) {
            return 0;
        }
        DirectBuffer buffer = entry.getBuffer();
        int endOffset = entry.getPayloadOffset() + entry.getPayloadLength();
        int requestCount = 0;
        int shardId = 0;
        for (int offset = entry.getPayloadOffset(), nextOffset; offset < endOffset; offset = nextOffset) {
            nextOffset = MessageList.getNextItemOffset(buffer, offset);
            int messageOffset = offset + MessageList.LENGTH_BYTES;
            int templateId = Messages.getTemplateId(buffer, messageOffset);
            int shardIdOffset = messageOffset + Messages.HEADER_BYTES + SourceInputDecoder.shardIdEncodingOffset();
            if (templateId == SourceInputDecoder.TEMPLATE_ID && shardIdOffset + Short.BYTES <= nextOffset) {
                shardId = Short.toUnsignedInt(buffer.getShort(shardIdOffset, ByteOrder.LITTLE_ENDIAN));
            } else if (templateId == RequestsInputDecoder.TEMPLATE_ID) {
                shardConsumer.accept(shardId);
                int commandsOffset = messageOffset
                        + Messages.HEADER_BYTES
                        + Messages.getBlockLength(buffer, messageOffset)
                        + RequestsInputDecoder.commandsHeaderLength();
                requestCount +=
                        Math.max(0, MessageList.countMessages(buffer, commandsOffset, nextOffset - commandsOffset));
            }
        }
        return requestCount;
    }
}
