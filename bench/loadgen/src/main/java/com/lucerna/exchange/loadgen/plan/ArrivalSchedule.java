package com.lucerna.exchange.loadgen.plan;

import java.util.List;
import java.util.SplittableRandom;

/** The arrival times of one client. They depend only on the workload, the seed and the client's index. */
public final class ArrivalSchedule {
    /** The time that follows the last arrival. */
    public static final long END_NS = Long.MAX_VALUE;

    private final List<PhasePlan> phases;
    private final SplittableRandom random;
    private final int clientIndex;
    private int phaseIndex = -1;
    private double smoothSeconds = Double.POSITIVE_INFINITY;
    private double arrivalShare;
    private double deepQueueProbability;

    ArrivalSchedule(List<PhasePlan> phases, int clientIndex, SplittableRandom random) {
        this.phases = phases;
        this.clientIndex = clientIndex;
        this.random = random;
    }

    /** Moves to the next arrival and returns its time since time 0, or {@link #END_NS}. */
    public long advanceArrival() {
        while (true) {
            if (smoothSeconds == Double.POSITIVE_INFINITY) {
                if (phaseIndex == phases.size() - 1) {
                    return END_NS;
                }
                startPhase(phases.get(++phaseIndex));
            }
            PhasePlan phase = phases.get(phaseIndex);
            smoothSeconds = phase.advanceSmoothTime(smoothSeconds, random.nextExponential() / arrivalShare);
            if (smoothSeconds != Double.POSITIVE_INFINITY) {
                return (long) (phase.convertTime(smoothSeconds, false) * 1e9);
            }
        }
    }

    /** Returns the phase of the present arrival. */
    public int getPhaseIndex() {
        return phaseIndex;
    }

    /** Draws the number of messages of the present arrival, or 0 if it is one message for the deep queue. */
    public int drawMessageCount(boolean isMaker) {
        if (deepQueueProbability > 0 && random.nextDouble() < deepQueueProbability) {
            return 0;
        }
        return isMaker ? phases.get(phaseIndex).drawBatchSize(random) : 1;
    }

    /** A Poisson process has no memory, so each phase starts with a new draw. */
    private void startPhase(PhasePlan phase) {
        smoothSeconds = phase.getSmoothStartSeconds();
        arrivalShare = phase.computeArrivalShare(clientIndex);
        deepQueueProbability = phase.computeDeepQueueShare(clientIndex) / arrivalShare;
    }
}
