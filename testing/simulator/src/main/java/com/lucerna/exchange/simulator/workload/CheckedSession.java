package com.lucerna.exchange.simulator.workload;

import static java.util.Objects.requireNonNull;

import com.lucerna.exchange.checker.HistoryChecker;
import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.ExchangeSession;
import com.lucerna.exchange.client.Refusal;
import com.lucerna.exchange.client.SessionGroup;
import com.lucerna.exchange.client.SessionListener;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.LoginReplyDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.simulator.check.Checks;
import com.lucerna.exchange.simulator.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** An SDK session that checks the outcome of every request and the position of every read. */
final class CheckedSession implements SessionListener {
    /** The reply to a read. */
    interface ReadHandler {
        void onReply(DirectBuffer buffer, int offset);
    }

    private static final class Request {
        final Consumer<ResultDecoder> handler;
        final long positionAtSend;
        final long sendMs;
        boolean isUnknown;

        Request(Consumer<ResultDecoder> handler, long positionAtSend, long sendMs) {
            this.handler = handler;
            this.positionAtSend = positionAtSend;
            this.sendMs = sendMs;
        }
    }

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Read(byte[] query, long positionAtSend, ReadHandler handler) {}

    final ExchangeSession session;
    final HistoryChecker.SessionChecker checker;
    private final Scheduler scheduler;
    private final Checks checks;
    private final int accountId;
    private final SessionListener listener;
    private final TreeMap<Long, Request> requests = new TreeMap<>();
    private final Map<Long, Read> reads = new HashMap<>();
    private final ArrayDeque<Read> refusedReads = new ArrayDeque<>();
    private final Set<Refusal> refusalReasons = EnumSet.noneOf(Refusal.class);
    private long refusedCount;
    private long unknownCount;

    CheckedSession(
            Scheduler scheduler,
            Checks checks,
            SessionGroup group,
            SessionOptions options,
            int accountId,
            SessionListener listener) {
        this.scheduler = scheduler;
        this.checks = checks;
        this.accountId = accountId;
        this.listener = listener;
        checker = checks.history.createSessionChecker(accountId);
        session = group.createSession(options, this);
    }

    /** Submits {@code commands}; {@code handlers} has one element for each, which gets its result. Returns the first sequence number. */
    long submit(Commands commands, List<Consumer<ResultDecoder>> handlers) {
        long firstSequence = session.submit(commands);
        long sequence = firstSequence;
        if (sequence != ExchangeSession.NOT_SUBMITTED) {
            for (Consumer<ResultDecoder> handler : handlers) {
                requests.put(
                        sequence++,
                        new Request(handler, checks.history.getAcknowledgedPosition(), scheduler.getNowMs()));
            }
        }
        return firstSequence;
    }

    boolean isPending(long sequence) {
        return requests.containsKey(sequence);
    }

    /** Sends a read; {@link #retryRefusedReads} repeats it until it is answered. */
    void read(byte[] query, ReadHandler handler) {
        reads.put(session.read(query), new Read(query, checks.history.getAcknowledgedPosition(), handler));
    }

    void retryRefusedReads() {
        for (int remaining = refusedReads.size(); remaining > 0; remaining--) {
            Read read = refusedReads.remove();
            read(read.query(), read.handler());
        }
    }

    int getPendingReadCount() {
        return reads.size() + refusedReads.size();
    }

    int getPendingRequestCount() {
        return requests.size();
    }

    Set<Refusal> getRefusalReasons() {
        return refusalReasons;
    }

    long getRefusedCount() {
        return refusedCount;
    }

    long getUnknownCount() {
        return unknownCount;
    }

    /** Checks that every request gets a result, a refusal or "unknown" within {@code limitMs} (P10). */
    void checkAnswerDelay(long limitMs) {
        for (Map.Entry<Long, Request> entry : requests.entrySet()) {
            if (!entry.getValue().isUnknown) {
                long delayMs = scheduler.getNowMs() - entry.getValue().sendMs;
                if (delayMs > limitMs) {
                    report(Promise.P10, "sequence=" + entry.getKey() + " has no answer after delayMs=" + delayMs);
                }
                return;
            }
        }
    }

    @Override
    public void onResult(ResultDecoder result) {
        Request request = requests.remove(result.sequence());
        if (request == null) {
            report(Promise.P10, "sequence=" + result.sequence() + " got a result after its final outcome");
        } else if (result.value() == Checks.DIVERGENT_VALUE) {
            report(Promise.P2, "sequence=" + result.sequence() + " got a result that only one operator computed");
        } else if (result.code() == ResultCode.RESULT_DISCARDED
                || result.code() == ResultCode.DUPLICATE_CLIENT_ORDER_ID) {
            report(Promise.P2, "sequence=" + result.sequence() + " was sent once and got code=" + result.code());
        } else {
            checker.checkResult(result.sequence(), result.position(), request.positionAtSend);
            if (result.code() != ResultCode.OK
                    && result.code() != ResultCode.INVALID_PARAMETER
                    && result.orderId() != 0) {
                checker.checkTakenIds(result.sequence(), result.orderId(), 1);
            }
            checks.gaps.recordAcknowledgment();
            request.handler.accept(result);
        }
    }

    @Override
    public void onRefused(long sequence, Refusal refusal, int retryAfterMs) {
        refusedCount++;
        refusalReasons.add(refusal);
        checks.history.recordRefusal();
        if (requests.remove(sequence) == null) {
            report(Promise.P10, "sequence=" + sequence + " got refusal=" + refusal + " after its final outcome");
        }
        listener.onRefused(sequence, refusal, retryAfterMs);
    }

    @Override
    public void onOutcomeUnknown(long sequence) {
        Request request = requests.get(sequence);
        if (request == null) {
            report(Promise.P10, "sequence=" + sequence + " was reported unknown after its final outcome");
        } else if (!request.isUnknown) {
            request.isUnknown = true;
            unknownCount++;
        }
    }

    @Override
    public void onReadReply(long readId, long position, DirectBuffer buffer, int offset, int length) {
        Read read = requireNonNull(reads.remove(readId), "a read was answered twice");
        checker.checkReadPosition(position, read.positionAtSend());
        read.handler().onReply(buffer, offset);
    }

    @Override
    public void onReadRefused(long readId, Refusal refusal) {
        refusedReads.add(requireNonNull(reads.remove(readId), "a read was answered twice"));
    }

    @Override
    public void onLogin(LoginReplyDecoder reply) {
        scheduler.writeTrace("accountId=" + accountId + " logged in at gateway=" + session.getGatewayIndex());
        listener.onLogin(reply);
    }

    @Override
    public void onDisconnect(String reason) {
        scheduler.writeTrace("accountId=" + accountId + " disconnected: " + reason);
        listener.onDisconnect(reason);
    }

    @Override
    public void onFailure(String reason) {
        report(Promise.P8, "the session failed: " + reason);
    }

    @Override
    public void onEvent(FeedKind feed, int templateId, DirectBuffer buffer, int offset, int length) {
        if (buffer.getLong(offset + length - Long.BYTES) == Checks.DIVERGENT_VALUE) {
            report(Promise.P3, "got an event that only one operator computed: templateId=" + templateId);
        }
        listener.onEvent(feed, templateId, buffer, offset, length);
    }

    @Override
    public void onStreamGap(FeedKind feed, int marketId, boolean isMarked) {
        if (!isMarked) {
            report(Promise.P3, "unmarked gap in feed=" + feed + " marketId=" + marketId);
        }
        listener.onStreamGap(feed, marketId, isMarked);
    }

    void report(Promise promise, String description) {
        checks.verdict.report(promise, "accountId=" + accountId + ": " + description);
    }
}
