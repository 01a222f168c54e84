package com.lucerna.exchange.simulator.engine;

import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.faults.DelegatingEngine;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.TradeEventDecoder;
import com.lucerna.exchange.simulator.check.Checks;
import org.agrona.DirectBuffer;

/** An engine that computes one batch differently when it is told to, as a faulty build or a flipped bit would. */
public final class DivergentEngine extends DelegatingEngine {
    /** What the next suitable batch gets wrong. */
    public enum Divergence {
        NONE,
        /** The last field of its results, trades and fills; the state stays right. */
        OUTPUT,
        /** The state gains a session, with no output, so only a digest or a later login shows it. */
        STATE
    }

    private static final int HIDDEN_SLOT = 250;

    private final CheckedEngine checkedEngine;
    private Divergence pendingDivergence = Divergence.NONE;

    public DivergentEngine(CheckedEngine delegate) {
        super(delegate);
        checkedEngine = delegate;
    }

    public void setPendingDivergence(Divergence divergence) {
        pendingDivergence = divergence;
    }

    @Override
    public void execute(long position, long timeMs, DirectBuffer inputs, int offset, int length, OutputBuffer output) {
        int startOffset = output.getLength();
        delegate.execute(position, timeMs, inputs, offset, length, output);
        if (pendingDivergence == Divergence.OUTPUT) {
            overwriteOutputs(output, startOffset);
        } else if (pendingDivergence == Divergence.STATE) {
            pendingDivergence = Divergence.NONE;
            checkedEngine.stopChecking();
            HiddenSession.logIn(delegate, position, timeMs, 1, HIDDEN_SLOT);
        }
    }

    private void overwriteOutputs(OutputBuffer output, int offset) {
        while (offset < output.getLength()) {
            int templateId = OutputRecord.getTemplateId(output.getBuffer(), offset);
            offset += OutputRecord.getRecordLength(output.getBuffer(), offset);
            if (templateId == ResultDecoder.TEMPLATE_ID
                    || templateId == TradeEventDecoder.TEMPLATE_ID
                    || templateId == FillEventDecoder.TEMPLATE_ID) {
                output.getBuffer().putLong(offset - Long.BYTES, Checks.DIVERGENT_VALUE);
                pendingDivergence = Divergence.NONE;
            }
        }
    }
}
