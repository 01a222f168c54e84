package com.lucerna.exchange.launcher;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.replication.link.FrameWriter;
import com.lucerna.exchange.transport.AgentLoop;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.LinkListener;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.transport.TlsCredentials;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.Agent;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Until closed, sends a request of the administrator to operators, again after each restart. */
public final class AdminRequestSender implements Agent, LinkListener, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AdminRequestSender.class);
    private static final long REDIAL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private final AgentLoop loop =
            new AgentLoop("admin-request-sender", error -> LOG.error("Cannot send the request", error));
    private final Network network;
    private final Function<FrameWriter, MessageEncoderFlyweight> requestEncoder;
    private final ArrayDeque<InetSocketAddress> unconnected = new ArrayDeque<>();
    private long nextDialNs = System.nanoTime();

    public AdminRequestSender(
            Deployment deployment,
            List<Node> operators,
            Function<FrameWriter, MessageEncoderFlyweight> requestEncoder) {
        this.requestEncoder = requestEncoder;
        operators.stream()
                .map(node -> deployment.loadCluster(node.generation()).getOperator(node.id()))
                .forEach(operator -> unconnected.add(new InetSocketAddress(operator.host(), operator.orderPort())));
        network = loop.createNetwork(TlsCredentials.load(deployment, Deployment.ADMINISTRATOR_NAME));
        loop.start(this);
    }

    @Override
    public int doWork() {
        if (System.nanoTime() - nextDialNs >= 0) {
            nextDialNs = System.nanoTime() + REDIAL_INTERVAL_NS;
            while (!unconnected.isEmpty()) {
                InetSocketAddress address = unconnected.remove();
                network.connect(address, LinkKind.INTERNAL, this).setAttachment(address);
            }
        }
        return network.poll();
    }

    @Override
    public void onOpen(Link link) {
        var writer = new FrameWriter();
        writer.send(link, requestEncoder.apply(writer));
        link.flush();
    }

    @Override
    public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {}

    @Override
    public void onClose(Link link, String reason) {
        if (link.getAttachment() instanceof InetSocketAddress address) {
            unconnected.add(address);
        }
    }

    @Override
    public String roleName() {
        return "admin-request-sender";
    }

    @Override
    public void close() {
        loop.close();
    }
}
