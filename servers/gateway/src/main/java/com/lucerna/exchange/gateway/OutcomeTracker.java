package com.lucerna.exchange.gateway;

import static com.lucerna.exchange.protocol.Messages.wrapDecoder;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.lucerna.exchange.protocol.sbe.CloseReason;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.IgnoreReason;
import com.lucerna.exchange.protocol.sbe.OutcomeUnknownEncoder;
import com.lucerna.exchange.protocol.sbe.RefusalReason;
import com.lucerna.exchange.protocol.sbe.RequestsIgnoredOutputDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsInputDecoder;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import org.agrona.DirectBuffer;

/** Gives each forwarded request its outcome: one result, in order; before that, possibly a notice that it is unknown. */
final class OutcomeTracker {
    /** After this many resends that the engine ignored, its session no longer matches the connection. */
    private static final int MAX_OUT_OF_ORDER_COUNT = 8;

    private final ShardParts parts;
    private final LogoutConfirmer logouts;
    private final InputQueue queue;
    private final long holdTimeoutNs;
    private final RequestsInputDecoder inputDecoder = new RequestsInputDecoder();
    private final ResultDecoder resultDecoder = new ResultDecoder();
    private final OutcomeUnknownEncoder unknownEncoder = new OutcomeUnknownEncoder();

    /** The entries before this position have been reported as unknown, or were complete. */
    private long reportedPosition;

    /** The sessions of the entries before this position have been told of the present isolation. */
    private long notifiedPosition;

    private boolean wasMajorityLost;

    OutcomeTracker(ShardParts parts, GatewaySettings settings, LogoutConfirmer logouts) {
        this.logouts = logouts;
        this.parts = parts;
        queue = parts.queue();
        holdTimeoutNs = MILLISECONDS.toNanos(settings.holdTimeoutMs());
    }

    /**
     * Forwards a result if it is the next that its client awaits. Any other is a duplicate, or is ahead of results that
     * were lost with a leader, and the resend to the new leader produces it again.
     */
    void onResult(DirectBuffer buffer, int offset, int length) {
        ResultDecoder result = wrapDecoder(resultDecoder, buffer, offset);
        ClientConnection client = parts.clients().findConnection(result.sessionId(), result.connectionId());
        if (client == null || !client.hasUnansweredRequests() || result.sequence() != client.nextResultSequence) {
            return;
        }
        parts.output().send(client, buffer, offset, length);
        parts.metrics().results.increment();
        if (result.workCount() > 0) {
            client.getBudget().orders().acquireOnCredit(result.workCount(), parts.getTimeNs());
        }
        if (client.nextResultSequence++ == client.headLastSequence) {
            completeHeadEntry(client);
        }
    }

    private void completeHeadEntry(ClientConnection client) {
        long latencyNs = parts.getTimeNs() - queue.getReceiveTimeNs(client.headEntry);
        parts.metrics().resultLatencyNs.recordValue(latencyNs);
        parts.admission().recordResults(queue.getCommandCount(client.headEntry), latencyNs);
        finishEntry(client, client.headEntry, InputQueue.DONE);
        client.outOfOrderCount = 0;
        client.headEntry = queue.getNextOfConnection(client.headEntry);
        if (client.hasUnansweredRequests()) {
            client.nextResultSequence = decodeEntry(client.headEntry).firstSequence();
            client.headLastSequence = client.nextResultSequence + queue.getCommandCount(client.headEntry) - 1;
        } else {
            finishLogoutIfAnswered(client);
        }
    }

    private void finishEntry(ClientConnection client, long entry, short state) {
        queue.setState(entry, state);
        parts.admission().addUnanswered(client, -queue.getCommandCount(entry));
    }

    void finishLogoutIfAnswered(ClientConnection client) {
        if (client.state == ClientConnection.State.LOGGING_OUT && !client.hasUnansweredRequests()) {
            logouts.finishLogout(client);
        }
    }

    /** An input that was out of order needs no action here: the next barrier finds it unanswered and resends it. */
    void onRequestsIgnored(RequestsIgnoredOutputDecoder ignored) {
        ClientConnection client = parts.clients().findConnection(ignored.sessionId(), ignored.connectionId());
        if (client == null) {
            return;
        }
        if (ignored.reason() == IgnoreReason.STALE_CONNECTION
                || (ignored.firstSequence() == client.nextResultSequence
                        && ++client.outOfOrderCount >= MAX_OUT_OF_ORDER_COUNT)) {
            parts.clients()
                    .close(
                            client,
                            CloseReason.SESSION_LOST,
                            "the cluster ignored sequence=" + ignored.firstSequence() + " reason=" + ignored.reason());
        }
    }

    /** Leaves the requests of a closed connection to be logged, without anyone to answer. */
    void abandonRequests(ClientConnection client) {
        for (long entry = client.headEntry; entry != InputQueue.NO_ENTRY; entry = queue.getNextOfConnection(entry)) {
            finishEntry(client, entry, InputQueue.AWAITING_BARRIER);
        }
        client.headEntry = InputQueue.NO_ENTRY;
    }

    void pollTimers(long nowNs) {
        boolean isMajorityLost = parts.admission().isMajorityLost();
        if (isMajorityLost && !wasMajorityLost) {
            refuseHeldRequests();
        }
        wasMajorityLost = isMajorityLost;
        if (!isMajorityLost && parts.cluster().isIsolated(nowNs)) {
            sendCutOffNotices();
        } else {
            notifiedPosition = 0;
        }
        reportedPosition = Math.max(reportedPosition, queue.getHeadPosition());
        while (reportedPosition < queue.getTailPosition()
                && (isMajorityLost
                        || nowNs - queue.getReceiveTimeNs(reportedPosition) >= getTimeoutNs(reportedPosition))) {
            if (queue.getState(reportedPosition) == InputQueue.AWAITING_RESULTS) {
                reportUnknown(reportedPosition);
            }
            reportedPosition = queue.getNextPosition(reportedPosition);
        }
        for (InputThrottle.Burst burst; (burst = parts.throttle().pollOverdueBurst(nowNs)) != null; ) {
            for (long entry = burst.client.headEntry;
                    entry != InputQueue.NO_ENTRY && decodeEntry(entry).firstSequence() <= burst.lastSequence;
                    entry = queue.getNextOfConnection(entry)) {
                reportUnknown(entry);
            }
        }
    }

    /** A request that has not left this shard can still be refused, so it waits until the majority would count as lost. */
    private long getTimeoutNs(long entry) {
        return entry >= parts.sender().getNeverSentPosition() && parts.cluster().findLeader() == null
                ? parts.cluster().raiseToDistance(holdTimeoutNs)
                : holdTimeoutNs;
    }

    /** Lets the sessions that wait for results move to another gateway before their requests time out. */
    private void sendCutOffNotices() {
        notifiedPosition = Math.max(notifiedPosition, queue.getHeadPosition());
        for (; notifiedPosition < queue.getTailPosition(); notifiedPosition = queue.getNextPosition(notifiedPosition)) {
            if (queue.getState(notifiedPosition) == InputQueue.AWAITING_RESULTS) {
                ClientConnection client = requireNonNull(parts.clients()
                        .findSession(decodeEntry(notifiedPosition).sessionId()));
                if (client.headEntry == notifiedPosition) {
                    parts.output().sendCutOff(client, /* isFeedOnly= */ false);
                }
            }
        }
    }

    private void reportUnknown(long entry) {
        RequestsInputDecoder input = decodeEntry(entry);
        ClientConnection client = requireNonNull(parts.clients().findSession(input.sessionId()));
        if (input.firstSequence() <= client.lastUnknownSequence) {
            return;
        }
        client.lastUnknownSequence = input.firstSequence() + queue.getCommandCount(entry) - 1;
        long firstSequence = Math.max(input.firstSequence(), client.nextResultSequence);
        int count = (int) (input.firstSequence() + queue.getCommandCount(entry) - firstSequence);
        boolean isCutOff = parts.admission().getNoLeaderReason() == RefusalReason.NO_MAJORITY;
        parts.metrics().unknownOutcomes.add(count);
        parts.output()
                .send(
                        client,
                        parts.output()
                                .begin(unknownEncoder)
                                .firstSequence(firstSequence)
                                .count(count)
                                .isCutOff(isCutOff ? Flag.YES : Flag.NO));
    }

    /**
     * Refuses the new requests that never left this shard and were not reported as unknown. They are a suffix of each
     * connection's entries, so its chain of previous numbers is simply cut.
     */
    private void refuseHeldRequests() {
        long startPosition = Math.max(parts.sender().getNeverSentPosition(), reportedPosition);
        for (long entry = startPosition; entry < queue.getTailPosition(); entry = queue.getNextPosition(entry)) {
            if (queue.getState(entry) == InputQueue.AWAITING_RESULTS) {
                RequestsInputDecoder input = decodeEntry(entry);
                ClientConnection client = requireNonNull(parts.clients().findSession(input.sessionId()));
                if (input.firstSequence() > Math.max(client.loginSequence, client.lastUnknownSequence)) {
                    client.lastForwardedSequence = input.firstSequence() - 1 - input.skippedCount();
                    refuseFrom(client, entry);
                }
            }
        }
    }

    private void refuseFrom(ClientConnection client, long firstEntry) {
        for (long entry = firstEntry; entry != InputQueue.NO_ENTRY; entry = queue.getNextOfConnection(entry)) {
            finishEntry(client, entry, InputQueue.DONE);
            parts.output()
                    .sendRefusal(
                            client,
                            decodeEntry(entry).firstSequence(),
                            queue.getCommandCount(entry),
                            parts.admission().getNoLeaderReason(),
                            AdmissionControl.DEFAULT_RETRY_AFTER_MS);
        }
        if (client.headEntry == firstEntry) {
            client.headEntry = InputQueue.NO_ENTRY;
            finishLogoutIfAnswered(client);
            return;
        }
        client.tailEntry = client.headEntry;
        while (queue.getNextOfConnection(client.tailEntry) != firstEntry) {
            client.tailEntry = queue.getNextOfConnection(client.tailEntry);
        }
        queue.setNextOfConnection(client.tailEntry, InputQueue.NO_ENTRY);
    }

    private RequestsInputDecoder decodeEntry(long entry) {
        return wrapDecoder(inputDecoder, queue.getBuffer(), queue.getMessageOffset(entry));
    }
}
