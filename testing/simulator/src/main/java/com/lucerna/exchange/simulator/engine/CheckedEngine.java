package com.lucerna.exchange.simulator.engine;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.EngineRestorer;
import com.lucerna.exchange.engine.FrozenState;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.engine.factory.Engines;
import com.lucerna.exchange.faults.DelegatingEngine;
import com.lucerna.exchange.operator.OperatorNode;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Records each batch in the run's history. It can also keep a twin that executes the same batches and is replaced by a
 * restore of its own snapshot at intervals, which exposes state that a snapshot omits.
 */
public final class CheckedEngine extends DelegatingEngine {
    private static final int TWIN_RESTORE_INTERVAL = 1_000;

    private final ExecutionHistory history;
    private final OutputBuffer twinOutput = new OutputBuffer(256);
    private final boolean hasTwin;
    private @Nullable Engine twin;
    private long batchCount;
    private boolean isChecking = true;

    public CheckedEngine(Engine delegate, ExecutionHistory history, boolean hasTwin) {
        super(delegate);
        this.history = history;
        this.hasTwin = hasTwin;
    }

    @Override
    public void execute(long position, long timeMs, DirectBuffer inputs, int offset, int length, OutputBuffer output) {
        if (!isChecking) {
            delegate.execute(position, timeMs, inputs, offset, length, output);
            return;
        }
        if (hasTwin && batchCount++ % TWIN_RESTORE_INTERVAL == 0) {
            restoreTwin();
        }
        int startOffset = output.getLength();
        delegate.execute(position, timeMs, inputs, offset, length, output);

        int outputHash = computeHash(output.getArray(), startOffset, output.getLength());
        history.addExecution(position, timeMs, getRulesVersion(), hashInputs(inputs, offset, length), outputHash);
        if (twin != null) {
            twinOutput.clear();
            twin.setRulesVersion(getRulesVersion());
            twin.execute(position, timeMs, inputs, offset, length, twinOutput);
            if (computeHash(twinOutput.getArray(), 0, twinOutput.getLength()) != outputHash) {
                history.reportTwinMismatch(position);
            }
        }
    }

    /** Ends the checks, because the state is about to be made wrong on purpose. */
    void stopChecking() {
        isChecking = false;
    }

    private void restoreTwin() {
        Engine source = twin == null ? delegate : twin;
        if (source.isFrozen()) {
            return;
        }
        var chunk = new ExpandableArrayBuffer();
        try (FrozenState frozen = source.freeze();
                EngineRestorer restorer = Engines.startRestore(OperatorNode.SIGNATURE_VERIFIER, getRulesVersion())) {
            for (int length; (length = frozen.encodeNextChunk(chunk, 0)) > 0; ) {
                restorer.addChunk(chunk, 0, length);
            }
            Engine restored = restorer.finishRestore();
            closeTwin();
            twin = restored;
        }
    }

    static int hashInputs(DirectBuffer inputs, int offset, int length) {
        byte[] bytes = new byte[length];
        inputs.getBytes(offset, bytes);
        return computeHash(bytes, 0, length);
    }

    private static int computeHash(byte[] bytes, int startOffset, int endOffset) {
        var checksum = new CRC32C();
        checksum.update(bytes, startOffset, endOffset - startOffset);
        return (int) checksum.getValue();
    }

    private void closeTwin() {
        if (twin != null) {
            twin.close();
            twin = null;
        }
    }

    @Override
    public void close() {
        closeTwin();
        super.close();
    }
}
