package com.lucerna.exchange.loadgen.session;

import com.lucerna.exchange.checker.EvidenceCollector;
import com.lucerna.exchange.checker.ViolationLog;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.loadgen.plan.RunPlan;
import com.lucerna.exchange.loadgen.result.Metric;
import com.lucerna.exchange.loadgen.result.ObservationLog;
import com.lucerna.exchange.loadgen.workload.Workload;

/** What the threads of one process share. Every component is immutable or thread-safe. */
public record RunContext(
        RunPlan plan, Deployment deployment, RunClock clock, EvidenceCollector evidence, ObservationLog observations) {
    public static RunContext createContext(RunPlan plan, Deployment deployment) {
        return new RunContext(plan, deployment, new RunClock(), new EvidenceCollector(), new ObservationLog());
    }

    public Workload getWorkload() {
        return plan.getWorkload();
    }

    public ViolationLog getViolations() {
        return evidence.getViolationLog();
    }

    /** Records a value at the present time. */
    public void observeValue(Metric metric, double value) {
        observations.addValue(metric, clock.getRunSeconds(), value);
    }
}
