package com.lucerna.exchange.engine.trading.window;

import com.lucerna.exchange.engine.memory.HashIndex;
import com.lucerna.exchange.engine.state.Markets;
import java.util.Arrays;

/** Assigns the shards of the markets and the buckets of the accounts to workers by their recent load, which affects no result. */
final class LoadBalancer {
    /** A change moves records between caches, so it follows only this many commands. */
    private static final long MAX_INTERVAL_COMMANDS = 1 << 19;

    private static final int INDEX_BITS = 16;
    /** Worker 0 forgets closed orders while the others execute, which takes as long as executing this share of the commands. */
    private static final int FORGETTING_PERCENT = 4;
    /** It commits the batches while the others settle, which takes as long as settling this share. */
    private static final int COMMITTING_PERCENT = 6;

    private final Window window;
    private final long[] loadByShard = new long[Markets.SHARD_COUNT];
    private final long[] loadByBucket = new long[Window.ACCOUNT_BUCKET_COUNT];
    private long commandCount;
    private long intervalCommands = 1_024;

    LoadBalancer(Window window) {
        this.window = window;
        assignLoads();
    }

    void recordCommands(int count) {
        commandCount += count;
    }

    /** Must precede a scan. */
    void updateAssignments(SliceScanner[] slices, CommandRunner[] runners) {
        if (commandCount >= intervalCommands) {
            intervalCommands = Math.min(2 * intervalCommands, MAX_INTERVAL_COMMANDS);
            commandCount = 0;
            for (int i = 0; i < window.workerCount; i++) {
                moveLoads(slices[i].loadByBucket, loadByBucket);
                moveLoads(runners[i].loadByShard, loadByShard);
            }
            assignLoads();
        }
    }

    void assignRandomly(long seed) {
        for (int i = 0; i < window.workerByShard.length; i++) {
            window.workerByShard[i] = (byte) Math.floorMod(HashIndex.mixKey(seed, i), window.workerCount);
        }
        for (int i = 0; i < window.ownerByBucket.length; i++) {
            window.ownerByBucket[i] = (byte) Math.floorMod(HashIndex.mixKey(seed, ~i), window.workerCount);
        }
    }

    private static void moveLoads(long[] loads, long[] sums) {
        Arrays.setAll(sums, i -> sums[i] + loads[i]);
        Arrays.fill(loads, 0);
    }

    private void assignLoads() {
        assignLargestFirst(loadByShard, window.workerByShard, FORGETTING_PERCENT);
        assignLargestFirst(loadByBucket, window.ownerByBucket, COMMITTING_PERCENT);
    }

    /** It halves the loads, so that older ones fade. */
    private void assignLargestFirst(long[] loads, byte[] assignment, int firstWorkerPercent) {
        long[] keys = new long[loads.length];
        Arrays.setAll(keys, i -> (loads[i] + 1) << INDEX_BITS | i);
        Arrays.sort(keys);
        long[] loadByWorker = new long[window.workerCount];
        loadByWorker[0] = Arrays.stream(loads).sum() * firstWorkerPercent / 100;
        for (int rank = keys.length - 1; rank >= 0; rank--) {
            int bestWorker = 0;
            for (int worker = 1; worker < loadByWorker.length; worker++) {
                bestWorker = loadByWorker[worker] <= loadByWorker[bestWorker] ? worker : bestWorker;
            }
            int index = (int) keys[rank] & ((1 << INDEX_BITS) - 1);
            loadByWorker[bestWorker] += keys[rank] >>> INDEX_BITS;
            assignment[index] = (byte) bestWorker;
            loads[index] /= 2;
        }
    }
}
