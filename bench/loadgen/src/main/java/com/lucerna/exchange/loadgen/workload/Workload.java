package com.lucerna.exchange.loadgen.workload;

import com.lucerna.exchange.client.QuoteProtection;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A validated workload file, with the scale applied. See docs/benchmarking.md for the keys.
 *
 * @param markets indexed by market number - 1
 * @param events in time order
 * @param skippedKeys the unknown keys and values that were left out
 */
public record Workload(
        String name,
        long seed,
        Cluster cluster,
        Population population,
        List<Market> markets,
        Book book,
        Positions positions,
        Feed feed,
        Clients clients,
        Quoting quoting,
        Oracle oracle,
        Flow defaultFlow,
        List<Phase> phases,
        List<Event> events,
        Map<String, Double> upperBounds,
        Map<String, Double> lowerBounds,
        List<String> skippedKeys) {

    /** Returns the market with this number, which starts at 1. */
    public Market getMarket(int market) {
        return markets.get(market - 1);
    }

    public double getDurationSeconds() {
        return phases.getLast().getEndSeconds();
    }

    /** Returns the number of threads that the web load needs. */
    public int getWebSenderCount() {
        // A thread saturates at about twice this. Fewer threads need fewer CPUs and less compilation.
        double callsPerThreadSecond = 5_000;
        return (int) Math.ceil(getPeakWebRate() / callsPerThreadSecond);
    }

    public double getPeakWebRate() {
        return phases.stream()
                .mapToDouble(phase -> phase.flow().webOrdersPerSecond())
                .max()
                .orElse(0);
    }

    /** Draws the next arrival of a Poisson process with a {@code share} of each phase's rate, or infinity at the end. */
    public double drawArrivalSeconds(
            double fromSeconds, ToDoubleFunction<Flow> rateFunction, double share, RandomGenerator random) {
        for (int index = findPhaseIndex(fromSeconds); index < phases.size(); index++) {
            Phase phase = phases.get(index);
            double dueSeconds = Math.max(fromSeconds, phase.startSeconds())
                    + random.nextExponential() / (share * rateFunction.applyAsDouble(phase.flow()));
            if (dueSeconds < phase.getEndSeconds()) {
                return dueSeconds;
            }
        }
        return Double.POSITIVE_INFINITY;
    }

    public double getPeakRate() {
        return phases.stream()
                .mapToDouble(phase -> Math.max(phase.startRate, phase.endRate))
                .max()
                .orElseThrow();
    }

    /** Returns the index of the phase that contains this time; the first and the last extend outwards. */
    public int findPhaseIndex(double seconds) {
        int index = 0;
        while (index < phases.size() - 1 && seconds >= phases.get(index).getEndSeconds()) {
            index++;
        }
        return index;
    }

    /** Returns the actions of one kind, in time order. */
    public <T extends Event.Action> List<T> listActions(Class<T> kind) {
        return events.stream()
                .map(Event::action)
                .filter(kind::isInstance)
                .map(kind::cast)
                .toList();
    }

    /** The table {@code cluster}. */
    public record Cluster(int operatorCount, double epochSeconds, double operatorRoundTripMs, double siteRoundTripMs) {
        public static final int SITE_COUNT = 3;

        public boolean hasSites() {
            return siteRoundTripMs > 0;
        }
    }

    /** The table {@code population}. */
    public record Population(int makerCount, int traderCount, int offlineCount, double cancelOnDisconnectShare) {}

    /** One market's {@code market_class} and oracle path. */
    public record Market(int number, long startPriceTicks, double lotValue, double maxLeverage, PricePath path) {}

    /** The table {@code book}. */
    public record Book(
            long restingOrderCount,
            double makerShare,
            double marketZipf,
            Choice depthBps,
            @Nullable DeepQueue deepQueue) {}

    /** Extra orders at one tick on each side of a market's start price. */
    public record DeepQueue(int market, int ordersPerSide, int ownerCount) {}

    /** The table {@code positions}. */
    public record Positions(
            int leveragedTraderCount,
            int leveragedOfflineCount,
            Choice perAccount,
            double marketZipf,
            double longShare,
            Lognormal notional,
            Choice leverage,
            double insuranceBps,
            double stopShare,
            Range stopDistanceBps,
            List<Concentration> concentrations,
            @Nullable SingleLong singleLong) {}

    /** Leveraged offline accounts that hold one position, all on the same side of one market. */
    public record Concentration(int accountCount, boolean isLong, int market) {}

    /** The only long position of a market. */
    public record SingleLong(int market, double notional, double leverage) {}

    /** The table {@code feed}. */
    public record Feed(
            int fullSubscriberCount,
            int fullMarketsEach,
            int conflatedSubscriberCount,
            int conflatedMarketsEach,
            int conflatedIntervalMs) {}

    /** The table {@code clients}. */
    public record Clients(boolean hasClientOrderIds, boolean hasPrivateStreams) {}

    /** The table {@code quoting}. Level counts are for one side. */
    public record Quoting(
            int quoterCount,
            int marketCount,
            int levelCount,
            int changedLevelCount,
            double requotesPerSecond,
            double distanceBps,
            long levelLots,
            boolean usesMassQuotes,
            QuoteProtection protection) {
        static final Quoting NONE = new Quoting(0, 0, 0, 0, 0, 0, 0, true, QuoteProtection.NONE);
    }

    /** The table {@code oracle}, without the paths. */
    public record Oracle(double intervalMs, double noiseBps) {}

    /**
     * One {@code phase}.
     *
     * @param upperBounds the values of {@code pass}, or null if the phase is not measured
     */
    public record Phase(
            String name,
            double startSeconds,
            double durationSeconds,
            double startRate,
            double endRate,
            Flow flow,
            @Nullable Map<String, Double> upperBounds) {
        public double getEndSeconds() {
            return startSeconds + durationSeconds;
        }

        public double getMessageCount() {
            return (startRate + endRate) / 2 * durationSeconds;
        }
    }
}
