package com.lucerna.exchange.loadgen.web;

import com.lucerna.exchange.affinity.CpuRequest;
import com.lucerna.exchange.checker.HistoryChecker;
import com.lucerna.exchange.client.DeploymentClients;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeConfig;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.loadgen.plan.RandomStreams.Purpose;
import com.lucerna.exchange.loadgen.plan.Roles;
import com.lucerna.exchange.loadgen.plan.RunPlan;
import com.lucerna.exchange.loadgen.result.Count;
import com.lucerna.exchange.loadgen.result.LoadRecorder;
import com.lucerna.exchange.loadgen.result.Timing;
import com.lucerna.exchange.loadgen.session.RunContext;
import com.lucerna.exchange.loadgen.workload.Flow;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.transport.netty.EventLoops;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.ResourceLeakDetector;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;

/**
 * One worker's share of {@code web_orders_per_s}: a Poisson process on a thread of its own, spread evenly over the
 * traders and markets. Latency runs from the scheduled time, and is infinite for a call that was not acknowledged.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures of scheduled tasks complete the future of the load.
public final class WebLoad implements AutoCloseable {
    private static final double DRAIN_POLL_SECONDS = 0.05;
    private static final double DRAIN_TIMEOUT_SECONDS = 30;
    private static final double MAX_SEND_LAG_SECONDS = 30;
    private static final int MAX_CALLS_PER_TASK = 256;

    private final RunContext context;
    private final EventLoopGroup eventLoop;
    private final List<WebTrader> traders = new ArrayList<>();
    private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
    private final HistoryChecker history;
    private final LoadRecorder recorder;
    private final SplittableRandom random;

    /** Creates the worker's traders, and connects nothing yet. */
    public WebLoad(RunContext context, int workerIndex, boolean isCpuPlacementEnabled) {
        this.context = context;
        eventLoop = isCpuPlacementEnabled
                ? EventLoops.createPollingLoops("web-load", 1, CpuRequest::forAuxiliaryLoad)
                : EventLoops.createLoops("web-load", 1);
        RunPlan plan = context.plan();
        history = new HistoryChecker(plan.getMarkets().size(), context.getViolations());
        recorder = new LoadRecorder(context.getWorkload());
        random = plan.getStreams().createStream(Purpose.WEB, workerIndex);
        ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
        Roles roles = plan.getRoles();
        int senderCount = Math.min(plan.getWorkerCount(), context.getWorkload().getWebSenderCount());
        if (workerIndex < senderCount) {
            var transport = new WebConnection.Transport(
                    new Bootstrap().group(eventLoop).channel(EpollSocketChannel.class),
                    createTlsContext(context.deployment()));
            for (int rank = workerIndex; rank < roles.getWebTraderCount(); rank += senderCount) {
                traders.add(createTrader(transport, rank));
            }
        }
    }

    private static SslContext createTlsContext(Deployment deployment) {
        try {
            return SslContextBuilder.forClient()
                    .sslProvider(SslProvider.OPENSSL)
                    .trustManager(deployment.getAuthorityCertificateFile().toFile())
                    .build();
        } catch (SSLException exception) {
            throw new UserInputException("invalid authority certificate: " + exception.getMessage(), exception);
        }
    }

    /** The first half of the ranks use REST. Each protocol is spread over all gateways. */
    private WebTrader createTrader(WebConnection.Transport transport, int rank) {
        RunPlan plan = context.plan();
        int clientIndex = plan.getRoles().getFirstWebTraderIndex() + rank;
        List<ExchangeConfig.GatewayConfig> gateways =
                context.deployment().exchange().gateways();
        ExchangeConfig.GatewayConfig gateway = gateways.get(rank % gateways.size());
        var address = new InetSocketAddress(gateway.host(), gateway.webPort());
        ApiKey key = DeploymentClients.deriveApiKey(context.deployment(), plan.getKeyId(clientIndex));
        boolean isRest = rank < plan.getRoles().getWebTraderCount() / 2;
        return new WebTrader(
                context,
                history,
                plan.getAccountId(clientIndex),
                isRest ? new RestConnection(transport, address, key) : new WebSocketConnection(transport, address, key),
                isRest ? Timing.REST : Timing.WEB_SOCKET);
    }

    /** Starts the load, and returns a future that completes once the run has ended and its orders are cancelled. */
    public CompletableFuture<Boolean> startLoad() {
        if (traders.isEmpty()) {
            return CompletableFuture.completedFuture(true);
        }
        scheduleAt(context.clock().getRunSeconds(), () -> {
            traders.forEach(trader -> trader.connection.connect());
            sendDueCalls(drawArrivalSeconds(0));
        });
        return completion;
    }

    private double drawArrivalSeconds(double fromSeconds) {
        double share = (double) traders.size() / context.plan().getRoles().getWebTraderCount();
        return context.getWorkload().drawArrivalSeconds(fromSeconds, Flow::webOrdersPerSecond, share, random);
    }

    /** Sends the calls that are due, from the one at {@code firstSeconds}, and schedules the next. */
    private void sendDueCalls(double firstSeconds) {
        double nowSeconds = context.clock().getRunSeconds();
        if (nowSeconds - firstSeconds > MAX_SEND_LAG_SECONDS) {
            throw new UserInputException(
                    "The load generator cannot offer web_orders_per_s: it is still sending the calls of runSeconds="
                            + (float) firstSeconds + ". Use more workers or machines.");
        }
        double dueSeconds = firstSeconds;
        for (int count = 0; count < MAX_CALLS_PER_TASK && dueSeconds <= nowSeconds; count++) {
            sendCall(dueSeconds);
            dueSeconds = drawArrivalSeconds(dueSeconds);
        }
        double nextSeconds = dueSeconds;
        if (Double.isInfinite(nextSeconds)) {
            scheduleAt(context.getWorkload().getDurationSeconds(), this::cancelOpenOrders);
        } else {
            scheduleAt(nextSeconds, () -> sendDueCalls(nextSeconds));
        }
    }

    private void sendCall(double dueSeconds) {
        long dueNs = (long) (dueSeconds * 1e9);
        int phaseIndex = context.getWorkload().findPhaseIndex(dueSeconds);
        WebTrader trader = traders.get(random.nextInt(traders.size()));
        trader.sendCall(random.nextInt(context.plan().getMarkets().size()), isAcknowledged -> {
            long latencyNs = isAcknowledged ? context.clock().getRunNs() - dueNs : Long.MAX_VALUE;
            recorder.recordTiming(phaseIndex, trader.timing, latencyNs, 1);
            recorder.addCount(phaseIndex, Count.WEB_ACKNOWLEDGED, isAcknowledged ? 1 : 0);
        });
        recorder.recordTiming(phaseIndex, Timing.WEB_SEND_LAG, context.clock().getRunNs() - dueNs, 1);
    }

    private void cancelOpenOrders() {
        for (WebTrader trader : traders) {
            if (trader.hasOpenOrders() && !trader.connection.hasPendingCalls()) {
                trader.sendCall(0, _ -> {});
            }
        }
        double nowSeconds = context.clock().getRunSeconds();
        if (traders.stream().noneMatch(trader -> trader.connection.hasPendingCalls())) {
            completion.complete(true);
        } else if (nowSeconds > context.getWorkload().getDurationSeconds() + DRAIN_TIMEOUT_SECONDS) {
            context.evidence().addOmission("some web orders could not be cancelled");
            completion.complete(true);
        } else {
            scheduleAt(nowSeconds + DRAIN_POLL_SECONDS, this::cancelOpenOrders);
        }
    }

    private void scheduleAt(double runSeconds, Runnable task) {
        long delayNs = (long) (runSeconds * 1e9) - context.clock().getRunNs();
        eventLoop.schedule(task, delayNs, TimeUnit.NANOSECONDS).addListener(outcome -> {
            if (!outcome.isSuccess()) {
                completion.completeExceptionally(outcome.cause());
            }
        });
    }

    /** Adds the records to {@code total}, and the evidence to the context. Call it after {@link #close}. */
    public void exportResults(LoadRecorder total) {
        total.addRecorder(recorder);
        history.addEvidence(context.evidence());
    }

    /** Closes the connections, which fails the calls that are still pending. */
    @Override
    public void close() {
        EventLoops.stopLoops(eventLoop);
    }
}
