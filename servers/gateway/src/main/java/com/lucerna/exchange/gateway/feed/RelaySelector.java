package com.lucerna.exchange.gateway.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.lucerna.exchange.gateway.cluster.ClusterLinks;
import com.lucerna.exchange.gateway.cluster.OperatorLink;
import com.lucerna.exchange.protocol.sbe.OperatorRole;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Selects the first relay that works and keeps up, and falls back to the operators while there is none. A relay that
 * failed is used again once it has been healthy for {@link #RECOVERY_TIME_NS}.
 */
public final class RelaySelector implements FeedSourceSelector, OperatorLink.Handler {
    private static final long RECOVERY_TIME_NS = SECONDS.toNanos(5);
    private static final long LAG_SAMPLE_INTERVAL_NS = MILLISECONDS.toNanos(500);

    private static final class Relay {
        final FeedSource source;
        final OperatorLink statusLink;
        boolean wasSelected;
        long lastFailureNs;

        Relay(FeedSource source, OperatorLink statusLink, long nowNs) {
            this.source = source;
            this.statusLink = statusLink;
            lastFailureNs = nowNs - RECOVERY_TIME_NS;
        }
    }

    private final List<Relay> relays = new ArrayList<>();
    private final ClusterLinks cluster;
    private final FeedSourceSelector fallback;
    private long lastSampleNs;
    private long sampledPosition;
    private long minPosition;

    public RelaySelector(OperatorLink.Context context, List<FeedSource> sources, ClusterLinks cluster) {
        this.cluster = cluster;
        fallback = new OperatorSelector(cluster);
        lastSampleNs = context.clock().nanoTime();
        for (FeedSource source : sources) {
            relays.add(new Relay(
                    source, new OperatorLink(context, source.address(), source.identity(), this), lastSampleNs));
        }
    }

    @Override
    public @Nullable FeedSource selectSource(boolean isWorking, long nowNs) {
        if (nowNs - lastSampleNs >= LAG_SAMPLE_INTERVAL_NS) {
            OperatorLink leader = cluster.findLeader();
            lastSampleNs = nowNs;
            minPosition = sampledPosition;
            sampledPosition = leader == null ? sampledPosition : leader.getVerifiedPosition();
        }
        FeedSource selected = null;
        for (Relay relay : relays) {
            OperatorLink link = relay.statusLink;
            link.pollTimers(nowNs);
            if (!link.isResponsive(nowNs)
                    || link.getRole() != OperatorRole.FOLLOWER
                    || link.getVerifiedPosition() < minPosition) {
                relay.lastFailureNs = relay.wasSelected ? nowNs : relay.lastFailureNs;
            } else if (selected == null && nowNs - relay.lastFailureNs >= RECOVERY_TIME_NS) {
                relay.wasSelected = true;
                selected = relay.source;
            }
        }
        return selected != null ? selected : fallback.selectSource(isWorking, nowNs);
    }

    @Override
    public void onOpen(OperatorLink source) {}

    @Override
    public void onMessage(OperatorLink source, int templateId, DirectBuffer buffer, int offset) {}

    @Override
    public void onClose(OperatorLink source) {}
}
