package com.lucerna.exchange.simulator.engine;

import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.operator.OperatorReport;
import com.lucerna.exchange.simulator.check.Verdict;
import java.util.HashMap;
import java.util.Map;

/** Checks that every engine of every generation executes the same batch at each input position, with equal outputs. */
public final class ExecutionHistory {
    private record Execution(long timeMs, int rulesVersion, int inputHash, int outputHash) {}

    private final Verdict verdict;
    private final Map<Long, Execution> executions = new HashMap<>();
    private boolean canRevokeCommits;
    private boolean isDivergenceExpected;

    public ExecutionHistory(Verdict verdict) {
        this.verdict = verdict;
    }

    /** Ends the check: after a disk rollback, a batch that was executed but not released may be replaced. */
    public void allowRevokedCommits() {
        canRevokeCommits = true;
    }

    public void expectDivergence() {
        isDivergenceExpected = true;
    }

    /** Checks that no operator was outvoted, unless one was made to diverge. */
    public void checkDivergenceCount(OperatorReport report) {
        if (report.execution().divergenceCount() > 0 && !isDivergenceExpected && !canRevokeCommits) {
            verdict.report(Promise.P5, "operatorId=" + report.operatorId() + " was outvoted: " + report.alarms());
        }
    }

    void addExecution(long position, long timeMs, int rulesVersion, int inputHash, int outputHash) {
        var execution = new Execution(timeMs, rulesVersion, inputHash, outputHash);
        Execution previous = executions.putIfAbsent(position, execution);
        if (previous != null && !previous.equals(execution) && !canRevokeCommits) {
            verdict.report(
                    Promise.P2, "position=" + position + " was executed as " + previous + " and as " + execution);
        }
    }

    void reportTwinMismatch(long position) {
        verdict.report(Promise.P5, "an engine and its twin, restored from a snapshot, differ at position=" + position);
    }
}
