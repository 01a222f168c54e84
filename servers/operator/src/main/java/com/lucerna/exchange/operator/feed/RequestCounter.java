package com.lucerna.exchange.operator.feed;

import com.lucerna.exchange.operator.state.EntryKind;
import com.lucerna.exchange.operator.state.LogEntry;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.RequestsInputDecoder;
import org.agrona.DirectBuffer;

/** Counts the client requests in log entries, for the rates that an operator reports. */
public final class RequestCounter {
    private RequestCounter() {}

    /** The leader has checked the entry's message list, but not the command lists inside it. */
    public static int countRequests(LogEntry entry) {
        if (entry.getKind() != EntryKind.BATCH) {
            return 0;
        }
        DirectBuffer buffer = entry.getBuffer();
        int endOffset = entry.getPayloadOffset() + entry.getPayloadLength();
        int requestCount = 0;
        for (int offset = entry.getPayloadOffset(), nextOffset; offset < endOffset; offset = nextOffset) {
            nextOffset = MessageList.getNextItemOffset(buffer, offset);
            int messageOffset = offset + MessageList.LENGTH_BYTES;
            if (Messages.getTemplateId(buffer, messageOffset) == RequestsInputDecoder.TEMPLATE_ID) {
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
