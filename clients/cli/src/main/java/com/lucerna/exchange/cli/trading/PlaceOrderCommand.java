package com.lucerna.exchange.cli.trading;

import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.MarketParameters;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.client.StopOptions;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import java.math.BigDecimal;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lucerna order place}. */
@Command(name = "place", description = "Place a limit order, or a market order if no price is given.")
final class PlaceOrderCommand extends TraderCommand {
    enum Direction {
        BUY,
        SELL
    }

    enum Validity {
        GTC,
        IOC,
        FOK
    }

    @Parameters(index = "0", paramLabel = "MARKET")
    private String symbol = "";

    @Parameters(index = "1", paramLabel = "buy|sell")
    private Direction direction = Direction.BUY;

    @Parameters(index = "2", paramLabel = "QUANTITY", description = "0 with --close-position.")
    private BigDecimal quantity = BigDecimal.ZERO;

    @Parameters(index = "3", paramLabel = "PRICE", arity = "0..1")
    private @Nullable BigDecimal price;

    @Option(names = "--time-in-force", paramLabel = "gtc|ioc|fok")
    private @Nullable Validity validity;

    @Option(names = "--expire-at", paramLabel = "TIME", description = "Good till this ISO 8601 instant.")
    private @Nullable Instant expireTime;

    @Option(names = "--trigger-above", paramLabel = "PRICE", description = "Wait until the mark is at or above this.")
    private @Nullable BigDecimal triggerAbove;

    @Option(names = "--trigger-below", paramLabel = "PRICE", description = "Wait until the mark is at or below this.")
    private @Nullable BigDecimal triggerBelow;

    @Option(names = "--last-price", description = "Let the trigger follow the last trade in place of the mark.")
    private boolean followsLastPrice;

    @Option(names = "--price-protect", description = "Wait while the last trade and the mark differ by over 5%%.")
    private boolean isPriceProtected;

    @Option(names = "--end-with-position", description = "Only reduce the position, and end when it closes or flips.")
    private boolean endsWithPosition;

    @Option(names = "--close-position", description = "As --end-with-position, and close all of it at the market.")
    private boolean closesPosition;

    @Option(
            names = "--trail",
            paramLabel = "PERCENT",
            description = "Fire once the price is this far back from its best.")
    private @Nullable BigDecimal callbackPercent;

    @Option(
            names = "--activate-at",
            converter = OrderCommand.PositiveDecimalConverter.class,
            paramLabel = "PRICE",
            description = "Start to trail here. Default: the present price.")
    private @Nullable BigDecimal activationPrice;

    @Option(names = "--post-only")
    private boolean isPostOnly;

    @Option(names = "--reduce-only")
    private boolean isReduceOnly;

    @Option(names = "--client-id", paramLabel = "TEXT")
    private String clientOrderId = "";

    @Override
    int runCommand(ExchangeClient client) {
        MarketParameters market = MarketDirectory.read(client).getMarket(symbol);
        CommandResult result = client.placeOrder(createOrder(market));
        return reportResult(result, OrderCommand.describeOrder(result, market));
    }

    private OrderRequest createOrder(MarketParameters market) {
        if ((triggerAbove != null && triggerBelow != null) || (validity != null && expireTime != null)) {
            throw new UserInputException(
                    "--trigger-above excludes --trigger-below, and --time-in-force excludes --expire-at");
        }
        Side side = direction == Direction.BUY ? Side.BUY : Side.SELL;
        OrderRequest order = price == null
                ? new OrderRequest().setMarket(market.marketId(), side, market.toLots(quantity))
                : new OrderRequest().setLimit(market.marketId(), side, market.toTicks(price), market.toLots(quantity));
        if (validity != null) {
            order.setTimeInForce(TimeInForce.valueOf(validity.name()));
        }
        if (expireTime != null) {
            order.setExpireTimeMs(expireTime.toEpochMilli());
        }
        if (triggerAbove != null) {
            order.setTrigger(TriggerKind.MARK_AT_OR_ABOVE, market.toTicks(triggerAbove));
        }
        if (triggerBelow != null) {
            order.setTrigger(TriggerKind.MARK_AT_OR_BELOW, market.toTicks(triggerBelow));
        }
        if (callbackPercent != null) {
            order.setTrigger(
                    side == Side.BUY ? TriggerKind.MARK_AT_OR_ABOVE : TriggerKind.MARK_AT_OR_BELOW,
                    activationPrice == null ? 0 : market.toTicks(activationPrice));
        }
        StopOptions options = createStopOptions();
        return order.setStopOptions(options)
                .setPostOnly(isPostOnly)
                .setReduceOnly(isReduceOnly || options.endsWithPosition())
                .setClientOrderId(clientOrderId);
    }

    private StopOptions createStopOptions() {
        var options = new StopOptions(
                followsLastPrice,
                isPriceProtected,
                endsWithPosition || closesPosition,
                closesPosition,
                callbackPercent == null ? 0 : StopOptions.toCallbackPpm("--trail", callbackPercent));
        boolean hasTriggerPrice = triggerAbove != null || triggerBelow != null;
        if (options.isTrailing() ? hasTriggerPrice : activationPrice != null) {
            throw new UserInputException(
                    "--trail excludes --trigger-above and --trigger-below, and --activate-at needs it");
        }
        if (!options.equals(StopOptions.NONE) && !options.isTrailing() && !hasTriggerPrice) {
            throw new UserInputException("the options of a stop need --trigger-above, --trigger-below or --trail");
        }
        if (((options.isTrailing() || closesPosition) && price != null) || (closesPosition && quantity.signum() != 0)) {
            throw new UserInputException("--trail and --close-position exclude PRICE, and the latter needs QUANTITY 0");
        }
        return options;
    }
}
