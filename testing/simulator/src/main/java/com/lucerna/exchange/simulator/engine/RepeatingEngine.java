package com.lucerna.exchange.simulator.engine;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.faults.DelegatingEngine;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.RequestsInputDecoder;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import org.agrona.DirectBuffer;

/** A planted bug: when it answers a resend with the stored results, it also executes the commands again. */
public final class RepeatingEngine extends DelegatingEngine {
    private static final int TRADER_KEY_ID = 2;
    private static final int HIDDEN_SLOT = 251;

    public RepeatingEngine(Engine delegate) {
        super(delegate);
    }

    @Override
    public void execute(long position, long timeMs, DirectBuffer inputs, int offset, int length, OutputBuffer output) {
        int startOffset = output.getLength();
        delegate.execute(position, timeMs, inputs, offset, length, output);
        for (int item = offset; item < offset + length; item = MessageList.getNextItemOffset(inputs, item)) {
            if (Messages.getTemplateId(inputs, item + MessageList.LENGTH_BYTES) == RequestsInputDecoder.TEMPLATE_ID) {
                var requests =
                        Messages.wrapDecoder(new RequestsInputDecoder(), inputs, item + MessageList.LENGTH_BYTES);
                if (hasStoredResult(requests, position, output, startOffset)) {
                    byte[] commands = new byte[requests.commandsLength()];
                    requests.getCommands(commands, 0, commands.length);
                    HiddenSession.logIn(delegate, position, timeMs, TRADER_KEY_ID, HIDDEN_SLOT)
                            .executeCommands(commands);
                    return;
                }
            }
        }
    }

    private static boolean hasStoredResult(
            RequestsInputDecoder requests, long position, OutputBuffer output, int offset) {
        for (; offset < output.getLength(); offset += OutputRecord.getRecordLength(output.getBuffer(), offset)) {
            if (OutputRecord.getTemplateId(output.getBuffer(), offset) == ResultDecoder.TEMPLATE_ID) {
                var result = Messages.wrapDecoder(
                        new ResultDecoder(), output.getBuffer(), offset + OutputRecord.HEADER_BYTES);
                if (result.sessionId() == requests.sessionId()
                        && result.sequence() == requests.firstSequence()
                        && result.position() < position
                        && result.orderId() != 0) {
                    return true;
                }
            }
        }
        return false;
    }
}
