package com.lucerna.exchange.webapi.server;

import static com.lucerna.exchange.webapi.server.WebFixture.ORDER;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.webapi.access.OverheadLimiter;
import java.io.IOException;
import java.util.Collections;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/** Input that no rate limit covers is bounded too. All connections come from one address, and the clock stays within one second. */
@Timeout(120)
class InputFloodTest {
    private static final int EXCESS_COUNT = OverheadLimiter.MESSAGES_PER_SECOND / 2 + 100;
    private static final String PING = "\u0089\u0081\0\0\0\0" + "1";
    private static final String LIST_CALL = "{\"id\":1,\"method\":\"LIST_SUBSCRIPTIONS\"}";

    @AutoClose
    private final WebFixture fixture = new WebFixture();

    @Test
    void closesAWebSocketThatFloodsMalformedCalls() throws Exception {
        TestConnection socket = fixture.connect().upgrade("/ws-fapi/v1");

        socket.sendMessages(Collections.nCopies(EXCESS_COUNT, "").toArray(String[]::new));

        assertThat(readCloseReason(socket)).contains("refused calls");
    }

    @Test
    void closesAnHttpConnectionThatFloodsUnknownRoutes() throws Exception {
        TestConnection connection = fixture.connectTrader();

        assertThatThrownBy(() -> {
                    for (int count = 0; count < EXCESS_COUNT; count += 100) {
                        connection.sendRequests("GET /a HTTP/1.1\r\n\r\n".repeat(100));
                        connection.readStatuses(100);
                    }
                })
                .isInstanceOf(IOException.class);
    }

    @Test
    void closesOnlyTheConnectionThatFloodsPings() throws Exception {
        TestConnection trader = fixture.connectTrader();
        TestConnection subscriber = fixture.connect().upgrade("/ws");
        TestConnection socket = fixture.connect().upgrade("/ws");

        socket.sendBytes(PING.repeat(EXCESS_COUNT).getBytes(ISO_8859_1));

        assertThat(readCloseReason(socket)).contains("pings");
        subscriber.sendBytes(
                PING.repeat(OverheadLimiter.FREE_MESSAGES_PER_SECOND).getBytes(ISO_8859_1));
        subscriber.sendMessages(LIST_CALL);
        assertThat(subscriber.readUntil(JsonNode::isObject).path("status").asInt())
                .isEqualTo(200);
        trader.sendRequests("GET /a HTTP/1.1\r\n\r\n".repeat(50));
        assertThat(trader.readStatuses(50)).doesNotContain(200);
        assertThat(trader.call(fixture.signRequest("POST", "v1/order", ORDER + "a"))
                        .status())
                .isEqualTo(200);
    }

    @Test
    void keepsATraderWhoseBacklogHasMissedItsReceiveWindow() throws Exception {
        TestConnection trader = fixture.connectTrader();
        String lateRequest = fixture.signRequest("GET", "v1/accountConfig", "");
        long signingTimeMs = fixture.nowMs;
        fixture.nowMs = signingTimeMs + 10_000;

        for (int count = 0; count < EXCESS_COUNT; count += 100) {
            trader.sendRequests(lateRequest.repeat(100));
            assertThat(trader.readStatuses(100)).isSubsetOf(400, 429);
        }
    }

    @Test
    void pacesAConnectionThatMovesToACallThreadWithoutAValidKey() throws Exception {
        TestConnection socket = fixture.connect().upgrade("/ws-fapi/v1");
        socket.sendMessages("{\"apiKey\":\"7-\"}");
        socket.readMessage();
        long startNs = System.nanoTime();

        socket.sendBytes(
                ("\u008a\u00fd\0\0\0\0" + "a".repeat(125)).repeat(25_000).getBytes(ISO_8859_1));
        socket.sendMessages(LIST_CALL);
        socket.readMessage();

        assertThat(System.nanoTime() - startNs)
                .as("the time for over 3 MB at 2 MB/s, less the burst")
                .isGreaterThan(TimeUnit.SECONDS.toNanos(1));
    }

    /** Returns an empty text if each of the {@link #EXCESS_COUNT} messages has its reply. */
    private static String readCloseReason(TestConnection socket) throws IOException {
        for (int count = 0; count < EXCESS_COUNT; count++) {
            JsonNode message = socket.readMessage();
            if (message.has("closeReason")) {
                return message.get("closeReason").asString();
            }
        }
        return "";
    }
}
