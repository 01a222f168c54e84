package com.lucerna.exchange.affinity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class SchedulerCallsTest {
    /** Returns the fields {@code rt_priority} and {@code policy} of proc_pid_stat(5). */
    private static List<String> readPriorityAndPolicy() throws IOException {
        return List.of(Files.readString(Path.of("/proc/thread-self/stat")).split(" ", -1))
                .subList(39, 41);
    }

    private static <T> T callOnNewThread(Callable<T> callable) throws Exception {
        var task = new FutureTask<>(callable);
        Thread.ofPlatform().start(task);
        return task.get();
    }

    @Test
    void setsRealTimePriorityForTheCallingThreadOnly() throws Exception {
        assumeThat(new ProcessBuilder("chrt", "--fifo", "1", "true").start().waitFor())
                .as("exit code of chrt")
                .isZero();
        callOnNewThread(() -> {
            assertThat(SchedulerCalls.setRealTimePriority()).isTrue();
            assertThat(readPriorityAndPolicy()).containsExactly("1", "1");
            assertThat(callOnNewThread(SchedulerCallsTest::readPriorityAndPolicy))
                    .containsExactly("0", "0");
            return true;
        });
    }

    @Test
    void raisesTheNiceValueOfTheCallingThreadOnly() throws Exception {
        Callable<String> niceValueReader =
                () -> Files.readString(Path.of("/proc/thread-self/stat")).split(" ", -1)[18];
        String initialValue = callOnNewThread(niceValueReader);

        String raisedValue = callOnNewThread(() -> {
            assertThat(SchedulerCalls.raiseNiceValue(19)).isTrue();
            return niceValueReader.call();
        });

        assertThat(raisedValue).isEqualTo("19");
        assertThat(callOnNewThread(niceValueReader)).isEqualTo(initialValue);
    }

    /** A real-time I/O class would starve the other users of the disk. */
    @Test
    void keepsTheIoOfARealTimeThreadInTheBestEffortClass() throws Exception {
        String ioPriority = callOnNewThread(() -> {
            SchedulerCalls.setRealTimePriority();
            Process ionice =
                    new ProcessBuilder("ionice", "--pid", Integer.toString(SchedulerCalls.getThreadId())).start();
            try (var output = ionice.inputReader(StandardCharsets.UTF_8)) {
                return output.readLine();
            }
        });
        assertThat(ioPriority).isEqualTo("best-effort: prio 4");
    }
}
