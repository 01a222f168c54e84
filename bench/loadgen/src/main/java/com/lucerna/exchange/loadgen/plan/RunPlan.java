package com.lucerna.exchange.loadgen.plan;

import com.lucerna.exchange.loadgen.plan.RandomStreams.Purpose;
import com.lucerna.exchange.loadgen.workload.Event;
import com.lucerna.exchange.loadgen.workload.Workload;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The ids, funds and division of work of one run. Immutable. */
public final class RunPlan {
    /** With three keys the median takes a whole price gap in one update, and needs no further confirmation. */
    public static final int PRICE_SOURCE_COUNT = 3;

    private static final int AMPLE_BASE_ORDER_COUNT = 500;
    /** The share of an order's notional that covers adverse prices, on top of its initial margin. */
    private static final double AMPLE_LOSS_SHARE = 0.3;

    private static final int SEGMENTS_PER_MARKET = 8;

    private final Workload workload;
    private final IdOffsets offsets;
    private final int workerCount;
    private final RandomStreams streams;
    private final Roles roles;
    private final List<MarketPlan> markets;
    private final List<PhasePlan> phases;
    private final PositionPlan positions;
    private final double meanOrderSize;
    private final double collateralShare;

    public RunPlan(Workload workload, IdOffsets offsets, int workerCount) {
        this.workload = workload;
        this.offsets = offsets;
        this.workerCount = workerCount;
        streams = new RandomStreams(workload.seed());
        Roles clientRoles = new Roles(workload, streams);
        roles = clientRoles;
        markets = workload.markets().stream()
                .map(market -> MarketPlan.createPlan(market, offsets.marketId() + market.number()))
                .toList();
        phases = workload.phases().stream()
                .map(phase -> new PhasePlan(workload, phase, clientRoles))
                .toList();
        positions = new PositionPlan(workload, roles, markets, streams);
        meanOrderSize = workload.phases().stream()
                        .mapToDouble(phase -> phase.flow().size().getMean())
                        .reduce(workload.defaultFlow().size().getMean(), Math::max)
                + workload.markets().stream()
                        .mapToDouble(Workload.Market::lotValue)
                        .max()
                        .orElseThrow();
        collateralShare = workload.markets().stream()
                .mapToDouble(market -> (AMPLE_LOSS_SHARE + 1 / market.maxLeverage())
                        * market.path().getMaxRatio())
                .max()
                .orElseThrow();
    }

    public Workload getWorkload() {
        return workload;
    }

    public IdOffsets getOffsets() {
        return offsets;
    }

    public int getWorkerCount() {
        return workerCount;
    }

    public RandomStreams getStreams() {
        return streams;
    }

    public Roles getRoles() {
        return roles;
    }

    /** Returns the markets by index, which is the workload's market number - 1. */
    public List<MarketPlan> getMarkets() {
        return markets;
    }

    public int getMarketId(int marketIndex) {
        return offsets.marketId() + 1 + marketIndex;
    }

    /** Returns the index of a market id, or -1 if the market is not one of this run. */
    public int findMarketIndex(int marketId) {
        int index = marketId - offsets.marketId() - 1;
        return index >= 0 && index < markets.size() ? index : -1;
    }

    public List<PhasePlan> getPhases() {
        return phases;
    }

    public PositionPlan getPositions() {
        return positions;
    }

    public ArrivalSchedule createSchedule(int clientIndex) {
        return new ArrivalSchedule(phases, clientIndex, streams.createStream(Purpose.ARRIVALS, clientIndex));
    }

    public int getAccountId(int clientIndex) {
        return offsets.accountId() + 1 + clientIndex;
    }

    public int getKeyId(int clientIndex) {
        return offsets.keyId() + 1 + clientIndex;
    }

    /** Returns the account, with no funds, of the read-only keys and the price sources. */
    public int getReaderAccountId() {
        return getAccountId(roles.getAccountCount());
    }

    public int getOracleKeyId(int sourceIndex) {
        return getKeyId(roles.getAccountCount() + sourceIndex);
    }

    /** Returns the key that reads the insurance fund's account. */
    public int getInsuranceKeyId() {
        return getOracleKeyId(PRICE_SOURCE_COUNT);
    }

    /** Returns the key that lists the offline accounts. */
    public int getAuditKeyId() {
        return getInsuranceKeyId() + 1;
    }

    /** Returns a read-only key. Those of the late subscribers come first, then one for each worker. */
    public int getReaderKeyId(int readerIndex) {
        return getAuditKeyId() + 1 + readerIndex;
    }

    public int getLateSubscriberCount() {
        return workload.listActions(Event.LateSubscribers.class).stream()
                .mapToInt(Event.LateSubscribers::count)
                .sum();
    }

    /** Returns the cash units that an account starts with: its collateral if it is leveraged, and otherwise ample. */
    public long computeInitialDeposit(int clientIndex) {
        if (roles.isLeveraged(clientIndex)) {
            return positions.drawAccount(clientIndex).deposit();
        }
        double orderCount = AMPLE_BASE_ORDER_COUNT;
        if (clientIndex < roles.getSessionCount()) {
            orderCount += roles.getPreloadOrderCount(clientIndex)
                    + 2 * roles.getDeepQueueOrderCount(clientIndex)
                    + computeMessageCount(clientIndex) / 2;
        } else if (clientIndex >= roles.getSweeperIndex()) {
            // A sweep may trade far from the mark, and the prober's order is far above it.
            orderCount += workload.listActions(Event.Sweep.class).stream()
                    .mapToDouble(sweep -> 4.0 * Math.min(sweep.orderCount(), getPreloadOrderCount()))
                    .sum();
        } else {
            // Millions of offline accounts must fit the limit on all deposits.
            orderCount = 1;
        }
        double positionNotional = positions.listPositions(clientIndex).stream()
                .mapToDouble(position -> markets.get(position.marketIndex()).computeStartNotional(position.lots()))
                .sum();
        if (clientIndex > roles.getProberIndex() && clientIndex < roles.getFirstWebTraderIndex()) {
            Workload.Quoting quoting = workload.quoting();
            positionNotional = markets.stream()
                    .limit(quoting.marketCount())
                    .mapToDouble(market -> market.computeStartNotional(
                            AMPLE_BASE_ORDER_COUNT * quoting.levelLots() * quoting.levelCount()))
                    .sum();
        }
        return (long) (collateralShare
                * (orderCount * meanOrderSize * MarketPlan.CASH_UNITS_PER_QUOTE + 4 * positionNotional));
    }

    /** Returns the number of resting orders that all workers preload. */
    public long getPreloadOrderCount() {
        Workload.DeepQueue deepQueue = workload.book().deepQueue();
        return workload.book().restingOrderCount() + (deepQueue == null ? 0 : 2L * deepQueue.ordersPerSide());
    }

    /** Returns the power of two at whose multiples subscribers of a market compare hashes. */
    public long computeSegmentLength(int marketIndex) {
        double messageCount = phases.stream()
                .mapToDouble(phase ->
                        phase.getPhase().getMessageCount() * phase.getMarkets().getProbability(marketIndex))
                .sum();
        return Long.highestOneBit(Math.max(64, (long) (messageCount / SEGMENTS_PER_MARKET)));
    }

    /** Returns the makers, traders and leveraged offline accounts of one worker. */
    public int[] listWorkerClients(int workerIndex) {
        return selectClients(
                IntStream.range(0, roles.getSweeperIndex())
                        .filter(index -> index < roles.getSessionCount() || roles.isLeveraged(index))
                        .toArray(),
                workerIndex,
                workerCount);
    }

    /**
     * Divides clients into parts and returns one part. Makers go, busiest first, to the part with the fewest messages.
     * The others go to the parts in turn, which balances sockets.
     */
    public int[] selectClients(int[] clientIndexes, int partIndex, int partCount) {
        record Maker(int clientIndex, double messageCount) {}
        List<Maker> makers = IntStream.of(clientIndexes)
                .filter(roles::isMaker)
                .mapToObj(clientIndex -> new Maker(clientIndex, computeMessageCount(clientIndex) + 1))
                .sorted(Comparator.comparingDouble(Maker::messageCount).reversed())
                .toList();
        double[] partLoads = new double[partCount];
        IntStream.Builder selected = IntStream.builder();
        for (Maker maker : makers) {
            int part = IntStream.range(0, partCount)
                    .reduce((first, second) -> partLoads[second] < partLoads[first] ? second : first)
                    .orElseThrow();
            partLoads[part] += maker.messageCount;
            if (part == partIndex) {
                selected.add(maker.clientIndex);
            }
        }
        int[] others = IntStream.of(clientIndexes)
                .filter(index -> !roles.isMaker(index))
                .toArray();
        for (int position = partCount - 1 - partIndex; position < others.length; position += partCount) {
            selected.add(others[position]);
        }
        return selected.build().sorted().toArray();
    }

    private double computeMessageCount(int clientIndex) {
        double messageCount = 0;
        for (PhasePlan phase : phases) {
            messageCount += phase.getPhase().getMessageCount() * phase.computeMessageShare(clientIndex);
        }
        return messageCount;
    }
}
