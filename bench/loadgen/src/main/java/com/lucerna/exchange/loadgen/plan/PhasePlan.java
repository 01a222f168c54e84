package com.lucerna.exchange.loadgen.plan;

import com.lucerna.exchange.loadgen.workload.Choice;
import com.lucerna.exchange.loadgen.workload.Distribution;
import com.lucerna.exchange.loadgen.workload.Flow;
import com.lucerna.exchange.loadgen.workload.Flow.Action;
import com.lucerna.exchange.loadgen.workload.Flow.OrderKind;
import com.lucerna.exchange.loadgen.workload.Workload;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The arrival process of one phase. An arrival is one batch of a maker, or one message of a trader or for the deep
 * queue. Each client's arrivals are a Poisson process in <i>smooth time</i>, which runs faster than real time during a
 * burst and slower outside it. Immutable.
 */
@SuppressWarnings("EnumOrdinal")
public final class PhasePlan {
    private final Workload.Phase phase;
    private final Flow flow;
    private final Roles roles;
    private final Distribution markets;
    private final Distribution makers;
    private final Distribution traders;
    private final Distribution batchSizes;
    private final double arrivalsPerMakerMessage;
    private final double deepQueueMessageShare;
    private final int deepQueueOwnerCount;
    private final double smoothStartSeconds;
    private final double smoothEndSeconds;

    PhasePlan(Workload workload, Workload.Phase phase, Roles roles) {
        this.phase = phase;
        this.flow = phase.flow();
        this.roles = roles;
        markets = createMarketDistribution(workload.markets().size(), flow);
        makers = Distribution.createZipf(roles.getMakerCount(), flow.makerZipf());
        traders = Distribution.createZipf(Math.max(1, workload.population().traderCount()), flow.traderZipf());
        Choice batch = flow.batch();
        double[] batchesPerMessage = IntStream.range(0, batch.getSize())
                .mapToDouble(index -> batch.getShare(index) / batch.getValue(index))
                .toArray();
        batchSizes = new Distribution(batchesPerMessage);
        arrivalsPerMakerMessage = Arrays.stream(batchesPerMessage).sum();
        double restingShare = flow.types().getProbability(OrderKind.POST_ONLY.ordinal())
                + flow.types().getProbability(OrderKind.GTC.ordinal());
        deepQueueMessageShare =
                flow.deepQueueShare() * (1 - flow.mix().getProbability(Action.NEW.ordinal()) * (1 - restingShare));
        Workload.DeepQueue deepQueue = workload.book().deepQueue();
        deepQueueOwnerCount = deepQueue == null ? 0 : deepQueue.ownerCount();
        smoothStartSeconds = convertTime(phase.startSeconds(), true);
        smoothEndSeconds = convertTime(phase.getEndSeconds(), true);
    }

    public Workload.Phase getPhase() {
        return phase;
    }

    /** Returns the distribution of messages over market indexes, with the hot market. */
    public Distribution getMarkets() {
        return markets;
    }

    public int drawBatchSize(RandomGenerator random) {
        return (int) flow.batch().getValue(batchSizes.drawIndex(random));
    }

    /** Returns the share of all messages that this client sends. */
    public double computeMessageShare(int clientIndex) {
        return computeOrdinaryMessageShare(clientIndex) + computeDeepQueueShare(clientIndex);
    }

    /** Returns this client's arrivals for each message of the phase, those for the deep queue included. */
    public double computeArrivalShare(int clientIndex) {
        return computeOrdinaryMessageShare(clientIndex) * (roles.isMaker(clientIndex) ? arrivalsPerMakerMessage : 1)
                + computeDeepQueueShare(clientIndex);
    }

    /** Returns the share of all messages that this client aims at the deep queue. */
    public double computeDeepQueueShare(int clientIndex) {
        return roles.isDeepQueueOwner(clientIndex) ? deepQueueMessageShare / deepQueueOwnerCount : 0;
    }

    double getSmoothStartSeconds() {
        return smoothStartSeconds;
    }

    /** Returns the smooth time at which {@code messageCount} more messages are due, or infinity after the phase. */
    double advanceSmoothTime(double smoothSeconds, double messageCount) {
        double slope = (phase.endRate() - phase.startRate()) / (smoothEndSeconds - smoothStartSeconds);
        double rate = phase.startRate() + slope * (smoothSeconds - smoothStartSeconds);
        // The root of rate * d + slope * d^2 / 2 = messageCount, in a form that also holds for slope 0.
        double next = smoothSeconds + 2 * messageCount / (rate + Math.sqrt(rate * rate + 2 * slope * messageCount));
        return next < smoothEndSeconds ? next : Double.POSITIVE_INFINITY;
    }

    /** Converts real time to smooth time or back. The two agree at the start of each burst period. */
    double convertTime(double seconds, boolean isToSmooth) {
        Flow.Burst burst = flow.burst();
        if (burst == null) {
            return seconds;
        }
        double periodSeconds = burst.periodMs() / 1e3;
        double realWidth = burst.widthMs() / burst.periodMs();
        double smoothWidth = burst.share() + (1 - burst.share()) * realWidth;
        double fromWidth = isToSmooth ? realWidth : smoothWidth;
        double toWidth = isToSmooth ? smoothWidth : realWidth;
        double periods = seconds / periodSeconds;
        double wholePeriods = Math.floor(periods);
        double fraction = periods - wholePeriods;
        double converted = fraction < fromWidth
                ? fraction * toWidth / fromWidth
                : toWidth + (fraction - fromWidth) * (1 - toWidth) / (1 - fromWidth);
        return (wholePeriods + converted) * periodSeconds;
    }

    private double computeOrdinaryMessageShare(int clientIndex) {
        double share = roles.isMaker(clientIndex)
                ? flow.makerShare() * makers.getProbability(clientIndex)
                : (1 - flow.makerShare()) * traders.getProbability(clientIndex - roles.getMakerCount());
        return share * (1 - deepQueueMessageShare);
    }

    private static Distribution createMarketDistribution(int marketCount, Flow flow) {
        Distribution zipf = Distribution.createZipf(marketCount, flow.marketZipf());
        Flow.Hot hot = flow.hot();
        if (hot == null) {
            return zipf;
        }
        return new Distribution(IntStream.range(0, marketCount)
                .mapToDouble(index ->
                        zipf.getProbability(index) * (1 - hot.share()) + (index == hot.market() - 1 ? hot.share() : 0))
                .toArray());
    }
}
