package com.lucerna.exchange.engine.trading.window;

import com.lucerna.exchange.engine.BatchList;
import com.lucerna.exchange.engine.SerialReason;
import com.lucerna.exchange.engine.memory.HashIndex;
import com.lucerna.exchange.engine.memory.WorkerPool;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.Markets;
import com.lucerna.exchange.engine.state.RuleClocks;
import com.lucerna.exchange.engine.trading.BatchSteps;
import org.jspecify.annotations.Nullable;

/** The consecutive batches that execute in parallel. The coordinating thread writes it between the phases, and the workers read it. */
final class Window {
    static final int MAX_COMMAND_COUNT = 8_192;
    static final int MAX_BATCH_COUNT = 4_096;
    /** A slot is an order id less {@link #lastOrderId}, minus 1. */
    static final int MAX_ID_SLOT_COUNT = 65_536;
    /** Accounts are assigned to workers by the low bits of their ids. */
    static final int ACCOUNT_BUCKET_COUNT = 1_024;
    /** Added to the market id of a slot whose order cannot trade on entry. */
    static final int IS_POST_ONLY = 1 << 15;

    final int workerCount;
    final byte[] workerByShard = new byte[Markets.SHARD_COUNT];
    /** An account's owner plans and settles its commands. */
    final byte[] ownerByBucket = new byte[ACCOUNT_BUCKET_COUNT];

    final long[] clockInputs = new long[MAX_BATCH_COUNT * BatchSteps.CLOCK_INPUT_COUNT];
    final long[] clocks = new long[MAX_BATCH_COUNT * RuleClocks.SAVED_VALUE_COUNT];
    /** For each batch, and for the end, the number of commands before it. */
    final int[] firstCommandByBatch = new int[MAX_BATCH_COUNT + 1];

    final int[] firstSlotByBatch = new int[MAX_BATCH_COUNT + 1];
    final char[] marketBySlot = new char[MAX_ID_SLOT_COUNT];

    final int[] firstBatchBySlice = new int[WorkerPool.MAX_WORKER_COUNT + 1];

    /** Differs from that of every recent window, and is never 0. */
    long number;

    BatchList batches = new BatchList();
    /** The address of a copy of the list's inputs. */
    long inputAddress;
    /** The index in the list of the window's batch 0. */
    int firstBatchIndex;

    int batchCount;
    /** Why the next batch is not in the window, or null if the window is full or ends with the list. */
    @Nullable
    SerialReason endReason;

    /** The last order id before the window. */
    long lastOrderId;
    // The latest clocks of any batch.
    long maxLatestMs;
    long maxSteadyMs;
    /** See {@link AccountDeltas#isCertified}. */
    long lossPpm;

    Window(int workerCount) {
        this.workerCount = workerCount;
    }

    int getCommandCount() {
        return firstCommandByBatch[batchCount];
    }

    /** {@code batch} may equal the batch count. */
    int getInputOffset(int batch) {
        return batches.getInputOffset(firstBatchIndex + batch);
    }

    int getInputLength(int batch) {
        return batches.getInputLength(firstBatchIndex + batch);
    }

    /** Returns the worker that updates an order id's chain. Worker 0 has other work. The ids of a chain agree in their low 10 bits. */
    int getIndexer(long orderId) {
        return getPartitionIndexer((int) orderId >> 6);
    }

    /** The same for the hash of a client order id. */
    int getPartitionIndexer(int hash) {
        return 1 + (hash & (HashIndex.PARTITION_COUNT - 1)) % (workerCount - 1);
    }

    int getOwner(int accountId) {
        return ownerByBucket[accountId & (ACCOUNT_BUCKET_COUNT - 1)];
    }

    void loadClocks(ExchangeState view, int batch) {
        RuleClocks.loadClocks(view.global, clocks, batch * RuleClocks.SAVED_VALUE_COUNT);
    }

    /** Ends the window before {@code batch}, unless it ends earlier. */
    void endBefore(int batch, @Nullable SerialReason reason) {
        if (batch < batchCount) {
            batchCount = batch;
            endReason = reason;
        }
    }
}
