package com.lucerna.exchange.loadgen.echo;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * One hop of an echo chain. The last hop returns each message. Any other forwards it either to all its next hops, and
 * replies when they and it form a majority, as a leader does; or to the leader among them, as a gateway does.
 */
public final class EchoServer implements AutoCloseable {
    /** About the size of an order. A message starts with its big-endian sequence number, from 1. */
    static final int MESSAGE_BYTES = 64;

    private static final int MAX_CONNECTION_COUNT = 2_000;
    private static final int CONNECT_TIMEOUT_MS = 10_000;

    private final ServerSocket listener;
    private final List<InetSocketAddress> nextHops;
    private final @Nullable IntSupplier leaderIndex;
    private final Set<Socket> clients = ConcurrentHashMap.newKeySet();

    /** {@code leaderIndex} selects the only next hop of each message. If it is null, all get the message. */
    public EchoServer(InetSocketAddress address, List<InetSocketAddress> nextHops, @Nullable IntSupplier leaderIndex)
            throws IOException {
        this.leaderIndex = leaderIndex;
        this.nextHops = nextHops;
        listener = new ServerSocket(address.getPort(), MAX_CONNECTION_COUNT, address.getAddress());
    }

    public InetSocketAddress getAddress() {
        return (InetSocketAddress) listener.getLocalSocketAddress();
    }

    /** Serves until {@link #close()}. */
    public void serveClients() throws IOException {
        try {
            while (true) {
                Socket client = listener.accept();
                if (clients.size() >= MAX_CONNECTION_COUNT) {
                    client.close();
                    continue;
                }
                clients.add(client);
                Thread.ofPlatform().daemon().start(() -> forwardRequests(client));
            }
        } catch (IOException e) {
            if (!listener.isClosed()) {
                throw e;
            }
        }
    }

    @Override
    public void close() {
        CloseHelper.quietClose(listener);
        CloseHelper.quietCloseAll(clients);
    }

    static Socket connectSocket(InetSocketAddress address) throws IOException {
        var socket = new Socket();
        socket.setTcpNoDelay(true);
        socket.connect(address, CONNECT_TIMEOUT_MS);
        return socket;
    }

    /** Returns false at the end of the stream. */
    static boolean readMessage(Socket socket, byte[] message) throws IOException {
        return socket.getInputStream().readNBytes(message, 0, MESSAGE_BYTES) == MESSAGE_BYTES;
    }

    private void forwardRequests(Socket client) {
        List<Socket> targets = new ArrayList<>();
        try {
            client.setTcpNoDelay(true);
            long[] replyCounts = new long[nextHops.size()];
            for (InetSocketAddress nextHop : nextHops) {
                Socket target = connectSocket(nextHop);
                int hopIndex = targets.size();
                targets.add(target);
                Thread.ofPlatform().daemon().start(() -> returnReplies(target, client, hopIndex, replyCounts));
            }
            List<Socket> receivers = targets.isEmpty() ? List.of(client) : targets;
            ByteBuffer message = ByteBuffer.allocate(MESSAGE_BYTES);
            while (readMessage(client, message.array())) {
                for (Socket receiver : leaderIndex == null ? receivers : List.of(targets.get(leaderIndex.getAsInt()))) {
                    receiver.getOutputStream().write(message.array());
                }
            }
        } catch (IOException _) {
            // The client sees the close, and counts its unanswered messages.
        } finally {
            CloseHelper.quietCloseAll(targets);
            CloseHelper.quietClose(client);
            clients.remove(client);
        }
    }

    private void returnReplies(Socket target, Socket client, int hopIndex, long[] replyCounts) {
        ByteBuffer message = ByteBuffer.allocate(MESSAGE_BYTES);
        try {
            while (readMessage(target, message.array())) {
                synchronized (client) {
                    if (leaderIndex != null || completesMajority(++replyCounts[hopIndex], replyCounts)) {
                        client.getOutputStream().write(message.array());
                    }
                }
            }
        } catch (IOException _) {
            // The other next hops go on answering.
        }
    }

    /** Each hop replies in order, so its reply number {@code replyCount} answers the same message as any other's. */
    private static boolean completesMajority(long replyCount, long[] replyCounts) {
        int hopCount = 0;
        for (long otherCount : replyCounts) {
            hopCount += otherCount >= replyCount ? 1 : 0;
        }
        return hopCount == (replyCounts.length + 1) / 2;
    }
}
