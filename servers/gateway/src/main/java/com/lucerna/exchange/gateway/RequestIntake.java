package com.lucerna.exchange.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.RequestExpiry;
import com.lucerna.exchange.protocol.sbe.CloseReason;
import com.lucerna.exchange.protocol.sbe.RefusalReason;
import com.lucerna.exchange.protocol.sbe.RequestsDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsInputEncoder;
import com.lucerna.exchange.protocol.sbe.ScopesDecoder;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Validates a frame of requests, and forwards or refuses each. A request is refused only if its number is above the
 * session's last at login and above all that this connection forwarded, so a refused request can never take effect.
 */
final class RequestIntake {
    /** The lifetime of a request whose {@code expiresAtMs} is 0. */
    private static final long DEFAULT_LIFETIME_MS = 5_000;

    /** Leaves room for any sum of a sequence number and a window. */
    private static final long MAX_SEQUENCE = 1L << 62;

    /** A full token bucket admits a whole frame, and each of its costly commands holds up the matching of all later requests. */
    private static final int MAX_COSTLY_COMMANDS_PER_FRAME = 8;

    /** The decision on all commands of one class in the present frame. */
    private static final class Verdict {
        int tokenCount;
        int retryAfterMs;

        @Nullable
        RefusalReason reason;
    }

    private final ShardParts parts;
    private final InputQueue queue;
    private final SessionBalancer balancer;
    private final ExchangeHistory history;
    private final RequestsInputEncoder inputEncoder = new RequestsInputEncoder();
    private final Verdict normal = new Verdict();
    private final Verdict riskReducing = new Verdict();
    private final Verdict privileged = new Verdict();
    private final Verdict resend = new Verdict();
    private final Verdict excessCostly = new Verdict();
    private final Verdict[] verdicts = new Verdict[Limits.MAX_COMMANDS_PER_FRAME];

    /** The offset of each command in the frame, followed by the end of the last. */
    private final int[] itemOffsets = new int[Limits.MAX_COMMANDS_PER_FRAME + 1];

    private int matchingCount;

    RequestIntake(ShardParts parts, SessionBalancer balancer, ExchangeHistory history) {
        this.history = history;
        this.balancer = balancer;
        this.parts = parts;
        queue = parts.queue();
        excessCostly.reason = RefusalReason.RATE_LIMITED;
        excessCostly.retryAfterMs = AdmissionControl.DEFAULT_RETRY_AFTER_MS;
    }

    void onRequests(ClientConnection client, RequestsDecoder requests) {
        DirectBuffer buffer = requests.buffer();
        int listOffset = requests.limit() + RequestsDecoder.commandsHeaderLength();
        long firstSequence = requests.firstSequence();
        int commandCount = validateFrame(client, requests, listOffset);
        long confirmedSequence = getConfirmedSequence(client, requests, commandCount);
        client.lastReceivedSequence = firstSequence + commandCount - 1;

        classifyCommands(client, buffer, listOffset, firstSequence, commandCount);
        long nowNs = parts.getTimeNs();
        decide(
                client,
                normal,
                AdmissionControl.CommandClass.NORMAL,
                client.getBudget().orders(),
                nowNs);
        decide(
                client,
                riskReducing,
                AdmissionControl.CommandClass.RISK_REDUCING,
                client.getBudget().cancels(),
                nowNs);
        ControlBudget control = client.findControlBudget();
        decide(
                client,
                privileged,
                AdmissionControl.CommandClass.PRIVILEGED,
                control == null || ScopesDecoder.admin(client.scopes) || ScopesDecoder.oracle(client.scopes)
                        ? null
                        : control.commands(),
                nowNs);
        if (resend.tokenCount > 0) {
            if (!queue.hasRoom()) {
                parts.clients().close(client, CloseReason.SESSION_LOST, "the gateway has no room for resent requests");
                return;
            }
            client.chargeResumeBudget(resend.tokenCount, nowNs);
        }

        long expiresAtMs = requests.expiresAtMs() != 0
                ? requests.expiresAtMs()
                : RequestExpiry.encodeExpiry(
                        parts.cluster().getLogTimeMs(), parts.cluster().getRequestTimeMs(), DEFAULT_LIFETIME_MS);
        long previousSequence = client.lastForwardedSequence;
        int endIndex;
        for (int startIndex = 0; startIndex < commandCount; startIndex = endIndex) {
            Verdict verdict = verdicts[startIndex];
            endIndex = startIndex + 1;
            while (endIndex < commandCount && isSameRun(verdict, verdicts[endIndex])) {
                endIndex++;
            }
            long runSequence = firstSequence + startIndex;
            if (verdict.reason != null) {
                parts.output()
                        .sendRefusal(client, runSequence, endIndex - startIndex, verdict.reason, verdict.retryAfterMs);
            } else {
                beginInput(client, runSequence, confirmedSequence, expiresAtMs)
                        .putCommands(buffer, itemOffsets[startIndex], itemOffsets[endIndex] - itemOffsets[startIndex]);
                if (ScopesDecoder.manage(client.scopes)) {
                    int endOffset = inputEncoder.limit();
                    OwnerMessages.setMinIds(
                            inputEncoder.buffer(),
                            endOffset - (itemOffsets[endIndex] - itemOffsets[startIndex]),
                            endOffset,
                            history);
                }
                commitInput(client, runSequence, endIndex - startIndex, nowNs);
            }
        }
        if (matchingCount > 0
                && client.lastForwardedSequence > previousSequence
                && client.getBudget().isWindowFull()) {
            client.getBudget().pacing().acquireOnCredit(matchingCount, nowNs);
            parts.throttle().pauseIfThrottled(client, nowNs);
        }
    }

    /** Returns the number of commands. */
    private static int validateFrame(ClientConnection client, RequestsDecoder requests, int listOffset) {
        int listLength = requests.commandsLength();
        ProtocolException.checkField("length of commands", listLength, 1, Limits.MAX_COMMAND_LIST_BYTES);
        int commandCount = MessageList.countMessages(requests.buffer(), listOffset, listLength);
        if (commandCount < 0) {
            throw new ProtocolException("commands is not a message list of length=" + listLength);
        }
        ProtocolException.checkField("number of commands", commandCount, 1, Limits.MAX_COMMANDS_PER_FRAME);
        long maxSequence = client.lastForwardedSequence + Integer.MAX_VALUE - Limits.MAX_COMMANDS_PER_FRAME;
        ProtocolException.checkField(
                "firstSequence",
                requests.firstSequence(),
                client.lastReceivedSequence + 1,
                Math.min(maxSequence, MAX_SEQUENCE));
        ProtocolException.checkField(
                "confirmedSequence", requests.confirmedSequence(), 0, requests.firstSequence() - 1);
        return commandCount;
    }

    /** Returns the client's confirmation, less any results that it cannot have, and checks the window against it. */
    private static long getConfirmedSequence(ClientConnection client, RequestsDecoder requests, int commandCount) {
        long confirmedSequence = client.hasUnansweredRequests()
                ? Math.min(requests.confirmedSequence(), client.nextResultSequence - 1)
                : requests.confirmedSequence();
        long lastSequence = requests.firstSequence() + commandCount - 1;
        if (lastSequence - confirmedSequence > Limits.SESSION_WINDOW_SIZE) {
            throw new ProtocolException("sequence=" + lastSequence + " is more than windowSize="
                    + Limits.SESSION_WINDOW_SIZE + " above confirmedSequence=" + confirmedSequence);
        }
        return confirmedSequence;
    }

    private void classifyCommands(
            ClientConnection client, DirectBuffer buffer, int listOffset, long firstSequence, int commandCount) {
        normal.tokenCount = 0;
        riskReducing.tokenCount = 0;
        privileged.tokenCount = 0;
        resend.tokenCount = 0;
        excessCostly.tokenCount = 0;
        matchingCount = 0;
        int costlyCount = 0;
        itemOffsets[0] = listOffset;
        for (int index = 0; index < commandCount; index++) {
            int offset = itemOffsets[index] + MessageList.LENGTH_BYTES;
            int length = MessageList.getMessageLength(buffer, itemOffsets[index]);
            Verdict verdict = firstSequence + index <= client.loginSequence
                    ? resend
                    : switch (AdmissionControl.classifyCommand(client, buffer, offset, length, parts.getTimeNs())) {
                        case NORMAL -> normal;
                        case RISK_REDUCING -> riskReducing;
                        case PRIVILEGED -> privileged;
                    };
            if (AdmissionControl.isCostly(buffer, offset, length)
                    && !verdict.equals(resend)
                    && ++costlyCount > MAX_COSTLY_COMMANDS_PER_FRAME) {
                verdict = excessCostly;
            }
            verdict.tokenCount += AdmissionControl.getTokenCount(buffer, offset, length);
            verdicts[index] = verdict;
            matchingCount += !verdict.equals(resend) && AdmissionControl.canMatch(buffer, offset, length) ? 1 : 0;
            itemOffsets[index + 1] = offset + length;
        }
    }

    private void decide(
            ClientConnection client,
            Verdict verdict,
            AdmissionControl.CommandClass commandClass,
            @Nullable TokenBucket bucket,
            long nowNs) {
        if (verdict.tokenCount == 0) {
            return;
        }
        verdict.reason = parts.admission().findRefusalReason(client, commandClass, nowNs);
        if (verdict.reason != null) {
            verdict.retryAfterMs = parts.admission().getRetryAfterMs(verdict.reason);
            return;
        }
        long waitNs = bucket != null ? bucket.tryAcquire(verdict.tokenCount, nowNs) : 0;
        if (waitNs > 0) {
            verdict.reason = RefusalReason.RATE_LIMITED;
            verdict.retryAfterMs = (int) Math.ceilDiv(waitNs, MILLISECONDS.toNanos(1));
        }
    }

    /** Resends get their own entry, so that a held entry is either wholly refusable or not at all. */
    private boolean isSameRun(Verdict first, Verdict next) {
        return first.equals(next) || (first.reason == null && next.reason == null && !first.equals(resend));
    }

    private RequestsInputEncoder beginInput(
            ClientConnection client, long firstSequence, long confirmedSequence, long expiresAtMs) {
        return queue.begin(inputEncoder)
                .sessionId(client.sessionId)
                .connectionId(client.connectionId)
                .firstSequence(firstSequence)
                .skippedCount((int) Math.max(0, firstSequence - 1 - client.lastForwardedSequence))
                .unconfirmedCount((int) (firstSequence - 1 - confirmedSequence))
                .expiresAtMs(expiresAtMs);
    }

    private void commitInput(ClientConnection client, long firstSequence, int commandCount, long nowNs) {
        long entry = queue.commit(inputEncoder, InputQueue.AWAITING_RESULTS, commandCount, nowNs);
        long lastSequence = firstSequence + commandCount - 1;
        if (client.hasUnansweredRequests()) {
            queue.setNextOfConnection(client.tailEntry, entry);
        } else {
            client.headEntry = entry;
            client.nextResultSequence = firstSequence;
            client.headLastSequence = lastSequence;
        }
        client.tailEntry = entry;
        client.lastForwardedSequence = Math.max(client.lastForwardedSequence, lastSequence);
        parts.metrics().forwardedRequests.add(commandCount);
        balancer.countRequests(client, commandCount);
        parts.admission().addUnanswered(client, commandCount);
    }
}
