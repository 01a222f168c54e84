package com.lucerna.exchange.races;

import com.lucerna.exchange.engine.memory.WorkerPool;
import com.lucerna.exchange.engine.trading.window.CommandProgress;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Expect;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.I_Result;

/** A worker that has awaited another's progress sees what that worker's earlier commands wrote. */
@JCStressTest
@Outcome(id = "1", expect = Expect.ACCEPTABLE)
@Outcome(expect = Expect.FORBIDDEN)
@State
public class ProgressStress {
    private static final WorkerPool POOL = new WorkerPool(1);

    private final CommandProgress progress = new CommandProgress(POOL, 1);
    private int cash;

    @Actor
    public void executeEarlierCommand() {
        progress.publishProgress(0, CommandProgress.TAKERS, 1, 3);
        cash = 1;
        progress.publishProgress(0, CommandProgress.TAKERS, 1, 9);
    }

    @Actor
    public void executeLaterCommand(I_Result result) {
        progress.awaitProgress(0, CommandProgress.TAKERS, 1, 4);
        result.r1 = cash;
    }
}
