package com.lucerna.exchange.simulator.runtime;

import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.LinkListener;
import java.net.InetSocketAddress;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The hosts of a run and the network between them: addresses, latency and partitions. */
public final class NetworkFabric {
    /** Sees each frame as it is sent. */
    public interface FrameObserver {
        void onFrame(Host source, Host target, DirectBuffer buffer, int offset, int length);
    }

    record Listener(SimulatedNetwork network, InetSocketAddress address, LinkKind kind, LinkListener handler) {}

    private record Route(Host source, Host target) {}

    private record Port(Host host, int number) {}

    final Scheduler scheduler;
    private final Map<String, Host> hostsByIp = new HashMap<>();
    private final List<Listener> listeners = new ArrayList<>();
    private final List<SimulatedLink> links = new ArrayList<>();
    private final Map<Route, Integer> blockCounts = new HashMap<>();
    private final Map<Route, Long> extraDelaysNs = new HashMap<>();
    private final Set<Port> closedPorts = new HashSet<>();
    private final Set<Port> stalledPorts = new HashSet<>();
    private final List<FrameObserver> observers = new ArrayList<>();
    private long latencyNs = 50_000;

    private final Set<Integer> droppedHeaders = new HashSet<>();

    public NetworkFabric(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Adds a host. {@code ip} is a literal, so that no address is ever resolved. */
    public Host createHost(String name, String ip) {
        var host = new Host(name, scheduler);
        hostsByIp.put(ip, host);
        return host;
    }

    /** Sets the least one-way delay; each segment takes up to twice as long. */
    public void setLatencyNs(long newLatencyNs) {
        latencyNs = newLatencyNs;
    }

    /** Drops every frame that starts with {@code header} until the returned action runs, as if its sender did not know that message. */
    public Runnable dropFrames(int header) {
        droppedHeaders.add(header);
        return () -> droppedHeaders.remove(header);
    }

    boolean isDropped(DirectBuffer buffer, int offset, int length) {
        return !droppedHeaders.isEmpty()
                && length >= Integer.BYTES
                && droppedHeaders.contains(buffer.getInt(offset, ByteOrder.LITTLE_ENDIAN));
    }

    public void addObserver(FrameObserver observer) {
        observers.add(observer);
    }

    /** Holds all segments from {@code source} to {@code target} until the returned action runs. Blocks may overlap. */
    public Runnable blockRoute(Host source, Host target) {
        var route = new Route(source, target);
        blockCounts.merge(route, 1, Integer::sum);
        return () -> blockCounts.computeIfPresent(route, (_, count) -> count == 1 ? null : count - 1);
    }

    /** Refuses new connections to one port until the returned action runs. */
    public Runnable closePort(Host host, int portNumber) {
        var port = new Port(host, portNumber);
        closedPorts.add(port);
        return () -> closedPorts.remove(port);
    }

    /** Holds what the connections accepted at one port send, until the returned action runs. */
    public Runnable stallPort(Host host, int portNumber) {
        var port = new Port(host, portNumber);
        stalledPorts.add(port);
        return () -> stalledPorts.remove(port);
    }

    boolean isPortStalled(Host host, int portNumber) {
        return !stalledPorts.isEmpty() && stalledPorts.contains(new Port(host, portNumber));
    }

    /** Adds {@code delayMs} to each segment between the two hosts, in both directions, for the rest of the run. */
    public void delayRoutes(Host first, Host second, long delayMs) {
        extraDelaysNs.put(new Route(first, second), delayMs * Scheduler.NANOS_PER_MILLI);
        extraDelaysNs.put(new Route(second, first), delayMs * Scheduler.NANOS_PER_MILLI);
    }

    long getExtraDelayNs(Host source, @Nullable Host target) {
        return extraDelaysNs.isEmpty() || target == null
                ? 0
                : extraDelaysNs.getOrDefault(new Route(source, target), 0L);
    }

    /** Resets the connections of {@code host} to the peers that {@code isSelected}, losing the frames in flight. */
    public void resetConnections(Host host, Predicate<Host> isSelected) {
        links.removeIf(SimulatedLink::isClosed);
        for (SimulatedLink link : List.copyOf(links)) {
            Host remoteHost = link.getRemoteHost();
            if (link.getLocalHost().equals(host) && remoteHost != null && isSelected.test(remoteHost)) {
                link.resetConnection();
            }
        }
    }

    /** Holds the segments of each connection from {@code source} to {@code target} that has sent {@code minSentBytes}. */
    public void stallBusyConnections(Host source, Host target, long minSentBytes, long durationMs) {
        for (SimulatedLink link : links) {
            if (link.getLocalHost().equals(source)
                    && target.equals(link.getRemoteHost())
                    && link.getSentBytes() >= minSentBytes) {
                link.stallForMs(durationMs);
            }
        }
    }

    public boolean isReachable(Host source, Host target) {
        return target.isPowered() && (blockCounts.isEmpty() || !blockCounts.containsKey(new Route(source, target)));
    }

    long drawArrivalNs() {
        return scheduler.getNowNs() + latencyNs + scheduler.getRandom().nextLong(latencyNs);
    }

    @Nullable
    Host findHost(InetSocketAddress address) {
        return hostsByIp.get(address.getHostString());
    }

    void addListener(Listener listener) {
        listeners.add(listener);
    }

    void removeListeners(SimulatedNetwork network) {
        listeners.removeIf(listener -> listener.network().equals(network));
    }

    /** Picks one of the sockets bound to the port at random, as SO_REUSEPORT does. */
    @Nullable
    Listener findListener(Host host, int port) {
        List<Listener> matches = listeners.stream()
                .filter(listener -> listener.address().getPort() == port
                        && listener.network().getHost().equals(host))
                .toList();
        return matches.isEmpty() || closedPorts.contains(new Port(host, port))
                ? null
                : matches.get(scheduler.getRandom().nextInt(matches.size()));
    }

    void addLink(SimulatedLink link) {
        links.add(link);
    }

    void reportFrame(Host source, Host target, DirectBuffer buffer, int offset, int length) {
        for (FrameObserver observer : observers) {
            observer.onFrame(source, target, buffer, offset, length);
        }
    }
}
