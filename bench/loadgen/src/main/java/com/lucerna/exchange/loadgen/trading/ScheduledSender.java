package com.lucerna.exchange.loadgen.trading;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.lucerna.exchange.loadgen.plan.ArrivalSchedule;
import com.lucerna.exchange.loadgen.result.Count;
import com.lucerna.exchange.loadgen.result.Timing;
import com.lucerna.exchange.loadgen.session.ClientThread;
import com.lucerna.exchange.protocol.Limits;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Sends each trader's messages at their scheduled times, whatever the replies do. The traders form a binary heap by
 * next arrival. While nothing is due, it draws the next messages ahead, so that drawing does not count as latency in a burst.
 */
public final class ScheduledSender implements ClientThread.Sender {
    /** Bounds the time for which a backlog keeps the thread from its replies. */
    private static final int MAX_FRAMES_PER_CYCLE = 2_048;

    private static final long MAX_LEAD_NS = MILLISECONDS.toNanos(10);
    private static final long MAX_BUSY_NS = MILLISECONDS.toNanos(1);
    private static final long MAX_ON_SCHEDULE_LAG_NS = 500_000;
    private static final int MAX_BUSY_DRAW_COUNT = 48;

    private final TradingContext context;
    private final Trader[] traders;
    private final ArrivalSchedule[] schedules;
    private final long[] heapTimesNs;
    private final int[] heapTraders;
    private final ArrayDeque<DrawnFrame> drawnFrames = new ArrayDeque<>();
    private final ArrayDeque<DrawnFrame> emptyFrames = new ArrayDeque<>();
    private final long[] sentTimesNs = new long[MAX_FRAMES_PER_CYCLE];
    private final int[] sentMessageCounts = new int[MAX_FRAMES_PER_CYCLE];
    private final int[] sentPhaseIndexes = new int[MAX_FRAMES_PER_CYCLE];
    private long lastIdleNs;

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
        return drawnFrames.isEmpty() ? getNextUndrawnNs() : drawnFrames.getFirst().scheduledNs;
    }

    private long getNextUndrawnNs() {
        return heapTimesNs.length == 0 ? ArrivalSchedule.END_NS : heapTimesNs[0];
    }

    @Override
    public int sendDueMessages() {
        long nowNs = context.clock.getRunNs();
        int frameCount = 0;
        for (int step = 0; step < MAX_FRAMES_PER_CYCLE && getNextArrivalNs() <= nowNs; step++) {
            if (drawnFrames.isEmpty()) {
                drawArrival();
            }
            DrawnFrame frame = drawnFrames.poll();
            if (frame != null) {
                sentTimesNs[frameCount] = frame.scheduledNs;
                sentPhaseIndexes[frameCount] = frame.phaseIndex;
                sentMessageCounts[frameCount++] = sendFrame(frame);
                emptyFrames.push(frame);
            }
        }
        if (frameCount > 0) {
            context.thread.flushSessions();
            // The lag ends after the last write of the cycle, which overstates that of the earlier writes.
            long sentNs = context.clock.getRunNs();
            for (int index = 0; index < frameCount; index++) {
                if (sentMessageCounts[index] > 0) {
                    context.recorder.recordTiming(
                            sentPhaseIndexes[index],
                            Timing.SEND_LAG,
                            sentNs - sentTimesNs[index],
                            sentMessageCounts[index]);
                }
            }
        }
        return frameCount;
    }

    /** A thread that is never idle draws whenever it is on schedule, so that it does not enter a burst without a lead. */
    @Override
    public int drawAhead(boolean isIdle) {
        long nowNs = context.clock.getRunNs();
        lastIdleNs = isIdle ? nowNs : lastIdleNs;
        boolean isSaturated = nowNs - lastIdleNs > MAX_BUSY_NS && getNextArrivalNs() > nowNs - MAX_ON_SCHEDULE_LAG_NS;
        int maxCount = isIdle ? 1 : isSaturated ? MAX_BUSY_DRAW_COUNT : 0;
        int count = 0;
        for (; count < maxCount && getNextUndrawnNs() <= nowNs + MAX_LEAD_NS; count++) {
            drawArrival();
        }
        return count;
    }

    private void drawArrival() {
        int traderIndex = heapTraders[0];
        Trader trader = traders[traderIndex];
        ArrivalSchedule schedule = schedules[traderIndex];
        int drawnCount = schedule.drawMessageCount(trader.isMaker);
        if (trader.isOffline()) {
            context.recorder.addCount(schedule.getPhaseIndex(), Count.SKIPPED, Math.max(1, drawnCount));
        } else {
            context.generator.startArrival(heapTimesNs[0], schedule.getPhaseIndex());
            if (drawnCount == 0) {
                context.generator.addDeepQueueMessage(trader);
            }
            for (int index = 0; index < drawnCount; index++) {
                if (context.batch.getFrame().commands.getCount() == Limits.MAX_COMMANDS_PER_FRAME) {
                    finishFrame(trader);
                }
                context.generator.addMessage(trader);
            }
            finishFrame(trader);
        }
        replaceFirst(schedule.advanceArrival(), traderIndex);
    }

    private void finishFrame(Trader trader) {
        DrawnFrame frame = context.batch.replaceFrame(emptyFrames.isEmpty() ? new DrawnFrame() : emptyFrames.pop());
        frame.trader = trader;
        trader.addDrawnFrames(1);
        drawnFrames.add(frame);
    }

    /** Returns the number of messages sent. */
    private int sendFrame(DrawnFrame frame) {
        Trader trader = requireNonNull(frame.trader);
        int messageCount = frame.commands.getCount();
        boolean isSkipped = trader.isOffline();
        if (isSkipped) {
            context.recorder.addCount(frame.phaseIndex, Count.SKIPPED, messageCount);
            trader.discardFrame(frame);
        } else {
            context.recorder.recordOffered(frame.phaseIndex, frame.scheduledNs, messageCount);
            trader.submitFrame(frame);
        }
        trader.addDrawnFrames(-1);
        return isSkipped ? 0 : messageCount;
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
