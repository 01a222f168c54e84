package com.lucerna.exchange.operator.sequencer;

import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.TimedDisconnectInputDecoder;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Converts the times of a gateway's disconnects, which are relative to their sending, to the leader's time. A gateway's own
 * estimate of that time is behind by the delay of its link, which would shorten the grace period.
 */
final class DisconnectTimes {
    private static final int TIME_OFFSET = Messages.HEADER_BYTES + TimedDisconnectInputDecoder.timeMsEncodingOffset();
    private static final int MESSAGE_BYTES = Messages.HEADER_BYTES + TimedDisconnectInputDecoder.BLOCK_LENGTH;

    private final UnsafeBuffer list = new UnsafeBuffer(new byte[InputValidator.MAX_INPUTS_BYTES]);

    /** Returns a copy of a checked message list at offset 0, with {@code receiveTimeMs} added to those times. */
    DirectBuffer convertTimes(DirectBuffer source, int offset, int length, long receiveTimeMs) {
        list.putBytes(0, source, offset, length);
        for (int item = 0; item < length; item = MessageList.getNextItemOffset(list, item)) {
            int message = item + MessageList.LENGTH_BYTES;
            if (MessageList.getMessageLength(list, item) == MESSAGE_BYTES
                    && Messages.getTemplateId(list, message) == TimedDisconnectInputDecoder.TEMPLATE_ID) {
                long relativeMs = Math.min(0, list.getLong(message + TIME_OFFSET, ByteOrder.LITTLE_ENDIAN));
                list.putLong(message + TIME_OFFSET, receiveTimeMs + relativeMs, ByteOrder.LITTLE_ENDIAN);
            }
        }
        return list;
    }
}
