package com.lucerna.exchange.loadgen.plan;

import com.lucerna.exchange.loadgen.plan.RandomStreams.Purpose;
import com.lucerna.exchange.loadgen.workload.Distribution;
import com.lucerna.exchange.loadgen.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The positions at time 0. Each is opened by a limit order at exactly the start price, where no preloaded order rests.
 * In each market they sum to zero, so they all fill in whatever order the workers send them. Immutable.
 */
public final class PositionPlan {
    private final Workload workload;
    private final Roles roles;
    private final List<MarketPlan> markets;
    private final RandomStreams streams;
    private final Distribution marketDistribution;
    private final long[][] makerLots;
    private final long leveragedNotional;

    /** A position, negative if short, and the trigger price of its stop or 0. */
    public record Position(int marketIndex, long lots, long stopPriceTicks) {}

    /** A leveraged account's positions, and the cash units that leave it with its collateral after fees. */
    record LeveragedAccount(List<Position> positions, long deposit) {}

    PositionPlan(Workload workload, Roles roles, List<MarketPlan> markets, RandomStreams streams) {
        this.workload = workload;
        this.roles = roles;
        this.markets = markets;
        this.streams = streams;
        marketDistribution =
                Distribution.createZipf(markets.size(), workload.positions().marketZipf());
        makerLots = new long[roles.getMakerCount()][markets.size()];
        long notionalSum = 0;
        for (int clientIndex = 0; clientIndex < roles.getSweeperIndex(); clientIndex++) {
            if (roles.isLeveraged(clientIndex)) {
                for (Position position : drawAccount(clientIndex).positions()) {
                    assignToMakers(clientIndex, position);
                    notionalSum += markets.get(position.marketIndex).computeStartNotional(position.lots);
                }
            }
        }
        leveragedNotional = notionalSum;
    }

    public List<Position> listPositions(int clientIndex) {
        if (roles.isMaker(clientIndex)) {
            long[] lots = makerLots[clientIndex];
            return IntStream.range(0, lots.length)
                    .filter(marketIndex -> lots[marketIndex] != 0)
                    .mapToObj(marketIndex -> new Position(marketIndex, lots[marketIndex], 0))
                    .toList();
        }
        return roles.isLeveraged(clientIndex) ? drawAccount(clientIndex).positions() : List.of();
    }

    /** Returns the index of the market that gets no other positions and no aggressive orders, or -1. */
    public int getSingleLongMarketIndex() {
        Workload.SingleLong singleLong = workload.positions().singleLong();
        return singleLong == null ? -1 : singleLong.market() - 1;
    }

    public long getInsuranceDeposit() {
        return Math.round(leveragedNotional * workload.positions().insuranceBps() / 1e4);
    }

    LeveragedAccount drawAccount(int clientIndex) {
        Workload.Positions settings = workload.positions();
        Workload.SingleLong singleLong = settings.singleLong();
        if (singleLong != null && isSingleLongHolder(clientIndex)) {
            long lots = (long) Math.ceil(singleLong.notional()
                    / workload.getMarket(singleLong.market()).lotValue());
            return fundPositions(List.of(new Position(singleLong.market() - 1, lots, 0)), singleLong.leverage());
        }
        SplittableRandom random = streams.createStream(Purpose.POSITIONS, clientIndex);
        double leverage = settings.leverage().drawValue(random);
        int offlineRank = clientIndex - roles.getSessionCount();
        for (Workload.Concentration group : settings.concentrations()) {
            if (offlineRank >= 0 && offlineRank < group.accountCount()) {
                return fundPositions(List.of(drawPosition(group.market() - 1, group.isLong(), random)), leverage);
            }
            offlineRank -= group.accountCount();
        }
        boolean isLong = random.nextDouble() < settings.longShare();
        int positionCount = (int) settings.perAccount().drawValue(random);
        List<Position> positions = new ArrayList<>();
        for (int marketIndex :
                marketDistribution.drawDistinctIndexes(positionCount, getSingleLongMarketIndex(), random)) {
            positions.add(drawPosition(marketIndex, isLong, random));
        }
        return fundPositions(positions, leverage);
    }

    private boolean isSingleLongHolder(int clientIndex) {
        return clientIndex == roles.getSessionCount() + workload.population().offlineCount();
    }

    private void assignToMakers(int clientIndex, Position position) {
        if (!isSingleLongHolder(clientIndex)) {
            makerLots[clientIndex % makerLots.length][position.marketIndex] -= position.lots;
            return;
        }
        for (int maker = 0; maker < makerLots.length; maker++) {
            makerLots[maker][position.marketIndex] -= Roles.divideEvenly(position.lots, makerLots.length, maker);
        }
    }

    private Position drawPosition(int marketIndex, boolean isLong, SplittableRandom random) {
        Workload.Positions settings = workload.positions();
        MarketPlan market = markets.get(marketIndex);
        int sign = isLong ? 1 : -1;
        long lots = settings.notional().drawLots(random, market.market().lotValue());
        long stopPriceTicks = 0;
        if (random.nextDouble() < settings.stopShare()) {
            double distanceBps = settings.stopDistanceBps().drawUniform(random);
            long distanceTicks = Math.max(1, Math.round(market.getStartPriceTicks() * distanceBps / 1e4));
            stopPriceTicks =
                    Math.clamp(market.getStartPriceTicks() - sign * distanceTicks, 1, market.getMaxPriceTicks());
        }
        return new Position(marketIndex, sign * lots, stopPriceTicks);
    }

    private LeveragedAccount fundPositions(List<Position> positions, double leverage) {
        long grossNotional = 0;
        long initialMargin = 0;
        long fees = 0;
        for (Position position : positions) {
            MarketPlan market = markets.get(position.marketIndex);
            long notional = market.computeStartNotional(position.lots);
            grossNotional += notional;
            initialMargin += (long) Math.ceil(notional * (market.getInitialMarginPpm() / 1e6)) + 1;
            // Each fill rounds its fee up, and a position takes at most one fill for each lot.
            fees += (long) Math.ceil(notional * (MarketPlan.TAKER_FEE_PPM / 1e6)) + Math.abs(position.lots);
        }
        return new LeveragedAccount(positions, Math.max((long) (grossNotional / leverage), initialMargin) + fees);
    }
}
