package com.lucerna.exchange.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.client.ScriptedNetwork.ScriptedLink;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.CloseReason;
import com.lucerna.exchange.protocol.sbe.ClosingEncoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.HelloEncoder;
import com.lucerna.exchange.protocol.sbe.LoginReplyEncoder;
import com.lucerna.exchange.protocol.sbe.LoginStatus;
import com.lucerna.exchange.protocol.sbe.LogoutDecoder;
import com.lucerna.exchange.protocol.sbe.OutcomeUnknownEncoder;
import com.lucerna.exchange.protocol.sbe.ReadDecoder;
import com.lucerna.exchange.protocol.sbe.ReadRefusedEncoder;
import com.lucerna.exchange.protocol.sbe.ReadReplyEncoder;
import com.lucerna.exchange.protocol.sbe.RefusalReason;
import com.lucerna.exchange.protocol.sbe.RefusedEncoder;
import com.lucerna.exchange.protocol.sbe.RequestsDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultEncoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.SubscribeDecoder;
import com.lucerna.exchange.protocol.sbe.SubscriptionReplyEncoder;
import com.lucerna.exchange.protocol.sbe.SubscriptionStatus;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Blocking calls against a scripted gateway that answers late or refuses. */
@Timeout(60)
final class ExchangeClientTest {
    private final ScriptedNetwork network = new ScriptedNetwork();
    private final SessionThread thread = new SessionThread("test", _ -> network);
    private ExchangeClient client;

    @BeforeEach
    void logIn() {
        var options = SessionOptions.createDefault(
                        List.of(InetSocketAddress.createUnresolved("a", 1)), new ApiKey(7, "secret"))
                .withCancelOnDisconnect(true)
                .withTimeouts(60_000, 60_000, 60_000);
        CompletableFuture<ExchangeClient> login = startCall(
                () -> ExchangeClient.connect(thread, options, new SessionListener() {}, Duration.ofSeconds(60)));
        waitUntil(() -> !network.links.isEmpty());
        runOnLink(link -> {
            link.deliver(new HelloEncoder(), _ -> {});
            link.deliver(
                    new LoginReplyEncoder(),
                    reply -> reply.status(LoginStatus.ACCEPTED).windowSize(16));
        });
        client = login.join();
    }

    @AfterEach
    void closeClient() {
        client.close();
    }

    @Test
    void submitsFromTheClientsThread() throws Exception {
        CompletableFuture<CommandResult> result = client.callAsync(
                        _ -> CompletableFuture.completedFuture(client.submit(new Commands().cancelOrder(5))))
                .get()
                .getFirst();
        sendResult(takeRequests().firstSequence(), ResultCode.OK);
        assertThat(result.get().code()).isEqualTo(ResultCode.OK);
    }

    @Test
    void refusesBlockingCallsOnTheClientsThread() {
        for (Runnable blockingCall :
                List.<Runnable>of(() -> client.cancelOrder(5), client::getAccount, client::close)) {
            CompletableFuture<Boolean> callback = client.callAsync(_ -> {
                blockingCall.run();
                return CompletableFuture.completedFuture(true);
            });
            assertThatThrownBy(callback::get).hasCauseInstanceOf(IllegalStateException.class);
        }
    }

    @Test
    void returnsTheResultThatFollowsAnUnknownOutcome() {
        CompletableFuture<CommandResult> call = startCall(() -> client.cancelOrder(5));
        long sequence = takeRequests().firstSequence();
        reportUnknown(sequence);
        sendResult(sequence, ResultCode.OK);
        assertThat(call.join().code()).isEqualTo(ResultCode.OK);
    }

    @Test
    void keepsTheOutcomeUnknownIfTheSessionEndsFirst() {
        CompletableFuture<CommandResult> call =
                startCall(() -> client.enableResubmission().cancelOrder(5));
        reportUnknown(takeRequests().firstSequence());
        client.close();
        assertThatThrownBy(call::join).hasCauseInstanceOf(ExchangeException.OutcomeUnknown.class);
    }

    @Test
    void throwsAnUnknownOutcomeAndRepeatsNothingAfterTheDeadline() {
        var unknown = new ExchangeException.OutcomeUnknown(1, new CompletableFuture<>());
        var deadline = new CallDeadline(Duration.ZERO);
        assertThatThrownBy(() -> deadline.awaitFinalResult(CompletableFuture.failedFuture(unknown)))
                .isSameAs(unknown);
        assertThat(unknown.getFinalOutcome()).isNotDone();
        assertThat(deadline.awaitRetry(new ExchangeException.Refused(Refusal.NO_MAJORITY, 0)))
                .isFalse();
    }

    @Test
    void throwsARefusalByDefault() {
        CompletableFuture<CommandResult> call = startCall(() -> client.cancelOrder(5));
        sendRefusal(takeRequests().firstSequence());
        assertThatThrownBy(call::join).hasCauseInstanceOf(ExchangeException.Refused.class);
    }

    @Test
    void resubmitsARefusedAndAnExpiredCommandUnderNewNumbers() {
        CompletableFuture<CommandResult> call =
                startCall(() -> client.enableResubmission().cancelOrder(5));
        RequestsDecoder first = takeRequests();
        sendRefusal(first.firstSequence());
        sendResult(takeRequests().firstSequence(), ResultCode.EXPIRED);
        RequestsDecoder third = takeRequests();
        sendResult(third.firstSequence(), ResultCode.OK);

        assertThat(call.join().sequence()).isEqualTo(first.firstSequence() + 2);
        assertThat(copyCommands(third)).isNotEmpty().isEqualTo(copyCommands(first));
    }

    @Test
    void reportsEachOutcomeOfABatchOfWhichAPartHasExecuted() {
        CompletableFuture<List<CommandResult>> call = startCall(() -> client.enableResubmission()
                .executeBatch(new Commands().cancelOrder(5).cancelOrder(6)));
        long sequence = takeRequests().firstSequence();
        sendRefusal(sequence);
        sendResult(sequence + 1, ResultCode.OK);
        assertThatThrownBy(call::join)
                .cause()
                .isInstanceOfSatisfying(ExchangeException.IncompleteBatch.class, batch -> {
                    assertThat(batch.getOutcomes().getFirst().exceptionNow())
                            .isInstanceOf(ExchangeException.Refused.class);
                    assertThat(batch.getOutcomes().getLast().resultNow().sequence())
                            .isEqualTo(sequence + 1);
                });
    }

    @Test
    void doesNotResubmitAnOrderAfterALaterCancellation() {
        CompletableFuture<CommandResult> call =
                startCall(() -> client.enableResubmission().placeOrder(createOrder()));
        long orderSequence = takeRequests().firstSequence();
        client.submit(new Commands().cancelAllOrders(0, SideFilter.BOTH));
        sendResult(takeRequests().firstSequence(), ResultCode.OK);
        sendRefusal(orderSequence);

        waitUntil(() -> call.isDone()
                || !network.links
                        .getLast()
                        .takeFrames(RequestsDecoder.TEMPLATE_ID)
                        .isEmpty());
        assertThat(call).isCompletedExceptionally();
        assertThat(call.exceptionNow()).isInstanceOf(ExchangeException.Refused.class);
    }

    @Test
    void doesNotResubmitAnExpiredCancellationAfterALaterOrder() {
        CompletableFuture<CommandResult> call = startCall(
                () -> client.enableResubmission().execute(new Commands().cancelAllOrders(0, SideFilter.BOTH)));
        long cancelSequence = takeRequests().firstSequence();
        client.submit(new Commands().placeOrder(createOrder()));
        takeRequests();
        sendResult(cancelSequence, ResultCode.EXPIRED);

        waitUntil(() -> call.isDone()
                || !network.links
                        .getLast()
                        .takeFrames(RequestsDecoder.TEMPLATE_ID)
                        .isEmpty());
        assertThat(call).isCompletedWithValueMatching(result -> result.code() == ResultCode.EXPIRED);
    }

    @Test
    void resubmitsAnOrderAfterALaterOrder() {
        CompletableFuture<CommandResult> call =
                startCall(() -> client.enableResubmission().placeOrder(createOrder()));
        long orderSequence = takeRequests().firstSequence();
        client.submit(new Commands().placeOrder(createOrder()));
        takeRequests();
        sendRefusal(orderSequence);
        sendResult(takeRequests().firstSequence(), ResultCode.OK);

        assertThat(call.join().sequence()).isEqualTo(orderSequence + 2);
    }

    @Test
    void subscribeReturnsOnlyOnceTheStreamRuns() {
        CompletableFuture<Boolean> call = startCall(this::subscribeToAccount);
        takeFrame(SubscribeDecoder.TEMPLATE_ID);
        assertThatThrownBy(() -> call.get(100, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);
        runOnLink(link -> link.deliver(new SubscriptionReplyEncoder(), reply -> reply.feed(FeedKind.ACCOUNT)));

        assertThat(call.join()).isTrue();
        assertThat(subscribeToAccount()).isTrue();
    }

    @Test
    void subscribeThrowsARejection() {
        CompletableFuture<Boolean> call = startCall(this::subscribeToAccount);
        takeFrame(SubscribeDecoder.TEMPLATE_ID);
        runOnLink(link -> link.deliver(
                new SubscriptionReplyEncoder(),
                reply -> reply.feed(FeedKind.ACCOUNT).status(SubscriptionStatus.REJECTED)));

        assertThatThrownBy(call::join).hasCauseInstanceOf(ExchangeException.QueryRejected.class);
    }

    @Test
    void closeReturnsOnlyAfterTheGatewayHasAnsweredTheLogout() {
        runOnLink(link -> link.isLogoutAnswered = false);
        CompletableFuture<Boolean> call = startCall(() -> {
            client.close();
            return true;
        });
        takeFrame(LogoutDecoder.TEMPLATE_ID);
        assertThatThrownBy(() -> call.get(100, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);
        runOnLink(link -> link.deliver(
                new ClosingEncoder(),
                closing -> closing.reason(CloseReason.LOGGED_OUT).message("")));

        assertThat(call.join()).isTrue();
    }

    @RepeatedTest(20)
    void closeFromSeveralThreadsThrowsNothingAndEndsEveryCall() {
        List<CompletableFuture<CommandResult>> calls = Stream.generate(() -> startCall(() -> client.cancelOrder(1)))
                .limit(4)
                .toList();
        List<CompletableFuture<Boolean>> closes = Stream.generate(() -> startCall(() -> {
                    client.close();
                    return thread.isClosed();
                }))
                .limit(16)
                .toList();

        assertThat(closes).extracting(CompletableFuture::join).containsOnly(true);
        calls.forEach(call -> assertThatThrownBy(call::join).hasCauseInstanceOf(ExchangeException.class));
    }

    @Test
    void repeatsARefusedRead() {
        byte[] query = Queries.encodeAccountQuery();
        CompletableFuture<String> call =
                startCall(() -> client.read(session -> session.read(query, (_, _) -> "reply")));
        long refusedId = takeReadId();
        runOnLink(link -> link.deliver(
                new ReadRefusedEncoder(), refused -> refused.readId(refusedId).reason(RefusalReason.NO_MAJORITY)));
        long repeatedId = takeReadId();
        runOnLink(link -> link.deliver(
                new ReadReplyEncoder(), reply -> reply.readId(repeatedId).putReply(query, 0, query.length)));
        assertThat(call.join()).isEqualTo("reply");
    }

    private static <T> CompletableFuture<T> startCall(Supplier<T> call) {
        return CompletableFuture.supplyAsync(
                call, task -> Thread.ofPlatform().daemon().start(task));
    }

    private static byte[] copyCommands(RequestsDecoder requests) {
        byte[] commands = new byte[requests.commandsLength()];
        requests.getCommands(commands, 0, commands.length);
        return commands;
    }

    private void reportUnknown(long sequence) {
        runOnLink(link -> link.deliver(
                new OutcomeUnknownEncoder(),
                unknown -> unknown.firstSequence(sequence).count(1)));
    }

    private void sendResult(long sequence, ResultCode code) {
        runOnLink(link -> link.deliver(
                new ResultEncoder(), result -> result.sequence(sequence).code(code)));
    }

    private void sendRefusal(long sequence) {
        runOnLink(link -> link.deliver(
                new RefusedEncoder(),
                refused -> refused.firstSequence(sequence).count(1).reason(RefusalReason.NO_MAJORITY)));
    }

    private RequestsDecoder takeRequests() {
        return Messages.wrapDecoder(new RequestsDecoder(), takeFrame(RequestsDecoder.TEMPLATE_ID), 0);
    }

    private long takeReadId() {
        return Messages.wrapDecoder(new ReadDecoder(), takeFrame(ReadDecoder.TEMPLATE_ID), 0)
                .readId();
    }

    private DirectBuffer takeFrame(int templateId) {
        List<DirectBuffer> frames = new ArrayList<>();
        waitUntil(() -> frames.addAll(network.links.getLast().takeFrames(templateId)));
        assertThat(frames).hasSize(1);
        return frames.getFirst();
    }

    private void runOnLink(Consumer<ScriptedLink> action) {
        waitUntil(() -> {
            action.accept(network.links.getLast());
            network.poll();
            return true;
        });
    }

    /** Evaluates {@code condition} on the session thread. */
    private void waitUntil(Supplier<Boolean> condition) {
        while (!thread.submitTask(_ -> CompletableFuture.completedFuture(condition.get()))
                .join()) {
            assertThat(Thread.currentThread().isInterrupted()).isFalse();
        }
    }

    private boolean subscribeToAccount() {
        client.subscribe(FeedKind.ACCOUNT, 0);
        return true;
    }

    private static OrderRequest createOrder() {
        return new OrderRequest().setLimit(1, Side.BUY, 100, 1);
    }
}
