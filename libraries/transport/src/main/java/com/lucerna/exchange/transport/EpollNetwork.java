package com.lucerna.exchange.transport;

import com.lucerna.exchange.config.PortMapper;
import com.lucerna.exchange.config.RevocationList;
import com.lucerna.exchange.transport.fairness.SourceQuota;
import com.lucerna.exchange.transport.tls.LinkBuffers;
import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.unix.Socket;
import io.netty.util.concurrent.ThreadAwareExecutor;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * The production {@link Network}: Netty's epoll handler, sockets and BoringSSL engine, driven by the polling thread
 * without a channel pipeline. It may move to another thread between calls. Obtain one from {@link AgentLoop}, or create
 * one to poll it yourself.
 */
public final class EpollNetwork implements Network {
    /** Descriptors that accepted connections may not take, so that the process can still open its files. */
    private static final int RESERVED_DESCRIPTOR_COUNT = 256;

    private static final long MAX_SOCKET_COUNT =
            ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getMaxFileDescriptorCount()
                    - RESERVED_DESCRIPTOR_COUNT;
    /** The accepted connections of this process whose peers are not yet authenticated. */
    private static final SourceQuota<TlsLink> ANONYMOUS_LINKS =
            new SourceQuota<>(Math.clamp(MAX_SOCKET_COUNT / 4, 1, 1 << 14));

    /** The open sockets of this process. */
    static final AtomicInteger SOCKET_COUNT = new AtomicInteger();

    private static final PortMapper PORT_MAPPER = PortMapper.loadProvider();
    private static final HostResolver RESOLVER = new HostResolver(InetAddress::getByName);
    private static final int TASKS_PER_POLL = 16;
    private static final int CONNECT_WINDOW_SIZE = 64;

    private record Timer(long deadlineNs, Runnable action) {}

    private record DeferredFlush(long dueNs, TlsLink link) {}

    final SourceQuota<TlsLink> anonymousLinks;
    final ConnectWindow<TlsLink> connectWindow = new ConnectWindow<>(CONNECT_WINDOW_SIZE);
    final ReadyQueue readyQueue = new ReadyQueue();
    /**
     * A link ends before it has sent this much, and its owner reconnects. RFC 8446 §5.5 allows an AES-GCM key 362 GiB, and
     * the binding of BoringSSL cannot start a key update.
     */
    long maxKeyBytes = 256L << 30;

    Function<Socket, RoundTripTimes> roundTripReader = SocketOptions::readRoundTripTimes;

    private final TlsCredentials credentials;
    private final IoHandler ioHandler;
    private final WaitContext waitContext = new WaitContext();
    private final LinkBuffers buffers = new LinkBuffers();
    private final Set<Selectable> selectables = new HashSet<>();
    private final PriorityQueue<Timer> timers = new PriorityQueue<>(Comparator.comparingLong(Timer::deadlineNs));
    private final PriorityQueue<DeferredFlush> deferredFlushes =
            new PriorityQueue<>(Comparator.comparingLong(DeferredFlush::dueNs));

    /** The results of handshake steps, and evictions: at most one of each for a link. */
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

    private Thread pollingThread = Thread.currentThread();
    private boolean hasFreshEvents;

    private boolean isPolling;
    private boolean isClosed;
    private boolean isCheckingRevocations;
    private int checkedRevocationCount;

    public EpollNetwork(TlsCredentials credentials) {
        this(credentials, ANONYMOUS_LINKS);
    }

    EpollNetwork(TlsCredentials credentials, SourceQuota<TlsLink> anonymousLinks) {
        this.anonymousLinks = anonymousLinks;

        this.credentials = credentials;
        this.ioHandler = EpollIoHandler.newFactory().newHandler(new InlineExecutor());
        ioHandler.initialize();
    }

    @Override
    public void listen(InetSocketAddress address, LinkKind kind, LinkListener listener) {
        checkOpen();
        credentials.prepareContext(kind, /* isServer= */ true);
        new Acceptor(this, address, kind, listener).bind();
    }

    @Override
    public Link connect(InetSocketAddress knownAddress, LinkKind kind, LinkListener listener) {
        checkOpen();
        InetSocketAddress address = credentials.forwardAddress(knownAddress);
        if (kind == LinkKind.INTERNAL) {
            startRevocationChecks();
        }
        var link = new TlsLink(this, kind, listener, /* isServer= */ false);
        CompletableFuture<InetAddress> host = address.isUnresolved()
                ? RESOLVER.resolveHost(address.getHostString())
                : CompletableFuture.completedFuture(address.getAddress());
        link.connect(
                host.thenApply(resolved -> new InetSocketAddress(resolved, PORT_MAPPER.mapPort(address.getPort()))));
        return link;
    }

    @Override
    public int poll() {
        if (isClosed) {
            return 0;
        }
        if (!hasFreshEvents && !readyQueue.isInRound()) {
            selectEvents(0, () -> false);
        }
        hasFreshEvents = false;
        isPolling = true;

        try {
            closeRevokedLinks();
            return runDeferredFlushes() + runTasks() + runTimers() + readyQueue.serveSockets(this);
        } finally {
            isPolling = false;
            if (isClosed) {
                releaseResources();
            }
        }
    }

    @Override
    public boolean isInRound() {
        return readyQueue.isInRound();
    }

    /** Closes every link and listening socket. No listener is called afterwards. */
    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            if (!isPolling) {
                releaseResources();
            }
        }
    }

    /** Blocks while {@code canBlock} holds, until there is something to poll, {@link #wake()} or the timeout. */
    void awaitEvents(long timeoutNs, BooleanSupplier canBlock) {
        DeferredFlush flush = deferredFlushes.peek();
        long blockNs = flush == null ? timeoutNs : Math.min(timeoutNs, flush.dueNs() - System.nanoTime());
        if (blockNs > 0 && !isClosed && readyQueue.isEmpty()) {
            selectEvents(blockNs, canBlock);
            hasFreshEvents = true;
        }
    }

    void wake() {
        ioHandler.wakeup();
    }

    /** Runs {@code task} in a later poll. Any thread may call it. */
    void submit(Runnable task) {
        tasks.add(task);
        wake();
    }

    void deferFlush(TlsLink link, long dueNs) {
        deferredFlushes.add(new DeferredFlush(dueNs, link));
    }

    void addTimer(long delayNs, Runnable action) {
        timers.add(new Timer(System.nanoTime() + delayNs, action));
    }

    /** From now on, follows the files with the revocations and the addresses. */
    void startRevocationChecks() {
        if (!isCheckingRevocations) {
            isCheckingRevocations = true;
            refreshRevocations();
        }
    }

    private void refreshRevocations() {
        credentials.getRevocations().startRefresh();
        addTimer(TimeUnit.MILLISECONDS.toNanos(RevocationList.CHECK_PERIOD_MS), this::refreshRevocations);
    }

    private void closeRevokedLinks() {
        int revocationCount = credentials.getRevocations().getEntryCount();
        if (revocationCount != checkedRevocationCount) {
            checkedRevocationCount = revocationCount;
            for (Selectable selectable : selectables) {
                if (selectable instanceof TlsLink link) {
                    link.closeIfRevoked();
                }
            }
        }
    }

    IoRegistration register(Selectable selectable) {
        pollingThread = Thread.currentThread();
        try {
            return ioHandler.register(selectable);
        } catch (Exception e) {
            throw new IllegalStateException("cannot register a socket with epoll", e);
        }
    }

    void addSelectable(Selectable selectable) {
        selectables.add(selectable);
        SOCKET_COUNT.incrementAndGet();
    }

    void removeSelectable(Selectable selectable) {
        selectables.remove(selectable);
        readyQueue.removeSocket(selectable);
        SOCKET_COUNT.decrementAndGet();
    }

    static boolean hasSpareDescriptors() {
        return SOCKET_COUNT.get() < MAX_SOCKET_COUNT;
    }

    boolean isClosed() {
        return isClosed;
    }

    TlsCredentials getCredentials() {
        return credentials;
    }

    LinkBuffers getBuffers() {
        return buffers;
    }

    private void selectEvents(long timeoutNs, BooleanSupplier canBlock) {
        pollingThread = Thread.currentThread();
        waitContext.timeoutNs = timeoutNs;
        waitContext.condition = canBlock;
        ioHandler.run(waitContext);
    }

    private int runTasks() {
        int taskCount = 0;
        for (Runnable task; taskCount < TASKS_PER_POLL && !isClosed && (task = tasks.poll()) != null; taskCount++) {
            task.run();
        }
        return taskCount;
    }

    private int runDeferredFlushes() {
        if (deferredFlushes.isEmpty()) {
            return 0;
        }
        long nowNs = System.nanoTime();
        int flushCount = 0;
        for (; !deferredFlushes.isEmpty() && deferredFlushes.element().dueNs() - nowNs <= 0; flushCount++) {
            deferredFlushes.remove().link().runDeferredFlush();
        }
        return flushCount;
    }

    private int runTimers() {
        int timerCount = 0;
        for (; timerCount < TASKS_PER_POLL && !isClosed; timerCount++) {
            Timer timer = timers.peek();
            if (timer == null || timer.deadlineNs() - System.nanoTime() > 0) {
                break;
            }
            timers.remove().action().run();
        }
        return timerCount;
    }

    private void releaseResources() {
        pollingThread = Thread.currentThread();
        List.copyOf(selectables).forEach(Selectable::abort);
        ioHandler.destroy();
    }

    private void checkOpen() {
        if (isClosed) {
            throw new IllegalStateException("the network is closed");
        }
    }

    /** Netty evaluates {@code canBlock} after it has armed its wake-up descriptor, so no wake-up is lost. */
    private final class WaitContext implements IoHandlerContext {
        private long timeoutNs;
        private BooleanSupplier condition = () -> false;

        @Override
        public boolean canBlock() {
            return condition.getAsBoolean() && tasks.isEmpty();
        }

        @Override
        public long delayNanos(long currentTimeNs) {
            return timeoutNs;
        }

        @Override
        public long deadlineNanos() {
            return System.nanoTime() + timeoutNs;
        }
    }

    private final class InlineExecutor implements ThreadAwareExecutor {
        @Override
        public boolean isExecutorThread(Thread thread) {
            return thread.equals(pollingThread);
        }

        @Override
        public void execute(Runnable task) {
            task.run();
        }
    }
}
