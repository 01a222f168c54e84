package com.lucerna.exchange.simulator.engine;

import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.operator.OperatorReport;
import com.lucerna.exchange.operator.state.LogEntry;
import com.lucerna.exchange.simulator.check.Verdict;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Checks that every engine of every generation executes the same batch at each input position, with equal outputs. Only
 * a batch that a crash removed from a log before its sync may be replaced by another, and never a committed one.
 */
public final class ExecutionHistory {
    private record Execution(long timeMs, int rulesVersion, int inputHash, int outputHash) {}

    private record BatchId(long position, long timeMs, int inputHash) {}

    private record EntryAddress(int generation, long index) {}

    private final Verdict verdict;
    private final Map<EntryAddress, Long> committedTerms = new HashMap<>();
    private final Map<Long, Execution> executions = new HashMap<>();
    private final Set<BatchId> unsyncedBatches = new HashSet<>();
    private boolean canRevokeCommits;
    private boolean isDivergenceExpected;

    public ExecutionHistory(Verdict verdict) {
        this.verdict = verdict;
    }

    /** Ends the check: after a disk rollback, a batch that was executed but not released may be replaced. */
    public void allowRevokedCommits() {
        canRevokeCommits = true;
    }

    /** Records that an operator crashed while {@code entry} was in its log, but not durable. */
    public void addUnsyncedEntry(LogEntry entry) {
        unsyncedBatches.add(new BatchId(
                entry.getPosition(),
                entry.getTimeMs(),
                CheckedEngine.hashInputs(entry.getBuffer(), entry.getPayloadOffset(), entry.getPayloadLength())));
    }

    /** Checks that all operators of a cluster commit the same entry at {@code index}. */
    public void addCommit(int generation, long index, long term) {
        var address = new EntryAddress(generation, index);
        Long previousTerm = committedTerms.putIfAbsent(address, term);
        if (previousTerm != null && previousTerm != term && !canRevokeCommits) {
            verdict.report(Promise.P2, address + " was committed with term=" + previousTerm + " and with term=" + term);
        }
    }

    public void expectDivergence() {
        isDivergenceExpected = true;
    }

    /** Checks that no operator was outvoted, unless one was made to diverge. */
    public void checkDivergenceCount(OperatorReport report) {
        if (report.execution().divergenceCount() > 0 && !isDivergenceExpected && !canRevokeCommits) {
            verdict.report(Promise.P5, "operatorId=" + report.operatorId() + " was outvoted: " + report.alarms());
        }
        if (!isDivergenceExpected
                && report.alarms().stream()
                        .anyMatch(alarm -> alarm.startsWith("CRITICAL: the registered checkpoint"))) {
            verdict.report(Promise.P5, "operatorId=" + report.operatorId() + " has alarms=" + report.alarms());
        }
    }

    void addExecution(long position, long timeMs, int rulesVersion, int inputHash, int outputHash) {
        var execution = new Execution(timeMs, rulesVersion, inputHash, outputHash);
        Execution previous = executions.putIfAbsent(position, execution);
        if (previous == null || previous.equals(execution) || canRevokeCommits) {
            return;
        }
        var previousId = new BatchId(position, previous.timeMs(), previous.inputHash());
        var id = new BatchId(position, timeMs, inputHash);
        boolean isOtherBatch = !previousId.equals(id);
        // A paused follower can execute a lost batch after the others have executed its replacement.
        boolean isLostBatch = isOtherBatch && unsyncedBatches.contains(id);
        if (isOtherBatch && unsyncedBatches.contains(previousId)) {
            executions.put(position, execution);
        } else if (!isLostBatch) {
            verdict.report(
                    Promise.P2, "position=" + position + " was executed as " + previous + " and as " + execution);
        }
    }

    void reportTwinMismatch(long position) {
        verdict.report(Promise.P5, "an engine and its twin, restored from a snapshot, differ at position=" + position);
    }
}
