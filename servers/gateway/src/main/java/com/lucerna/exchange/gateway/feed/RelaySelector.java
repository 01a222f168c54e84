package com.lucerna.exchange.gateway.feed;

import com.lucerna.exchange.gateway.cluster.OperatorLink;
import com.lucerna.exchange.protocol.sbe.OperatorRole;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Prefers a relay that reports itself as working, and falls back to the operators while there is none. */
public final class RelaySelector implements FeedSourceSelector, OperatorLink.Handler {
    private final List<FeedSource> relays;
    private final List<OperatorLink> statusLinks = new ArrayList<>();
    private final FeedSourceSelector fallback;
    private int relayIndex;

    public RelaySelector(OperatorLink.Context context, List<FeedSource> relays, FeedSourceSelector fallback) {
        this.relays = List.copyOf(relays);
        this.fallback = fallback;
        for (FeedSource relay : relays) {
            statusLinks.add(new OperatorLink(context, relay.address(), relay.identity(), this));
        }
        relayIndex = context.getSpreadIndex() % relays.size();
    }

    @Override
    public @Nullable FeedSource selectSource(boolean isWorking, long nowNs) {
        for (int index = 0; index < statusLinks.size(); index++) {
            statusLinks.get(index).pollTimers(nowNs);
        }
        for (int step = 0; step < relays.size(); step++) {
            int index = (relayIndex + step) % relays.size();
            OperatorLink link = statusLinks.get(index);
            if (link.isResponsive(nowNs) && link.getRole() == OperatorRole.FOLLOWER) {
                relayIndex = index;
                return relays.get(index);
            }
        }
        return fallback.selectSource(isWorking, nowNs);
    }

    @Override
    public void onOpen(OperatorLink source) {}

    @Override
    public void onMessage(OperatorLink source, int templateId, DirectBuffer buffer, int offset) {}

    @Override
    public void onClose(OperatorLink source) {}
}
