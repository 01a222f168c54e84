package com.lucerna.exchange.gateway.feed;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.lucerna.exchange.gateway.cluster.ClusterLinks;
import com.lucerna.exchange.gateway.cluster.OperatorLink;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/** The channels for pages: that of the present source, and links to the other operators for the pages that it refuses. */
final class PageSources {
    private static final long SILENCE_TIMEOUT_NS = SECONDS.toNanos(1);
    private static final long IDLE_TIMEOUT_NS = SECONDS.toNanos(10);

    private static final class Fallback {
        final FeedChannel channel = new FeedChannel();
        long lastUseNs;
        long lastResponsiveNs;
    }

    final FeedChannel primaryChannel;
    private final ClusterLinks cluster;
    private final NanoClock clock;
    private final Function<FeedSource, OperatorLink> linkFactory;
    private final Consumer<FeedChannel> closeListener;
    private final Map<FeedSource, Fallback> fallbacksBySource = new LinkedHashMap<>();

    /** {@code closeListener} gets each channel that times out, even one whose link never opened. */
    PageSources(
            FeedChannel primaryChannel,
            ClusterLinks cluster,
            NanoClock clock,
            Function<FeedSource, OperatorLink> linkFactory,
            Consumer<FeedChannel> closeListener) {
        this.primaryChannel = primaryChannel;
        this.cluster = cluster;
        this.clock = clock;
        this.linkFactory = linkFactory;
        this.closeListener = closeListener;
    }

    List<FeedSource> listFallbackSources() {
        return cluster.listHistoryOperators().stream()
                .map(operator -> new FeedSource(
                        operator.feedAddress(), operator.orderLink().getIdentity()))
                .filter(source -> !primaryChannel.isConnectedTo(source))
                .toList();
    }

    /** Returns the channel to {@code source}, whose link may not be open yet. */
    FeedChannel acquireChannel(FeedSource source) {
        Fallback fallback = fallbacksBySource.get(source);
        if (fallback == null) {
            fallback = new Fallback();
            fallback.lastResponsiveNs = clock.nanoTime();
            fallback.channel.replaceLink(linkFactory.apply(source));
            fallbacksBySource.put(source, fallback);
        }
        fallback.lastUseNs = clock.nanoTime();
        return fallback.channel;
    }

    @Nullable
    FeedChannel findFallbackChannel(OperatorLink link) {
        return fallbacksBySource.values().stream()
                .map(fallback -> fallback.channel)
                .filter(channel -> channel.owns(link))
                .findFirst()
                .orElse(null);
    }

    void pollTimers(long nowNs) {
        for (FeedSource source : List.copyOf(fallbacksBySource.keySet())) {
            Fallback fallback = Objects.requireNonNull(fallbacksBySource.get(source));
            fallback.lastResponsiveNs = fallback.channel.isResponsive(nowNs) ? nowNs : fallback.lastResponsiveNs;
            if (nowNs - fallback.lastResponsiveNs > cluster.raiseToDistance(SILENCE_TIMEOUT_NS)
                    || nowNs - fallback.lastUseNs > IDLE_TIMEOUT_NS) {
                fallbacksBySource.remove(source);
                fallback.channel.closeLink("it is silent, or no page needs it");
                closeListener.accept(fallback.channel);
            } else {
                fallback.channel.pollTimers(nowNs);
            }
        }
    }

    void flush() {
        if (!fallbacksBySource.isEmpty()) {
            List.copyOf(fallbacksBySource.values()).forEach(fallback -> fallback.channel.flush());
        }
    }
}
