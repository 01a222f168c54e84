package com.lucerna.exchange.benchmarks.engine;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.Genesis;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.SignatureVerifier;
import com.lucerna.exchange.engine.factory.Engines;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.AdministerEncoder;
import com.lucerna.exchange.protocol.sbe.AmendOrderEncoder;
import com.lucerna.exchange.protocol.sbe.CancelOrderEncoder;
import com.lucerna.exchange.protocol.sbe.DepositInputEncoder;
import com.lucerna.exchange.protocol.sbe.DisconnectInputEncoder;
import com.lucerna.exchange.protocol.sbe.ExchangeQueryEncoder;
import com.lucerna.exchange.protocol.sbe.ExchangeReplyDecoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.IssueKeyEncoder;
import com.lucerna.exchange.protocol.sbe.LoginInputEncoder;
import com.lucerna.exchange.protocol.sbe.LoginOutputDecoder;
import com.lucerna.exchange.protocol.sbe.LoginStatus;
import com.lucerna.exchange.protocol.sbe.MassCancelEncoder;
import com.lucerna.exchange.protocol.sbe.MassQuoteEncoder;
import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceConditionalOrderEncoder;
import com.lucerna.exchange.protocol.sbe.PlaceOrderEncoder;
import com.lucerna.exchange.protocol.sbe.ReportPricesEncoder;
import com.lucerna.exchange.protocol.sbe.RequestsIgnoredOutputDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsInputEncoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.SetAccountEncoder;
import com.lucerna.exchange.protocol.sbe.SetDeadManSwitchEncoder;
import com.lucerna.exchange.protocol.sbe.SetMarketEncoder;
import com.lucerna.exchange.protocol.sbe.SetMaxIndexMoveEncoder;
import com.lucerna.exchange.protocol.sbe.SetQuoteProtectionEncoder;
import com.lucerna.exchange.protocol.sbe.SettleFundingEncoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SourceInputEncoder;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.MutableLong;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.jspecify.annotations.Nullable;

/**
 * Plays the administrator, the oracle and a gateway with one session for each account: it builds batches and executes
 * them. An account's key id equals its account id. Log time advances as at 200,000 commands a second.
 */
final class ExchangeDriver implements AutoCloseable {
    static final int FIRST_ACCOUNT_ID = 3;
    static final long CASH_UNIT = 1_000_000;
    static final Genesis GENESIS = new Genesis("benchmark", new byte[Genesis.PUBLIC_KEY_LENGTH], 600_000);
    /** Administration is set-up and is never timed, so its signatures are not checked. */
    static final SignatureVerifier VERIFIER = (_, _, _) -> true;

    private static final int ORACLE_ID = 2;
    private static final long START_TIME_MS = 1_800_000_000_000L;
    private static final int COMMANDS_PER_MS = 200;
    private static final int MAX_SETUP_BATCH_BYTES = 30_000;

    /** Receives the private order events. */
    @FunctionalInterface
    interface OrderListener {
        void onOrderEvent(int accountId, OrderEventDecoder event);
    }

    private static final class Session {
        int sessionId;
        int connectionId;
        int slot;
        long connectionNumber;
        long nextSequence = 1;
        long lastPosition;
        int unconfirmedCount;
    }

    private final MessageListWriter inputs = new MessageListWriter();
    private final MessageListWriter commands = new MessageListWriter();
    private final MessageListWriter adminCommands = new MessageListWriter();
    private final OutputBuffer output = new OutputBuffer(1 << 20);
    private final Int2ObjectHashMap<Session> sessionByKeyId = new Int2ObjectHashMap<>();
    private final Map<ResultCode, MutableLong> countByResultCode = new EnumMap<>(ResultCode.class);
    private final RequestsInputEncoder requests = new RequestsInputEncoder();
    private final PlaceOrderEncoder placeOrder = new PlaceOrderEncoder();
    private final CancelOrderEncoder cancelOrder = new CancelOrderEncoder();
    private final AmendOrderEncoder amendOrder = new AmendOrderEncoder();
    private final ResultDecoder result = new ResultDecoder();
    private final OrderEventDecoder orderEvent = new OrderEventDecoder();

    private Engine engine;
    private final @Nullable BatchLog log;
    private OrderListener orderListener = (_, _) -> {};
    private int senderKeyId;
    private long position = 1;
    private long commandCount;
    private int batchCommandCount;
    private long adminSequence;
    private long depositNumber;
    private long lastBatchNs;

    /** Creates a driver that records every batch in {@code log}, unless it is null. */
    ExchangeDriver(@Nullable BatchLog log) {
        this(log, RulesVersion.CURRENT);
    }

    ExchangeDriver(@Nullable BatchLog log, int rulesVersion) {
        engine = Engines.createEngine(GENESIS, VERIFIER, rulesVersion);
        this.log = log;
        logIn(Limits.ADMIN_KEY_ID, /* slot= */ 0);
        executeBatch();
        createAccount(ORACLE_ID, 0);
        IssueKeyEncoder key = adminCommands.begin(new IssueKeyEncoder());
        key.keyId(ORACLE_ID).accountId(ORACLE_ID).scopes().oracle(true);
        adminCommands.end(key);
        logIn(ORACLE_ID, /* slot= */ 0);
        executeBatch();
    }

    static Engine createEngine() {
        return Engines.createEngine(GENESIS, VERIFIER, RulesVersion.CURRENT);
    }

    Engine getEngine() {
        return engine;
    }

    /** Closes the present engine and continues on {@code replacement}. */
    void replaceEngine(Engine replacement) {
        engine.close();
        engine = replacement;
    }

    void setOrderListener(OrderListener listener) {
        orderListener = listener;
    }

    long getTimeMs() {
        return START_TIME_MS + commandCount / COMMANDS_PER_MS;
    }

    int getBatchCommandCount() {
        return batchCommandCount;
    }

    long getLastBatchNs() {
        return lastBatchNs;
    }

    OutputBuffer getOutput() {
        return output;
    }

    /** Returns the live counts of results, which the caller may clear. */
    Map<ResultCode, MutableLong> getCountByResultCode() {
        return countByResultCode;
    }

    /** Lists a market in which one lot at {@code priceTicks} is worth about 10 units of the quote currency. */
    void listMarket(int marketId, long priceTicks, int maxLeverage) {
        listMarket(marketId, priceTicks, maxLeverage, /* tierCount= */ 1);
    }

    /** Each further tier starts at ten times the notional of the previous one, and adds a tenth of the first margin rate. */
    void listMarket(int marketId, long priceTicks, int maxLeverage, int tierCount) {
        SetMarketEncoder market = adminCommands.begin(new SetMarketEncoder());
        market.marketId(marketId)
                .symbol("M" + marketId)
                .tickSizeNanos(10 * CASH_UNIT / priceTicks * 1_000_000)
                .lotSizeNanos(1_000_000)
                .makerFeePpm(100)
                .takerFeePpm(450)
                .priceBandPpm(100_000)
                .liquidationSlippagePpm(10_000)
                .liquidationPenaltyPpm(5_000)
                .maxFundingRatePpm(7_500)
                .fundingIntervalMs(3_600_000)
                .indexTimeoutMs(60_000)
                .impactNotional(10_000 * CASH_UNIT)
                .maxOrderLots(1_000_000)
                .maxPositionLots(100_000_000);
        SetMarketEncoder.TiersEncoder tiers = market.tiersCount(tierCount);
        for (int tier = 0; tier < tierCount; tier++) {
            tiers.next()
                    .minNotional(tier == 0 ? 0 : 1_000 * CASH_UNIT * Math.powExact(10L, tier))
                    .initialMarginPpm(1_000_000 / maxLeverage * (10 + tier) / 10);
        }
        adminCommands.end(market);
        if (engine.getRulesVersion() >= RulesVersion.V7) {
            // The only source applies a price gap in one report.
            adminCommands.end(adminCommands
                    .begin(new SetMaxIndexMoveEncoder())
                    .marketId(marketId)
                    .maxIndexMovePpm(1_000_000));
        }
    }

    /** Creates an account with a logged-in session and {@code cash}. It is usable after the next batch. */
    void createTrader(int accountId, long cash) {
        createAccount(accountId, cash);
        createSession(accountId, accountId, /* slot= */ 0);
    }

    /** Issues a key, and logs in with it. */
    void createSession(int keyId, int accountId, int slot) {
        IssueKeyEncoder key = adminCommands.begin(new IssueKeyEncoder());
        key.keyId(keyId)
                .accountId(accountId)
                .scopes()
                .read(true)
                .trade(true)
                .withdraw(true)
                .risk(true)
                .manage(true);
        adminCommands.end(key);
        logIn(keyId, slot);
        if (inputs.getLength() > MAX_SETUP_BATCH_BYTES) {
            executeBatch();
        }
    }

    void createAccount(int accountId, long cash) {
        adminCommands.end(adminCommands
                .begin(new SetAccountEncoder())
                .accountId(accountId)
                .maxOpenOrders(2_000_000));
        if (cash > 0) {
            depositCash(accountId, cash);
        }
    }

    void depositCash(int accountId, long amount) {
        inputs.end(inputs.begin(new DepositInputEncoder())
                .depositNumber(++depositNumber)
                .accountId(accountId)
                .amount(amount));
    }

    private void logIn(int keyId, int slot) {
        flushAdminCommands();
        flushCommands();
        Session session = sessionByKeyId.computeIfAbsent(keyId, (int _) -> new Session());
        session.slot = slot;
        inputs.end(inputs.begin(new LoginInputEncoder())
                .keyId(keyId)
                .slot(slot)
                .connectionNumber(++session.connectionNumber)
                .loginId(keyId));
    }

    /** Ends the key's connection, and logs in again. The key stays usable in this batch. */
    void reconnectSession(int keyId) {
        flushCommands();
        Session session = Objects.requireNonNull(sessionByKeyId.get(keyId));
        inputs.end(inputs.begin(new DisconnectInputEncoder())
                .sessionId(session.sessionId)
                .connectionId(session.connectionId++)
                .isCleanLogout(Flag.YES));
        logIn(keyId, session.slot);
    }

    /** Adds a command of the set-up. If the key's login is pending, it first ends the batch. */
    <T extends MessageEncoderFlyweight> void sendCommand(int keyId, T encoder, Consumer<T> fieldWriter) {
        if (Objects.requireNonNull(sessionByKeyId.get(keyId)).sessionId == 0
                || inputs.getLength() > MAX_SETUP_BATCH_BYTES) {
            executeBatch();
        }
        fieldWriter.accept(beginCommand(keyId, encoder));
        commands.end(encoder);
    }

    <T extends MessageEncoderFlyweight> void administer(T encoder, Consumer<T> fieldWriter) {
        fieldWriter.accept(adminCommands.begin(encoder));
        adminCommands.end(encoder);
        flushAdminCommands();
    }

    /** Reports the index prices of the markets from {@code firstMarketId} to {@code lastMarketId}. */
    void reportPrices(int firstMarketId, int lastMarketId, IntToLongFunction priceByMarketId) {
        flushAdminCommands();
        ReportPricesEncoder report = beginCommand(ORACLE_ID, new ReportPricesEncoder());
        ReportPricesEncoder.PricesEncoder prices = report.pricesCount(lastMarketId - firstMarketId + 1);
        for (int marketId = firstMarketId; marketId <= lastMarketId; marketId++) {
            prices.next().marketId(marketId).priceTicks(priceByMarketId.applyAsLong(marketId));
        }
        commands.end(report);
    }

    void placeOrder(int accountId, OrderTicket order) {
        beginCommand(accountId, placeOrder)
                .marketId(order.marketId)
                .side(order.isBuy ? Side.BUY : Side.SELL)
                .timeInForce(order.timeInForce)
                .priceTicks(order.priceTicks)
                .quantityLots(order.lots)
                .flags()
                .postOnly(order.isPostOnly)
                .reduceOnly(order.isReduceOnly);
        commands.end(placeOrder.clientOrderId(order.clientOrderId));
    }

    /** Places a resting order that expires after a day. */
    void placeExpiringOrder(int accountId, OrderTicket order) {
        PlaceConditionalOrderEncoder command = beginCommand(accountId, new PlaceConditionalOrderEncoder())
                .marketId(order.marketId)
                .side(order.isBuy ? Side.BUY : Side.SELL)
                .timeInForce(TimeInForce.GTD)
                .priceTicks(order.priceTicks)
                .quantityLots(order.lots)
                .expireTimeMs(getTimeMs() + TimeUnit.DAYS.toMillis(1));
        command.flags().postOnly(order.isPostOnly);
        commands.end(command.clientOrderId(order.clientOrderId));
    }

    /** Places an order that waits until the mark has moved against it, as far as its price. */
    void placeStopOrder(int accountId, OrderTicket order) {
        commands.end(beginCommand(accountId, new PlaceConditionalOrderEncoder())
                .marketId(order.marketId)
                .side(order.isBuy ? Side.BUY : Side.SELL)
                .timeInForce(order.timeInForce)
                .priceTicks(order.priceTicks)
                .quantityLots(order.lots)
                .triggerKind(order.isBuy ? TriggerKind.MARK_AT_OR_ABOVE : TriggerKind.MARK_AT_OR_BELOW)
                .triggerPriceTicks(order.priceTicks)
                .clientOrderId(""));
    }

    void setDeadManSwitch(int accountId, int timeoutMs) {
        commands.end(beginCommand(accountId, new SetDeadManSwitchEncoder()).timeoutMs(timeoutMs));
    }

    /** Quotes {@code levelCount} adjacent prices on each side, from {@code distanceTicks} off the center, in group 0. */
    void replaceQuotes(int accountId, int marketId, int centerTicks, int distanceTicks, int levelCount, int lots) {
        MassQuoteEncoder command =
                beginCommand(accountId, new MassQuoteEncoder()).marketId(marketId);
        MassQuoteEncoder.BidsEncoder bids = command.bidsCount(levelCount);
        for (int level = 0; level < levelCount; level++) {
            bids.next().priceTicks(centerTicks - distanceTicks - level).lots(lots);
        }
        MassQuoteEncoder.AsksEncoder asks = command.asksCount(levelCount);
        for (int level = 0; level < levelCount; level++) {
            asks.next().priceTicks(centerTicks + distanceTicks + level).lots(lots);
        }
        commands.end(command);
    }

    void setQuoteProtection(int accountId, long windowMs, long maxNotional) {
        commands.end(beginCommand(accountId, new SetQuoteProtectionEncoder())
                .windowMs(windowMs)
                .freezeMs(windowMs)
                .maxNotional(maxNotional));
    }

    /** Applies a funding rate in all markets. */
    void settleFunding(int ratePpb) {
        adminCommands.end(adminCommands.begin(new SettleFundingEncoder()).ratePpb(ratePpb));
        flushAdminCommands();
    }

    void cancelOrder(int accountId, long orderId) {
        cancelOrder(accountId, orderId, "");
    }

    /** With an {@code orderId} of 0, {@code clientOrderId} selects the order. */
    void cancelOrder(int accountId, long orderId, String clientOrderId) {
        commands.end(beginCommand(accountId, cancelOrder).orderId(orderId).clientOrderId(clientOrderId));
    }

    /** Amends an order; a {@code priceTicks} or {@code lots} of 0 keeps the present value. */
    void amendOrder(int accountId, long orderId, long priceTicks, long lots) {
        amendOrder(accountId, orderId, "", priceTicks, lots);
    }

    void amendOrder(int accountId, long orderId, String clientOrderId, long priceTicks, long lots) {
        beginCommand(accountId, amendOrder).orderId(orderId).priceTicks(priceTicks);
        commands.end(amendOrder.quantityLots(lots).clientOrderId(clientOrderId));
    }

    void cancelAllOrders(int accountId) {
        commands.end(beginCommand(accountId, new MassCancelEncoder()));
    }

    private <T extends MessageEncoderFlyweight> T beginCommand(int keyId, T encoder) {
        if (keyId != senderKeyId || commands.getMessageCount() == Limits.MAX_COMMANDS_PER_FRAME) {
            flushCommands();
        }
        senderKeyId = keyId;
        commandCount++;
        batchCommandCount++;
        return commands.begin(encoder);
    }

    private void flushAdminCommands() {
        if (adminCommands.getLength() > 0) {
            AdministerEncoder administer = beginCommand(Limits.ADMIN_KEY_ID, new AdministerEncoder());
            administer.adminSequence(++adminSequence);
            commands.end(administer.putCommands(adminCommands.getBuffer(), 0, adminCommands.getLength()));
            adminCommands.clear();
        }
    }

    private void flushCommands() {
        Session session = sessionByKeyId.get(senderKeyId);
        if (commands.getLength() == 0 || session == null) {
            return;
        }
        if (session.lastPosition != position) {
            session.lastPosition = position;
            session.unconfirmedCount = 0;
        }
        inputs.end(inputs.begin(requests)
                .sessionId(session.sessionId)
                .connectionId(session.connectionId)
                .firstSequence(session.nextSequence)
                .unconfirmedCount(session.unconfirmedCount)
                .expiresAtMs(getTimeMs() + 5_000)
                .putCommands(commands.getBuffer(), 0, commands.getLength()));
        session.nextSequence += commands.getMessageCount();
        session.unconfirmedCount += commands.getMessageCount();
        commands.clear();
    }

    /** Executes what was added since the last batch, which may be nothing. */
    void executeBatch() {
        flushAdminCommands();
        flushCommands();
        output.clear();
        long startNs = System.nanoTime();
        engine.execute(position, getTimeMs(), inputs.getBuffer(), 0, inputs.getLength(), output);
        lastBatchNs = System.nanoTime() - startNs;
        if (log != null) {
            log.appendBatch(position, getTimeMs(), batchCommandCount, inputs.getBuffer(), inputs.getLength());
        }
        position++;
        batchCommandCount = 0;
        inputs.clear();
        inputs.end(inputs.begin(new SourceInputEncoder()));
        DirectBuffer records = output.getBuffer();
        for (int offset = 0; offset < output.getLength(); offset += OutputRecord.getRecordLength(records, offset)) {
            handleOutput(records, offset);
        }
    }

    private void handleOutput(DirectBuffer records, int offset) {
        int messageOffset = offset + OutputRecord.HEADER_BYTES;
        switch (OutputRecord.getTemplateId(records, offset)) {
            case ResultDecoder.TEMPLATE_ID ->
                countByResultCode
                        .computeIfAbsent(
                                Messages.wrapDecoder(result, records, messageOffset)
                                        .code(),
                                _ -> new MutableLong())
                        .increment();
            case OrderEventDecoder.TEMPLATE_ID ->
                orderListener.onOrderEvent(
                        OutputRecord.getKey(records, offset), Messages.wrapDecoder(orderEvent, records, messageOffset));
            case LoginOutputDecoder.TEMPLATE_ID -> {
                LoginOutputDecoder login = Messages.wrapDecoder(new LoginOutputDecoder(), records, messageOffset);
                if (login.status() != LoginStatus.ACCEPTED) {
                    throw new IllegalStateException("the login failed: " + login + " results=" + countByResultCode);
                }
                Session session = Objects.requireNonNull(sessionByKeyId.get((int) login.loginId()));
                session.sessionId = login.sessionId();
                session.connectionId = login.connectionId();
            }
            case RequestsIgnoredOutputDecoder.TEMPLATE_ID ->
                throw new IllegalStateException("the engine ignored requests at position=" + position);
            default -> {}
        }
    }

    ExchangeReplyDecoder queryExchange() {
        MessageWriter query = new MessageWriter();
        int length = MessageWriter.getMessageLength(query.begin(new ExchangeQueryEncoder()));
        ExpandableArrayBuffer reply = new ExpandableArrayBuffer();
        engine.query(Limits.FEE_ACCOUNT_ID, query.getBuffer(), 0, length, reply, 0);
        return Messages.wrapDecoder(new ExchangeReplyDecoder(), reply, 0);
    }

    @Override
    public void close() {
        engine.close();
    }
}
