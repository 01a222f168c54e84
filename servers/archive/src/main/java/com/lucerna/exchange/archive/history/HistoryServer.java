package com.lucerna.exchange.archive.history;

import com.lucerna.exchange.archive.index.IndexStore;
import com.lucerna.exchange.protocol.Frame;
import com.lucerna.exchange.protocol.sbe.ArchiveQueryDecoder;
import com.lucerna.exchange.protocol.sbe.HistoryQueryDecoder;
import com.lucerna.exchange.protocol.sbe.LinkReplyEncoder;
import com.lucerna.exchange.replication.link.FrameListener;
import com.lucerna.exchange.replication.link.FrameWriter;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.transport.PeerIdentity;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the gateways' history reads. A read waits until the index covers the leader's position at its start (P4), and while
 * the archived entries may be replaced ones.
 */
public final class HistoryServer extends FrameListener implements Agent {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryServer.class);
    private static final long WAIT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_PENDING_READS = 4096;
    private static final long MAX_QUEUED_BYTES = 64 << 20;

    private record Read(
            Link link,
            long readId,
            int accountId,
            long minPosition,
            long minTimeMs,
            HistoryQueryDecoder query,
            long receiveTimeNs) {}

    /** {@code reply} is empty if this archive cannot answer. */
    private record Answer(Read read, long position, DirectBuffer reply) {}

    private final IndexStore store;
    private final HistoryIndexer indexer;
    private final BooleanSupplier isLogCompared;
    private final LongSupplier expiryTimeSupplier;
    private final Network network;
    private final Executor readExecutor;
    private final NanoClock clock;
    private final Runnable wakeAgents;
    private final ArrayDeque<Read> waitingReads = new ArrayDeque<>();
    private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();
    private final FrameWriter writer = new FrameWriter();
    private final ArchiveQueryDecoder requestDecoder = new ArchiveQueryDecoder();
    private final LinkReplyEncoder replyEncoder = new LinkReplyEncoder();
    private int pendingCount;

    /** {@code wakeAgents} wakes the threads of this agent and of {@code indexer}. */
    public HistoryServer(
            IndexStore store,
            HistoryIndexer indexer,
            BooleanSupplier isLogCompared,
            LongSupplier expiryTimeSupplier,
            Network network,
            Executor readExecutor,
            NanoClock clock,
            Runnable wakeAgents) {
        this.store = store;
        this.indexer = indexer;
        this.isLogCompared = isLogCompared;
        this.expiryTimeSupplier = expiryTimeSupplier;
        this.network = network;
        this.readExecutor = readExecutor;
        this.clock = clock;
        this.wakeAgents = wakeAgents;
        indexer.setProgressListener(wakeAgents);
    }

    @Override
    public int doWork() {
        int workCount = network.poll();
        HistoryIndexer.IndexedState indexed =
                isLogCompared.getAsBoolean() ? indexer.getIndexedState() : HistoryIndexer.IndexedState.NONE;
        long awaitedPosition = Long.MAX_VALUE;
        for (int count = waitingReads.size(); count > 0; count--) {
            Read read = waitingReads.remove();
            if (indexed.hasReached(read.minPosition(), read.minTimeMs())
                    && indexed.isCurrent(read.query().kind(), read.accountId())) {
                startRead(read, indexed.position());
            } else if (clock.nanoTime() - read.receiveTimeNs() > WAIT_TIMEOUT_NS) {
                declineRead(read);
            } else {
                waitingReads.add(read);
                awaitedPosition = Math.min(awaitedPosition, Math.max(read.minPosition(), indexed.position() + 1));
            }
        }
        if (!waitingReads.isEmpty() && indexer.requestPosition(awaitedPosition)) {
            wakeAgents.run();
        }
        for (Answer answer; (answer = answers.poll()) != null; workCount++) {
            sendAnswer(answer);
        }
        return workCount;
    }

    private void startRead(Read read, long position) {
        readExecutor.execute(() -> {
            try {
                DirectBuffer reply = HistoryReader.executeQuery(
                        store, read.query(), read.accountId(), expiryTimeSupplier.getAsLong());
                if (indexer.getIndexedState().position() >= position) {
                    answers.add(new Answer(read, position, reply));
                } else {
                    declineRead(read); // A rebuild has begun, and may have deleted the rows.
                }
            } catch (RuntimeException e) {
                LOGGER.error("cannot read the history of accountId={}", read.accountId(), e);
                declineRead(read);
            }
            wakeAgents.run();
        });
    }

    private void declineRead(Read read) {
        answers.add(new Answer(read, 0, new UnsafeBuffer(new byte[0])));
    }

    private void sendAnswer(Answer answer) {
        Link link = answer.read().link();
        pendingCount--;
        writer.send(
                link,
                writer.begin(replyEncoder)
                        .readId(answer.read().readId())
                        .position(answer.position())
                        .putReply(answer.reply(), 0, answer.reply().capacity()));
        link.flush();
        if (link.getQueuedBytes() > MAX_QUEUED_BYTES) {
            rejectLink(link, "it has queuedBytes=" + link.getQueuedBytes());
        }
    }

    @Override
    public void onOpen(Link link) {
        if (link.getPeer().role() != PeerIdentity.Role.GATEWAY) {
            rejectLink(link, "only gateways may read the history");
        }
    }

    @Override
    protected void handleFrame(Link link, Frame frame) {
        if (frame.getTemplateId() != ArchiveQueryDecoder.TEMPLATE_ID) {
            throw frame.createUnexpectedError();
        }
        ArchiveQueryDecoder request = frame.decode(requestDecoder);
        byte[] query = new byte[frame.getDataLength(Short.BYTES)];
        frame.getBuffer().getBytes(frame.getDataOffset(Short.BYTES), query);
        var read = new Read(
                link,
                request.readId(),
                request.accountId(),
                Math.max(1, request.minPosition()),
                request.minTimeMs(),
                new Frame().wrap(new UnsafeBuffer(query), 0, query.length).decode(new HistoryQueryDecoder()),
                clock.nanoTime());
        if (++pendingCount > MAX_PENDING_READS) {
            declineRead(read);
        } else {
            waitingReads.add(read);
        }
    }

    @Override
    public void onClose(Link link, String reason) {}

    @Override
    public String roleName() {
        return "history-server";
    }
}
