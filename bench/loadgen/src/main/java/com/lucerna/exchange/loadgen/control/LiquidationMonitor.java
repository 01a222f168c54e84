package com.lucerna.exchange.loadgen.control;

import com.lucerna.exchange.client.SessionListener;
import com.lucerna.exchange.loadgen.plan.MarketPlan;
import com.lucerna.exchange.loadgen.plan.OraclePrices;
import com.lucerna.exchange.loadgen.plan.PositionPlan;
import com.lucerna.exchange.loadgen.plan.RunPlan;
import com.lucerna.exchange.loadgen.result.Metric;
import com.lucerna.exchange.loadgen.session.RunContext;
import com.lucerna.exchange.loadgen.workload.Workload;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.FillKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Follows the margin of the leveraged accounts from the plan, the oracle and the stream of all fills, to count breaches
 * and to time liquidations from outside. The model is approximate: it learns of a trader's deposit, withdrawal or
 * exact fee only at that trader's next fill. Methods run on the controller's thread.
 */
final class LiquidationMonitor implements SessionListener {
    private static final Set<String> BOUND_KEYS =
            Set.of("liquidation_s", "min_liquidated_accounts", "min_bankrupt_accounts", "min_breaches_in_one_update");
    /** Below this share of the maintenance margin an offline account is in breach, whatever the model's error. */
    private static final double CERTAIN_BREACH_RATIO = 0.98;

    /** Funding is not in the stream of fills, so a fill that arrives this close to it may precede or follow it. */
    private static final double FUNDING_RACE_SECONDS = 0.5;

    private final RunContext context;
    private final RunPlan plan;
    private final Int2ObjectHashMap<Account> accountsById = new Int2ObjectHashMap<>();
    private final double[] lotValues;
    private final double[] maintenanceRates;
    private final FillEventDecoder fill = new FillEventDecoder();
    private double lastUpdateSeconds;
    private double longestLiquidationSeconds;
    private double fundingSeconds = Double.NaN;
    private double fundingRate;

    private record Position(int marketIndex, long lots, long cost) {}

    private static final class Account {
        final List<Position> positions = new ArrayList<>();
        boolean isOffline;
        double cash;
        double equity;
        double maintenanceMargin;
        double grossNotional;
        double lastFillSeconds = Double.NaN;

        /** The funding that {@link #cash} may lack, or may hold twice. */
        double cashError;

        /** The time of the update from which the present liquidation is timed, or NaN. */
        double breachSeconds = Double.NaN;

        boolean wasLiquidated;
        boolean wasBankrupt;

        boolean isCertainlyInBreach() {
            return maintenanceMargin > 0 && equity + cashError < CERTAIN_BREACH_RATIO * maintenanceMargin;
        }

        boolean isBelow(double maintenanceRatio) {
            return maintenanceMargin > 0 && equity < maintenanceRatio * maintenanceMargin;
        }
    }

    LiquidationMonitor(RunContext context) {
        this.context = context;
        plan = context.plan();
        lotValues = plan.getMarkets().stream()
                .mapToDouble(market -> (double) market.computeStartNotional(1))
                .toArray();
        maintenanceRates = plan.getMarkets().stream()
                .mapToDouble(market -> market.getInitialMarginPpm() / 2e6)
                .toArray();
        IntStream.range(0, plan.getRoles().getAccountCount())
                .filter(plan.getRoles()::isLeveraged)
                .forEach(this::addAccount);
    }

    /** The stream of all fills is load of its own, so it is taken only if a bound needs it. */
    static boolean isNeeded(Workload workload) {
        return BOUND_KEYS.stream()
                .anyMatch(key -> workload.upperBounds().containsKey(key)
                        || workload.lowerBounds().containsKey(key));
    }

    void applyPrices(OraclePrices prices) {
        lastUpdateSeconds = context.clock().getRunSeconds();
        Arrays.setAll(
                lotValues,
                index -> (double) prices.getPriceTicks(index)
                        * plan.getMarkets().get(index).tickValue());
        int breachCount = 0;
        for (Account account : accountsById.values()) {
            boolean wasInBreach = account.isBelow(1);
            updateMargin(account);
            breachCount += account.isBelow(1) && !wasInBreach ? 1 : 0;
            account.wasBankrupt |= account.isBelow(0);
            if (!account.isCertainlyInBreach()) {
                endBreach(account);
            } else if (account.isOffline && Double.isNaN(account.breachSeconds)) {
                account.breachSeconds = lastUpdateSeconds;
            }
        }
        if (breachCount > 0) {
            context.observeValue(Metric.BREACHES_IN_UPDATE, breachCount);
        }
    }

    void applyFunding(double rateBps) {
        fundingSeconds = context.clock().getRunSeconds();
        fundingRate = Math.abs(rateBps) / 1e4;
        for (Account account : accountsById.values()) {
            account.cashError += computeFundingError(account);
            account.positions.forEach(
                    position -> account.cash -= position.lots * lotValues[position.marketIndex] * rateBps / 1e4);
            updateMargin(account);
            if (!account.isCertainlyInBreach()) {
                endBreach(account);
            }
        }
    }

    /** Records the totals. An offline account that is still in breach has taken at least until now. */
    void recordTotals() {
        accountsById.values().stream().filter(account -> account.isOffline).forEach(this::extendLiquidation);
        context.observeValue(Metric.LIQUIDATION, longestLiquidationSeconds);
        context.observeValue(Metric.LIQUIDATED_ACCOUNTS, (double) accountsById.values().stream()
                .filter(account -> account.wasLiquidated)
                .count());
        context.observeValue(Metric.BANKRUPT_ACCOUNTS, (double) accountsById.values().stream()
                .filter(account -> account.wasBankrupt)
                .count());
    }

    @Override
    public void onEvent(FeedKind feed, int templateId, DirectBuffer buffer, int offset, int length) {
        Account account =
                accountsById.get(Messages.wrapDecoder(fill, buffer, offset).accountId());
        if (account == null) {
            return;
        }
        // Both sides of a deleveraging get a fill of that kind; only the one in breach is being liquidated.
        boolean isForced =
                fill.kind() == FillKind.LIQUIDATION || (fill.kind() == FillKind.DELEVERAGE && account.isBelow(1));
        if (isForced) {
            account.wasLiquidated = true;
            account.breachSeconds = Double.isNaN(account.breachSeconds) ? lastUpdateSeconds : account.breachSeconds;
        }
        if (isForced || account.isOffline) {
            extendLiquidation(account);
        }
        setPosition(account, plan.findMarketIndex(fill.marketId()), fill.positionLots(), fill.positionCost());
        account.cash = (double) fill.cash();
        updateMargin(account);
        account.lastFillSeconds = context.clock().getRunSeconds();
        account.cashError = computeFundingError(account);
        if (!account.isCertainlyInBreach()) {
            account.breachSeconds = Double.NaN;
        }
    }

    @Override
    public void onStreamGap(FeedKind feed, int marketId, boolean isMarked) {
        context.observations().addSkippedFeature("exact liquidation figures: the stream of fills had a gap");
    }

    /** Ends a breach that a price or a funding payment cured, rather than a fill. */
    private void endBreach(Account account) {
        if (account.isOffline) {
            extendLiquidation(account);
        }
        account.breachSeconds = Double.NaN;
    }

    private double computeFundingError(Account account) {
        return Math.abs(account.lastFillSeconds - fundingSeconds) < FUNDING_RACE_SECONDS
                ? account.grossNotional * fundingRate
                : 0;
    }

    private void extendLiquidation(Account account) {
        if (!Double.isNaN(account.breachSeconds)) {
            longestLiquidationSeconds =
                    Math.max(longestLiquidationSeconds, context.clock().getRunSeconds() - account.breachSeconds);
        }
    }

    private void addAccount(int clientIndex) {
        var account = new Account();
        account.isOffline = clientIndex >= plan.getRoles().getSessionCount();
        account.cash = (double) plan.computeInitialDeposit(clientIndex);
        for (PositionPlan.Position position : plan.getPositions().listPositions(clientIndex)) {
            long notional = plan.getMarkets().get(position.marketIndex()).computeStartNotional(position.lots());
            setPosition(account, position.marketIndex(), position.lots(), Long.signum(position.lots()) * notional);
            account.cash -= notional * (MarketPlan.TAKER_FEE_PPM / 1e6);
        }
        updateMargin(account);
        accountsById.put(plan.getAccountId(clientIndex), account);
    }

    private static void setPosition(Account account, int marketIndex, long lots, long cost) {
        account.positions.removeIf(position -> position.marketIndex == marketIndex);
        if (lots != 0) {
            account.positions.add(new Position(marketIndex, lots, cost));
        }
    }

    private void updateMargin(Account account) {
        account.equity = account.cash;
        account.maintenanceMargin = 0;
        account.grossNotional = 0;
        for (Position position : account.positions) {
            double value = position.lots * lotValues[position.marketIndex];
            account.equity += value - (double) position.cost;
            account.grossNotional += Math.abs(value);
            account.maintenanceMargin += Math.abs(value) * maintenanceRates[position.marketIndex];
        }
    }
}
