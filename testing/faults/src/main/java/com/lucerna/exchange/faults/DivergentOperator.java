package com.lucerna.exchange.faults;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.launcher.JavaLauncher;
import com.lucerna.exchange.operator.command.OperatorCommand;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import java.nio.ByteOrder;
import java.util.List;
import java.util.function.UnaryOperator;
import org.agrona.DirectBuffer;
import org.agrona.collections.Hashing;
import org.agrona.concurrent.UnsafeBuffer;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

/**
 * A test build of the operator that reports the fee of some fills one unit too high. No option of {@code lucerna}
 * reaches it: it has its own main class, and refuses an exchange that has no faucet.
 */
public final class DivergentOperator extends OperatorCommand {
    private static final String INTERVAL_PROPERTY = "lucerna.test.divergentFillInterval";

    /** Returns a launcher of operators that get one fill in {@code fillInterval} wrong. */
    public static JavaLauncher createLauncher(int fillInterval) {
        return JavaLauncher.forThisBuild()
                .withMainClass(DivergentOperator.class.getName())
                .withOptions(List.of("-D" + INTERVAL_PROPERTY + "=" + fillInterval));
    }

    /** Takes the arguments of {@code lucerna}, which start with {@code operator}. */
    public static void main(String[] arguments) {
        System.exit(new CommandLine(CommandSpec.create())
                .addSubcommand(new DivergentOperator())
                .execute(arguments));
    }

    @Override
    protected UnaryOperator<Engine> createEngineDecorator(Deployment deployment) {
        int fillInterval = Integer.getInteger(INTERVAL_PROPERTY, 0);
        if (!deployment.exchange().registry().faucet() || fillInterval <= 0) {
            throw new UserInputException(
                    "the divergent test build needs an exchange with a faucet and a positive " + INTERVAL_PROPERTY);
        }
        return engine -> new WrongFeeEngine(engine, fillInterval);
    }

    private static final class WrongFeeEngine extends DelegatingEngine {
        private static final int FEE_OFFSET =
                OutputRecord.HEADER_BYTES + Messages.HEADER_BYTES + FillEventDecoder.feeEncodingOffset();

        private final FillEventDecoder fill = new FillEventDecoder();
        private final int fillInterval;

        WrongFeeEngine(Engine engine, int fillInterval) {
            super(engine);
            this.fillInterval = fillInterval;
        }

        @Override
        public void execute(
                long position, long timeMs, DirectBuffer inputs, int offset, int length, OutputBuffer output) {
            int recordOffset = output.getLength();
            super.execute(position, timeMs, inputs, offset, length, output);
            UnsafeBuffer records = output.getBuffer();
            for (;
                    recordOffset < output.getLength();
                    recordOffset += OutputRecord.getRecordLength(records, recordOffset)) {
                if (OutputRecord.getTemplateId(records, recordOffset) == FillEventDecoder.TEMPLATE_ID) {
                    Messages.wrapDecoder(fill, records, recordOffset + OutputRecord.HEADER_BYTES);
                    // The choice depends on the fill alone, so all operators of this build agree with each other.
                    if (Math.floorMod(Hashing.hash(fill.tradeId() * 31 + fill.accountId()), fillInterval) == 0) {
                        records.putLong(recordOffset + FEE_OFFSET, fill.fee() + 1, ByteOrder.LITTLE_ENDIAN);
                    }
                }
            }
        }
    }
}
