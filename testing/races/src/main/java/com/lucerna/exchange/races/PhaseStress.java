package com.lucerna.exchange.races;

import com.lucerna.exchange.engine.memory.WorkerPool;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Expect;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.I_Result;

/**
 * A phase passes plain writes to a worker and back. Some phases begin while the worker is about to park, and a lost wake-up would
 * make the test time out.
 */
@JCStressTest
@Outcome(id = "2", expect = Expect.ACCEPTABLE)
@Outcome(expect = Expect.FORBIDDEN)
@State
public class PhaseStress {
    private static final long MAX_PAUSE_NS = 1_500_000;
    private static final ThreadLocal<WorkerPool> POOL = ThreadLocal.withInitial(() -> new WorkerPool(2));

    private int input;
    private int output;

    @Actor
    public void runPhase(I_Result result) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        LockSupport.parkNanos(random.nextInt(20) == 0 ? random.nextLong(MAX_PAUSE_NS) : 0);
        input = 1;
        POOL.get().runPhase(workerIndex -> {
            if (workerIndex == 1) {
                output = input + 1;
            }
        });
        result.r1 = output;
    }
}
