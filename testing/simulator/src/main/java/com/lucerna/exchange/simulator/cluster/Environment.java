package com.lucerna.exchange.simulator.cluster;

import com.lucerna.exchange.simulator.check.Checks;
import com.lucerna.exchange.simulator.engine.ExecutionHistory;
import com.lucerna.exchange.simulator.runtime.NetworkFabric;
import com.lucerna.exchange.simulator.runtime.Scheduler;

/** What all servers of one run share. */
public record Environment(
        Shape shape,
        Scheduler scheduler,
        NetworkFabric fabric,
        Checks checks,
        ExecutionHistory executions,
        ExchangeIdentity identity,
        SimulatedRegistry registry,
        PlantedBug plantedBug) {}
