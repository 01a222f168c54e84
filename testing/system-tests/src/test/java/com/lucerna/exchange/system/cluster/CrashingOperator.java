package com.lucerna.exchange.system.cluster;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.faults.DelegatingEngine;
import com.lucerna.exchange.operator.command.OperatorCommand;
import java.util.function.UnaryOperator;
import org.agrona.DirectBuffer;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

/** A build with a bug: its engine throws on an order with one particular client order id. */
public final class CrashingOperator extends OperatorCommand {
    static final String FATAL_CLIENT_ORDER_ID = "fatal-order";

    public static void main(String[] arguments) {
        System.exit(new CommandLine(CommandSpec.create())
                .addSubcommand(new CrashingOperator())
                .execute(arguments));
    }

    @Override
    protected UnaryOperator<Engine> createEngineDecorator(Deployment deployment) {
        return engine -> new DelegatingEngine(engine) {
            @Override
            public void execute(
                    long position, long timeMs, DirectBuffer inputs, int offset, int length, OutputBuffer output) {
                if (inputs.getStringWithoutLengthAscii(offset, length).contains(FATAL_CLIENT_ORDER_ID)) {
                    throw new IllegalStateException("planted bug at position=" + position);
                }
                super.execute(position, timeMs, inputs, offset, length, output);
            }
        };
    }
}
