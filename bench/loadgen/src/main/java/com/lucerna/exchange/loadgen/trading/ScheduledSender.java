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
 *
 * <p>A socket write costs as much as dozens of messages. So a duty cycle writes for a bounded number of traders, in the order in
 * which their messages became due, and each write carries all that its trader has due. A saturated thread then makes fewer and
 * larger writes, and its lag stays bounded.
 */
public final class ScheduledSender implements ClientThread.Sender {
    /** Bounds the time for which a backlog keeps the thread from its replies. */
    private static final int MAX_FRAMES_PER_CYCLE = 2_048;

    private static final int MAX_WRITES_PER_CYCLE = 64;

    /** A trader with this many due messages does not wait for its turn, which could outlast its session's window. */
    private static final int MAX_WAITING_MESSAGE_COUNT = 256;

    private static final long MAX_LEAD_NS = MILLISECONDS.toNanos(10);
    private static final long MAX_BUSY_NS = MILLISECONDS.toNanos(1);
    private static final long MAX_ON_SCHEDULE_LAG_NS = 500_000;
    private static final int MAX_BUSY_DRAW_COUNT = 48;

    private final TradingContext context;
    private final DueFrames[] dueFramesByTrader;
    private final ArrivalSchedule[] schedules;
    private final long[] heapTimesNs;
    private final int[] heapTraders;
    private final ArrayDeque<DrawnFrame> drawnFrames = new ArrayDeque<>();
    private final ArrayDeque<DrawnFrame> emptyFrames = new ArrayDeque<>();
    private final ArrayDeque<DueFrames> waitingTraders = new ArrayDeque<>();
    private final ArrayDeque<DrawnFrame> submittedFrames = new ArrayDeque<>();
    private long lastIdleNs;

    public ScheduledSender(TradingContext context, List<Trader> traderList) {
        this.context = context;
        dueFramesByTrader = traderList.stream().map(DueFrames::new).toArray(DueFrames[]::new);
        schedules = traderList.stream()
                .map(trader -> context.plan.createSchedule(trader.clientIndex))
                .toArray(ArrivalSchedule[]::new);
        long[] firstTimesNs =
                Stream.of(schedules).mapToLong(ArrivalSchedule::advanceArrival).toArray();
        // A sorted array is a heap.
        heapTraders = IntStream.range(0, dueFramesByTrader.length)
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
        return waitingTraders.isEmpty() ? getNextUnqueuedNs() : waitingTraders.getFirst().waitStartNs;
    }

    private long getNextUnqueuedNs() {
        return drawnFrames.isEmpty() ? getNextUndrawnNs() : drawnFrames.getFirst().scheduledNs;
    }

    private long getNextUndrawnNs() {
        return heapTimesNs.length == 0 ? ArrivalSchedule.END_NS : heapTimesNs[0];
    }

    @Override
    public int sendDueMessages() {
        long nowNs = context.clock.getRunNs();
        int frameCount = 0;
        for (; frameCount < MAX_FRAMES_PER_CYCLE && getNextUnqueuedNs() <= nowNs; frameCount++) {
            if (drawnFrames.isEmpty()) {
                drawArrival();
            }
            DrawnFrame frame = drawnFrames.poll();
            if (frame != null) {
                queueFrame(frame);
            }
        }
        int writeCount = 0;
        for (; writeCount < MAX_WRITES_PER_CYCLE && !waitingTraders.isEmpty(); writeCount++) {
            DueFrames due = waitingTraders.removeFirst();
            due.isWaiting = false;
            submitFrames(due);
        }
        flushFrames();
        return Math.max(frameCount, writeCount);
    }

    private void queueFrame(DrawnFrame frame) {
        DueFrames due = requireNonNull(frame.owner);
        due.addFrame(frame);
        if (due.getMessageCount() >= MAX_WAITING_MESSAGE_COUNT) {
            submitFrames(due);
        } else if (!due.isWaiting) {
            due.isWaiting = true;
            due.waitStartNs = frame.scheduledNs;
            waitingTraders.add(due);
        }
    }

    private void submitFrames(DueFrames due) {
        for (DrawnFrame frame; (frame = due.pollFrame()) != null; ) {
            if (due.trader.isOffline()) {
                context.recorder.addCount(frame.phaseIndex, Count.SKIPPED, frame.messageCount);
                due.trader.discardFrame(frame);
                emptyFrames.push(frame);
            } else {
                context.recorder.recordOffered(frame.phaseIndex, frame.scheduledNs, frame.messageCount);
                due.trader.submitFrame(frame);
                submittedFrames.add(frame);
            }
            due.trader.addDrawnFrames(-1);
        }
    }

    private void flushFrames() {
        if (submittedFrames.isEmpty()) {
            return;
        }
        context.thread.flushSessions();
        // The lag ends after the last write of the cycle, which overstates that of the earlier writes.
        long sentNs = context.clock.getRunNs();
        for (DrawnFrame frame; (frame = submittedFrames.poll()) != null; ) {
            context.recorder.recordTiming(
                    frame.phaseIndex, Timing.SEND_LAG, sentNs - frame.scheduledNs, frame.messageCount);
            emptyFrames.push(frame);
        }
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
        DueFrames owner = dueFramesByTrader[traderIndex];
        Trader trader = owner.trader;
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
                    finishFrame(owner);
                }
                context.generator.addMessage(trader);
            }
            finishFrame(owner);
        }
        replaceFirst(schedule.advanceArrival(), traderIndex);
    }

    private void finishFrame(DueFrames owner) {
        DrawnFrame frame = context.batch.replaceFrame(emptyFrames.isEmpty() ? new DrawnFrame() : emptyFrames.pop());
        frame.owner = owner;
        frame.messageCount = frame.commands.getCount();
        owner.trader.addDrawnFrames(1);
        drawnFrames.add(frame);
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
