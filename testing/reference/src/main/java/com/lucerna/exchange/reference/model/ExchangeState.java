package com.lucerna.exchange.reference.model;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.SilentGatewaysInputDecoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** All state of the naive engine. */
final class ExchangeState {
    int rulesVersion = RulesVersion.CURRENT;

    static final long BALANCE_LIMIT = 1L << 59;

    /** An API key. {@code scopes} holds the raw bits of the {@code Scopes} set. */
    record Key(int id, Account account, byte scopes) {}

    /** Names a timer: a dead-man switch of an account and a market, or the disconnect timer of a session. */
    record TimerId(boolean isDisconnect, int ownerId, int marketId) {}

    final NavigableMap<Integer, Account> accounts = new TreeMap<>();

    /** In the order of their creation, which is that of the ids of their isolated accounts. */
    final List<MarginSetting> marginSettings = new ArrayList<>();

    final NavigableMap<Integer, Market> markets = new TreeMap<>();
    final NavigableMap<Integer, Key> keys = new TreeMap<>();
    final Set<Integer> revokedKeyIds = new TreeSet<>();
    final List<Session> sessions = new ArrayList<>();
    final NavigableMap<Long, Order> openOrders = new TreeMap<>();
    final Deque<Order> closedOrders = new ArrayDeque<>();
    final Deque<Order> closedWebOrders = new ArrayDeque<>();
    final Map<TimerId, Long> timerDeadlinesMs = new HashMap<>();
    final Account fund = ensureAccount(Limits.INSURANCE_ACCOUNT_ID);
    final Account feeAccount = ensureAccount(Limits.FEE_ACCOUNT_ID);

    final Solvency solvency = new Solvency(this);
    final Insurance insurance = new Insurance(this);
    final StaleMarks staleMarks = new StaleMarks(this);
    final Ownership ownership = new Ownership(this);
    final UnconfirmedStep unconfirmedStep = new UnconfirmedStep(this);

    String exchangeId = "";
    long position;
    long nowMs;
    long earliestMs;
    long latestMs;
    long steadyMs;
    long requestOffsetMs;
    long outageMs;
    long lastOrderId;
    long adminSequence;
    long graceEndTimeMs;
    long depositCursor;
    long depositedTotal;
    long withdrawnTotal;
    long disconnectGraceMs = 750;
    long epochAnchorTimeMs;
    long epochLengthMs;
    int nonzeroPositionCount;
    long fillCount;
    long liquidationCount;
    long bankruptcyCount;
    long deleverageCount;
    boolean areWithdrawalsPaused;
    boolean hasStopTerms;
    boolean isScanRequested;
    final ScanLevels scanLevels = new ScanLevels(this);
    boolean hasMemoryPressure;

    @Nullable
    SilentGatewaysInputDecoder silentGateways;

    int triggerCursor;
    long retryRound;
    int removalCursor;

    /** The steps of the long orders of this batch, by account id. */
    final Map<Integer, Integer> chargedSteps = new TreeMap<>();

    /** The same for reduce-only orders, which have their own budget from rules version 7. */
    final Map<Integer, Integer> chargedReduceOnlySteps = new TreeMap<>();

    /** The outputs since the start of the present part of the batch. */
    int outputCount;

    /** The outputs of this batch's administration commands. */
    int adminOutputCount;

    // The values of this batch's last WorkBudgetInput, or their defaults.
    int outputBudget = 32_768;
    int urgentSliceBudget = 2_048;

    /** The lapsed orders that this batch's orders removed beyond their step limits. */
    int extraRemovalCount;

    /** By how many quotes this batch's mass quotes shrank their ladders, without those that shrank by at most 16. */
    int quoteRemovalCount;

    /** The steps of the present command. */
    int workCount;
    /** The key that sent the present command. */
    int senderKeyId;

    void resetStepBudgets() {
        outputCount = 0;
        chargedReduceOnlySteps.clear();
        chargedSteps.clear();
        extraRemovalCount = 0;
        quoteRemovalCount = 0;
    }

    void setWorkBudgets(int loggedOutputBudget, int loggedSliceBudget) {
        outputBudget = loggedOutputBudget <= 0 ? 32_768 : Math.min(loggedOutputBudget, 32_768);
        urgentSliceBudget = loggedSliceBudget <= 0 ? 2_048 : Math.min(loggedSliceBudget, 65_536);
    }

    boolean isOutputBudgetSpent() {
        return hasRules(RulesVersion.V7) && outputCount >= outputBudget;
    }

    Account ensureAccount(int accountId) {
        return accounts.computeIfAbsent(accountId, _ -> {
            var account = new Account(accountId);
            account.scanLevel = hasRules(RulesVersion.V5) ? ScanLevels.IDLE : 0;
            return account;
        });
    }

    boolean hasRoomForPosition() {
        long switchCount = timerDeadlinesMs.keySet().stream()
                .filter(timerId -> !timerId.isDisconnect())
                .count();
        return !hasRules(RulesVersion.V5) || nonzeroPositionCount + switchCount < 1 << 26;
    }

    static boolean isReservedId(int id) {
        return id / 20_000_000 == 2;
    }

    static boolean isEngineId(int id) {
        return id / 8_000_000 == 2;
    }

    boolean isAdministratorId(int id) {
        return !isReservedId(id) && !(hasRules(RulesVersion.V6) && isEngineId(id));
    }

    int findMaxAssignedId(Set<Integer> ids) {
        return ids.stream()
                .filter(id -> isAdministratorId(id) && id <= 67_108_863)
                .reduce(0, Math::max);
    }

    static int findMaxEngineId(Set<Integer> ids) {
        return ids.stream().filter(ExchangeState::isEngineId).reduce(0, Math::max);
    }

    /** Returns the id of a new sub-account or created key from rules version 6 on. */
    static int findUnusedEngineId(Set<Integer> ids, int minId) {
        return IntStream.range(isEngineId(minId) ? minId : 16_000_000, 24_000_000)
                .filter(id -> !ids.contains(id))
                .findFirst()
                .orElseThrow(() -> new Rejection(ResultCode.LIMIT_EXCEEDED));
    }

    /** Returns the id for a new account, which is at least {@code minId} unless the highest id is taken. */
    int findNextAccountId(int minId) {
        int firstId = Math.max(minId, findMaxAssignedId(accounts.keySet()) + 1);
        if (!isAdministratorId(firstId)) {
            firstId = isReservedId(firstId) ? 60_000_000 : 24_000_000;
        }
        return IntStream.iterate(firstId, id -> id - 1)
                .filter(id -> id <= getMaxId() && !accounts.containsKey(id))
                .findFirst()
                .orElseThrow();
    }

    int getMaxId() {
        return hasRules(RulesVersion.V5) ? 67_108_863 : 4_194_303;
    }

    int getMaxMarketId() {
        return hasRules(RulesVersion.V5) ? 2_048 : 256;
    }

    Account getAccount(int accountId) {
        return Optional.ofNullable(accounts.get(accountId))
                .filter(account -> !account.isIsolated())
                .orElseThrow(() -> new Rejection(ResultCode.UNKNOWN_ACCOUNT));
    }

    /** Returns an account that exists, isolated or not. */
    Account getAnyAccount(int accountId) {
        return Objects.requireNonNull(accounts.get(accountId));
    }

    /** Returns the accounts that are not isolated. */
    NavigableMap<Integer, Account> getHolders() {
        return accounts.headMap(Limits.MAX_ACCOUNT_ID, true);
    }

    Market getMarket(int marketId) {
        return Optional.ofNullable(markets.get(marketId)).orElseThrow(() -> new Rejection(ResultCode.UNKNOWN_MARKET));
    }

    /** Returns that market, or all markets for {@code marketId} 0. */
    List<Market> selectMarkets(int marketId) {
        return marketId == 0 ? List.copyOf(markets.values()) : List.of(getMarket(marketId));
    }

    /** Returns the account's known order with {@code orderId}, or with {@code clientOrderId} if the id is 0. */
    Optional<Order> findKnownOrder(Account account, long orderId, String clientOrderId) {
        if (orderId == 0) {
            return Optional.ofNullable(account.ordersByClientId.get(clientOrderId));
        }
        return account.findHeldOrders()
                .filter(order -> order.id == orderId)
                .findAny()
                .or(() -> account.ordersByClientId.values().stream()
                        .filter(order -> order.id == orderId)
                        .findAny());
    }

    /** Returns whether the market's mark depends on a report from before the outage that began the grace period. */
    boolean isOutdated(Market market) {
        return hasRules(RulesVersion.V5)
                && steadyMs < graceEndTimeMs
                && market.markSourceTimeMs < graceEndTimeMs - 30_000
                && !market.isRetired();
    }

    /** Returns whether a report can still replace an outdated mark on which a position or a trigger depends. */
    private boolean awaitsReports() {
        return markets.values().stream()
                .filter(this::isOutdated)
                .filter(market -> market.mode == MarketMode.OPEN
                        || (market.mode != MarketMode.HALTED && market.precedesOutageEnd(market.markSourceTimeMs)))
                .anyMatch(market -> computeOpenInterestLots(market) > 0
                        || openOrders.values().stream()
                                .anyMatch(order ->
                                        order.market.id == market.id && order.status == OrderStatus.UNTRIGGERED));
    }

    boolean pausesTriggers() {
        return !hasRules(RulesVersion.V6) && awaitsReports();
    }

    boolean hasOutdatedPosition(Account account) {
        return account.getNonzeroPositions().stream().anyMatch(position -> isOutdated(position.market));
    }

    long computeOpenInterestLots(Market market) {
        return accounts.values().stream()
                .filter(account -> account.positions.containsKey(market.id))
                .mapToLong(account -> Math.max(0, account.getPosition(market).lots))
                .sum();
    }

    /** Returns by how much {@link #latestMs} may still fall. */
    long getUncertaintyMs() {
        return hasRules(RulesVersion.V5) ? latestMs - earliestMs : unconfirmedStep.stepMs;
    }

    boolean hasRules(int firstRulesVersion) {
        return rulesVersion >= firstRulesVersion;
    }
}
