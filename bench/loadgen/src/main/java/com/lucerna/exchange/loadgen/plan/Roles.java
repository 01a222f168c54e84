package com.lucerna.exchange.loadgen.plan;

import com.lucerna.exchange.loadgen.plan.RandomStreams.Purpose;
import com.lucerna.exchange.loadgen.workload.Workload;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Numbers the accounts of a workload and draws their roles. Client indexes are, in order: makers, traders, offline
 * accounts (leveraged ones first), the holder of the single long position, the sweeper, the prober, the quoters and
 * the web traders. Immutable.
 */
public final class Roles {
    private static final double CALLS_PER_WEB_TRADER_SECOND = 50;

    private final Workload workload;
    private final int makerCount;
    private final int sessionCount;
    private final int sweeperIndex;
    private final BitSet leveraged;
    private final BitSet fullSubscribers;
    private final BitSet conflatedSubscribers;
    private final BitSet cancelOnDisconnectMakers;
    private final int[] deepQueueOwners;
    private final int[] unleveragedTraders;

    Roles(Workload workload, RandomStreams streams) {
        this.workload = workload;
        Workload.Population population = workload.population();
        Workload.Positions positions = workload.positions();
        Workload.DeepQueue deepQueue = workload.book().deepQueue();
        makerCount = population.makerCount();
        sessionCount = makerCount + population.traderCount();
        sweeperIndex = sessionCount + population.offlineCount() + (positions.singleLong() == null ? 0 : 1);
        BitSet leveragedClients = streams.selectMembers(
                Purpose.LEVERAGED_TRADERS,
                0,
                IntStream.range(makerCount, sessionCount),
                positions.leveragedTraderCount());
        leveragedClients.set(sessionCount, sessionCount + positions.leveragedOfflineCount());
        leveragedClients.set(sessionCount + population.offlineCount(), sweeperIndex);
        leveraged = leveragedClients;
        fullSubscribers = streams.selectMembers(
                Purpose.FULL_SUBSCRIBERS,
                0,
                IntStream.range(0, makerCount),
                workload.feed().fullSubscriberCount());
        conflatedSubscribers = streams.selectMembers(
                Purpose.CONFLATED_SUBSCRIBERS,
                0,
                IntStream.range(makerCount, sessionCount),
                workload.feed().conflatedSubscriberCount());
        cancelOnDisconnectMakers = streams.selectMembers(
                Purpose.CANCEL_ON_DISCONNECT,
                0,
                IntStream.range(0, makerCount),
                Math.round(makerCount * population.cancelOnDisconnectShare()));
        unleveragedTraders = IntStream.range(makerCount, sessionCount)
                .filter(index -> !leveragedClients.get(index))
                .toArray();
        deepQueueOwners = streams
                .selectMembers(
                        Purpose.DEEP_QUEUE_OWNERS,
                        0,
                        IntStream.concat(IntStream.range(0, makerCount), IntStream.of(unleveragedTraders)),
                        deepQueue == null ? 0 : deepQueue.ownerCount())
                .stream()
                .toArray();
    }

    public int getMakerCount() {
        return makerCount;
    }

    /** Returns the number of makers and traders. */
    public int getSessionCount() {
        return sessionCount;
    }

    /** Returns the index of the account that sends sweeps, which is also the number of the workload's own accounts. */
    public int getSweeperIndex() {
        return sweeperIndex;
    }

    /** Returns the index of the account that writes through one gateway and reads through another. */
    public int getProberIndex() {
        return sweeperIndex + 1;
    }

    /** Lists the accounts of the table {@code quoting}, which the first worker runs. */
    public IntStream listQuoterIndexes() {
        return IntStream.range(getProberIndex() + 1, getFirstWebTraderIndex());
    }

    public int getFirstWebTraderIndex() {
        return getProberIndex() + 1 + workload.quoting().quoterCount();
    }

    /** Returns an even number: half of them use REST, and half WebSocket. */
    public int getWebTraderCount() {
        return 2 * (int) Math.ceil(workload.getPeakWebRate() / CALLS_PER_WEB_TRADER_SECOND / 2);
    }

    public int getAccountCount() {
        return getFirstWebTraderIndex() + getWebTraderCount();
    }

    public boolean isMaker(int clientIndex) {
        return clientIndex < makerCount;
    }

    public boolean isLeveraged(int clientIndex) {
        return leveraged.get(clientIndex);
    }

    public boolean isFullSubscriber(int clientIndex) {
        return fullSubscribers.get(clientIndex);
    }

    public boolean isConflatedSubscriber(int clientIndex) {
        return conflatedSubscribers.get(clientIndex);
    }

    public boolean hasCancelOnDisconnect(int clientIndex) {
        return cancelOnDisconnectMakers.get(clientIndex);
    }

    public boolean isDeepQueueOwner(int clientIndex) {
        return Arrays.binarySearch(deepQueueOwners, clientIndex) >= 0;
    }

    /** Returns the number of this client's preloaded orders, without those of the deep queue. */
    public long getPreloadOrderCount(int clientIndex) {
        long totalCount = workload.book().restingOrderCount();
        long makerOrderCount = unleveragedTraders.length == 0
                ? totalCount
                : Math.round(totalCount * workload.book().makerShare());
        return isMaker(clientIndex)
                ? divideEvenly(makerOrderCount, makerCount, clientIndex)
                : divideEvenly(
                        totalCount - makerOrderCount,
                        unleveragedTraders.length,
                        Arrays.binarySearch(unleveragedTraders, clientIndex));
    }

    /** Returns the number of this client's preloaded orders on each side of the deep queue. */
    public long getDeepQueueOrderCount(int clientIndex) {
        Workload.DeepQueue deepQueue = workload.book().deepQueue();
        return deepQueue == null
                ? 0
                : divideEvenly(
                        deepQueue.ordersPerSide(),
                        deepQueueOwners.length,
                        Arrays.binarySearch(deepQueueOwners, clientIndex));
    }

    /** Returns the part of {@code total} that goes to {@code rank}, and 0 for a negative rank. */
    static long divideEvenly(long total, int partCount, int rank) {
        return rank < 0 ? 0 : total / partCount + (rank < total % partCount ? 1 : 0);
    }
}
