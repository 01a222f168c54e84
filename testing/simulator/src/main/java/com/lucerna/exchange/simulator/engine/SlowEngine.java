package com.lucerna.exchange.simulator.engine;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.faults.DelegatingEngine;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.LoginInputDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsInputDecoder;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** Reports the work of each call in units of one command, so that the engine's thread can take simulated time for it. */
public final class SlowEngine extends DelegatingEngine {
    /** A profile of a real cluster showed about these ratios (journal/reconnect-loop.md). */
    private static final int COMMANDS_PER_LOGIN = 8;

    private static final int COMMANDS_PER_QUERY = 4;

    private final RequestsInputDecoder requests = new RequestsInputDecoder();
    private final IntConsumer workHandler;
    private final IntSupplier commandsPerBatch;

    public SlowEngine(Engine delegate, IntConsumer workHandler, IntSupplier commandsPerBatch) {
        super(delegate);
        this.workHandler = workHandler;
        this.commandsPerBatch = commandsPerBatch;
    }

    @Override
    public void execute(long position, long timeMs, DirectBuffer inputs, int offset, int length, OutputBuffer output) {
        workHandler.accept(commandsPerBatch.getAsInt());
        for (int item = offset; item < offset + length; item = MessageList.getNextItemOffset(inputs, item)) {
            workHandler.accept(countWork(inputs, item + MessageList.LENGTH_BYTES));
        }
        delegate.execute(position, timeMs, inputs, offset, length, output);
    }

    private int countWork(DirectBuffer inputs, int messageOffset) {
        return switch (Messages.getTemplateId(inputs, messageOffset)) {
            case LoginInputDecoder.TEMPLATE_ID -> COMMANDS_PER_LOGIN;
            case RequestsInputDecoder.TEMPLATE_ID -> {
                Messages.wrapDecoder(requests, inputs, messageOffset);
                int listOffset = requests.limit() + RequestsInputDecoder.commandsHeaderLength();
                yield MessageList.countMessages(inputs, listOffset, requests.commandsLength());
            }
            default -> 0;
        };
    }

    @Override
    public int query(
            int accountId, DirectBuffer query, int offset, int length, MutableDirectBuffer reply, int replyOffset) {
        workHandler.accept(COMMANDS_PER_QUERY);
        return delegate.query(accountId, query, offset, length, reply, replyOffset);
    }
}
