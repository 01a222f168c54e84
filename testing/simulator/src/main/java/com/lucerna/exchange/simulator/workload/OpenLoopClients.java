package com.lucerna.exchange.simulator.workload;

import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.client.Queries;
import com.lucerna.exchange.client.Refusal;
import com.lucerna.exchange.client.SessionListener;
import com.lucerna.exchange.protocol.sbe.LoginReplyDecoder;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.agrona.collections.LongArrayList;

/**
 * Accounts that send orders and cancels at a set total rate, whatever the answers, and read their state after each login. A quarter subscribe to depth. They have no
 * funds, so their commands cost the engine time and change no book. A few makers send most of the commands, in batches.
 */
public final class OpenLoopClients {
    static final int FIRST_ACCOUNT_ID = 100;
    static final int ACCOUNT_COUNT = 40;

    private static final int MAKER_COUNT = 8;
    private static final int MAKER_BATCH_SIZE = 4;
    private static final double MAKER_SHARE = 0.85;
    private static final double CANCEL_SHARE = 0.2;

    /** The outcomes of one interval. */
    public static final class Sample {
        private final LongArrayList latenciesNs = new LongArrayList();
        private int refusedCount;
        private int refusedCancelCount;
        private int refusedTraderOrderCount;
        private int noMajorityCount;
        private int loginCount;

        public long getAcceptedCount() {
            return latenciesNs.size();
        }

        public long getP99Ms() {
            return TimeUnit.NANOSECONDS.toMillis(latenciesNs.stream()
                    .sorted()
                    .skip(latenciesNs.size() * 99L / 100)
                    .findFirst()
                    .orElse(0L));
        }

        public int getRefusedCount() {
            return refusedCount;
        }

        public int getRefusedCancelCount() {
            return refusedCancelCount;
        }

        /** Returns the refused orders of the accounts that send far less than an equal share. */
        public int getRefusedTraderOrderCount() {
            return refusedTraderOrderCount;
        }

        public int getNoMajorityCount() {
            return noMajorityCount;
        }

        public int getLoginCount() {
            return loginCount;
        }

        @Override
        public String toString() {
            return "acceptedCount=%d p99Ms=%d refusedCount=%d refusedCancelCount=%d refusedTraderOrderCount=%d noMajorityCount=%d loginCount=%d"
                    .formatted(
                            getAcceptedCount(),
                            getP99Ms(),
                            refusedCount,
                            refusedCancelCount,
                            refusedTraderOrderCount,
                            noMajorityCount,
                            loginCount);
        }
    }

    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final List<Client> clients = new ArrayList<>();
    private final Commands commands = new Commands();
    private final OrderRequest order = new OrderRequest().setLimit(1, Side.BUY, Trader.MID_PRICE_TICKS - 100, 1);
    private Sample sample = new Sample();
    private int commandsPerSecond;

    OpenLoopClients(Scheduler scheduler, BiFunction<Integer, SessionListener, CheckedSession> sessionFactory) {
        this.scheduler = scheduler;
        random = scheduler.getRandom().split();
        for (int index = 0; index < ACCOUNT_COUNT; index++) {
            clients.add(new Client(index, sessionFactory));
        }
    }

    List<CheckedSession> listSessions() {
        return clients.stream().map(client -> client.session).toList();
    }

    /** Sets the total rate; 0 stops the traffic. */
    public void setRate(int newCommandsPerSecond) {
        boolean wasStopped = commandsPerSecond == 0;
        commandsPerSecond = newCommandsPerSecond;
        if (wasStopped) {
            sendNextFrame();
        }
    }

    /** Returns the outcomes since the previous call. */
    public Sample takeSample() {
        Sample taken = sample;
        sample = new Sample();
        return taken;
    }

    private void sendNextFrame() {
        if (commandsPerSecond == 0) {
            return;
        }
        double makerFramesPerCommand = MAKER_SHARE / MAKER_BATCH_SIZE;
        double framesPerCommand = makerFramesPerCommand + 1 - MAKER_SHARE;
        boolean isMaker = random.nextDouble(framesPerCommand) < makerFramesPerCommand;
        clients.get(isMaker ? random.nextInt(MAKER_COUNT) : random.nextInt(MAKER_COUNT, ACCOUNT_COUNT))
                .sendFrame(random.nextDouble() < CANCEL_SHARE);
        double delaySeconds = random.nextExponential() / (framesPerCommand * commandsPerSecond);
        scheduler.scheduleAtNs(scheduler.getNowNs() + (long) (delaySeconds * 1e9), this::sendNextFrame);
    }

    private final class Client implements SessionListener {
        private final CheckedSession session;
        private final boolean isMaker;
        private final Map<Long, Boolean> isCancelBySequence = new HashMap<>();

        Client(int index, BiFunction<Integer, SessionListener, CheckedSession> sessionFactory) {
            isMaker = index < MAKER_COUNT;
            session = sessionFactory.apply(FIRST_ACCOUNT_ID + index, this);
            if (index % 4 == 0) {
                session.session.subscribeDepth(1, 1, 500);
            }
        }

        void sendFrame(boolean isCancel) {
            int commandCount = isMaker ? MAKER_BATCH_SIZE : 1;
            for (int count = 0; count < commandCount; count++) {
                if (isCancel) {
                    commands.cancelOrder(Long.MAX_VALUE);
                } else {
                    commands.placeOrder(order);
                }
            }
            long sendNs = scheduler.getNowNs();
            Consumer<ResultDecoder> handler = result -> {
                isCancelBySequence.remove(result.sequence());
                sample.latenciesNs.addLong(scheduler.getNowNs() - sendNs);
            };
            long firstSequence = session.submit(commands, Collections.nCopies(commandCount, handler));
            for (int index = 0; index < commandCount; index++) {
                isCancelBySequence.put(firstSequence + index, isCancel);
            }
        }

        @Override
        public void onRefused(long sequence, Refusal refusal, int retryAfterMs) {
            boolean isCancel = Boolean.TRUE.equals(isCancelBySequence.remove(sequence));
            sample.refusedCount++;
            sample.refusedCancelCount += isCancel ? 1 : 0;
            sample.refusedTraderOrderCount += isCancel || isMaker ? 0 : 1;
            sample.noMajorityCount += refusal == Refusal.NO_MAJORITY ? 1 : 0;
        }

        @Override
        public void onLogin(LoginReplyDecoder reply) {
            sample.loginCount++;
            session.read(Queries.encodeAccountQuery(), (_, _) -> {});
        }
    }
}
