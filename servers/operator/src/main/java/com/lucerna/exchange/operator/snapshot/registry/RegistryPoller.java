package com.lucerna.exchange.operator.snapshot.registry;

import com.lucerna.exchange.checkpoint.Announcement;
import com.lucerna.exchange.checkpoint.ClusterMember;
import com.lucerna.exchange.operator.service.RegistryFeed;
import com.lucerna.exchange.replication.state.HandoffPlan;
import com.lucerna.exchange.settlement.ClusterHistory;
import com.lucerna.exchange.settlement.Registry;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls the registry for deposits and announcements. It blocks in those calls, so it needs a thread of its own. */
public final class RegistryPoller implements Agent, RegistryFeed {
    private static final Logger LOGGER = LoggerFactory.getLogger(RegistryPoller.class);
    private static final long DEPOSIT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long ANNOUNCEMENT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);
    /** A transfer waits for one renewal that fetches its receipt and one that presents it. Each may sync the log's disk. */
    private static final long RENEWAL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(25);
    /** The renewals at that interval after each new receipt. Otherwise each poll for announcements makes one. */
    private static final int EXTRA_RENEWAL_COUNT = 40;

    private static final int PAGE_LENGTH = 1000;

    private final Registry registry;
    private final BooleanSupplier receiptRenewal;
    private final NanoClock clock;
    private final Runnable wakeConsumer;
    private volatile long depositCursor = -1;
    private volatile List<RegistryFeed.Deposit> deposits = List.of();
    private volatile @Nullable HandoffPlan pendingAnnouncement;
    private volatile int confirmedGeneration;
    private final AtomicLong pollCount = new AtomicLong();
    private long nextDepositPollNs;
    private long nextAnnouncementPollNs;
    private long nextRenewalNs;
    private int remainingRenewalCount;
    /** After a full page, the cursor at which the next page is fetched without waiting for the interval. */
    private long nextPageCursor = Long.MAX_VALUE;

    private boolean isFailing;

    public RegistryPoller(Registry registry, BooleanSupplier receiptRenewal, NanoClock clock, Runnable wakeConsumer) {
        this.registry = registry;
        this.receiptRenewal = receiptRenewal;
        this.clock = clock;
        this.wakeConsumer = wakeConsumer;
        nextDepositPollNs = clock.nanoTime();
        nextAnnouncementPollNs = nextDepositPollNs;
    }

    @Override
    public void setDepositCursor(long cursor) {
        if (depositCursor != cursor) {
            depositCursor = cursor;
        }
    }

    @Override
    public List<RegistryFeed.Deposit> getDeposits() {
        return deposits;
    }

    @Override
    public @Nullable HandoffPlan getPendingAnnouncement() {
        return pendingAnnouncement;
    }

    @Override
    public int getConfirmedGeneration() {
        return confirmedGeneration;
    }

    @Override
    public long getPollCount() {
        return pollCount.get();
    }

    @Override
    public int doWork() {
        long nowNs = clock.nanoTime();
        long cursor = depositCursor;
        boolean isDepositPoll = false;
        try {
            if (nowNs >= nextAnnouncementPollNs) {
                pollAnnouncement();
            } else if (cursor >= 0 && (nowNs >= nextDepositPollNs || cursor >= nextPageCursor)) {
                isDepositPoll = true;
                pollDeposits(cursor);
            } else if (remainingRenewalCount > 0 && nowNs >= nextRenewalNs) {
                renewReceipt();
            } else {
                return 0;
            }
            isFailing = isFailing && isDepositPoll;
        } catch (RuntimeException e) {
            // Every operator makes the same calls, so no answer of the registry may stop the process.
            if (!isFailing) {
                LOGGER.warn("deposits and announcements are delayed: {}", e.toString());
            }
            isFailing = true;
            remainingRenewalCount = 0;
            nextPageCursor = Long.MAX_VALUE;
            nextAnnouncementPollNs = clock.nanoTime() + ANNOUNCEMENT_INTERVAL_NS;
            // The deposits still get their turn, because the registry may be waiting for this leader's cursor.
            if (isDepositPoll) {
                nextDepositPollNs = nextAnnouncementPollNs;
            }
        }
        return 1;
    }

    @Override
    public String roleName() {
        return "registry-poller";
    }

    private void pollDeposits(long cursor) {
        // A backlog takes one commit for each page.
        int pageLength = cursor >= nextPageCursor ? Registry.MAX_PAGE_LENGTH : PAGE_LENGTH;
        List<RegistryFeed.Deposit> page = registry.getDepositsWithRequests(cursor, pageLength).stream()
                .map(deposit -> new RegistryFeed.Deposit(
                        deposit.number(), deposit.accountId(), deposit.amount(), deposit.ownerKey(), deposit.request()))
                .toList();

        deposits = page;
        nextPageCursor = deposits.size() == pageLength ? cursor + pageLength : Long.MAX_VALUE;
        nextDepositPollNs = clock.nanoTime() + DEPOSIT_INTERVAL_NS;
        if (!deposits.isEmpty()) {
            wakeConsumer.run();
        }
    }

    private void renewReceipt() {
        remainingRenewalCount =
                receiptRenewal.getAsBoolean() ? EXTRA_RENEWAL_COUNT : Math.max(0, remainingRenewalCount - 1);
        nextRenewalNs = clock.nanoTime() + RENEWAL_INTERVAL_NS;
    }

    private void pollAnnouncement() {
        renewReceipt();
        ClusterHistory clusters = registry.getClusters();
        if (clusters.findPending().isPresent()) {
            // This operator's own receipt covers the announcement first. Trading pauses until receipts cover the
            // handoff's checkpoint.
            renewReceipt();
            remainingRenewalCount = EXTRA_RENEWAL_COUNT;
        }
        confirmedGeneration = clusters.getConfirmedCluster().generation();
        pendingAnnouncement = clusters.findPending()
                .map(record -> createPlan(record.announcement()))
                .orElse(null);
        pollCount.incrementAndGet();
        nextAnnouncementPollNs = clock.nanoTime() + ANNOUNCEMENT_INTERVAL_NS;
    }

    private static HandoffPlan createPlan(Announcement announcement) {
        List<byte[]> publicKeys = announcement.cluster().members().stream()
                .sorted(Comparator.comparingInt(ClusterMember::id))
                .map(member -> member.publicKey().toBytes())
                .toList();
        return new HandoffPlan(
                announcement.id(),
                announcement.handoffEpoch(),
                announcement.cluster().generation(),
                announcement.rulesVersion(),
                HandoffPlan.digestMembership(publicKeys),
                announcement.adoptsState());
    }
}
