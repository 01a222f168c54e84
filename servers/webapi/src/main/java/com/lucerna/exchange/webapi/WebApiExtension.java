package com.lucerna.exchange.webapi;

import com.lucerna.exchange.affinity.CpuRequest;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.config.AcceptedSecrets;
import com.lucerna.exchange.config.AuthorityTrustManager;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeConfig;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.gateway.GatewayExtension;
import com.lucerna.exchange.gateway.GatewaySettings;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.telemetry.Metrics;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.transport.netty.EventLoops;
import com.lucerna.exchange.webapi.account.AccountContext;
import com.lucerna.exchange.webapi.account.CallThreads;
import com.lucerna.exchange.webapi.account.OwnerTable;
import com.lucerna.exchange.webapi.market.ExchangeInfo;
import com.lucerna.exchange.webapi.market.PublicData;
import com.lucerna.exchange.webapi.memory.MemoryBudget;
import com.lucerna.exchange.webapi.server.WebApi;
import com.lucerna.exchange.webapi.server.WebServer;
import com.lucerna.exchange.webapi.server.WebSettings;
import com.lucerna.exchange.webapi.server.WebWarmUp;
import com.lucerna.exchange.webapi.session.SessionExecutor;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import org.agrona.concurrent.EpochClock;
import org.agrona.concurrent.SystemEpochClock;
import org.agrona.concurrent.SystemNanoClock;

/** Runs the web API in a gateway process. It reaches the exchange as any client does, through the binary protocol. */
public final class WebApiExtension implements GatewayExtension {

    /** Far above the limit on keys. */
    private static final int UNISSUED_KEY_ID = 999_999_999;

    private static final long WARM_UP_TIMEOUT_MS = 3_000;
    private static final long MAINTENANCE_PERIOD_MS = 5_000;

    private final ArrayDeque<Runnable> stopActions = new ArrayDeque<>();

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The next period repeats a failed refresh.
    public void start(
            Deployment deployment,
            int gatewayIndex,
            Metrics metrics,
            AcceptedSecrets masterSecrets,
            Function<Runnable, Network> networkFactory) {
        WebSettings settings = deployment.loadSettings("web", WebSettings.class, WebSettings.DEFAULTS);
        if (!settings.enabled()) {
            return;
        }
        var gateway = deployment.exchange().getGateway(gatewayIndex);
        byte[] newestSecret = masterSecrets.getSecretsSinceStart().getFirst();
        Function<ApiKey, SessionOptions> optionsFactory =
                key -> SessionOptions.createDefault(List.of(gateway.resolveAddress()), key)
                        // Each gateway has a slot of its own, so that one key can use several gateways at once.
                        .withSlot(Limits.FIRST_WEB_SLOT + gatewayIndex);
        SessionOptions observerOptions = SessionOptions.createDefault(
                List.of(MARKET_DATA_ADDRESS), ApiKey.derive(newestSecret, Limits.OBSERVER_KEY_ID));
        EpochClock clock = SystemEpochClock.INSTANCE;
        MemoryBudget memory = createMemoryBudget(metrics);
        EventLoopGroup callLoops =
                addLoops(EventLoops.createPollingLoops("web", settings.threadCount(), CpuRequest::forAuxiliaryServer));
        EventLoopGroup connectionLoops =
                addLoops(EventLoops.createLoops("web-handshake", settings.computeHandshakeThreadCount()));
        var publicData = new SessionExecutor<>(
                addLoops(EventLoops.createLoops("web-public", 1)).next(),
                networkFactory,
                (group, _) -> new PublicData(group, observerOptions, memory, settings.maxStreams(), clock));
        var accounts = new CallThreads(
                callLoops,
                networkFactory,
                new AccountContext.Shared(
                        new OwnerTable(), memory, settings.threadCount(), settings.quoteAsset(), clock),
                new CallThreads.Sessions(
                        observerOptions,
                        optionsFactory,
                        // A step of the wall clock must not make sessions idle.
                        () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
                        settings.maxSessions()));
        stopActions.push(publicData::close);
        stopActions.push(accounts::close);
        var info = new ExchangeInfo(
                settings.quoteAsset(),
                settings.anonymousCallsPerSecond() / 2,
                deployment
                        .loadSettings("gateway", GatewaySettings.class, GatewaySettings.DEFAULTS)
                        .defaultRequestsPerSecond());
        HttpRegistry registry = HttpRegistry.createClient(deployment);
        stopActions.push(registry::close);
        // The registry queues requests by certificate, so anonymous calls under this one would delay the gateway's own.
        HttpRegistry authenticatedRegistry =
                HttpRegistry.createClient(deployment, Deployment.getGatewayName(gatewayIndex));
        stopActions.push(authenticatedRegistry::close);
        var server = new WebServer(
                connectionLoops,
                new InetSocketAddress(gateway.host(), gateway.webPort()),
                createTlsContext(deployment, gatewayIndex),
                settings.createPolicy(masterSecrets, ExchangeHistory.loadHistory(deployment), clock),
                memory,
                new WebApi(
                        publicData,
                        accounts,
                        info,
                        registry,
                        authenticatedRegistry,
                        () -> listGatewayUrls(deployment),
                        clock));
        stopActions.push(server::close);
        if (!"false".equals(System.getProperty("lucerna.warmup"))) {
            WebWarmUp.sendCalls(
                    server.getAddress(),
                    AuthorityTrustManager.load(deployment.getAuthorityCertificateFile()),
                    ApiKey.derive(newestSecret, UNISSUED_KEY_ID),
                    WARM_UP_TIMEOUT_MS);
        }
        var exchangeMetrics = new ExchangeMetrics(metrics);
        connectionLoops.scheduleWithFixedDelay(
                () -> {
                    accounts.closeIdleAccounts();
                    publicData.submitTask(exchangeMetrics::refresh);
                },
                MAINTENANCE_PERIOD_MS,
                MAINTENANCE_PERIOD_MS,
                TimeUnit.MILLISECONDS);
    }

    private static MemoryBudget createMemoryBudget(Metrics metrics) {
        var memory = new MemoryBudget(MemoryBudget.computeDefaultLimitBytes(), SystemNanoClock.INSTANCE);
        metrics.registerGauge("web_memory_bytes", "Bytes in the web API's queues and caches", memory::getUsedBytes);
        metrics.registerGauge("web_memory_limit_bytes", "The limit of lucerna_web_memory_bytes", memory::getLimitBytes);
        metrics.registerGauge(
                "web_evicted_connections",
                "Connections closed for memory or a flood since the start",
                memory::getEvictionCount);
        return memory;
    }

    /** Reads the manifest again, because gateways are added, moved and removed while this one runs. */
    private static List<String> listGatewayUrls(Deployment deployment) {
        Deployment current = Deployment.load(deployment.directory());
        return current.loadManifest().listGatewayIds().stream()
                .map(current.exchange()::getGateway)
                .map(ExchangeConfig.GatewayConfig::formatWebUrl)
                .toList();
    }

    private EventLoopGroup addLoops(EventLoopGroup loops) {
        stopActions.push(() -> EventLoops.stopLoops(loops));
        return loops;
    }

    private static SslContext createTlsContext(Deployment deployment, int gatewayIndex) {
        String name = Deployment.getGatewayName(gatewayIndex);
        try {
            return SslContextBuilder.forServer(
                            deployment.getCertificateFile(name).toFile(),
                            deployment.getTlsKeyFile(name).toFile())
                    .sslProvider(SslProvider.OPENSSL)
                    .build();
        } catch (SSLException exception) {
            throw new UserInputException(
                    "invalid TLS certificate or key of " + name + ": " + exception.getMessage(), exception);
        }
    }

    @Override
    public void stop() {
        while (!stopActions.isEmpty()) {
            stopActions.pop().run();
        }
    }
}
