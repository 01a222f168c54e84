package com.lucerna.exchange.affinity;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Marks a CPU as taken, for all processes of the machine. The mark is the name of an abstract Unix socket that accepts
 * nothing: the kernel gives a name to one process only, whatever its user, and frees it when the process dies.
 */
record CpuClaim(int cpu, Socket socket) {
    private static final Path SOCKET_TABLE = Path.of("/proc/net/unix");

    /** The CPUs with a claim of either kind, and those with a shared one. */
    record Table(BitSet claimedCpus, BitSet sharedCpus) {}

    /** Returns null if the CPU has another exclusive claim, or another shared one of {@code ownerId}, respectively. */
    static @Nullable CpuClaim tryAcquire(String namespace, int cpu, boolean isExclusive, int ownerId)
            throws IOException {
        Epoll.ensureAvailability();
        Socket socket = Socket.newSocketDomain();
        try {
            String owner = isExclusive ? "" : "-" + ownerId;
            socket.bind(new DomainSocketAddress("\0" + namespace + "-" + cpu + owner));
            return new CpuClaim(cpu, socket);
        } catch (IOException _) {
            socket.close();
            return null;
        }
    }

    static Table readTable(String namespace) throws IOException {
        var table = new Table(new BitSet(), new BitSet());
        Matcher name = Pattern.compile("@" + Pattern.quote(namespace) + "-([0-9]{1,4})(-[0-9]+)?")
                .matcher(Files.readString(SOCKET_TABLE, ISO_8859_1));
        while (name.find()) {
            int cpu = Integer.parseInt(name.group(1));
            table.claimedCpus.set(cpu);
            if (name.group(2) != null) {
                table.sharedCpus.set(cpu);
            }
        }
        return table;
    }

    void release() throws IOException {
        socket.close();
    }
}
