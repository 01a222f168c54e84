package com.lucerna.exchange.simulator.runtime;

import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.LinkListener;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.transport.PeerIdentity;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.ExpandableArrayBuffer;

/** The sockets of one agent. */
final class SimulatedNetwork implements Network {
    final NetworkFabric fabric;
    final PeerIdentity identity;

    /** Every frame is delivered in this buffer, which exposes a listener that keeps a reference to it. */
    final ExpandableArrayBuffer receiveBuffer = new ExpandableArrayBuffer();

    private final SimulatedProcess process;
    private final List<SimulatedLink> links = new ArrayList<>();
    private final ArrayDeque<SimulatedLink> readyLinks = new ArrayDeque<>();

    SimulatedNetwork(NetworkFabric fabric, SimulatedProcess process, PeerIdentity identity) {
        this.fabric = fabric;
        this.process = process;
        this.identity = identity;
    }

    Host getHost() {
        return process.getHost();
    }

    boolean isAlive() {
        return process.isAlive();
    }

    boolean isPaused() {
        return process.isPaused();
    }

    @Override
    public void listen(InetSocketAddress address, LinkKind kind, LinkListener listener) {
        fabric.addListener(new NetworkFabric.Listener(this, address, kind, listener));
    }

    @Override
    public Link connect(InetSocketAddress address, LinkKind kind, LinkListener listener) {
        SimulatedLink link = createLink(listener, kind.getMaxFrameBytesToServer());
        link.startConnecting(address, kind);
        return link;
    }

    SimulatedLink createLink(LinkListener listener, int maxSendBytes) {
        var link = new SimulatedLink(this, listener, maxSendBytes);
        links.removeIf(SimulatedLink::isClosed);
        links.add(link);
        fabric.addLink(link);
        return link;
    }

    void markReady(SimulatedLink link) {
        readyLinks.add(link);
        process.wake();
    }

    @Override
    public int poll() {
        int eventCount = 0;
        for (int remaining = readyLinks.size(); remaining > 0; remaining--) {
            eventCount += readyLinks.remove().deliverEvents();
        }
        return eventCount;
    }

    /** Closes every socket as the kernel does when the process ends. */
    void abort() {
        fabric.removeListeners(this);
        links.forEach(SimulatedLink::abort);
    }

    @Override
    public void close() {
        abort();
    }
}
