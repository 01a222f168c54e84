package com.lucerna.exchange.launcher.provision;

import com.lucerna.exchange.config.UserInputException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;

/** Finds unused loopback ports below the kernel's ephemeral range, where no outgoing connection can take them. */
final class FreePorts {
    private static final int FIRST_PORT = 16_384;
    private static final int RANGE_LENGTH = 128;
    private static final int RANGE_COUNT = 127;

    /** A process that creates many deployments would otherwise reserve every range. */
    private static final int MAX_RESERVATION_COUNT = 16;

    /** A socket on the last port of each of the latest ranges handed out, which tells other processes that the range is taken. */
    private static final List<ServerSocket> RESERVATIONS = new ArrayList<>();

    private FreePorts() {}

    /** Returns the first port of a free range that holds the servers of a deployment and of several upgrades. */
    static synchronized int findRange() {
        while (RESERVATIONS.size() >= MAX_RESERVATION_COUNT) {
            CloseHelper.close(RESERVATIONS.removeFirst());
        }
        return new SecureRandom()
                .ints(RANGE_COUNT, 0, RANGE_COUNT)
                .map(index -> FIRST_PORT + index * RANGE_LENGTH)
                // The reservation comes first, because a probe can take the port of another deployment's starting
                // server.
                .filter(first -> reservePort(first + RANGE_LENGTH - 1))
                .filter(first ->
                        IntStream.range(first, first + RANGE_LENGTH - 1).allMatch(FreePorts::isFree))
                .findFirst()
                .orElseThrow(() -> new UserInputException("no " + RANGE_LENGTH + " consecutive ports are free"));
    }

    private static boolean reservePort(int port) {
        try {
            return RESERVATIONS.add(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
        } catch (IOException exception) {
            return false;
        }
    }

    private static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException exception) {
            return false;
        }
    }
}
