package com.lucerna.exchange.loadgen.echo;

import com.lucerna.exchange.settlement.TimedBodySubscriber;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** Polls the operators' status ports, so that an echo can pass through the current leader's host. */
public final class LeaderPoller implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private final HttpClient client = HttpClient.newHttpClient();
    private final ScheduledExecutorService executor;
    private volatile int leaderIndex;

    public LeaderPoller(List<InetSocketAddress> statusAddresses) {
        executor = Executors.newScheduledThreadPool(
                statusAddresses.size(), Thread.ofPlatform().daemon().factory());
        for (InetSocketAddress address : statusAddresses) {
            var _ = executor.scheduleWithFixedDelay(
                    () -> pollOperator(statusAddresses.indexOf(address), address),
                    0,
                    POLL_INTERVAL.toMillis(),
                    TimeUnit.MILLISECONDS);
        }
    }

    /** Returns the index of the operator that last reported the role {@code LEADER}, or 0 if none has. */
    public int getLeaderIndex() {
        return leaderIndex;
    }

    private void pollOperator(int index, InetSocketAddress address) {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create("http://" + address.getHostString() + ":" + address.getPort() + "/status"))
                .timeout(POLL_INTERVAL)
                .build();
        try {
            byte[] status = client.send(request, TimedBodySubscriber.createHandler(POLL_INTERVAL))
                    .body();
            if (JsonMapper.shared().readTree(status).path("role").asString("").equals("LEADER")) {
                leaderIndex = index;
            }
        } catch (IOException | JacksonException _) {
            // An operator without a valid status is not selected.
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
        client.shutdownNow();
    }
}
