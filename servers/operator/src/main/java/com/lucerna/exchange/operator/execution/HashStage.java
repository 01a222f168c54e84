package com.lucerna.exchange.operator.execution;

import com.lucerna.exchange.replication.state.OutputChain;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.Agent;

/**
 * Computes the output hash of each executed slot. The submitting thread does that itself, which saves an order a handoff, and
 * delegates only the backlog of a replay to this agent. The chain belongs to the agent while a delegated slot lacks its hash.
 */
public final class HashStage implements Agent {
    /** Bounds the time for which hashing keeps the consensus agent from its links. */
    private static final int MAX_HASHED_BYTES_PER_CYCLE = 256 << 10;

    private final Pipeline pipeline;
    private final Runnable wakeAgent;
    private final Runnable wakeSubmitter;
    private final Cursor delegated = new Cursor();
    private OutputChain chain = new OutputChain(new byte[OutputChain.HASH_BYTES]);
    /** The part of the next slot's outputs that the chain has. */
    private int hashedOutputBytes;

    public HashStage(Pipeline pipeline, Runnable wakeAgent, Runnable wakeSubmitter) {
        this.pipeline = pipeline;
        this.wakeAgent = wakeAgent;
        this.wakeSubmitter = wakeSubmitter;
    }

    /**
     * On the submitting thread, hashes some slots or delegates them, and returns the number that it worked on.
     *
     * @param isReplaying whether no client waits for the outputs, so that this agent's wait for a CPU costs no latency
     */
    public int hashOrDelegateSlots(boolean isReplaying) {
        long executedCount = pipeline.getExecutedCount();
        if (isReplaying && pipeline.getUnhashedOutputBytes() > MAX_HASHED_BYTES_PER_CYCLE) {
            if (executedCount > delegated.getValue()) {
                delegated.add(executedCount - delegated.getValue());
                wakeAgent.run();
            }
            return 0;
        }
        return pipeline.getChainedCount() < delegated.getValue() ? 0 : hashSlots(executedCount);
    }

    @Override
    public int doWork() {
        int slotCount = hashSlots(delegated.getValue());
        if (slotCount > 0) {
            wakeSubmitter.run();
        }
        return slotCount;
    }

    private int hashSlots(long endSequence) {
        int slotCount = 0;
        int budgetBytes = MAX_HASHED_BYTES_PER_CYCLE;
        for (Slot slot; budgetBytes > 0 && (slot = pipeline.peekUnchained(endSequence)) != null; slotCount++) {
            if (slot.kind == Slot.Kind.LOAD) {
                chain = new OutputChain(slot.outputHash);
            } else if (slot.hasEffect) {
                budgetBytes -= hashOutputPart(slot, budgetBytes);
            }
            if (hashedOutputBytes == 0) {
                chain.copyHash(slot.outputHash);
                pipeline.markChained();
            }
        }
        return slotCount;
    }

    /** Adds at most {@code budgetBytes} of the slot's outputs to the chain, and returns their size. */
    private int hashOutputPart(Slot slot, int budgetBytes) {
        if (hashedOutputBytes == 0) {
            chain.beginEntry(slot.position, slot.timeMs);
        }
        DirectBuffer output = slot.getOutput();
        int length = Math.min(output.capacity() - hashedOutputBytes, budgetBytes);
        chain.addOutputs(output.byteArray(), output.wrapAdjustment() + hashedOutputBytes, length);
        hashedOutputBytes += length;
        if (hashedOutputBytes == output.capacity()) {
            chain.endEntry();
            hashedOutputBytes = 0;
        }
        return length;
    }

    @Override
    public String roleName() {
        return "hasher";
    }
}
