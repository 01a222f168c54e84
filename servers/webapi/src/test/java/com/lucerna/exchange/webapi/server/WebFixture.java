package com.lucerna.exchange.webapi.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.config.AcceptedSecrets;
import com.lucerna.exchange.config.AuthorityTrustManager;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import com.lucerna.exchange.transport.EpollNetwork;
import com.lucerna.exchange.transport.LinkListener;
import com.lucerna.exchange.transport.PeerIdentity;
import com.lucerna.exchange.transport.PemCertificate;
import com.lucerna.exchange.transport.TlsCredentials;
import com.lucerna.exchange.transport.certificate.CertificateAuthority;
import com.lucerna.exchange.transport.local.InProcessNetwork;
import com.lucerna.exchange.transport.netty.EventLoops;
import com.lucerna.exchange.webapi.account.AccountContext;
import com.lucerna.exchange.webapi.account.CallThreads;
import com.lucerna.exchange.webapi.account.OwnerTable;
import com.lucerna.exchange.webapi.market.ExchangeInfo;
import com.lucerna.exchange.webapi.market.PublicData;
import com.lucerna.exchange.webapi.memory.MemoryBudget;
import com.lucerna.exchange.webapi.session.SessionExecutor;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.CloseHelper;
import org.agrona.concurrent.EpochClock;
import org.agrona.concurrent.SystemNanoClock;

/** A web port in front of a {@link ScriptedShard}. Its clock advances only when a test sets it. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed poll shows as a missing reply.
final class WebFixture implements AutoCloseable {
    static final CertificateAuthority AUTHORITY = CertificateAuthority.generate();
    static final byte[] MASTER_SECRET = new byte[32];
    static final ApiKey KEY = ApiKey.derive(MASTER_SECRET, 7);

    /** The terms of a buy order that {@link ScriptedOrders} can hold, up to its client order id. */
    static final String ORDER = "symbol=M1&side=BUY&type=LIMIT&quantity=1&price=5&newClientOrderId=";

    /** The registry's results. A method without an entry fails as unavailable. */
    final Map<String, Object> registryResultsByMethod = new ConcurrentHashMap<>();

    private final Registry registry = (Registry)
            Proxy.newProxyInstance(Registry.class.getClassLoader(), new Class<?>[] {Registry.class}, (_, method, _) -> {
                Object result = registryResultsByMethod.get(method.getName());
                if (result == null) {
                    throw new RegistryUnavailableException("the fixture has no registry");
                }
                return result;
            });

    private final ScheduledExecutorService shardThread = Executors.newSingleThreadScheduledExecutor();
    final ScriptedShard shard = new ScriptedShard(shardThread);
    final ScriptedReads reads = new ScriptedReads(shard);
    final AtomicInteger sessionCount = new AtomicInteger();
    final MemoryBudget memory = new MemoryBudget(256 << 20, SystemNanoClock.INSTANCE);
    final WebServer server;
    volatile long nowMs = 1_800_000_000_000L;

    private final WebApi api;
    private final EventLoopGroup loops = EventLoops.createLoops("web-test", 1);
    private final EventLoopGroup callLoops;
    private final List<AutoCloseable> resources = new ArrayList<>();

    WebFixture() {
        this(new WebSettings(true, "USDT", 1, 1, 1_000, 1_000, 100, 1 << 20));
    }

    WebFixture(WebSettings settings) {
        this(settings, null);
    }

    /** {@code otherShard} replaces the scripted one unless it is null. */
    WebFixture(WebSettings settings, LinkListener otherShard) {
        var address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
        PemCertificate identity =
                AUTHORITY.issueCertificate(new PeerIdentity(PeerIdentity.Role.GATEWAY, 0, 0), List.of("127.0.0.1"));
        var network = new InProcessNetwork(
                new EpollNetwork(new TlsCredentials(AUTHORITY.root().certificate(), identity)), () -> {});
        network.listenInProcess(otherShard == null ? reads : otherShard);
        shardThread.scheduleWithFixedDelay(network::poll, 0, 1, TimeUnit.MILLISECONDS);
        resources.add(network);
        resources.add(shardThread);
        EpochClock clock = () -> nowMs;
        var observerOptions =
                SessionOptions.createDefault(List.of(address), ApiKey.derive(MASTER_SECRET, Limits.OBSERVER_KEY_ID));
        var publicData = new SessionExecutor<>(
                loops.next(),
                network::createClientNetwork,
                (group, _) -> new PublicData(group, observerOptions, memory, settings.maxStreams(), clock));
        callLoops = EventLoops.createLoops("web-test-calls", settings.threadCount());
        var accounts = new CallThreads(
                callLoops,
                network::createClientNetwork,
                new AccountContext.Shared(new OwnerTable(), memory, settings.threadCount(), "USDT", clock),
                new CallThreads.Sessions(
                        observerOptions,
                        key -> {
                            sessionCount.incrementAndGet();
                            return SessionOptions.createDefault(List.of(address), key);
                        },
                        clock,
                        settings.maxSessions()));
        api = new WebApi(
                publicData, accounts, new ExchangeInfo("USDT", 50, 1_000), registry, registry, List::of, clock);
        try {
            server = new WebServer(
                    loops,
                    address,
                    SslContextBuilder.forServer(
                                    new ByteArrayInputStream(
                                            identity.certificate().getBytes(US_ASCII)),
                                    new ByteArrayInputStream(
                                            identity.privateKey().getBytes(US_ASCII)))
                            .build(),
                    settings.createPolicy(new AcceptedSecrets(List.of(MASTER_SECRET)), ExchangeHistory.ORIGINAL, clock),
                    memory,
                    api);
        } catch (IOException exception) {
            throw new IllegalStateException(exception);
        }
        resources.add(server);
    }

    TestConnection connect() throws Exception {
        var connection = new TestConnection(
                server.getAddress().getPort(),
                AuthorityTrustManager.parse(AUTHORITY.root().certificate()));
        resources.add(connection);
        return connection;
    }

    /** Returns a connection once the key has logged in, which on a slow machine takes longer than a call waits. */
    TestConnection connectTrader() throws Exception {
        TestConnection connection = connect();
        while (connection.call(signRequest("GET", "v1/accountConfig", "")).status() == 503) {}
        return connection;
    }

    /** Returns the thread that has the session of {@code keyId}. */
    EventLoop findCallLoop(int keyId) {
        return api.selectAccounts(keyId).getLoop();
    }

    /** Returns the threads of the connections that have not moved to a key's. */
    EventLoopGroup getHandshakeLoops() {
        return loops;
    }

    String signRequest(String method, String path, String parameters) {
        return signRequest(KEY, method, path, parameters);
    }

    String signRequest(ApiKey key, String method, String path, String parameters) {
        String query = parameters + "&timestamp=" + nowMs;
        return method + " /fapi/" + path + "?" + query + "&signature="
                + HexFormat.of().formatHex(key.sign(query.getBytes(UTF_8))) + " HTTP/1.1\r\nX-MBX-APIKEY: "
                + key.computeWebKey() + "\r\n\r\n";
    }

    static String sign(String text) {
        return HexFormat.of().formatHex(KEY.sign(text.getBytes(UTF_8)));
    }

    /** Runs {@code action} on the shard, while the thread of the public streams is blocked. */
    void runOnShardAtomically(Runnable action) {
        api.getPublicData().runAction(_ -> runOnShard(action)).join();
    }

    void runOnShard(Runnable action) {
        CompletableFuture.runAsync(action, shardThread).join();
    }

    @Override
    public void close() {
        CloseHelper.closeAll(resources.reversed());
        EventLoops.stopLoops(loops);
        EventLoops.stopLoops(callLoops);
    }
}
