package com.lucerna.exchange.simulator.cluster;

import com.lucerna.exchange.gateway.cluster.WatermarkStore;
import com.lucerna.exchange.gateway.cluster.WitnessState;
import com.lucerna.exchange.simulator.runtime.Scheduler;
import com.lucerna.exchange.simulator.runtime.SimulatedProcess;
import org.agrona.concurrent.Agent;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's disk and its sync thread. As in production, one write is in flight at a time. It takes as long as a sync of an
 * operator's log, and the end of the process or a power loss meanwhile leaves the old or the new state.
 */
final class SimulatedWitnessDisk {
    private final Scheduler scheduler;
    private final long meanSyncNs;
    private WitnessState durableState = WitnessState.EMPTY;
    private WitnessState imageState = WitnessState.EMPTY;
    private @Nullable WitnessState stateInFlight;
    private long completionNs;
    private int stallCount;
    private int failureCount;

    SimulatedWitnessDisk(Scheduler scheduler, long meanSyncNs) {
        this.scheduler = scheduler;
        this.meanSyncNs = meanSyncNs;
    }

    /** Returns the store of a new process, and starts its sync thread. */
    WatermarkStore openStore(SimulatedProcess process) {
        if (stateInFlight != null && scheduler.getRandom().nextBoolean()) {
            durableState = stateInFlight;
        }
        stateInFlight = null;
        // The process runs again soon after any duty cycle with work, so the sync thread needs no wake-up.
        var store = new WatermarkStore(durableState, () -> {});
        process.addAgent(new Agent() {
            @Override
            public int doWork() {
                int workCount = completeWrite(store);
                startWrite(store, process);
                return workCount;
            }

            @Override
            public String roleName() {
                return "gateway-sync";
            }
        });
        return store;
    }

    private int completeWrite(WatermarkStore store) {
        if (stateInFlight == null || stallCount > 0 || scheduler.getNowNs() < completionNs) {
            return 0;
        }
        durableState = stateInFlight;
        stateInFlight = null;
        store.markSynced(durableState);
        return 1;
    }

    private void startWrite(WatermarkStore store, SimulatedProcess process) {
        if (stateInFlight == null && failureCount == 0 && (stateInFlight = store.findUnsyncedState()) != null) {
            completionNs = scheduler.getNowNs() + 1 + scheduler.getRandom().nextLong(2 * meanSyncNs);
            scheduler.scheduleAtNs(completionNs, process::wake);
        }
    }

    /** Completes no write until the returned action runs. */
    Runnable stallWrites() {
        stallCount++;
        return () -> stallCount--;
    }

    /** Starts no write until the returned action runs. Unlike a stalled write, a failed one cannot survive a crash. */
    Runnable failWrites() {
        failureCount++;
        return () -> failureCount--;
    }

    void saveImage() {
        imageState = durableState;
    }

    void restoreImage() {
        replaceState(imageState);
    }

    void wipeState() {
        replaceState(WitnessState.EMPTY);
    }

    private void replaceState(WitnessState state) {
        durableState = state;
        stateInFlight = null;
    }
}
