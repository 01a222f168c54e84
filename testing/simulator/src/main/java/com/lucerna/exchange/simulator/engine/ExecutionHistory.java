package com.lucerna.exchange.simulator.engine;

import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.operator.OperatorReport;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.simulator.check.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks that every engine of every generation executes the same batch at each input position, with equal outputs. Only
 * a batch that a crash removed from a log before its sync may be replaced by another, and never a committed one.
 */
public final class ExecutionHistory {
    private record Execution(long timeMs, int rulesVersion, int inputHash, int outputHash) {
        BatchId toBatchId(long position) {
            return new BatchId(position, timeMs, inputHash);
        }
    }

    private record BatchId(long position, long timeMs, int inputHash) {}

    private record EntryAddress(int generation, long index) {}

    private final Verdict verdict;
    private final Map<EntryAddress, Long> committedTerms = new HashMap<>();
    private final Map<Long, List<Execution>> executions = new HashMap<>();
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
        List<Execution> earlierExecutions = executions.computeIfAbsent(position, _ -> new ArrayList<>(1));
        if (earlierExecutions.contains(execution) || canRevokeCommits) {
            return;
        }
        for (Execution earlier : earlierExecutions) {
            if (!isReplacement(earlier.toBatchId(position), execution.toBatchId(position))) {
                verdict.report(
                        Promise.P2, "position=" + position + " was executed as " + earlier + " and as " + execution);
            }
        }
        earlierExecutions.add(execution);
    }

    /** Either may be the lost one, because a paused follower can execute it after the others have replaced it. */
    private boolean isReplacement(BatchId first, BatchId second) {
        return !first.equals(second) && (unsyncedBatches.contains(first) || unsyncedBatches.contains(second));
    }

    void reportTwinMismatch(long position) {
        verdict.report(Promise.P5, "an engine and its twin, restored from a snapshot, differ at position=" + position);
    }
}
