package com.lucerna.exchange.simulator.scenario;

import com.lucerna.exchange.engine.RulesVersion;

/** What happens between the set-up of a run and its final checks. */
public enum Scenario {
    /** One fault at a time, with a limit on the acknowledgment gap. */
    SINGLE_FAULTS,
    /** Overlapping faults, which may take the majority away. */
    MIXED_FAULTS,
    /** Upgrades, each with at most one fault at a chosen step of the handoff, and a limit on the gap. The raise of the rules has its own fault. */
    UPGRADE,
    /** Upgrades during overlapping faults on both clusters. */
    UPGRADE_WITH_MIXED_FAULTS,
    /** One of a bare majority loses its latest entries while the others that hold them are unreachable. */
    LOST_DISK,
    /** The same in blue or in green, at a step of the handoff. */
    UPGRADE_WITH_LOST_DISK,
    /** Three sites with delays between them. One at a time is lost silently, and survivors restart meanwhile. */
    SITE_LOSS,
    /** Overlapping faults in three sites, while price gaps liquidate isolated positions and fire stops and quote protection. */
    VOLATILE_MARKET,
    /** Three times the load that the engines execute, with limits on the accepted rate and on logins. */
    OVERLOAD;

    private static final int LOST_DISK_COUNT = 3;
    private static final long MIXED_DURATION_MS = 5_000;

    /** Returns the scenario of a seed when none is chosen. */
    public static Scenario forSeed(long seed) {
        return values()[Math.floorMod(seed, values().length)];
    }

    boolean hasSites() {
        return this == SITE_LOSS || this == VOLATILE_MARKET;
    }

    /** An upgrade starts from a release's rules, and any other run with those of a new exchange. */
    int getFirstRulesVersion() {
        return switch (this) {
            case SINGLE_FAULTS, MIXED_FAULTS, LOST_DISK, SITE_LOSS, VOLATILE_MARKET, OVERLOAD -> RulesVersion.CURRENT;
            case UPGRADE, UPGRADE_WITH_LOST_DISK -> RulesVersion.V2;
            case UPGRADE_WITH_MIXED_FAULTS -> RulesVersion.V3;
        };
    }

    void runOn(Simulation simulation) {
        switch (this) {
            case SINGLE_FAULTS -> FaultSchedules.runSingleFaults(simulation);
            case MIXED_FAULTS -> simulation.runForMs(FaultSchedules.scheduleMixedFaults(simulation, MIXED_DURATION_MS));
            case UPGRADE -> Upgrades.runWithStepFaults(simulation);
            case UPGRADE_WITH_MIXED_FAULTS -> Upgrades.runWithMixedFaults(simulation);
            case LOST_DISK -> {
                for (int count = 0; count < LOST_DISK_COUNT; count++) {
                    simulation.waitUntilHealthy();
                    long lagMs = simulation.environment.scheduler().drawLogUniform(1, 2_000);
                    LostDiskSchedule.runOn(simulation, simulation.getActiveCluster(), () -> simulation.runForMs(lagMs));
                }
            }
            case UPGRADE_WITH_LOST_DISK -> Upgrades.runWithLostDisk(simulation);
            case SITE_LOSS -> new Sites(simulation).runSiteLosses();
            case OVERLOAD -> new Overload(simulation).runRandomOverload();
            case VOLATILE_MARKET -> {
                simulation.workload.addVolatileMarket();
                new Sites(simulation).delayRoutes();
                simulation.runForMs(FaultSchedules.scheduleMixedFaults(simulation, MIXED_DURATION_MS));
            }
        }
    }
}
