package com.lucerna.exchange.simulator.engine;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.LoginInputEncoder;
import com.lucerna.exchange.protocol.sbe.LoginOutputDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsInputEncoder;
import com.lucerna.exchange.protocol.sbe.SourceInputEncoder;

/** A session that a faulty engine opens by itself. Its outputs are discarded. */
record HiddenSession(Engine engine, long position, long timeMs, int sessionId, int connectionId, long lastSequence) {
    static HiddenSession logIn(Engine engine, long position, long timeMs, int keyId, int slot) {
        MessageListWriter inputs = startInputs();
        inputs.end(inputs.begin(new LoginInputEncoder())
                .keyId(keyId)
                .slot(slot)
                .cancelOnDisconnect(Flag.NO)
                .connectionNumber(position)
                .loginId(position));
        OutputBuffer output = executeInputs(engine, position, timeMs, inputs);
        int offset = 0;
        while (OutputRecord.getTemplateId(output.getBuffer(), offset) != LoginOutputDecoder.TEMPLATE_ID) {
            offset += OutputRecord.getRecordLength(output.getBuffer(), offset);
        }
        var login =
                Messages.wrapDecoder(new LoginOutputDecoder(), output.getBuffer(), offset + OutputRecord.HEADER_BYTES);
        return new HiddenSession(
                engine, position, timeMs, login.sessionId(), login.connectionId(), login.lastSequence());
    }

    void executeCommands(byte[] commands) {
        MessageListWriter inputs = startInputs();
        inputs.end(inputs.begin(new RequestsInputEncoder())
                .sessionId(sessionId)
                .connectionId(connectionId)
                .firstSequence(lastSequence + 1)
                .skippedCount(0)
                .unconfirmedCount(0)
                .expiresAtMs(0)
                .putCommands(commands, 0, commands.length));
        executeInputs(engine, position, timeMs, inputs);
    }

    private static MessageListWriter startInputs() {
        var inputs = new MessageListWriter();
        inputs.end(inputs.begin(new SourceInputEncoder()).shardId(0));
        return inputs;
    }

    private static OutputBuffer executeInputs(Engine engine, long position, long timeMs, MessageListWriter inputs) {
        var output = new OutputBuffer(256);
        engine.execute(position, timeMs, inputs.getBuffer(), 0, inputs.getLength(), output);
        return output;
    }
}
