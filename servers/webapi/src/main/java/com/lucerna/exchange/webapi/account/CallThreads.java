package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.SessionListener;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.webapi.session.SessionExecutor;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.agrona.collections.Hashing;
import org.agrona.concurrent.EpochClock;

/** The threads that carry the calls of API keys. A key belongs to one, which has its session and a link to one trading shard. */
public final class CallThreads implements AutoCloseable {
    private final List<SessionExecutor<AccountSessions>> executors = new ArrayList<>();

    /**
     * How each thread makes its sessions.
     *
     * @param idleClock tells when a session is idle
     * @param maxSessions the limit for all threads together
     */
    public record Sessions(
            SessionOptions observerOptions,
            Function<ApiKey, SessionOptions> optionsFactory,
            EpochClock idleClock,
            int maxSessions) {}

    public CallThreads(
            EventLoopGroup loops,
            Function<Runnable, Network> networkFactory,
            AccountContext.Shared shared,
            Sessions sessions) {
        int maxThreadSessions = Math.ceilDiv(sessions.maxSessions(), shared.threadCount());
        loops.forEach(loop -> executors.add(new SessionExecutor<>((EventLoop) loop, networkFactory, (group, _) -> {
            var context = new AccountContext(
                    shared, group, new AsyncSession(group, sessions.observerOptions(), new SessionListener() {}));
            return new AccountSessions(
                    context.catalog,
                    new AccountTable(
                            key -> new WebAccount(
                                    context, sessions.optionsFactory().apply(key)),
                            sessions.idleClock(),
                            maxThreadSessions));
        })));
    }

    public List<SessionExecutor<AccountSessions>> listExecutors() {
        return executors;
    }

    /** Returns the index in {@link #listExecutors}. It is a hash, because ids often come at regular intervals. */
    public int selectIndex(int keyId) {
        return Math.floorMod(Hashing.hash(keyId), executors.size());
    }

    public SessionExecutor<AccountSessions> selectExecutor(int keyId) {
        return executors.get(selectIndex(keyId));
    }

    public void closeIdleAccounts() {
        for (SessionExecutor<AccountSessions> executor : executors) {
            var _ = executor.runAction(AccountSessions::closeIdleAccounts);
        }
    }

    @Override
    public void close() {
        executors.forEach(SessionExecutor::close);
    }
}
