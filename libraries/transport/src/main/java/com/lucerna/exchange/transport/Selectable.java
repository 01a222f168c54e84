package com.lucerna.exchange.transport;

import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A socket of an {@link EpollNetwork}. An epoll event only schedules it; the work and all listener calls happen later
 * in {@link #process}, inside {@link Network#poll()}.
 */
abstract class Selectable implements EpollIoHandle {
    static final int READABLE = EpollIoOps.EPOLLIN.value();
    static final int WRITABLE = EpollIoOps.EPOLLOUT.value();
    /** {@code EPOLLERR | EPOLLHUP}, which epoll reports whatever the interest. */
    static final int FAILED = 0x08 | 0x10;

    final EpollNetwork network;

    /** The {@link ReadyQueue}'s round in which this socket was last marked as busy. */
    long busyRoundNumber;

    private @Nullable Socket socket;
    private @Nullable IoRegistration registration;
    private int interestEvents;
    private int readyEvents;
    private boolean isScheduled;

    Selectable(EpollNetwork network) {
        this.network = network;
    }

    /** Handles the epoll events since the last call, which are none if the socket scheduled itself. */
    abstract void process(int events);

    /** Reads and writes what it can without an epoll event. */
    void transferSpeculatively() {}

    /** Releases everything without calling a listener, because the network is closing. */
    abstract void abort();

    @Override
    public abstract void close();

    final void attachSocket(Socket newSocket) {
        socket = newSocket;
        network.addSelectable(this);
    }

    final Socket getSocket() {
        if (socket == null) {
            throw new IllegalStateException("no socket is attached");
        }
        return socket;
    }

    final void schedule() {
        if (!isScheduled) {
            isScheduled = true;
            network.readyQueue.addSocket(this);
        }
    }

    final void runScheduled() {
        int events = readyEvents;
        readyEvents = 0;
        isScheduled = false;
        process(events);
    }

    final void setInterest(int event, boolean isEnabled) {
        setInterest(isEnabled ? interestEvents | event : interestEvents & ~event);
    }

    final void setInterest(int events) {
        if (events == interestEvents) {
            return;
        }
        interestEvents = events;
        if (registration == null) {
            registration = network.register(this);
        }
        if (events != 0) {
            registration.submit(EpollIoOps.valueOf(events));
        } else {
            // Netty removes a socket without interest from epoll, and cannot add it again under the same registration.
            registration.cancel();
            registration = null;
        }
    }

    final void closeSocket() {
        Socket closedSocket = socket;
        detachSocket();
        if (closedSocket != null) {
            closeQuietly(closedSocket);
        }
    }

    /** Removes the socket from the network and leaves it open. */
    final void detachSocket() {
        setInterest(0);
        if (socket != null) {
            network.removeSelectable(this);
            socket = null;
        }
    }

    static void closeQuietly(Socket socket) {
        try {
            socket.close();
        } catch (IOException e) {
            LoggerFactory.getLogger(Selectable.class).debug("closing a socket failed", e);
        }
    }

    @Override
    public final FileDescriptor fd() {
        return getSocket();
    }

    @Override
    public final void handle(IoRegistration eventRegistration, IoEvent event) {
        readyEvents |= ((EpollIoEvent) event).ops().value();
        schedule();
    }
}
