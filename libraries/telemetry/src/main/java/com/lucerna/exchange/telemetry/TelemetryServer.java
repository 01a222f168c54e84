package com.lucerna.exchange.telemetry;

import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.transport.TlsCredentials;
import com.lucerna.exchange.transport.fairness.SourceQuota;
import com.lucerna.exchange.transport.netty.EventLoops;
import com.lucerna.exchange.transport.netty.ServerChannels;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves {@code /metrics}, {@code /health} and {@code /status} over read-only HTTP, to any client. */
public final class TelemetryServer implements AutoCloseable {
    /** The header with the server's Unix time in milliseconds, which every response has. */
    public static final String TIME_HEADER = "lucerna-time-ms";

    /** Under the 256 file descriptors that a server's other ports leave free. */
    static final int MAX_CONNECTIONS = 200;

    private static final int MAX_BODY_BYTES = 1 << 10;
    private static final int IDLE_TIMEOUT_S = 30;

    private final EventLoopGroup eventLoop = EventLoops.createLoops("status", 1);
    private final InetSocketAddress boundAddress;

    /**
     * Binds {@code address} and starts serving. Both suppliers are called on the server's thread.
     *
     * @param isHealthy selects status 200 or 503 for {@code /health}
     * @param statusJson the body of {@code /status}
     */
    public TelemetryServer(
            InetSocketAddress address, Metrics metrics, BooleanSupplier isHealthy, Supplier<String> statusJson) {
        this(address, null, metrics, isHealthy, statusJson);
    }

    /** With {@code credentials}, the same port also serves HTTPS, for the commands whose safety depends on a report. */
    public TelemetryServer(
            InetSocketAddress address,
            @Nullable TlsCredentials credentials,
            Metrics metrics,
            BooleanSupplier isHealthy,
            Supplier<String> statusJson) {
        registerJvmGauges(metrics);
        var quota = new SourceQuota<Channel>(MAX_CONNECTIONS);
        try {
            boundAddress = (InetSocketAddress) ServerChannels.bindServer(
                            eventLoop,
                            eventLoop,
                            "status_port",
                            address,
                            quota,
                            (channel, _) -> channel.pipeline()
                                    .addLast(
                                            credentials == null
                                                    ? new ChannelInboundHandlerAdapter()
                                                    : new OptionalSslHandler(credentials.getServerContext()))
                                    .addLast(
                                            new HttpServerCodec(),
                                            new HttpServerKeepAliveHandler(),
                                            new HttpObjectAggregator(MAX_BODY_BYTES),
                                            new ReadTimeoutHandler(IDLE_TIMEOUT_S),
                                            new StatusHandler(metrics, isHealthy, statusJson)))
                    .localAddress();
        } catch (UserInputException e) {
            close();
            throw e;
        }
    }

    public InetSocketAddress getAddress() {
        return boundAddress;
    }

    @Override
    public void close() {
        EventLoops.stopLoops(eventLoop);
    }

    private static void registerJvmGauges(Metrics metrics) {
        metrics.registerGauge(
                "jvm_heap_used_bytes",
                "Heap in use",
                () -> ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed());
        for (var collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            Metrics collectorMetrics = metrics.withLabel("collector", collector.getName());
            collectorMetrics.registerGauge("jvm_collections", "Garbage collections", collector::getCollectionCount);
            collectorMetrics.registerGauge(
                    "jvm_collection_time_ms", "Total collection time", collector::getCollectionTime);
        }
    }
}
