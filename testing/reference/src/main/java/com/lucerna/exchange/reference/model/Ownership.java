package com.lucerna.exchange.reference.model;

import static com.lucerna.exchange.reference.model.Arithmetic.multiply;
import static com.lucerna.exchange.reference.model.Rejection.checkField;
import static com.lucerna.exchange.reference.model.Rejection.require;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.AssignFeeTierDecoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.RiskLevel;
import com.lucerna.exchange.protocol.sbe.SetFeeTierDecoder;
import com.lucerna.exchange.protocol.sbe.TradingState;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Sub-accounts, created keys, risk controls and fee tiers, and their effects on orders. Accounts are named by id, because dry runs copy them. */
final class Ownership {
    record SubAccount(int id, int ownerId, String name, long createTimeMs) {}

    record Target(RiskLevel level, int id) {}

    record NotionalLimits(long maxOrder, long maxPosition, Flag preventsSelfTrades) {
        static final NotionalLimits NONE = new NotionalLimits(0, 0, Flag.NO);
    }

    record Tier(int makerPpm, int takerPpm) {}

    final NavigableMap<Integer, SubAccount> subAccounts = new TreeMap<>();
    final NavigableMap<Integer, Integer> creatorKeyIds = new TreeMap<>();
    /** In hexadecimal, by key id. */
    final Map<Integer, String> publicKeys = new TreeMap<>();

    final Map<Target, TradingState> tradingStates = new HashMap<>();
    final Map<Target, NotionalLimits> limits = new HashMap<>();
    final NavigableMap<Integer, Tier> tiers = new TreeMap<>();

    private final Map<Integer, Integer> tiersByOwnerId = new TreeMap<>();
    private final ExchangeState state;

    Ownership(ExchangeState state) {
        this.state = state;
    }

    int getOwnerId(int accountId) {
        int holderId = state.accounts.containsKey(accountId)
                ? state.getAnyAccount(accountId).getHolder().id
                : accountId;
        SubAccount subAccount = subAccounts.get(holderId);
        return subAccount == null ? holderId : subAccount.ownerId();
    }

    boolean hasOwnerKey(int accountId) {
        return ExchangeState.isReservedId(getOwnerId(accountId)) && publicKeys.containsKey(getOwnerId(accountId));
    }

    List<SubAccount> listSubAccounts(int ownerId) {
        return subAccounts.values().stream()
                .filter(subAccount -> subAccount.ownerId() == ownerId)
                .toList();
    }

    /** Revoked keys count. */
    Stream<ExchangeState.Key> findCreatedKeys(int ownerId) {
        return creatorKeyIds.keySet().stream()
                .map(keyId -> Objects.requireNonNull(state.keys.get(keyId)))
                .filter(key -> getOwnerId(key.account().id) == ownerId);
    }

    /** Returns the accounts that a control of {@code target} covers. */
    List<Account> listAccounts(Target target) {
        return switch (target.level()) {
            case OWNER ->
                Stream.concat(
                                Stream.of(target.id()),
                                listSubAccounts(target.id()).stream().map(SubAccount::id))
                        .map(state::getAccount)
                        .toList();
            case ACCOUNT -> List.of(state.getAccount(target.id()));
            default ->
                List.of(Objects.requireNonNull(state.keys.get(target.id())).account());
        };
    }

    TradingState getTradingState(Target target) {
        return tradingStates.getOrDefault(target, TradingState.ACTIVE);
    }

    NotionalLimits getLimits(Target target) {
        return limits.getOrDefault(target, NotionalLimits.NONE);
    }

    boolean isSelfTrade(int firstAccountId, int secondAccountId) {
        int ownerId = getOwnerId(firstAccountId);
        return getLimits(new Target(RiskLevel.OWNER, ownerId)).preventsSelfTrades() == Flag.YES
                ? ownerId == getOwnerId(secondAccountId)
                : firstAccountId == secondAccountId;
    }

    boolean isRestricted(Order order) {
        return Stream.of(
                        new Target(RiskLevel.OWNER, getOwnerId(order.account.id)),
                        new Target(RiskLevel.ACCOUNT, order.account.getHolder().id),
                        new Target(RiskLevel.KEY, order.keyId))
                .map(this::getTradingState)
                .anyMatch(tradingState -> order.isReduceOnly
                        ? tradingState == TradingState.BLOCKED
                        : tradingState != TradingState.ACTIVE);
    }

    /** Checks an order of {@code lots} from {@code keyId}, which raises the open lots of its side by {@code addedLots}. */
    void checkOrder(Order order, int keyId, long lots, long addedLots) {
        Market market = order.market;
        var owner = new Target(RiskLevel.OWNER, getOwnerId(order.account.id));
        boolean addsExposure = !order.isReduceOnly
                && addedLots > 0
                && order.account.computeExposureLots(market, order.side) + addedLots > 0;
        long accountLots = addsExposure ? sumGrossLots(List.of(order.account), order) + addedLots : 0;
        boolean sharesSide = sumGrossLots(listAccounts(owner), order) > sumGrossLots(List.of(order.account), order);
        boolean addsRestingLots = !order.isReduceOnly && addedLots > 0 && order.canRest();
        long ownerLots = addsExposure || (sharesSide && addsRestingLots)
                ? sumGrossLots(listAccounts(owner), order) + addedLots
                : 0;
        for (Target target : List.of(
                owner, new Target(RiskLevel.ACCOUNT, order.account.getHolder().id), new Target(RiskLevel.KEY, keyId))) {
            requireAt(target, getTradingState(target) != TradingState.BLOCKED, ResultCode.TRADING_BLOCKED);
            if (!order.isReduceOnly) {
                requireAt(target, getTradingState(target) == TradingState.ACTIVE, ResultCode.REDUCE_ONLY_REQUIRED);
                requireAt(
                        target,
                        isWithinLimit(market, lots, getLimits(target).maxOrder()),
                        ResultCode.ORDER_NOTIONAL_LIMIT);
                requireAt(
                        target,
                        isWithinLimit(
                                market,
                                target.equals(owner) ? ownerLots : accountLots,
                                getLimits(target).maxPosition()),
                        ResultCode.POSITION_NOTIONAL_LIMIT);
                long maxPosition = getLimits(target).maxPosition();
                if (addsRestingLots
                        && state.hasRules(RulesVersion.V6)
                        && Math.abs(order.account.getPosition(market).cost) > maxPosition) {
                    requireAt(
                            target,
                            isWithinLimit(market, sumGrossLots(List.of(order.account), order) + addedLots, maxPosition),
                            ResultCode.POSITION_NOTIONAL_LIMIT);
                }
            }
        }
        require(!sharesSide || ownerLots <= market.parameters.maxPositionLots, ResultCode.POSITION_LIMIT_EXCEEDED);
    }

    private static void requireAt(Target target, boolean condition, ResultCode code) {
        if (!condition) {
            throw Rejection.createWithValue(code, target.level().value());
        }
    }

    private static boolean isWithinLimit(Market market, long lots, long maxNotional) {
        return maxNotional == 0
                || multiply(lots, market.markTicks, market.unit).compareTo(BigInteger.valueOf(maxNotional)) <= 0;
    }

    private static long sumGrossLots(List<Account> accounts, Order order) {
        return accounts.stream()
                .flatMap(Account::findHeldAccounts)
                .mapToLong(account -> account.computeOpenLots(order.market, order.side)
                        + account.getPosition(order.market).getReducibleLots(Arithmetic.getOpposite(order.side)))
                .sum();
    }

    int getFeeTier(int accountId) {
        return tiersByOwnerId.getOrDefault(getOwnerId(accountId), 0);
    }

    /** Returns the rates that the account of {@code order} pays in its market. */
    Tier computeRates(Order order) {
        var marketRates = new Tier(order.market.parameters.makerFeePpm, order.market.parameters.takerFeePpm);
        Tier tier = tiers.getOrDefault(getFeeTier(order.account.id), marketRates);
        return new Tier(
                Math.clamp(tier.makerPpm(), -marketRates.takerPpm(), marketRates.makerPpm()),
                Math.clamp(tier.takerPpm(), -marketRates.makerPpm(), marketRates.takerPpm()));
    }

    void setTier(SetFeeTierDecoder command) {
        checkField(SetFeeTierDecoder.feeTierId(), Arithmetic.isInRange(command.feeTier(), 1, 15));
        var tier = new Tier(command.makerFeePpm(), command.takerFeePpm());
        Map<Integer, Tier> newTiers = new TreeMap<>(tiers);
        newTiers.remove(command.feeTier());
        checkField(
                SetFeeTierDecoder.takerFeePpmId(),
                Arithmetic.isInRange(tier.takerPpm(), 0, 10_000)
                        && newTiers.values().stream().allMatch(other -> other.makerPpm() + tier.takerPpm() >= 0));
        newTiers.put(command.feeTier(), tier);
        checkField(
                SetFeeTierDecoder.makerFeePpmId(),
                tier.makerPpm() <= 10_000
                        && newTiers.values().stream().allMatch(other -> tier.makerPpm() + other.takerPpm() >= 0));
        tiers.put(command.feeTier(), tier);
    }

    void assignTier(AssignFeeTierDecoder command) {
        int accountId = state.getAccount(command.accountId()).id;
        checkField(AssignFeeTierDecoder.accountIdId(), accountId >= 2 && !subAccounts.containsKey(accountId));
        checkField(AssignFeeTierDecoder.feeTierId(), command.feeTier() == 0 || tiers.containsKey(command.feeTier()));
        tiersByOwnerId.put(accountId, command.feeTier());
    }
}
