package com.lucerna.exchange.operator.command;

import com.lucerna.exchange.affinity.CpuDemand;
import com.lucerna.exchange.operator.OperatorReport;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;

/**
 * Derives an operator's need for CPUs. It restores, replays and compiles on several of them after its start, and a new
 * cluster compiles again at the handoff. On a shared host other processes' polling threads would otherwise hold those.
 */
final class CpuDemandTracker {
    /** An operator that cannot catch up must not slow the host's other servers for good. */
    private static final long MAX_START_NS = TimeUnit.SECONDS.toNanos(60);

    /** For the compiler, which has new paths to compile once the cluster serves clients. */
    private static final long SETTLING_NS = TimeUnit.SECONDS.toNanos(3);

    /** Other processes follow a demand within a second. */
    private static final long HANDOFF_LEAD_MS = 1500;

    private static final long MAX_STANDBY_LAG_MS = 1000;

    private final NanoClock clock;
    private final long startNs;
    private boolean hasCaughtUp;
    private long settledNs;

    /** What an operator is doing. */
    enum Stage {
        CATCHING_UP,
        STANDING_BY,
        TAKING_OVER,
        SERVING,
        RETIRED
    }

    CpuDemandTracker(NanoClock clock) {
        this.clock = clock;
        startNs = clock.nanoTime();
        settledNs = startNs;
    }

    static Stage findStage(OperatorReport report) {
        return switch (report.role()) {
            case RETIRED -> Stage.RETIRED;
            case RECOVERING -> Stage.CATCHING_UP;
            case STANDBY -> findStandbyStage(report);
            default -> Stage.SERVING;
        };
    }

    private static Stage findStandbyStage(OperatorReport report) {
        OperatorReport.Handoff handoff = report.handoff();
        OperatorReport.Execution execution = report.execution();
        if (handoff.importLagMs() < 0 || handoff.importLagMs() > MAX_STANDBY_LAG_MS) {
            return Stage.CATCHING_UP;
        }
        long remainingEpochCount = handoff.handoffEpoch() - report.epoch();
        boolean isHandoffNear = remainingEpochCount == 0
                || (remainingEpochCount == 1 && execution.nextEpochEndTimeMs() - execution.timeMs() < HANDOFF_LEAD_MS);
        return handoff.phase().isPending() && isHandoffNear ? Stage.TAKING_OVER : Stage.STANDING_BY;
    }

    CpuDemand updateDemand(Stage stage) {
        long nowNs = clock.nanoTime();
        boolean beginsToServe = !hasCaughtUp && stage == Stage.SERVING;
        hasCaughtUp |= stage != Stage.CATCHING_UP;
        if (beginsToServe || stage == Stage.TAKING_OVER) {
            settledNs = nowNs + SETTLING_NS;
        }
        if (stage == Stage.RETIRED) {
            return CpuDemand.BACKGROUND;
        }
        if (nowNs - settledNs < 0 || (!hasCaughtUp && nowNs - startNs < MAX_START_NS)) {
            return CpuDemand.THROUGHPUT;
        }
        return stage == Stage.STANDING_BY ? CpuDemand.BACKGROUND : CpuDemand.LATENCY;
    }
}
