package com.lucerna.exchange.webapi.server;

import static com.lucerna.exchange.webapi.server.WebFixture.ORDER;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.lucerna.exchange.protocol.sbe.ReadDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsDecoder;
import com.lucerna.exchange.webapi.memory.MemoryBudget;
import java.io.IOException;
import java.util.Collections;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a client makes the gateway hold counts against the memory budget, and other clients' orders pass whatever it does. */
@Timeout(120)
class MemoryBoundTest {
    private static final int FREE_BYTES = 1 << 20;

    @AutoClose
    private final WebFixture fixture =
            new WebFixture(new WebSettings(true, "USDT", 1, 1, 1_000, 1_000, 10_000, 1 << 20));

    private final MemoryBudget memory = fixture.memory;
    private TestConnection trader;
    private long initialBytes;

    @BeforeEach
    void connectTrader() throws Exception {
        trader = fixture.connectTrader();
        // The first order adds a page to a cache, for good.
        trader.call(fixture.signRequest("POST", "v1/order", ORDER + "initial"));
        initialBytes = memory.getUsedBytes();
    }

    @AfterEach
    void placeOrderAndCheckRelease() throws Exception {
        fixture.runOnShard(fixture.shard::releaseHeldFrames);
        assertThat(trader.call(fixture.signRequest("POST", "v1/order", ORDER + "last"))
                        .status())
                .isEqualTo(200);
        fixture.server.close();
        waitUntilUsed(byteCount -> byteCount == 0);
    }

    /** Leaves {@link #FREE_BYTES} for the connections that hold much. Bytes of a closed connection cannot be evicted. */
    private void fillBudget() {
        long remainingBytes = memory.getLimitBytes() / 8 * 7 - FREE_BYTES - initialBytes;
        while (remainingBytes > 0) {
            long byteCount = Math.min(remainingBytes, memory.getLimitBytes() / 2);
            MemoryBudget.Allocation filler = memory.openAllocation(_ -> {});
            assertThat(filler.tryReserve(byteCount + MemoryBudget.ALLOWANCE_BYTES))
                    .isTrue();
            filler.close();
            remainingBytes -= byteCount;
        }
        initialBytes = memory.getUsedBytes();
    }

    @Test
    void refusesAListOfOrdersThatExceedsTheBudget() throws Exception {
        for (int index = 0; index < 2 * FREE_BYTES / 1_000; index++) {
            fixture.shard.orders.addOrder(1, "", 5, 0);
        }
        fillBudget();

        TestConnection.Response response = trader.call(fixture.signRequest("GET", "v1/openOrders", "symbol=M1"));

        assertThat(response.body().toString()).contains("-1008", "no memory for a list");
    }

    @Test
    void chargesAnIncompleteRequest() throws Exception {
        fixture.connect().sendRequests("GET /" + "a".repeat(60_000));

        waitUntilUsed(byteCount -> byteCount > 60_000);
    }

    @Test
    void chargesTheLineBufferThatALongRequestLeaves() throws Exception {
        fixture.connect().call("GET /" + "a".repeat(60_000) + " HTTP/1.1\r\n\r\n");

        assertThat(memory.getUsedBytes() - initialBytes).isGreaterThan(60_000);
    }

    @Test
    void closesARequestWhoseChunksRetainTheirPadding() throws Exception {
        fillBudget();
        TestConnection connection = fixture.connect();
        connection.sendRequests("POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n");
        String chunk = "1;" + "a".repeat(16_000) + "\r\nb\r\n";

        assertThatThrownBy(() -> {
                    for (int count = 0; count < 2_000; count++) {
                        connection.sendRequests(chunk);
                    }
                })
                .isInstanceOf(IOException.class);
        assertThat(memory.getEvictionCount()).isEqualTo(1);
    }

    @Test
    void closesAFragmentedMessageThatRetainsThePongsWithinIt() throws Exception {
        fillBudget();
        TestConnection socket = fixture.connect().upgrade("/ws");
        socket.sendBytes("\u0001\u0081\0\0\0\0a".getBytes(ISO_8859_1));

        // The server closes the socket while input is unread, and that reset can discard its close frame.
        var _ = catchThrowable(() -> socket.sendBytes(createPongs(FREE_BYTES * 3 / 4)));
        var _ = catchThrowable(socket::readMessage);

        assertThat(memory.getEvictionCount()).isEqualTo(1);
    }

    @Test
    void chargesNothingForThePongsBetweenMessages() throws Exception {
        fillBudget();
        TestConnection socket = fixture.connect().upgrade("/ws");

        socket.sendBytes(createPongs(2 * FREE_BYTES));
        socket.sendMessages("{\"id\":1,\"method\":\"LIST_SUBSCRIPTIONS\"}");

        assertThat(socket.readMessage().get("status").asInt()).isEqualTo(200);
    }

    @Test
    void closesAConnectionWhosePendingCallsExceedTheBudget() throws Exception {
        fillBudget();
        TestConnection socket = fixture.connect().upgrade("/ws-fapi/v1");
        String call =
                "{\"id\":1,\"method\":\"depth\",\"params\":{\"symbol\":\"M1\",\"a\":\"" + "a".repeat(20_000) + "\"}}";

        fixture.shard.heldTemplates.add(ReadDecoder.TEMPLATE_ID);

        socket.sendMessages(call, call, call, call);

        assertThat(socket.readMessage().get("closeReason").asString()).contains("memory");
    }

    @Test
    void closesAConnectionWhoseRepliesWaitBehindAnEarlierCall() throws Exception {
        fixture.shard.marketCount = 200;
        String request = "GET /fapi/v1/exchangeInfo HTTP/1.1\r\n\r\n";
        TestConnection connection = fixture.connectTrader();
        assertThat(connection.call(request).body().toString()).hasSizeGreaterThan(FREE_BYTES / 20);
        // The long reply counts until its last slice is written, which this call follows.
        connection.call("GET /fapi/v1/ping HTTP/1.1\r\n\r\n");
        fillBudget();
        fixture.shard.heldTemplates.add(RequestsDecoder.TEMPLATE_ID);

        connection.sendRequests(
                fixture.signRequest("POST", "v1/order", ORDER + "first"),
                String.join("", Collections.nCopies(20, request)));

        assertThatThrownBy(connection::readResponse).isInstanceOf(IOException.class);
        assertThat(memory.getEvictionCount()).isEqualTo(1);
    }

    @Test
    void closesAConnectionWhoseSubscriptionsExceedTheBudget() throws Exception {
        fixture.shard.marketCount = 1_500;
        fillBudget();
        TestConnection socket = fixture.connect().upgrade("/ws");

        for (int firstId = 1; firstId < 1_500; firstId += 100) {
            socket.sendMessages(IntStream.range(firstId, firstId + 100)
                    .mapToObj(id -> "\"m" + id + "@markPrice\"")
                    .collect(Collectors.joining(",", "{\"id\":1,\"method\":\"SUBSCRIBE\",\"params\":[", "]}")));
            if (socket.readUntil(message -> !message.has("e")).has("closeReason")) {
                break;
            }
        }

        assertThat(memory.getEvictionCount()).isEqualTo(1);
    }

    private static byte[] createPongs(int byteCount) {
        return ("\u008a\u00fd\0\0\0\0" + "a".repeat(125))
                .repeat(byteCount / 131)
                .getBytes(ISO_8859_1);
    }

    private void waitUntilUsed(LongPredicate isExpected) throws InterruptedException {
        long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
        while (!isExpected.test(memory.getUsedBytes() - initialBytes)) {
            assertThat(System.nanoTime() - deadlineNs)
                    .as(
                            "time beyond the deadline, with usedBytes=%d initialBytes=%d",
                            memory.getUsedBytes(), initialBytes)
                    .isNegative();
            Thread.sleep(10);
        }
    }
}
