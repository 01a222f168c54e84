package com.lucerna.exchange.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.HelloEncoder;
import com.lucerna.exchange.protocol.sbe.LoginReplyEncoder;
import com.lucerna.exchange.protocol.sbe.LoginStatus;
import com.lucerna.exchange.protocol.sbe.SubscriptionReplyEncoder;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class SessionThreadTest {
    private final ScriptedNetwork network = new ScriptedNetwork();
    private final SessionThread thread = new SessionThread("test", _ -> network);
    private CompletableFuture<CommandResult> command;
    private CompletableFuture<AccountState> read;

    @BeforeEach
    void sendUnansweredRequests() {
        var options = SessionOptions.createDefault(
                        List.of(InetSocketAddress.createUnresolved("a", 1)), new ApiKey(7, "secret"))
                .withTimeouts(60_000, 60_000, 60_000);
        var listener = new SessionListener() {
            @Override
            public void onSubscription(FeedKind feed, int marketId, boolean isAccepted) {
                throw new StackOverflowError("planted in the listener");
            }
        };
        AsyncSession session = thread.submitTask(group -> {
                    var created = new AsyncSession(group, options, listener);
                    network.links.getLast().deliver(new HelloEncoder(), _ -> {});
                    network.links
                            .getLast()
                            .deliver(
                                    new LoginReplyEncoder(),
                                    reply -> reply.status(LoginStatus.ACCEPTED).windowSize(4));
                    return created.getFirstLogin().thenApply(_ -> created);
                })
                .join();
        command = thread.submitTask(
                _ -> session.submit(new Commands().cancelOrder(1)).getFirst());
        read = thread.submitTask(_ -> session.readAccount());
        thread.submitTask(group -> {
                    session.getSession().subscribe(FeedKind.ACCOUNT, 0, 0);
                    return CompletableFuture.completedFuture(group.flush());
                })
                .join();
    }

    @AfterEach
    void closeThread() {
        thread.close();
    }

    @Test
    void completesEveryFutureAfterAnError() {
        var _ = thread.submitTask(_ -> {
            network.links.getLast().deliver(new SubscriptionReplyEncoder(), reply -> reply.feed(FeedKind.ACCOUNT));
            return CompletableFuture.allOf();
        });

        checkOutcomes();
    }

    @Test
    void completesEveryFutureWhenItIsClosed() {
        thread.close();

        checkOutcomes();
    }

    private void checkOutcomes() {
        assertThat(waitForFailure(command)).isInstanceOf(ExchangeException.OutcomeUnknown.class);
        assertThat(waitForFailure(read)).isInstanceOf(ExchangeException.Refused.class);
        assertThat(waitForFailure(thread.submitTask(_ -> CompletableFuture.allOf())))
                .isInstanceOf(ExchangeException.Refused.class);
    }

    private static Throwable waitForFailure(CompletableFuture<?> future) {
        return future.handle((_, failure) -> failure.getCause()).join();
    }
}
