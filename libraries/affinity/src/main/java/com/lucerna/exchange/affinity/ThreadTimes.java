package com.lucerna.exchange.affinity;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The total times for which a thread has run, and has waited on a run queue. */
record ThreadTimes(long runNs, long waitNs) {
    /** Throws if the thread of this process has ended. */
    static ThreadTimes readTimes(int threadId) throws IOException {
        String[] fields = Files.readString(Path.of("/proc/self/task/" + threadId + "/schedstat"))
                .split(" ", -1);
        return new ThreadTimes(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
    }
}
