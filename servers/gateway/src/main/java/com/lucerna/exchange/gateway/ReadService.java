package com.lucerna.exchange.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.lucerna.exchange.gateway.cluster.OperatorLink;
import com.lucerna.exchange.gateway.feed.Feeds;
import com.lucerna.exchange.gateway.history.ArchiveLinks;
import com.lucerna.exchange.gateway.history.HistoryQueries;
import com.lucerna.exchange.protocol.MessageRole;
import com.lucerna.exchange.protocol.MessageValidator;
import com.lucerna.exchange.protocol.MessageVersions;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AccountQueryDecoder;
import com.lucerna.exchange.protocol.sbe.AccountQueryEncoder;
import com.lucerna.exchange.protocol.sbe.AccountReplyDecoder;
import com.lucerna.exchange.protocol.sbe.AccountsQueryDecoder;
import com.lucerna.exchange.protocol.sbe.BookQueryDecoder;
import com.lucerna.exchange.protocol.sbe.DepthQueryDecoder;
import com.lucerna.exchange.protocol.sbe.ExchangeQueryEncoder;
import com.lucerna.exchange.protocol.sbe.ExchangeReplyDecoder;
import com.lucerna.exchange.protocol.sbe.HistoryQueryDecoder;
import com.lucerna.exchange.protocol.sbe.KeyQueryDecoder;
import com.lucerna.exchange.protocol.sbe.MarketsQueryDecoder;
import com.lucerna.exchange.protocol.sbe.OrderQueryDecoder;
import com.lucerna.exchange.protocol.sbe.OrdersQueryDecoder;
import com.lucerna.exchange.protocol.sbe.OwnerQueryDecoder;
import com.lucerna.exchange.protocol.sbe.PublicKeyQueryDecoder;
import com.lucerna.exchange.protocol.sbe.QueryErrorDecoder;
import com.lucerna.exchange.protocol.sbe.QueryErrorEncoder;
import com.lucerna.exchange.protocol.sbe.QuoteGroupQueryDecoder;
import com.lucerna.exchange.protocol.sbe.ReadDecoder;
import com.lucerna.exchange.protocol.sbe.ReadRefusedEncoder;
import com.lucerna.exchange.protocol.sbe.ReadReplyEncoder;
import com.lucerna.exchange.protocol.sbe.RefusalReason;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ScopesDecoder;
import com.lucerna.exchange.protocol.sbe.StopsQueryDecoder;
import com.lucerna.exchange.transport.Network;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.jspecify.annotations.Nullable;

/**
 * Linearizable reads. The leader answers a bounded number of small ones at a time, because its engine runs them between the orders. For all others
 * it only supplies its position, and a follower that has reached that position does the work, or for history an archive.
 */
final class ReadService {
    /** A cheap query, sent for the position in its reply. */
    static final byte[] POSITION_QUERY = encodeEmptyQuery(new ExchangeQueryEncoder());

    private static final byte[] ACCOUNT_QUERY = encodeEmptyQuery(new AccountQueryEncoder());
    private static final int MAX_QUERY_BYTES = 256;
    private static final int MAX_READS_PER_CONNECTION = 1_024;
    private static final int MAX_READS_PER_SHARD = 32_768;
    /** Admitted even when the waiting reads of other accounts have reached the shard's limit. */
    private static final int RESERVED_READS_PER_CONNECTION = 8;

    private static final long READ_TIMEOUT_NS = SECONDS.toNanos(5);
    private static final int MAX_LEADER_PAGE_SIZE = 64;
    /** Under 2 ms of the leader's engine. Slow results alone must not reach it, because a busy follower answers few reads. */
    private static final int MAX_LEADER_READ_COUNT = 128;

    /** For control reads only, which would otherwise queue at a follower behind the pages of others. */
    private static final int RESERVED_LEADER_READ_COUNT = 32;

    private static final int MAX_FOLLOWER_QUERY_COUNT = 256;
    private static final long AWAITING_LEADER = -1;

    /** An archive names no log entry, so its reply waits for a reply of the leader that covers {@code position}. */
    private record ArchiveReply(long position, DirectBuffer message) {}

    private static final class PendingRead {
        final ClientConnection client;
        final long readId;
        final long queryId;
        final byte[] query;
        final boolean isPrivate;
        final @Nullable HistoryQueryDecoder historyQuery;
        final long receiveTimeNs;
        final long releasedPosition;
        long minPosition = AWAITING_LEADER;

        @Nullable
        ArchiveReply archiveReply;

        boolean isForFollower;
        boolean isAccountChecked;
        boolean isStarted;
        boolean isControlRead;
        boolean isRetryScheduled;

        PendingRead(
                ClientConnection client,
                long readId,
                long queryId,
                byte[] query,
                long receiveTimeNs,
                long releasedPosition) {
            this.client = client;
            this.readId = readId;
            this.queryId = queryId;
            this.query = query;
            this.receiveTimeNs = receiveTimeNs;
            this.releasedPosition = releasedPosition;
            historyQuery = HistoryQueries.decodeQuery(new UnsafeBuffer(query), 0, query.length);
            isPrivate = historyQuery != null || isPrivate(Messages.getTemplateId(new UnsafeBuffer(query), 0));
            isForFollower = historyQuery != null || isLarge(new UnsafeBuffer(query));
        }
    }

    private final ShardParts parts;
    private final ArchiveLinks archives;
    private final LinkedHashMap<Long, PendingRead> readsByQueryId = new LinkedHashMap<>();
    private final ArrayDeque<PendingRead> retryQueue = new ArrayDeque<>();
    private final ReadScheduler<PendingRead> scheduler = new ReadScheduler<>(this::startRead);
    private final ReadReplyEncoder replyEncoder = new ReadReplyEncoder();
    private final ReadRefusedEncoder refusedEncoder = new ReadRefusedEncoder();
    private final SharedPositionQuery<PendingRead> positionQuery = new SharedPositionQuery<>();
    private final QueryWindow<PendingRead> followerWindow;
    private long queryCount;
    private int leaderReadCount;

    ReadService(ShardParts parts, Feeds feeds, List<InetSocketAddress> archiveAddresses, Network network) {
        this.parts = parts;
        followerWindow = new QueryWindow<>(
                MAX_FOLLOWER_QUERY_COUNT, read -> feeds.sendQuery(read.queryId, read.client.accountId, read.query));
        archives = new ArchiveLinks(archiveAddresses, network, parts.clock(), this::onArchiveReply);
    }

    private static byte[] encodeEmptyQuery(MessageEncoderFlyweight encoder) {
        byte[] query = new byte[Messages.HEADER_BYTES + encoder.sbeBlockLength()];
        MessageWriter.beginMessage(encoder, new UnsafeBuffer(query), 0);
        return query;
    }

    void onRead(ClientConnection client, ReadDecoder read) {
        DirectBuffer buffer = read.buffer();
        int offset = read.limit() + ReadDecoder.queryHeaderLength();
        int length = read.queryLength();
        HistoryQueryDecoder history = HistoryQueries.decodeQuery(buffer, offset, length);
        int tokenCount = history == null ? 1 : HistoryQueries.countTokens(history);
        if (history == null
                && (length > MAX_QUERY_BYTES
                        || !MessageValidator.isValidRequest(
                                MessageRole.QUERY, MessageVersions.LATEST, buffer, offset, length))) {
            sendError(client, read.readId(), ResultCode.MALFORMED);
        } else if (history != null
                ? !HistoryQueries.isPermitted(history, client.accountId, client.scopes)
                : !isPermitted(buffer, offset, client.scopes)) {
            sendError(client, read.readId(), ResultCode.NOT_PERMITTED);
        } else if (parts.admission().isMajorityLost()) {
            sendRefusal(client, read.readId(), parts.admission().getNoLeaderReason());
        } else if (client.pendingReadCount >= MAX_READS_PER_CONNECTION
                || (readsByQueryId.size() >= MAX_READS_PER_SHARD
                        && client.pendingReadCount >= RESERVED_READS_PER_CONNECTION)) {
            sendRefusal(client, read.readId(), RefusalReason.OVERLOADED);
        } else {
            boolean isControlRead = tryChargeControlRead(client, Messages.getTemplateId(buffer, offset));
            if (!isControlRead && client.getBudget().reads().tryAcquire(tokenCount, parts.getTimeNs()) > 0) {
                sendRefusal(client, read.readId(), RefusalReason.RATE_LIMITED);
                return;
            }
            byte[] query = new byte[length];
            buffer.getBytes(offset, query);
            var pending = new PendingRead(
                    client,
                    read.readId(),
                    ++queryCount,
                    query,
                    parts.getTimeNs(),
                    parts.cluster().getReleasedPosition());
            readsByQueryId.put(pending.queryId, pending);
            client.pendingReadCount++;
            pending.isControlRead = isControlRead;
            if (history == null && !isControlRead) {
                scheduler.addRead(client.getBudget(), pending, parts.getTimeNs());
            } else {
                // A slow archive must not hold the scheduler's slots, and a control read must not wait for one.
                startRead(pending);
            }
        }
    }

    /** Returns whether the read may precede a risk control or a revocation, and its own budget has paid for it. */
    private boolean tryChargeControlRead(ClientConnection client, int templateId) {
        ControlBudget control = client.findControlBudget();
        return control != null
                && (templateId == OwnerQueryDecoder.TEMPLATE_ID || templateId == PublicKeyQueryDecoder.TEMPLATE_ID)
                && control.reads().tryAcquire(1, parts.getTimeNs()) == 0;
    }

    private static boolean isLarge(DirectBuffer query) {
        return switch (Messages.getTemplateId(query, 0)) {
            case AccountsQueryDecoder.TEMPLATE_ID, DepthQueryDecoder.TEMPLATE_ID, BookQueryDecoder.TEMPLATE_ID -> true;
            case MarketsQueryDecoder.TEMPLATE_ID ->
                Messages.wrapDecoder(new MarketsQueryDecoder(), query, 0).marketId() == 0;
            case OrdersQueryDecoder.TEMPLATE_ID, StopsQueryDecoder.TEMPLATE_ID -> {
                int maxCount =
                        Messages.wrapDecoder(new OrdersQueryDecoder(), query, 0).maxCount();
                yield maxCount == 0 || maxCount > MAX_LEADER_PAGE_SIZE;
            }
            default -> false;
        };
    }

    private boolean startRead(PendingRead pending) {
        pending.isStarted = readsByQueryId.containsKey(pending.queryId);
        if (pending.isStarted) {
            long maxReadCount = Math.min(
                    MAX_LEADER_READ_COUNT, parts.admission().getCredit().getMaxReadCount());
            pending.isForFollower |=
                    leaderReadCount >= maxReadCount + (pending.isControlRead ? RESERVED_LEADER_READ_COUNT : 0);
            leaderReadCount += pending.isForFollower ? 0 : 1;
            sendQuery(pending);
        }
        return pending.isStarted;
    }

    private static boolean isPermitted(DirectBuffer buffer, int offset, byte scopes) {
        int templateId = Messages.getTemplateId(buffer, offset);
        if (templateId == OwnerQueryDecoder.TEMPLATE_ID) {
            return Messages.wrapDecoder(new OwnerQueryDecoder(), buffer, offset).accountId() == 0
                    ? scopes != 0
                    : ScopesDecoder.admin(scopes);
        }
        if (templateId == AccountsQueryDecoder.TEMPLATE_ID) {
            return ScopesDecoder.admin(scopes);
        }
        return !isPrivate(templateId) || ScopesDecoder.read(scopes);
    }

    private static boolean isPrivate(int templateId) {
        return templateId == AccountsQueryDecoder.TEMPLATE_ID
                || templateId == AccountQueryDecoder.TEMPLATE_ID
                || templateId == OwnerQueryDecoder.TEMPLATE_ID
                || templateId == KeyQueryDecoder.TEMPLATE_ID
                || templateId == OrdersQueryDecoder.TEMPLATE_ID
                || templateId == StopsQueryDecoder.TEMPLATE_ID
                || templateId == OrderQueryDecoder.TEMPLATE_ID
                || templateId == QuoteGroupQueryDecoder.TEMPLATE_ID;
    }

    private void sendQuery(PendingRead pending) {
        if (pending.minPosition != AWAITING_LEADER) {
            followerWindow.addQuery(pending);
            return;
        }
        OperatorLink leader = parts.cluster().findLeader();
        if (leader == null || (pending.isPrivate && !parts.clients().checkSessionConfirmed(pending.client))) {
            scheduleRetry(pending);
        } else if (pending.historyQuery != null
                && !pending.isAccountChecked
                && HistoryQueries.namesOtherAccount(pending.historyQuery, pending.client.accountId)) {
            // An archive cannot tell an unknown account from one without events.
            leader.sendQuery(pending.queryId, pending.historyQuery.accountId(), ACCOUNT_QUERY);
        } else if (pending.isForFollower && pending.historyQuery == null) {
            positionQuery.addRead(pending);
            sendPositionQueryIfDue();
        } else {
            leader.sendQuery(
                    pending.queryId, pending.client.accountId, pending.isForFollower ? POSITION_QUERY : pending.query);
        }
    }

    private void scheduleRetry(PendingRead pending) {
        if (!pending.isRetryScheduled) {
            pending.isRetryScheduled = true;
            retryQueue.add(pending);
        }
    }

    /** Schedules a repeat of the reads that await the leader, or of those that await a follower. */
    void resendQueries(boolean isToLeader) {
        if (isToLeader) {
            positionQuery.clearReads();
        }
        for (PendingRead pending : readsByQueryId.values()) {
            if (pending.isStarted
                    && (pending.minPosition == AWAITING_LEADER) == isToLeader
                    && (isToLeader || pending.historyQuery == null)) {
                scheduleRetry(pending);
            }
        }
    }

    void onLeaderReply(long queryId, long position, DirectBuffer buffer, int offset, int length) {
        for (PendingRead covered : positionQuery.takeReads(queryId)) {
            handleLeaderReply(covered.queryId, position, buffer, offset, length);
        }
        handleLeaderReply(queryId, position, buffer, offset, length);
        sendPositionQueryIfDue();
    }

    private void sendPositionQueryIfDue() {
        OperatorLink leader = parts.cluster().findLeader();
        if (leader != null && positionQuery.tryStartQuery(queryCount + 1)) {
            leader.sendQuery(++queryCount, 0, POSITION_QUERY);
        }
    }

    private void handleLeaderReply(long queryId, long position, DirectBuffer buffer, int offset, int length) {
        PendingRead pending = readsByQueryId.get(queryId);
        if (pending == null || pending.minPosition != AWAITING_LEADER) {
            return;
        }
        if (length == 0) {
            scheduleRetry(pending);
            return;
        }
        parts.cluster().checkReadPosition(position, pending.releasedPosition);
        int templateId = Messages.getTemplateId(buffer, offset);
        ArchiveReply archiveReply = pending.archiveReply;
        if (archiveReply != null && position >= archiveReply.position()) {
            DirectBuffer message = archiveReply.message();
            completeRead(pending, archiveReply.position(), message, 0, message.capacity());
        } else if (archiveReply != null) {
            scheduleRetry(pending);
        } else if (pending.historyQuery != null && templateId == AccountReplyDecoder.TEMPLATE_ID) {
            pending.isAccountChecked = true;
            sendQuery(pending);
        } else if (pending.historyQuery != null && templateId == QueryErrorDecoder.TEMPLATE_ID) {
            completeRead(pending, position, buffer, offset, length);
        } else if (pending.historyQuery != null) {
            pending.minPosition = position;
            long timeMs = Messages.wrapDecoder(new ExchangeReplyDecoder(), buffer, offset)
                    .timeMs();
            int accountId = HistoryQueries.resolveAccountId(pending.historyQuery, pending.client.accountId);
            archives.sendQuery(
                    new ArchiveLinks.Query(queryId, accountId, position, timeMs, new UnsafeBuffer(pending.query)));
        } else if (pending.isForFollower) {
            pending.minPosition = position;
            sendQuery(pending);
        } else {
            completeRead(pending, position, buffer, offset, length);
        }
    }

    private void onArchiveReply(long queryId, long position, DirectBuffer buffer, int offset, int length) {
        PendingRead pending = readsByQueryId.get(queryId);
        if (pending == null
                || position <= Math.max(pending.minPosition, parts.cluster().getSyncedPosition())) {
            onFollowerReply(queryId, position, buffer, offset, length);
            return;
        }
        byte[] message = new byte[length];
        buffer.getBytes(offset, message);
        pending.archiveReply = new ArchiveReply(position, new UnsafeBuffer(message));
        pending.minPosition = AWAITING_LEADER;
        sendQuery(pending);
    }

    void onFollowerReply(long queryId, long position, DirectBuffer buffer, int offset, int length) {
        PendingRead pending = readsByQueryId.get(queryId);
        if (pending == null) {
            return;
        }
        if (length == 0 || position < pending.minPosition) {
            followerWindow.removeQuery(pending);
            scheduleRetry(pending);
        } else {
            completeRead(pending, position, buffer, offset, length);
        }
    }

    private void completeRead(PendingRead pending, long position, DirectBuffer buffer, int offset, int length) {
        removeRead(pending, length);
        parts.metrics().reads.increment();
        DirectBuffer reply = OwnerMessages.rewriteReply(pending.client, buffer, offset);
        if (reply != null) {
            sendReply(pending.client, pending.readId, position, reply, 0, reply.capacity());
        } else {
            sendReply(pending.client, pending.readId, position, buffer, offset, length);
        }
    }

    private void removeRead(PendingRead pending, int replyBytes) {
        readsByQueryId.remove(pending.queryId);
        pending.client.pendingReadCount--;
        leaderReadCount -= pending.isStarted && !pending.isForFollower ? 1 : 0;
        followerWindow.removeQuery(pending);
        if (pending.isStarted && pending.historyQuery == null && !pending.isControlRead) {
            scheduler.finishRead(pending.client.getBudget(), replyBytes, parts.getTimeNs());
        }
    }

    void pollTimers(long nowNs) {
        archives.pollTimers(nowNs);
        while (!readsByQueryId.isEmpty()) {
            PendingRead oldest = readsByQueryId.firstEntry().getValue();
            boolean isHoldExpired = parts.admission().isHoldExpired(oldest.receiveTimeNs, nowNs);
            if (!isHoldExpired && nowNs - oldest.receiveTimeNs < READ_TIMEOUT_NS) {
                break;
            }
            removeRead(oldest, 0);
            sendRefusal(
                    oldest.client,
                    oldest.readId,
                    isHoldExpired ? parts.admission().getNoLeaderReason() : RefusalReason.OVERLOADED);
        }
        if (parts.cluster().findLeader() == null) {
            return;
        }
        scheduler.pollTimers(nowNs);
        sendPositionQueryIfDue();
        for (int count = retryQueue.size(); count > 0; count--) {
            PendingRead pending = retryQueue.removeFirst();
            pending.isRetryScheduled = false;
            // The leader may have answered meanwhile. ArchiveLinks then does the retries of a history read.
            boolean isAtArchive = pending.historyQuery != null && pending.minPosition != AWAITING_LEADER;
            if (readsByQueryId.containsKey(pending.queryId) && !isAtArchive) {
                sendQuery(pending);
            }
        }
    }

    private void sendReply(
            ClientConnection client, long readId, long position, DirectBuffer buffer, int offset, int length) {
        parts.output()
                .send(
                        client,
                        parts.output()
                                .begin(replyEncoder)
                                .readId(readId)
                                .position(position)
                                .putReply(buffer, offset, length));
    }

    private void sendError(ClientConnection client, long readId, ResultCode code) {
        var writer = new MessageWriter();
        int length = MessageWriter.getMessageLength(
                writer.begin(new QueryErrorEncoder()).code(code));
        sendReply(client, readId, 0, writer.getBuffer(), 0, length);
    }

    private void sendRefusal(ClientConnection client, long readId, RefusalReason reason) {
        parts.metrics().refusedReads.increment();
        parts.output()
                .send(
                        client,
                        parts.output().begin(refusedEncoder).readId(readId).reason(reason));
    }
}
