package com.lucerna.exchange.loadgen.calls;

import static com.lucerna.exchange.loadgen.calls.CallsExchange.MARKET_ID;
import static com.lucerna.exchange.loadgen.calls.CallsExchange.SYMBOL;
import static com.lucerna.exchange.loadgen.calls.CallsExchange.TRADER_ID;

import com.lucerna.exchange.checkpoint.WithdrawalProof;
import com.lucerna.exchange.client.DeploymentClients;
import com.lucerna.exchange.client.Depth;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.loadgen.result.Histograms;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.settlement.HttpRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Times each kind of call, one call at a time on an idle exchange, and prints a row for each. */
public final class CallTimer {
    static final String SYMBOL_PARAMETER = "symbol=" + SYMBOL;

    private static final int MAX_CALL_COUNT = 200;
    private static final int DEPTH_LEVEL_COUNT = 1_000;
    /** The timed orders are priced between the best bid and ask, so they leave the book unchanged. */
    private static final String REST_ORDER_PARAMETERS =
            "&side=BUY&type=LIMIT&timeInForce=IOC&quantity=0.001&price=10000&newClientOrderId=call-";

    private static final String ROW_FORMAT = "%-9s %-30s %6s %12s %12s";

    private final CallsExchange exchange;
    private final Deployment deployment;
    private final Duration duration;
    private final Consumer<String> printer;

    /** Each kind of call is repeated for {@code duration}, but at least once and at most 200 times. */
    public CallTimer(CallsExchange exchange, Duration duration, Consumer<String> printer) {
        this.exchange = exchange;
        this.deployment = exchange.deployment;
        this.duration = duration;
        this.printer = printer;
    }

    public void timeAllCalls() throws IOException {
        printer.accept(ROW_FORMAT.formatted("interface", "call", "count", "median_ms", "max_ms"));
        timeSessionCalls();
        try (var rest = new RestCaller(deployment)) {
            timeRestCalls(rest);
            timeRegistryCalls();
            timeCommands();
            new TraderCalls(exchange, this, rest).timeAllCalls();
        }
    }

    private void timeCommands() {
        String key = "--key=" + TRADER_ID;
        String account = "--account=" + exchange.getLastAccountId();
        timeCall(
                "CLI",
                "order",
                _ -> exchange.runCommand(
                        "order", "place", SYMBOL, "buy", "0.001", "10000", "--time-in-force=ioc", key));
        timeCall("CLI", "account", _ -> exchange.runCommand("account", key));
        timeCall("CLI", "open orders", _ -> exchange.runCommand("order", "list", key));
        timeCall("CLI", "depth", _ -> exchange.runCommand("book", SYMBOL, "--levels=" + DEPTH_LEVEL_COUNT, key));
        timeCall("CLI", "proof", _ -> exchange.runCommand("proof", account));
        timeCall("CLI", "claim", _ -> exchange.runCommand("claim", account));
    }

    private void timeSessionCalls() {
        timeCall(
                "SDK",
                "login",
                _ -> DeploymentClients.connectClient(deployment, TRADER_ID, 0).close());
        try (ExchangeClient client = DeploymentClients.connectClient(deployment, TRADER_ID, 0)) {
            OrderRequest order = new OrderRequest()
                    .setLimit(MARKET_ID, Side.BUY, CallsExchange.PRICE_TICKS, 1)
                    .setTimeInForce(TimeInForce.IOC);
            timeCall("SDK", "order", _ -> CallsExchange.checkResult(client.placeOrder(order)));
            timeCall("SDK", "account", _ -> client.getAccount());
            timeCall(
                    "SDK",
                    "open orders",
                    _ -> checkOrderCount(client.getOpenOrders(0).size()));
            timeCall("SDK", "depth", _ -> client.getDepth(MARKET_ID, DEPTH_LEVEL_COUNT));
            timeCall("SDK", "book snapshot", _ -> {
                var lotCount = new CompletableFuture<Long>();
                client.watchBook(MARKET_ID, book -> lotCount.complete(countLots(book.getDepth(Integer.MAX_VALUE))));
                checkOrderCount(lotCount.join());
            });
        }
    }

    private static long countLots(Depth depth) {
        return Stream.concat(depth.bids().stream(), depth.asks().stream())
                .mapToLong(Depth.Level::lots)
                .sum();
    }

    private void checkOrderCount(long orderCount) {
        if (orderCount != exchange.orderCount) {
            throw new UserInputException("a read has orderCount=" + orderCount + ", expected=" + exchange.orderCount);
        }
    }

    private void timeRestCalls(RestCaller rest) {
        timeCall(
                "REST",
                "order",
                index -> rest.sendRequest("POST /fapi/v1/order", SYMBOL_PARAMETER + REST_ORDER_PARAMETERS + index));
        timeRestCall(rest, "account", "GET /fapi/v3/account", _ -> "");
        timeRestCall(rest, "open orders", "GET /fapi/v1/openOrders", _ -> SYMBOL_PARAMETER);
        timeRestCall(rest, "depth", "GET /fapi/v1/depth", _ -> SYMBOL_PARAMETER);
    }

    /** A call that the exchange answers with an error, as past a limit, gets a row with that error. */
    void timeRestCall(RestCaller rest, String callName, String route, IntFunction<String> parameters) {
        try {
            timeCall("REST", callName, index -> rest.sendRequest(route, parameters.apply(index)));
        } catch (UserInputException exception) {
            printer.accept(ROW_FORMAT.formatted("REST", callName, 0, "", "") + exception.getMessage());
        }
    }

    /** Each claim is another account's while there are enough, so that it pays. */
    private void timeRegistryCalls() {
        try (HttpRegistry registry = HttpRegistry.createClient(deployment)) {
            timeCall("SDK", "proof", index -> readProof(registry, index));
            timeCall("SDK", "proof + claim", index -> registry.claimWithdrawal(readProof(registry, index)));
        }
    }

    private WithdrawalProof readProof(HttpRegistry registry, int index) {
        return registry.findWithdrawalProof(TRADER_ID + 1 + index % exchange.accountCount)
                .orElseThrow();
    }

    void timeCall(String interfaceName, String callName, IntConsumer call) {
        Histogram latency = Histograms.createHistogram();
        long deadlineNs = System.nanoTime() + duration.toNanos();
        int callCount = 0;
        do {
            long startNs = System.nanoTime();
            call.accept(callCount++);
            latency.recordValue(TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNs));
        } while (callCount < MAX_CALL_COUNT && System.nanoTime() - deadlineNs < 0);
        printer.accept(ROW_FORMAT.formatted(
                interfaceName, callName, callCount, formatPercentile(latency, 50), formatPercentile(latency, 100)));
    }

    private static String formatPercentile(Histogram latency, double percentile) {
        return String.format(Locale.ROOT, "%.2f", Histograms.getPercentileMs(latency, percentile));
    }
}
