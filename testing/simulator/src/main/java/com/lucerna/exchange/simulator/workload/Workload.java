package com.lucerna.exchange.simulator.workload;

import com.lucerna.exchange.checker.Balances;
import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.client.AccountState;
import com.lucerna.exchange.client.AdminCommands;
import com.lucerna.exchange.client.AdminSigner;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.Depth;
import com.lucerna.exchange.client.ExchangeSession;
import com.lucerna.exchange.client.ExchangeStatistics;
import com.lucerna.exchange.client.MarketParameters;
import com.lucerna.exchange.client.OrderBookReplica;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.client.Queries;
import com.lucerna.exchange.client.Refusal;
import com.lucerna.exchange.client.Scope;
import com.lucerna.exchange.client.SessionGroup;
import com.lucerna.exchange.client.SessionListener;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.config.ExchangeConfig;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.BookReplyDecoder;
import com.lucerna.exchange.protocol.sbe.MarginMode;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.simulator.check.Checks;
import com.lucerna.exchange.simulator.cluster.Environment;
import com.lucerna.exchange.simulator.cluster.ExchangeIdentity;
import com.lucerna.exchange.simulator.runtime.Host;
import com.lucerna.exchange.simulator.runtime.NetworkFabric;
import com.lucerna.exchange.simulator.runtime.Scheduler;
import com.lucerna.exchange.simulator.runtime.SimulatedProcess;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.PeerIdentity;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The clients of a run. Its public methods advance the simulation, and report a violation if a step does not end. */
public final class Workload {
    private static final int TRADER_COUNT = 4;
    private static final int FIRST_TRADER_ID = 2;
    private static final int ADMIN_KEY_ID = 1;
    private static final int ORACLE_ID = FIRST_TRADER_ID + TRADER_COUNT;
    private static final int DEPTH_LEVEL_COUNT = 100;
    private static final int MAX_PENDING_REQUESTS = 400;
    private static final int MAX_PENDING_RESTING_ORDERS = 50;
    private static final int OPEN_LOOP_RATE_LIMIT = 100_000;
    private static final long STEP_TIMEOUT_MS = 20_000;
    private static final long RETRY_INTERVAL_MS = 20;

    /** The time that a feed gets to reach a read's sequence number, before a new event moves its end. */
    private static final long MAX_FEED_DELAY_MS = 500;

    private static final long LOT_VALUE_PER_TICK = 10_000;

    /** The SDK waits 2 s for a silent gateway and 0.8 s for a connection. */
    private static final long DEFAULT_ANSWER_LIMIT_MS = 6_000;

    private final Scheduler scheduler;
    private final Checks checks;
    private final RandomGenerator random;
    private final AdminSigner signer;
    private final CheckedSession administrator;
    private final CheckedSession oracle;
    private final List<Trader> traders = new ArrayList<>();
    private final List<Host> hosts = new ArrayList<>();
    private final List<CheckedSession> openLoopSessions = new ArrayList<>();
    private final List<SessionGroup> groups;
    private final ExchangeIdentity identity;
    private final Treasury treasury;
    private final long maxIntervalMs;
    private long answerLimitMs = DEFAULT_ANSWER_LIMIT_MS;
    private boolean isTrading;
    private @Nullable VolatileMarket volatileMarket;
    private long liquidationCount;

    public Workload(Environment environment) {
        scheduler = environment.scheduler();
        checks = environment.checks();
        random = scheduler.getRandom().split();
        maxIntervalMs = environment.shape().maxSendIntervalMs();
        NetworkFabric fabric = environment.fabric();
        identity = environment.identity();
        groups = List.of(startClientProcess(fabric), startClientProcess(fabric));
        signer = new AdminSigner(
                identity.getConfig().exchangeId(),
                message -> identity.getAdministratorKey().signMessage(message).toBytes());
        var noStreams = new SessionListener() {};
        administrator = new CheckedSession(
                scheduler, checks, groups.getFirst(), createOptions(identity, ADMIN_KEY_ID), 1, noStreams);
        oracle = new CheckedSession(
                scheduler, checks, groups.getLast(), createOptions(identity, ORACLE_ID), ORACLE_ID, noStreams);
        for (int accountId = FIRST_TRADER_ID; accountId < ORACLE_ID; accountId++) {
            SessionOptions options =
                    createOptions(identity, accountId).withCancelOnDisconnect(accountId == FIRST_TRADER_ID + 1);
            traders.add(new Trader(scheduler, checks, groups.get(accountId / 2 % groups.size()), options, accountId));
        }
        treasury = new Treasury(environment.registry().getReliableAccess(), checks, random, traders);
        repeatAction(
                () -> RETRY_INTERVAL_MS,
                () -> listSessions().forEach(session -> {
                    session.retryRefusedReads();
                    session.checkAnswerDelay(answerLimitMs);
                }));
    }

    private SessionGroup startClientProcess(NetworkFabric fabric) {
        Host host = fabric.createHost("clients-" + hosts.size(), "10.200.0." + hosts.size());
        hosts.add(host);
        var process = new SimulatedProcess(
                scheduler, fabric, host, failure -> checks.verdict.reportFailure(host.getName(), failure));
        var group = new SessionGroup(
                process.createNetwork(PeerIdentity.ANONYMOUS),
                process.getNanoClock(),
                host.getEpochClock(),
                scheduler.getRandom().split());
        process.addAgent(group);
        return group;
    }

    /** Each key starts at a different gateway. */
    private static SessionOptions createOptions(ExchangeIdentity identity, int keyId) {
        List<InetSocketAddress> gateways = new ArrayList<>(identity.getConfig().gateways().stream()
                .map(ExchangeConfig.GatewayConfig::resolveAddress)
                .toList());
        Collections.rotate(gateways, keyId);
        return SessionOptions.createDefault(gateways, ApiKey.derive(identity.getMasterSecret(), keyId));
    }

    private Stream<CheckedSession> listSessions() {
        return Stream.of(
                        Stream.of(administrator, oracle),
                        traders.stream().map(trader -> trader.client),
                        openLoopSessions.stream())
                .flatMap(sessions -> sessions);
    }

    private void repeatAction(LongSupplier intervalMs, Runnable action) {
        long intervalNs = intervalMs.getAsLong() * Scheduler.NANOS_PER_MILLI;
        scheduler.scheduleAtNs(scheduler.getNowNs() + intervalNs + random.nextLong(Scheduler.NANOS_PER_MILLI), () -> {
            action.run();
            repeatAction(intervalMs, action);
        });
    }

    private void repeatWhileTrading(long maxDelayMs, Runnable action) {
        repeatAction(() -> random.nextLong(maxDelayMs), () -> {
            if (isTrading) {
                action.run();
            }
        });
    }

    /** Lists the markets, issues the keys, funds the accounts and logs the traders in. */
    public void setUpExchange() {
        treasury.fundAccounts();
        administrator.session.connect();
        waitUntil("the administrator's login", administrator.session::hasLoggedIn);
        submitUntilAcknowledged(administrator, () -> new Commands().administer(createSetUpCommands(), signer, 1));
        oracle.session.connect();
        traders.forEach(Trader::connect);
        waitUntil("all logins", () -> listSessions().allMatch(client -> client.session.hasLoggedIn()));
        submitUntilAcknowledged(oracle, this::createPriceReport);
        waitForDeposits();
        for (Trader trader : traders) {
            repeatWhileTrading(maxIntervalMs, () -> {
                if (trader.client.getPendingRequestCount() < MAX_PENDING_REQUESTS) {
                    trader.sendRandomBatch();
                }
            });
        }
        repeatWhileTrading(200, () -> oracle.submit(createPriceReport(), List.of(_ -> {})));
        repeatWhileTrading(400, treasury::makeRandomTransfer);
    }

    private static AdminCommands createSetUpCommands() {
        var commands = new AdminCommands();
        for (int marketId = 1; marketId <= Checks.MARKET_COUNT; marketId++) {
            commands.setMarket(new MarketParameters(
                    marketId,
                    "M" + marketId,
                    10_000_000,
                    1_000_000_000,
                    100,
                    500,
                    50_000,
                    50_000,
                    0,
                    0,
                    0,
                    0,
                    1_000_000_000,
                    1_000,
                    1_000_000,
                    0,
                    0,
                    0,
                    1,
                    List.of(new MarketParameters.MarginTier(0, 100_000))));
        }
        for (int accountId = FIRST_TRADER_ID; accountId <= ORACLE_ID; accountId++) {
            Set<Scope> scopes = accountId == ORACLE_ID
                    ? EnumSet.of(Scope.ORACLE)
                    : EnumSet.of(Scope.READ, Scope.TRADE, Scope.WITHDRAW);
            commands.setAccount(accountId, 0, 0).issueKey(accountId, accountId, scopes);
        }
        return commands;
    }

    private Commands createPriceReport() {
        int[] marketIds = IntStream.rangeClosed(1, Checks.MARKET_COUNT).toArray();
        long[] prices = random.longs(marketIds.length, Trader.MID_PRICE_TICKS - 5, Trader.MID_PRICE_TICKS + 6)
                .toArray();
        if (volatileMarket != null) {
            prices[VolatileMarket.MARKET_ID - 1] = volatileMarket.getMidPriceTicks();
        }
        return new Commands().reportPrices(marketIds, prices);
    }

    /** Adds price gaps and the commands of rules version 5. Call it before the first order, because half of the traders isolate their margin. */
    public void addVolatileMarket() {
        boolean wasTrading = isTrading;
        isTrading = false;
        allowPriceGaps();
        var market = new VolatileMarket(scheduler.getRandom().split());
        for (Trader trader : traders) {
            trader.setVolatileMarket(market);
            if (trader.accountId % 2 == 0) {
                submitUntilAcknowledged(
                        trader.client,
                        () -> new Commands().setMarginMode(VolatileMarket.MARKET_ID, MarginMode.ISOLATED));
            }
        }
        volatileMarket = market;
        repeatWhileTrading(1_500, market::drawGap);
        isTrading = wasTrading;
    }

    /** Lifts the threshold of the index guard, so that one report of the only oracle applies a price gap. It needs rules version 7. */
    public void allowPriceGaps() {
        var commands = new AdminCommands().setMaxIndexMove(0, 1_000_000);
        submitUntilAcknowledged(administrator, () -> new Commands().administer(commands, signer, 2));
    }

    /** Creates further accounts and logs them in. They send nothing yet. */
    public OpenLoopClients addOpenLoopClients() {
        var accounts = new AdminCommands();
        for (int index = 0; index < OpenLoopClients.ACCOUNT_COUNT; index++) {
            int accountId = OpenLoopClients.FIRST_ACCOUNT_ID + index;
            accounts.setAccount(accountId, 0, OPEN_LOOP_RATE_LIMIT)
                    .issueKey(accountId, accountId, EnumSet.of(Scope.READ, Scope.TRADE));
        }
        long adminSequence = readStatistics().computeNextAdminSequence();
        submitUntilAcknowledged(administrator, () -> new Commands().administer(accounts, signer, adminSequence));
        var clients = new OpenLoopClients(
                scheduler,
                (accountId, listener) -> new CheckedSession(
                        scheduler,
                        checks,
                        groups.get(accountId / 2 % groups.size()),
                        createOptions(identity, accountId),
                        accountId,
                        listener));
        openLoopSessions.addAll(clients.listSessions());
        openLoopSessions.forEach(client -> client.session.connect());
        waitUntil("all logins", () -> listSessions().allMatch(client -> client.session.hasLoggedIn()));
        return clients;
    }

    /** Returns the exchange's count at the final check. */
    public long getLiquidationCount() {
        return liquidationCount;
    }

    private void submitUntilAcknowledged(CheckedSession client, Supplier<Commands> command) {
        submitUntilAcknowledged(client, command, () -> {});
    }

    private void submitUntilAcknowledged(CheckedSession client, Supplier<Commands> command, Runnable action) {
        List<ResultCode> codes = new ArrayList<>();
        waitUntil("an acknowledgment", () -> {
            if (codes.isEmpty() && client.getPendingRequestCount() == 0) {
                client.submit(command.get(), List.of(result -> {
                    codes.add(result.code());
                    action.run();
                }));
            }
            return !codes.isEmpty();
        });
        if (codes.getFirst() != ResultCode.OK) {
            throw new IllegalStateException("a scripted command got code=" + codes.getFirst());
        }
    }

    /** Places {@code orderCount} resting orders and returns their ids once all are acknowledged. */
    public List<Long> placeRestingOrders(int orderCount) {
        Trader trader = traders.getFirst();
        List<Long> orderIds = new ArrayList<>();
        List<Long> pendingSequences = new ArrayList<>();
        waitUntil("the acknowledgment of resting orders", () -> {
            pendingSequences.removeIf(sequence -> !trader.client.isPending(sequence));
            while (pendingSequences.size() < Math.min(orderCount - orderIds.size(), MAX_PENDING_RESTING_ORDERS)) {
                pendingSequences.add(trader.placeRestingOrder(orderIds::add));
            }
            return orderIds.size() >= orderCount;
        });
        return orderIds;
    }

    /** Sends {@code orderCount} copies of {@code order} in one frame, without waiting for their results. */
    public void sendOrders(int traderIndex, OrderRequest order, int orderCount) {
        traders.get(traderIndex).placeOrders(order, orderCount);
    }

    /** Returns once the oracle's report of {@code priceTicks} for {@code marketId} is acknowledged. */
    public void reportPrice(int marketId, long priceTicks) {
        submitUntilAcknowledged(
                oracle, () -> new Commands().reportPrices(new int[] {marketId}, new long[] {priceTicks}));
    }

    public ExchangeSession getSession(int traderIndex) {
        return traders.get(traderIndex).client.session;
    }

    public AccountState readAccount(int traderIndex) {
        return waitForReply(traders.get(traderIndex)::readAccount);
    }

    /** Sends one request that changes nothing, and returns the code of its result. */
    public ResultCode sendProbe() {
        List<ResultCode> codes = submitCommand(new Commands().setDeadManSwitch(0, 0));
        waitUntil("the result of a probe", () -> !codes.isEmpty());
        return codes.getFirst();
    }

    /** Sends one command for the trader of {@link #placeRestingOrders}, and returns a list that receives its result's code. */
    public List<ResultCode> submitCommand(Commands command) {
        List<ResultCode> codes = new ArrayList<>();
        traders.getFirst().client.submit(command, List.of(result -> codes.add(result.code())));
        return codes;
    }

    /** Cancels an order of {@link #placeRestingOrders}, and runs {@code action} at the instant of the acknowledgment. */
    public void cancelRestingOrder(long orderId, Runnable action) {
        submitUntilAcknowledged(traders.getFirst().client, () -> new Commands().cancelOrder(orderId), action);
    }

    /** Returns the ids of the bids in the market of {@link #placeRestingOrders}, in priority order. */
    public List<Long> readBidIds() {
        var book = new OrderBookReplica(1);
        byte[] cursor = new byte[0];
        do {
            byte[] query = Queries.encodeBookQuery(1, Queries.MAX_PAGE_SIZE, cursor);
            cursor = waitForReply(reply -> administrator.read(
                    query,
                    (buffer, offset) ->
                            reply.accept(book.addPage(Messages.wrapDecoder(new BookReplyDecoder(), buffer, offset)))));
        } while (cursor.length > 0);
        return book.listOrders(Side.BUY).stream()
                .map(OrderBookReplica.RestingOrder::orderId)
                .toList();
    }

    public void sendBurst(int batchCount) {
        Trader trader = traders.get(random.nextInt(traders.size()));
        for (int count = 0; count < batchCount; count++) {
            trader.sendRandomBatch();
        }
    }

    public void setTrading(boolean newIsTrading) {
        isTrading = newIsTrading;
    }

    /** Sets the time within which each request must get a result, a refusal or "unknown". */
    public void setAnswerLimitMs(long limitMs) {
        answerLimitMs = limitMs;
    }

    public List<Host> getHosts() {
        return hosts;
    }

    /** Makes a trader move to the next gateway, after dropping its connection or while that is still open. */
    public void reconnectRandomTrader() {
        ExchangeSession session = traders.get(random.nextInt(traders.size())).client.session;
        Link link = random.nextBoolean() ? session.detachLink() : null;
        if (link != null && random.nextBoolean()) {
            link.close();
        }
        session.connect();
    }

    public long getRefusedCount() {
        return listSessions().mapToLong(CheckedSession::getRefusedCount).sum();
    }

    public List<Refusal> listRefusalReasons() {
        return listSessions()
                .flatMap(session -> session.getRefusalReasons().stream())
                .distinct()
                .toList();
    }

    public long getUnknownCount() {
        return listSessions().mapToLong(CheckedSession::getUnknownCount).sum();
    }

    public int getDisconnectCount() {
        return traders.stream().mapToInt(Trader::getDisconnectCount).sum();
    }

    private void waitUntil(String description, BooleanSupplier condition) {
        checks.verdict.waitUntil(Promise.P8, description, STEP_TIMEOUT_MS, condition);
    }

    /** Stops trading, waits for every outcome and checks the final state. Returns the exchange's totals. */
    public ExchangeStatistics checkFinalState() {
        isTrading = false;
        checks.verdict.waitUntil(
                Promise.P10,
                "the final outcome of every request",
                STEP_TIMEOUT_MS,
                () -> listSessions()
                        .allMatch(client -> client.getPendingRequestCount() + client.getPendingReadCount() == 0));
        // Order ids are consecutive, so one more order exposes any that was lost, repeated or executed though refused.
        placeRestingOrders(1);
        long position = checks.history.getAcknowledgedPosition();
        waitUntil("a checkpoint after position=" + position, () -> treasury.getCheckpointPosition() >= position);
        waitForDeposits();
        ExchangeStatistics statistics = readStatistics();
        liquidationCount = statistics.liquidationCount();
        checkBalances(statistics);
        checkStreams();
        waitUntil("the last outcomes", () -> listSessions().allMatch(client -> client.getPendingRequestCount() == 0));
        treasury.checkFinalState(statistics.withdrawnTotal());
        checks.history.addEvidence(checks.verdict.getEvidence());
        checks.verdict.getEvidence().checkTotals(0);
        return statistics;
    }

    private void waitForDeposits() {
        waitUntil(
                "the credit of all deposits", () -> readStatistics().depositedTotal() == treasury.getDepositedTotal());
    }

    private ExchangeStatistics readStatistics() {
        return waitForReply(reply -> administrator.read(
                Queries.encodeExchangeQuery(),
                (buffer, offset) -> reply.accept(ExchangeStatistics.decode(buffer, offset))));
    }

    private <T> T waitForReply(Consumer<Consumer<T>> request) {
        List<T> replies = new ArrayList<>();
        request.accept(replies::add);
        waitUntil("the reply to a read", () -> !replies.isEmpty());
        return replies.getFirst();
    }

    private void checkBalances(ExchangeStatistics statistics) {
        var balances = new Balances.Accumulator();
        balances.addAccount(statistics.insuranceCash() + statistics.feeCash(), 0, 0);
        for (Trader trader : traders) {
            AccountState account = waitForReply(trader::readAccount);
            checks.transfers.checkAccount(
                    trader.accountId, Treasury.INITIAL_DEPOSIT, account.depositedTotal(), account.withdrawnTotal());
            balances.addAccount(account.equity(), account.depositedTotal(), account.withdrawnTotal());
            for (AccountState.Position position : account.positions()) {
                balances.addPosition(
                        position.marketId(), position.lots(), position.markPriceTicks() * LOT_VALUE_PER_TICK);
            }
        }
        checks.verdict.getEvidence().addBalances(balances.getBalances());
    }

    /** Checks that every subscriber reaches the end of its streams; after a marked gap that takes a new event. */
    private void checkStreams() {
        for (int id = 1; id <= Checks.MARKET_COUNT; id++) {
            int marketId = id;
            waitUntil("the last event of marketId=" + marketId, () -> {
                Depth depth = waitForReply(reply -> administrator.read(
                        Queries.encodeDepthQuery(marketId, DEPTH_LEVEL_COUNT),
                        (buffer, offset) -> reply.accept(Depth.decode(buffer, offset))));
                scheduler.runUntil(
                        () -> traders.stream()
                                .allMatch(trader -> trader.getMarketSequence(marketId) >= depth.sequence()),
                        MAX_FEED_DELAY_MS);
                if (traders.stream().allMatch(trader -> trader.getMarketSequence(marketId) == depth.sequence())) {
                    checks.events.checkFinalDepth(depth, DEPTH_LEVEL_COUNT);
                    return true;
                }
                submitUntilAcknowledged(oracle, this::createPriceReport);
                scheduler.runForMs(RETRY_INTERVAL_MS);
                return false;
            });
        }
        for (Trader trader : traders) {
            waitUntil("the last event of accountId=" + trader.accountId, () -> {
                AccountState account = waitForReply(trader::readAccount);
                scheduler.runUntil(() -> trader.getAccountSequence() >= account.sequence(), MAX_FEED_DELAY_MS);
                boolean isReceived = trader.getAccountSequence() == account.sequence();
                if (!isReceived) {
                    trader.placeRestingOrder(_ -> {});
                    scheduler.runForMs(RETRY_INTERVAL_MS);
                }
                return isReceived;
            });
        }
    }
}
