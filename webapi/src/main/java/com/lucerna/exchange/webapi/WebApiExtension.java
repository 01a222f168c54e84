package com.lucerna.exchange.webapi;

import com.lucerna.exchange.client.DeploymentClients;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.SessionGroup;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.client.SessionThread;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.SecretFiles;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.gateway.GatewayExtension;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.telemetry.Metrics;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import org.agrona.concurrent.EpochClock;
import org.agrona.concurrent.SystemEpochClock;

/** Runs the web API in a gateway process. It reaches the exchange as any client does, through the binary protocol. */
public final class WebApiExtension implements GatewayExtension {
    /** Each gateway has a slot of its own from here on, so that one key can use several gateways at once. */
    private static final int FIRST_SLOT = 256;

    private static final long MAINTENANCE_PERIOD_MS = 5_000;

    private final ArrayDeque<Runnable> stopActions = new ArrayDeque<>();

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The next period repeats a failed refresh.
    public void start(Deployment deployment, int gatewayIndex, Metrics metrics) {
        WebSettings settings = deployment.loadSettings("web", WebSettings.class, WebSettings.DEFAULTS);
        if (!settings.enabled()) {
            return;
        }
        Path fillsFile = deployment
                .getDataDirectory(Deployment.getGatewayName(gatewayIndex))
                .resolve("fill-history");
        FillHistory fills = FillHistoryFile.load(fillsFile, settings.fillHistorySize());
        stopActions.push(() -> FillHistoryFile.save(fills, fillsFile));
        var thread = new SessionThread(deployment.getAuthorityCertificateFile());
        stopActions.push(thread::close);
        var timeouts =
                new CallTimeouts(task -> thread.submitTask(_ -> CompletableFuture.runAsync(task, Runnable::run)));
        var exchangeMetrics = new ExchangeMetrics(metrics);
        var executor = new ApiExecutor(
                thread,
                ExchangeClient.awaitResult(thread.submitTask(group -> CompletableFuture.completedFuture(
                        createApi(deployment, gatewayIndex, settings, group, fills, timeouts)))));
        var gateway = deployment.exchange().getGateway(gatewayIndex);
        var server = new WebServer(
                new InetSocketAddress(gateway.host(), gateway.webPort()),
                createTlsContext(deployment, gatewayIndex),
                settings,
                executor);
        stopActions.push(server::close);
        server.scheduleEvery(
                MAINTENANCE_PERIOD_MS,
                () -> executor.submit(api -> {
                    api.getAccounts().closeIdleAccounts();
                    return exchangeMetrics.refresh(api.getPublicData());
                }));
    }

    private static WebApi createApi(
            Deployment deployment,
            int gatewayIndex,
            WebSettings settings,
            SessionGroup group,
            FillHistory fills,
            CallTimeouts timeouts) {
        byte[] masterSecret =
                SecretFiles.readSecret(deployment.getMasterSecretFile(Deployment.getGatewayName(gatewayIndex)));
        List<InetSocketAddress> gateways = DeploymentClients.listGateways(deployment, gatewayIndex);
        Function<ApiKey, SessionOptions> optionsFactory =
                key -> SessionOptions.createDefault(gateways, key).withSlot(FIRST_SLOT + gatewayIndex);
        EpochClock clock = SystemEpochClock.INSTANCE;
        var publicData =
                new PublicData(group, optionsFactory.apply(ApiKey.derive(masterSecret, Limits.ADMIN_KEY_ID)), fills);
        var accounts = new AccountSessions(
                masterSecret,
                key -> new WebAccount(
                        group,
                        optionsFactory.apply(key),
                        new UserStream(publicData.getCatalog(), settings.quoteAsset(), clock),
                        timeouts),
                clock,
                settings.maxSessions());
        return new WebApi(publicData, accounts, settings.quoteAsset(), clock);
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
