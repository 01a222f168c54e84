package com.lucerna.exchange.webapi.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.BalanceEventEncoder;
import com.lucerna.exchange.protocol.sbe.BalanceReason;
import com.lucerna.exchange.protocol.sbe.FillEventEncoder;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.MarginMode;
import com.lucerna.exchange.protocol.sbe.OrderEventEncoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** The {@code ORDER_TRADE_UPDATE} events of an order of 2 lots. CCXT attaches a trade only to an order that it knows. */
class OrderUpdateTest {
    @AutoClose
    private final WebFixture fixture = new WebFixture();

    private TestConnection socket;
    private int triggerPriceTicks;

    @BeforeEach
    void openUserStream() throws Exception {
        fixture.connectTrader();
        socket = fixture.connect().upgrade("/ws/" + WebFixture.KEY.computeListenKey(0));
    }

    @ParameterizedTest
    @CsvSource({
        "2, FILLED, TRADED, NEW NEW 0;TRADE FILLED 2",
        "1, OPEN, PLACED, NEW NEW 0;TRADE PARTIALLY_FILLED 1",
        "1, CANCELLED, UNFILLED_REMAINDER, NEW NEW 0;TRADE PARTIALLY_FILLED 1;EXPIRED EXPIRED 1"
    })
    void announcesAnOrderBeforeTheFillsOfItsEntry(long lots, OrderStatus status, OrderReason reason, String expected)
            throws IOException {
        publishFill(FillKind.TAKER, lots);
        publishOrder(status, reason, lots);

        assertThat(readUpdates()).containsExactly(expected.split(";", -1));
    }

    @Test
    void announcesAnOrderOnceIfAnAmendFillsIt() throws IOException {
        publishOrder(OrderStatus.OPEN, OrderReason.PLACED, 0);
        publishFill(FillKind.TAKER, 2);
        publishOrder(OrderStatus.FILLED, OrderReason.TRADED, 2);

        assertThat(readUpdates()).containsExactly("NEW NEW 0", "TRADE FILLED 2");
    }

    @Test
    void doesNotAnnounceAnOrderThatRestedBeforeTheStream() throws IOException {
        publishFill(FillKind.MAKER, 2);
        publishOrder(OrderStatus.FILLED, OrderReason.TRADED, 2);

        assertThat(readUpdates()).containsExactly("TRADE FILLED 2");
    }

    /** CCXT lists only executions of the type {@code TRADE} among an account's trades. */
    @ParameterizedTest
    @CsvSource({"LIQUIDATION", "DELEVERAGE"})
    void reportsAForcedFillAsATrade(FillKind kind) throws IOException {
        publishFill(0, kind, 2);

        assertThat(readUpdates()).containsExactly("TRADE FILLED 2");
    }

    /** CCXT's {@code watchMyLiquidations} takes only the order type {@code LIQUIDATION}. */
    @ParameterizedTest
    @CsvSource({"LIQUIDATION, LIQUIDATION, autoclose-0", "DELEVERAGE, MARKET, adl_autoclose"})
    void namesTheKindOfAForcedFill(FillKind kind, String type, String clientOrderId) throws IOException {
        publishFill(0, kind, 2);

        JsonNode order = socket.readMessage().get("o");
        assertThat(order.get("o").asString()).isEqualTo(type);
        assertThat(order.get("c").asString()).isEqualTo(clientOrderId);
    }

    /** CCXT stores both kinds of update under one id, and takes {@code TRIGGERED} and {@code FINISHED} for a complete fill. */
    @ParameterizedTest
    @CsvSource({
        "0, OPEN, TRIGGERED, NEW NEW 0;ALGO TRIGGERING 0",
        "0, CANCELLED, CANCEL_REQUESTED, CANCELED CANCELED 0;ALGO CANCELED 0",
        "0, CANCELLED, UNFILLED_REMAINDER, EXPIRED EXPIRED 0;ALGO EXPIRED 0",
        "1, CANCELLED, UNFILLED_REMAINDER, NEW NEW 0;TRADE PARTIALLY_FILLED 1;EXPIRED EXPIRED 1;ALGO EXPIRED 1",
        "2, FILLED, TRADED, NEW NEW 0;TRADE FILLED 2;ALGO FINISHED 2"
    })
    void algoUpdateOfAFiredStopAgreesWithItsOrder(long lots, OrderStatus status, OrderReason reason, String expected)
            throws IOException {
        triggerPriceTicks = 5;
        if (lots > 0) {
            publishFill(FillKind.TAKER, lots);
        }
        publishOrder(status, reason, lots);

        assertThat(readUpdates()).containsExactly(expected.split(";", -1));
    }

    @Test
    void namesTheReasonOfAnUnfilledOrder() throws IOException {
        triggerPriceTicks = 5;
        publishOrder(OrderStatus.CANCELLED, OrderReason.MARGIN, 0);

        for (String eventName : new String[] {"ORDER_TRADE_UPDATE", "ALGO_UPDATE"}) {
            assertThat(socket.readMessage().toString()).contains(eventName, "\"cancelReason\":\"MARGIN\"");
        }
    }

    /** Hummingbot's stream listener fails on a position without {@code up}. The mark is 7. */
    @Test
    void reportsTheUnrealizedProfitOfAPositionAtTheMark() throws IOException {
        publishFill(FillKind.TAKER, 2);

        assertThat(socket.readMessage().at("/a/P/0/up").asString("")).isEqualTo("4.000000");
    }

    /** CCXT's {@code watchOrders} merges the updates that have one order id. */
    @Test
    void givesEachLiquidationItsOwnOrderId() throws IOException {
        List<Long> orderIds = new ArrayList<>();
        for (int index = 0; index < 2; index++) {
            fixture.runOnShard(
                    () -> fixture.shard.publishAccountEvent((writer, sequence) -> writer.begin(new FillEventEncoder())
                            .sequence(sequence)
                            .tradeId(sequence)
                            .marketId(1)
                            .kind(FillKind.LIQUIDATION)
                            .priceTicks(5)
                            .lots(1)));
            orderIds.add(socket.readUntil(event -> event.has("o")).at("/o/i").asLong());
        }

        assertThat(orderIds).as("order ids of two liquidations").doesNotHaveDuplicates();
    }

    @Test
    void reportsAnIsolatedPositionThatPaysFunding() throws IOException {
        fixture.runOnShard(
                () -> fixture.shard.publishAccountEvent((writer, sequence) -> writer.begin(new FillEventEncoder())
                        .sequence(sequence)
                        .marketId(1)
                        .orderId(1)
                        .kind(FillKind.TAKER)
                        .priceTicks(5)
                        .lots(1)
                        .positionLots(1)
                        .positionCost(5_000_000)
                        .marginMode(MarginMode.ISOLATED)
                        .positionCash(3_000_000)
                        .isolatedCash(3_000_000)));
        assertThat(socket.readMessage().findValuesAsString("iw")).containsExactly("3.000000");

        fixture.runOnShard(
                () -> fixture.shard.publishAccountEvent((writer, sequence) -> writer.begin(new BalanceEventEncoder())
                        .sequence(sequence)
                        .marketId(1)
                        .reason(BalanceReason.FUNDING)
                        .amount(-1_000_000)
                        .isolatedCash(2_000_000)
                        .isolatedMarketId(1)
                        .positionLots(1)
                        .positionCost(5_000_000)
                        .positionCash(2_000_000)));

        assertThat(socket.readMessage().findValuesAsString("iw"))
                .as("isolated wallets after funding")
                .containsExactly("2.000000");
    }

    private void publishFill(FillKind kind, long lots) {
        publishFill(1, kind, lots);
    }

    private void publishFill(long orderId, FillKind kind, long lots) {
        fixture.runOnShard(
                () -> fixture.shard.publishAccountEvent((writer, sequence) -> writer.begin(new FillEventEncoder())
                        .sequence(sequence)
                        .marketId(1)
                        .orderId(orderId)
                        .kind(kind)
                        .priceTicks(5)
                        .positionLots(lots)
                        .positionCost(5_000_000 * lots)
                        .lots(lots)));
    }

    private void publishOrder(OrderStatus status, OrderReason reason, long filledLots) {
        fixture.runOnShard(
                () -> fixture.shard.publishAccountEvent((writer, sequence) -> writer.begin(new OrderEventEncoder())
                        .sequence(sequence)
                        .marketId(1)
                        .orderId(1)
                        .status(status)
                        .reason(reason)
                        .priceTicks(5)
                        .quantityLots(2)
                        .filledLots(filledLots)
                        .triggerPriceTicks(triggerPriceTicks)
                        .hasTriggered(triggerPriceTicks == 0 ? Flag.NO : Flag.YES)
                        .clientOrderId("a")));
    }

    /** Returns the execution type, status and filled quantity of each update up to a deposit, which this publishes. */
    private List<String> readUpdates() throws IOException {
        fixture.runOnShard(fixture.shard::publishEvents);
        List<String> updates = new ArrayList<>();
        for (JsonNode event = socket.readMessage();
                !event.at("/a/m").asString("").equals("DEPOSIT");
                event = socket.readMessage()) {
            JsonNode order = event.get("o");
            if (order != null) {
                updates.add(String.join(
                        " ",
                        order.path("x").asString("ALGO"),
                        order.get("X").asString(),
                        order.path("z").asString("")));
            }
        }
        return updates;
    }
}
