package com.lucerna.exchange.launcher.upgrade;

import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.operator.link.FrameWriter;
import com.lucerna.exchange.protocol.sbe.AbortRequestEncoder;
import com.lucerna.exchange.transport.AgentLoop;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.LinkListener;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.transport.TlsCredentials;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.Agent;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Until closed, sends the administrator's abort request to every operator of a cluster, again after each restart. */
final class AbortSender implements Agent, LinkListener, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AbortSender.class);
    private static final long REDIAL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private final AgentLoop loop = new AgentLoop("abort-sender", error -> LOG.error("Cannot request the abort", error));
    private final Network network;
    private final long announcementId;
    private final ArrayDeque<InetSocketAddress> unconnected = new ArrayDeque<>();
    private long nextDialNs = System.nanoTime();

    AbortSender(Deployment deployment, ClusterConfig cluster, long announcementId) {
        this.announcementId = announcementId;
        cluster.operators()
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
        writer.send(link, writer.begin(new AbortRequestEncoder()).announcementId(announcementId));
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
        return "abort-sender";
    }

    @Override
    public void close() {
        loop.close();
    }
}
