import com.lucerna.exchange.client.*;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.sbe.Side;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A user's program, which the tests compile against the SDK of each build. Until its standard input closes, one account
 * bids for two lots and another sells it one. It repeats no request, so a refusal ends it with an exception.
 *
 * <p>Arguments: ca.pem, the market id, the key id and secret of the buyer and of the seller, and the gateways' ports.
 */
final class ContinuousTrader {
    private static final long PRICE_TICKS = 10_000;

    private static long lastResultNs;
    private static long maxGapNs;

    public static void main(String[] arguments) throws Exception {
        int marketId = Integer.parseInt(arguments[1]);
        try (var buyer = connectClient(arguments, 2);
                var seller = connectClient(arguments, 4)) {
            var feedLots = new AtomicLong();
            buyer.watchBook(
                    marketId,
                    book -> feedLots.set(book.getDepth(1).bids().stream()
                            .mapToLong(level -> level.lots())
                            .sum()));
            var endOfInput = CompletableFuture.runAsync(IO::readln, task -> Thread.ofPlatform().daemon().start(task));
            long tradeCount = 0;
            while (!endOfInput.isDone()) {
                placeOrder(buyer, new OrderRequest().setLimit(marketId, Side.BUY, PRICE_TICKS, 2));
                placeOrder(seller, new OrderRequest().setLimit(marketId, Side.SELL, PRICE_TICKS, 1));
                if (++tradeCount == 1) {
                    IO.println("trading");
                }
                Thread.sleep(5);
            }
            long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
            while (feedLots.get() != tradeCount && System.nanoTime() < deadlineNs) {
                Thread.sleep(10);
            }
            checkEqual("feedLots", feedLots.get(), tradeCount);
            checkEqual("openBuyLots", buyer.getAccount().positions().getFirst().openBuyLots(), tradeCount);
            checkEqual("buyerLots", buyer.getAccount().positions().getFirst().lots(), tradeCount);
            checkEqual("sellerLots", seller.getAccount().positions().getFirst().lots(), -tradeCount);
            IO.println("tradeCount=" + tradeCount + " maxGapMs=" + TimeUnit.NANOSECONDS.toMillis(maxGapNs));
        }
    }

    private static ExchangeClient connectClient(String[] arguments, int keyIndex) {
        var gateways = Arrays.stream(arguments, 6, arguments.length)
                .map(port -> new InetSocketAddress("127.0.0.1", Integer.parseInt(port)))
                .toList();
        var key = new ApiKey(Integer.parseInt(arguments[keyIndex]), arguments[keyIndex + 1]);
        return ExchangeClient.connect(SessionOptions.createDefault(gateways, key), Path.of(arguments[0]));
    }

    private static void placeOrder(ExchangeClient client, OrderRequest order) {
        var result = client.placeOrder(order);
        if (!result.isOk()) {
            throw new AssertionError("result=" + result);
        }
        long nowNs = System.nanoTime();
        if (lastResultNs != 0 && nowNs - lastResultNs > maxGapNs) {
            maxGapNs = nowNs - lastResultNs;
            IO.println("time=" + java.time.Instant.now() + " gapMs=" + TimeUnit.NANOSECONDS.toMillis(maxGapNs));
        }
        lastResultNs = nowNs;
    }

    private static void checkEqual(String name, long actual, long expected) {
        if (actual != expected) {
            throw new AssertionError(name + "=" + actual + ", expected=" + expected);
        }
    }
}
