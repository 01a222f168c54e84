package com.lucerna.exchange.engine.factory;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.FrozenState;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.engine.memory.HashIndex;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.AccountQueryEncoder;
import com.lucerna.exchange.protocol.sbe.AdministerEncoder;
import com.lucerna.exchange.protocol.sbe.AmendOrderEncoder;
import com.lucerna.exchange.protocol.sbe.BookQueryEncoder;
import com.lucerna.exchange.protocol.sbe.CancelOrderEncoder;
import com.lucerna.exchange.protocol.sbe.DepositInputEncoder;
import com.lucerna.exchange.protocol.sbe.DepthQueryEncoder;
import com.lucerna.exchange.protocol.sbe.ExchangeQueryEncoder;
import com.lucerna.exchange.protocol.sbe.IssueKeyEncoder;
import com.lucerna.exchange.protocol.sbe.LoginInputEncoder;
import com.lucerna.exchange.protocol.sbe.MassCancelEncoder;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.OrdersQueryEncoder;
import com.lucerna.exchange.protocol.sbe.PlaceConditionalOrderEncoder;
import com.lucerna.exchange.protocol.sbe.PlaceOrderEncoder;
import com.lucerna.exchange.protocol.sbe.ReportPricesEncoder;
import com.lucerna.exchange.protocol.sbe.RequestsInputEncoder;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.SetAccountEncoder;
import com.lucerna.exchange.protocol.sbe.SetDeadManSwitchEncoder;
import com.lucerna.exchange.protocol.sbe.SetMarketEncoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SourceInputEncoder;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.protocol.sbe.WithdrawEncoder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * A synthetic history for a scratch engine. The JIT compiler leaves out branches that it has never seen taken, and the
 * first use of one sends the order path back to the interpreter. This history has a typical mix of orders, and also takes
 * the rare branches: copy-on-write, funding, triggers, expiries, mass cancels, liquidations and queries.
 */
final class WarmUpHistory {
    private static final int MARKET_COUNT = 4;
    private static final int FIRST_ACCOUNT_ID = 2;
    private static final int ACCOUNT_LIMIT = 66;
    private static final int RECENT_ORDER_COUNT = 16;
    private static final int FREEZE_COUNT = 20_000;
    private static final long CASH_UNIT = 1_000_000;

    private final Engine engine;

    private final MessageListWriter inputs = new MessageListWriter();
    private final MessageListWriter commands = new MessageListWriter();
    private final OutputBuffer output = new OutputBuffer(0);
    private final MutableDirectBuffer scratch = new UnsafeBuffer(new byte[FrozenState.MAX_CHUNK_LENGTH]);
    private final ResultDecoder result = new ResultDecoder();
    // A key, its session and its account have the same id.
    private final long[] lastSequences = new long[ACCOUNT_LIMIT];
    private final long[] recentOrderIds = new long[ACCOUNT_LIMIT * RECENT_ORDER_COUNT];
    private long drawCount;
    private long position;
    private long timeMs = 1_700_000_000_000L;
    private long indexTicks = 10_000;

    /** Takes an engine in the genesis state whose verifier accepts every signature. */
    WarmUpHistory(Engine engine) {
        this.engine = engine;
    }

    void executeBatches(int batchCount) {
        setUpExchange();
        FrozenState view = engine.freeze();
        for (int i = 0; i < batchCount; i++) {
            if (i % 500 == 200) {
                emptyBooksAndGap();
            }
            if (i % 40 == 0) {
                indexTicks =
                        Math.clamp(indexTicks + (drawBelow(8) == 0 ? 100L : 1L) * (drawBelow(9) - 4), 5_000, 20_000);
                reportPrices();
                addDeposit(16 * drawBelow(5), 50 * CASH_UNIT);
            }
            for (int frameCount = drawBelow(9); frameCount > 0; frameCount--) {
                int accountId = FIRST_ACCOUNT_ID + drawBelow(ACCOUNT_LIMIT - FIRST_ACCOUNT_ID);
                for (int commandCount = drawBelow(4) == 0 ? 16 : 1; commandCount > 0; commandCount--) {
                    addCommand(accountId);
                }
                sendCommands(accountId);
            }
            executeBatch();
            executeQuery();
            if (i % 100 == 0) {
                view.close();
                view = engine.freeze();
            } else if (i % 100 > 20
                    && engine.isFrozen()
                    && (i % 1_000 > 100 || view.encodeNextChunk(scratch, 0) == 0)) {
                view.close();
            }
        }
        view.close();
        // A freeze is too rare ever to be compiled otherwise.
        for (int i = 0; i < FREEZE_COUNT; i++) {
            engine.freeze().close();
        }
    }

    private void setUpExchange() {
        addLogin(Limits.ADMIN_KEY_ID);
        MessageListWriter list = new MessageListWriter();
        for (int marketId = 1; marketId <= MARKET_COUNT; marketId++) {
            SetMarketEncoder market =
                    list.begin(new SetMarketEncoder()).marketId(marketId).symbol("M" + marketId);
            market.tickSizeNanos(1_000_000_000)
                    .lotSizeNanos(1_000_000)
                    .makerFeePpm(100 * marketId - 200)
                    .takerFeePpm(450);
            market.priceBandPpm(50_000)
                    .liquidationSlippagePpm(10_000)
                    .liquidationPenaltyPpm(5_000)
                    .maxBasisPpm(500);
            market.maxFundingRatePpm(5_000)
                    .fundingIntervalMs(20_000)
                    .indexTimeoutMs(10_000)
                    .impactNotional(1_000 * CASH_UNIT);
            market.maxOrderLots(10_000).maxPositionLots(1_000_000).maxOpenInterestLots(marketId == 1 ? 1_000_000 : 0);
            market.tiersCount(2)
                    .next()
                    .minNotional(0)
                    .initialMarginPpm(40_000)
                    .next()
                    .minNotional(50_000 * CASH_UNIT)
                    .initialMarginPpm(80_000);
            list.end(market);
        }
        for (int accountId = FIRST_ACCOUNT_ID; accountId < ACCOUNT_LIMIT; accountId++) {
            list.end(list.begin(new SetAccountEncoder()).accountId(accountId).maxOpenOrders(accountId % 2 * 50_000));
            IssueKeyEncoder key =
                    list.begin(new IssueKeyEncoder()).keyId(accountId).accountId(accountId);
            key.scopes().trade(true).withdraw(true).oracle(true);
            list.end(key);
        }
        commands.end(commands.begin(new AdministerEncoder())
                .adminSequence(1)
                .putCommands(list.getBuffer(), 0, list.getLength()));
        sendCommands(Limits.ADMIN_KEY_ID);
        for (int accountId = FIRST_ACCOUNT_ID; accountId < ACCOUNT_LIMIT; accountId++) {
            addLogin(accountId);
            addDeposit(accountId, (isLeveraged(accountId) ? 300 : 10_000_000) * CASH_UNIT);
            executeBatch();
        }
    }

    /** Causes bankruptcies with no book to trade in, and so deleveraging. */
    private void emptyBooksAndGap() {
        for (int accountId = FIRST_ACCOUNT_ID; accountId < ACCOUNT_LIMIT; accountId++) {
            commands.end(commands.begin(new MassCancelEncoder()));
            sendCommands(accountId);
        }
        do {
            executeBatch();
        } while (engine.hasPendingWork());
        indexTicks += indexTicks > 10_000 ? -2_000 : 2_000;
        reportPrices();
        executeBatch();
    }

    private void addCommand(int accountId) {
        int kind = drawBelow(1_000);
        int ownerId = drawBelow(100) == 0 ? FIRST_ACCOUNT_ID : accountId;
        long orderId = recentOrderIds[ownerId * RECENT_ORDER_COUNT + drawBelow(RECENT_ORDER_COUNT)];
        String clientOrderId = accountId % 4 == 1 ? "warm-up-" + drawBelow(200) : "";
        boolean isById = clientOrderId.isEmpty() || drawBelow(2) == 0;
        if (kind < 450) {
            addOrder(accountId, clientOrderId);
        } else if (kind < 790) {
            commands.end(commands.begin(new CancelOrderEncoder())
                    .orderId(isById ? orderId : 0)
                    .clientOrderId(clientOrderId));
        } else if (kind < 995) {
            AmendOrderEncoder amend = commands.begin(new AmendOrderEncoder()).orderId(isById ? orderId : 0);
            amend.priceTicks(kind < 930 ? indexTicks + drawBelow(61) - 30 : 0)
                    .quantityLots(kind < 900 ? 0 : drawBelow(100));
            commands.end(amend.clientOrderId(clientOrderId));
        } else if (kind < 998) {
            commands.end(commands.begin(new MassCancelEncoder()).marketId(drawBelow(MARKET_COUNT + 1)));
        } else if (kind < 999) {
            commands.end(commands.begin(new SetDeadManSwitchEncoder()).timeoutMs(drawBelow(2_000)));
        } else {
            commands.end(commands.begin(new WithdrawEncoder()).amount(CASH_UNIT));
        }
    }

    private void addOrder(int accountId, String clientOrderId) {
        int kind = drawBelow(isLeveraged(accountId) ? 7 : 100);
        int marketId = 1 + drawBelow(MARKET_COUNT);
        Side side = (isLeveraged(accountId) ? accountId / 16 % 2 : drawBelow(2)) == 0 ? Side.BUY : Side.SELL;
        long distanceTicks = kind < 16 ? -drawBelow(30) : drawBelow(kind < 80 ? 30 : 1_000);
        long priceTicks = indexTicks + (side == Side.BUY ? -distanceTicks : distanceTicks);
        if (kind >= 98) {
            PlaceConditionalOrderEncoder order = commands.begin(new PlaceConditionalOrderEncoder())
                    .marketId(marketId)
                    .side(side);
            order.priceTicks(priceTicks)
                    .quantityLots(10)
                    .timeInForce(TimeInForce.GTD)
                    .expireTimeMs(timeMs + 2_000);
            if (kind == 99) {
                order.triggerKind(side == Side.BUY ? TriggerKind.MARK_AT_OR_BELOW : TriggerKind.MARK_AT_OR_ABOVE)
                        .triggerPriceTicks(priceTicks);
            }
            commands.end(order.clientOrderId(clientOrderId));
            return;
        }
        PlaceOrderEncoder order =
                commands.begin(new PlaceOrderEncoder()).marketId(marketId).side(side);
        order.timeInForce(kind == 0 ? TimeInForce.FOK : kind < 7 ? TimeInForce.IOC : TimeInForce.GTC);
        order.priceTicks(priceTicks).quantityLots(1L + drawBelow(drawBelow(10) == 0 ? 1_000 : 100));
        order.flags()
                .postOnly(kind >= 10 && kind < 90)
                .reduceOnly(kind == 1 || kind == 97)
                .market(kind == 2);
        commands.end(order.clientOrderId(clientOrderId));
    }

    /** The second key confirms a large move. */
    private void reportPrices() {
        for (int keyId = FIRST_ACCOUNT_ID; keyId < FIRST_ACCOUNT_ID + 2; keyId++) {
            ReportPricesEncoder report = commands.begin(new ReportPricesEncoder());
            ReportPricesEncoder.PricesEncoder prices = report.pricesCount(MARKET_COUNT);
            for (int marketId = 1; marketId <= MARKET_COUNT; marketId++) {
                prices.next().marketId(marketId).priceTicks(indexTicks);
            }
            commands.end(report);
            sendCommands(keyId);
        }
    }

    private void addLogin(int keyId) {
        inputs.end(inputs.begin(new LoginInputEncoder())
                .keyId(keyId)
                .slot(keyId % 4 == 0 ? Limits.FIRST_WEB_SLOT : 0)
                .connectionNumber(1));
    }

    private void addDeposit(int accountId, long amount) {
        inputs.end(inputs.begin(new DepositInputEncoder())
                .depositNumber(engine.getDepositCursor() + 1)
                .accountId(accountId)
                .amount(amount));
    }

    /** Adds the commands as one frame, which is sometimes resent, expired or from a stale connection. */
    private void sendCommands(int sessionId) {
        int kind = position == 0 ? 3 : drawBelow(300);
        for (int i = 0; i < (kind < 2 ? 2 : 1); i++) {
            RequestsInputEncoder frame = inputs.begin(new RequestsInputEncoder())
                    .sessionId(sessionId)
                    .connectionId(kind == 0 ? 1 + i : 1);
            frame.firstSequence(lastSequences[sessionId] + 1).unconfirmedCount(drawBelow(2) * drawBelow(20));
            inputs.end(frame.expiresAtMs(kind == 2 ? 1 : timeMs + 5_000)
                    .putCommands(commands.getBuffer(), 0, commands.getLength()));
        }
        lastSequences[sessionId] += commands.getMessageCount();
        commands.clear();
    }

    private void executeBatch() {
        output.clear();
        timeMs += drawBelow(30);
        if (position % 4 == 0) {
            engine.prefetchBatches(inputs.getBuffer(), 0, inputs.getLength());
        }
        engine.execute(++position, timeMs, inputs.getBuffer(), 0, inputs.getLength(), output);
        inputs.clear();
        inputs.end(inputs.begin(new SourceInputEncoder()));
        DirectBuffer records = output.getBuffer();
        for (int offset = 0; offset < output.getLength(); offset += OutputRecord.getRecordLength(records, offset)) {
            if (OutputRecord.getTemplateId(records, offset) == ResultDecoder.TEMPLATE_ID
                    && Messages.wrapDecoder(result, records, offset + OutputRecord.HEADER_BYTES)
                                    .status()
                            == OrderStatus.OPEN) {
                recentOrderIds[result.sessionId() * RECENT_ORDER_COUNT + drawBelow(RECENT_ORDER_COUNT)] =
                        result.orderId();
            }
        }
    }

    private void executeQuery() {
        MessageWriter writer = new MessageWriter();
        int marketId = 1 + drawBelow(MARKET_COUNT);
        MessageEncoderFlyweight query = switch (drawBelow(8)) {
            case 0, 1 -> writer.begin(new AccountQueryEncoder());
            case 2 -> writer.begin(new OrdersQueryEncoder()).maxCount(20).putCursor(scratch, 0, 0);
            case 3 ->
                writer.begin(new BookQueryEncoder())
                        .marketId(marketId)
                        .maxCount(20)
                        .putCursor(scratch, 0, 0);
            case 4 -> writer.begin(new ExchangeQueryEncoder());
            default -> writer.begin(new DepthQueryEncoder()).marketId(marketId).levelCount(20);
        };
        engine.query(
                drawBelow(ACCOUNT_LIMIT), writer.getBuffer(), 0, MessageWriter.getMessageLength(query), scratch, 0);
    }

    /** Such an account has little cash, and only takes liquidity on one side. */
    private static boolean isLeveraged(int accountId) {
        return accountId % 16 == 0;
    }

    private int drawBelow(int bound) {
        return Math.floorMod(HashIndex.mixKey(0, ++drawCount), bound);
    }
}
