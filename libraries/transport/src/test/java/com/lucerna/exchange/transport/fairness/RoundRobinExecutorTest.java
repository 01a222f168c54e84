package com.lucerna.exchange.transport.fairness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RoundRobinExecutorTest {
    private final ArrayDeque<Runnable> poolQueue = new ArrayDeque<>();
    private final RoundRobinExecutor executor = new RoundRobinExecutor(poolQueue::add);
    private final List<String> startedTasks = new ArrayList<>();

    @Test
    void aLongQueueDelaysAnotherSourceByOneTask() {
        submitTasks("a", 1_000);
        poolQueue.remove().run();
        submitTasks("b", 2);
        submitTasks("c", 1);
        poolQueue.forEach(Runnable::run);
        assertThat(startedTasks)
                .startsWith("a0", "a1", "b0", "c0", "a2", "b1", "a3", "a4")
                .hasSize(1_003)
                .doesNotHaveDuplicates();
    }

    @Test
    void aFirstTaskOvertakesOnlyItsOwnSource() {
        submitTasks("a", 2);
        submitTasks("b", 2);
        executor.submitFirstTask("b", () -> startedTasks.add("first"));
        poolQueue.forEach(Runnable::run);

        assertThat(startedTasks).containsExactly("a0", "first", "a1", "b0", "b1");
    }

    @Test
    void anotherThreadRunsOnlyTheExcessAndEachTaskRunsOnce() {
        submitTasks("a", 4);

        assertThat(executor.tryRunExcessTask(2)).isTrue();
        assertThat(executor.tryRunExcessTask(2)).isTrue();
        assertThat(executor.tryRunExcessTask(2)).isFalse();
        assertThat(startedTasks).containsExactly("a0", "a1");
        poolQueue.forEach(Runnable::run);
        assertThat(startedTasks).containsExactly("a0", "a1", "a2", "a3");
    }

    private void submitTasks(String source, int taskCount) {
        for (int index = 0; index < taskCount; index++) {
            String name = source + index;
            executor.submitTask(source, () -> startedTasks.add(name));
        }
    }
}
