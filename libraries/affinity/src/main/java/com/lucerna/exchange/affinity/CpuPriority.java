package com.lucerna.exchange.affinity;

/** The order in which polling threads get CPUs when there are too few, from the lowest priority to the highest. */
enum CpuPriority {
    /** A server's thread beside the order path, as the web API's is. */
    AUXILIARY_SERVER(8, 2),
    /** A thread that generates load for several of those, and so is busier than each. */
    AUXILIARY_LOAD(6, 3),
    /** A load generator's thread, which must not take a CPU that a server needs. */
    LOAD(4, 4),
    /** A leader's thread for the gateways' sockets. Two share that work, whereas one engine executes every request. */
    ORDER_PORT(1, 8),

    /** A server's thread on the order path. */
    SERVER(1, 16);

    /** The number of consecutive busy intervals before a grant. */
    final int busyIntervalCount;

    /** The least number of intervals for which other threads must need the CPU before it is given back. */
    final int releaseIntervalCount;

    CpuPriority(int busyIntervalCount, int releaseIntervalCount) {
        this.busyIntervalCount = busyIntervalCount;
        this.releaseIntervalCount = releaseIntervalCount;
    }
}
