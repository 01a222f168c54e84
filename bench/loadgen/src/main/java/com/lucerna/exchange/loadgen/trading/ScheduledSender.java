package com.lucerna.exchange.loadgen.trading;

import com.lucerna.exchange.loadgen.plan.ArrivalSchedule;
import com.lucerna.exchange.loadgen.result.Count;
import com.lucerna.exchange.loadgen.result.Timing;
import com.lucerna.exchange.loadgen.session.ClientThread;
import com.lucerna.exchange.protocol.Limits;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Sends each trader's messages at their scheduled times, whatever the replies do. The traders form a binary heap by
 * next arrival. It allocates nothing.
 */
public final class ScheduledSender implements ClientThread.Sender {
    /** Bounds the time for which a backlog keeps the thread from its replies. */
    private static final int MAX_ARRIVALS_PER_CYCLE = 2_048;

    private final TradingContext context;
    private final Trader[] traders;
    private final ArrivalSchedule[] schedules;
    private final long[] heapTimesNs;
    private final int[] heapTraders;
    private final long[] sentTimesNs = new long[MAX_ARRIVALS_PER_CYCLE];
    private final int[] sentMessageCounts = new int[MAX_ARRIVALS_PER_CYCLE];
    private final int[] sentPhaseIndexes = new int[MAX_ARRIVALS_PER_CYCLE];

    public ScheduledSender(TradingContext context, List<Trader> traderList) {
        this.context = context;
        traders = traderList.toArray(Trader[]::new);
        schedules = traderList.stream()
                .map(trader -> context.plan.createSchedule(trader.clientIndex))
                .toArray(ArrivalSchedule[]::new);
        long[] firstTimesNs =
                Stream.of(schedules).mapToLong(ArrivalSchedule::advanceArrival).toArray();
        // A sorted array is a heap.
        heapTraders = IntStream.range(0, traders.length)
                .boxed()
                .sorted(Comparator.comparingLong(index -> firstTimesNs[index]))
                .mapToInt(Integer::intValue)
                .toArray();
        heapTimesNs = IntStream.of(heapTraders)
                .mapToLong(index -> firstTimesNs[index])
                .toArray();
    }

    @Override
    public long getNextArrivalNs() {
        return heapTimesNs.length == 0 ? ArrivalSchedule.END_NS : heapTimesNs[0];
    }

    @Override
    public int sendDueMessages() {
        long nowNs = context.clock.getRunNs();
        int arrivalCount = 0;
        for (; arrivalCount < MAX_ARRIVALS_PER_CYCLE && getNextArrivalNs() <= nowNs; arrivalCount++) {
            int traderIndex = heapTraders[0];
            ArrivalSchedule schedule = schedules[traderIndex];
            sentTimesNs[arrivalCount] = heapTimesNs[0];
            sentPhaseIndexes[arrivalCount] = schedule.getPhaseIndex();
            sentMessageCounts[arrivalCount] = sendArrival(traders[traderIndex], schedule, heapTimesNs[0]);
            replaceFirst(schedule.advanceArrival(), traderIndex);
        }
        if (arrivalCount > 0) {
            context.thread.flushSessions();
            // The lag ends after the last write of the cycle, which overstates that of the earlier writes.
            long sentNs = context.clock.getRunNs();
            for (int index = 0; index < arrivalCount; index++) {
                if (sentMessageCounts[index] > 0) {
                    context.recorder.recordTiming(
                            sentPhaseIndexes[index],
                            Timing.SEND_LAG,
                            sentNs - sentTimesNs[index],
                            sentMessageCounts[index]);
                }
            }
        }
        return arrivalCount;
    }

    /** Returns the number of messages sent. */
    private int sendArrival(Trader trader, ArrivalSchedule schedule, long scheduledNs) {
        int phaseIndex = schedule.getPhaseIndex();
        int drawnCount = schedule.drawMessageCount(trader.isMaker);
        int messageCount = Math.max(1, drawnCount);
        if (trader.isOffline()) {
            context.recorder.addCount(phaseIndex, Count.SKIPPED, messageCount);
            return 0;
        }
        context.recorder.recordOffered(phaseIndex, scheduledNs, messageCount);

        context.generator.startArrival(scheduledNs, phaseIndex);
        if (drawnCount == 0) {
            context.generator.addDeepQueueMessage(trader);
        }
        for (int index = 0; index < drawnCount; index++) {
            if (context.batch.commands.getCount() == Limits.MAX_COMMANDS_PER_FRAME) {
                trader.submitBatch();
            }
            context.generator.addMessage(trader);
        }
        trader.submitBatch();
        return messageCount;
    }

    private void replaceFirst(long timeNs, int traderIndex) {
        int hole = 0;
        for (int child = 1; child < heapTimesNs.length; child = 2 * hole + 1) {
            if (child + 1 < heapTimesNs.length && heapTimesNs[child + 1] < heapTimesNs[child]) {
                child++;
            }
            if (heapTimesNs[child] >= timeNs) {
                break;
            }
            heapTimesNs[hole] = heapTimesNs[child];
            heapTraders[hole] = heapTraders[child];
            hole = child;
        }
        heapTimesNs[hole] = timeNs;
        heapTraders[hole] = traderIndex;
    }
}
