package com.lucerna.exchange.registry.journal;

import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.CloseHelper;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Two copies of a journal. An entry is confirmed once it is durable in both, so either holds everything confirmed, and
 * after the loss or rollback of one the longer copy is complete. The caller serializes the calls that write.
 */
public final class MirroredJournal implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(MirroredJournal.class);

    private final Journal local;
    private final Journal mirror;
    private final AtomicLong copiedEntryCount = new AtomicLong();

    public MirroredJournal(Journal local, Journal mirror) {
        this.local = local;
        this.mirror = mirror;
    }

    /** Returns the number of entries that one copy lacked and received from the other. */
    public long getCopiedEntryCount() {
        return copiedEntryCount.get();
    }

    /** Extends the shorter copy to the longer one, and returns their head. Throws if their histories differ. */
    public JournalHead synchronizeCopies() {
        JournalHead localHead = local.getHead();
        JournalHead mirrorHead = mirror.getHead();
        if (!mirrorHead.equals(localHead)
                && endsWithUnconfirmedEntry(mirrorHead, localHead)
                && mirror.discardJournal(mirrorHead)) {
            mirrorHead = mirror.getHead();
        }
        return localHead.entryCount() < mirrorHead.entryCount()
                ? copyEntries(mirror, mirrorHead, local, localHead)
                : copyEntries(local, localHead, mirror, mirrorHead);
    }

    boolean hasHead(JournalHead head) {
        return local.getHead().equals(head) && mirror.getHead().equals(head);
    }

    List<JournalEntry> readEntries(long skippedCount) {
        return local.readEntries(skippedCount);
    }

    /** The mirror comes first: it accepts one entry for each number, even from two registry processes. */
    void appendEntry(JournalEntry entry) {
        mirror.appendEntries(List.of(entry));
        try {
            local.appendEntries(List.of(entry));
        } catch (RegistryUnavailableException e) {
            // While this process accepts a loss, the running registry may copy the entry from the mirror.
            if (!local.getHead().equals(entry.computeHead())) {
                throw e;
            }
        }
    }

    @Override
    public void close() {
        CloseHelper.closeAll(local, mirror);
    }

    /**
     * The mirror is written first, so an image of it can end with one entry that never reached the local copy. That entry was not
     * confirmed if the local copy has another in its position.
     */
    private boolean endsWithUnconfirmedEntry(JournalHead mirrorHead, JournalHead localHead) {
        long sharedCount = mirrorHead.entryCount() - 1;
        if (sharedCount < 1 || sharedCount >= localHead.entryCount()) {
            return false;
        }
        return local.readEntries(sharedCount).stream()
                .limit(1)
                .filter(localEntry -> !localEntry.computeHead().equals(mirrorHead))
                .anyMatch(localEntry -> mirror.readEntries(sharedCount).stream()
                        .limit(1)
                        .anyMatch(mirrorEntry -> mirrorEntry.previousHead().equals(localEntry.previousHead())));
    }

    private JournalHead copyEntries(Journal source, JournalHead sourceHead, Journal target, JournalHead targetHead) {
        if (targetHead.entryCount() < sourceHead.entryCount()) {
            LOGGER.warn(
                    "journal={} has entryCount={}, and catches up to entryCount={} from journal={}",
                    target,
                    targetHead.entryCount(),
                    sourceHead.entryCount(),
                    source);
        }
        JournalHead head = targetHead;
        while (head.entryCount() <= sourceHead.entryCount() && !head.equals(sourceHead)) {
            List<JournalEntry> page = source.readEntries(head.entryCount());
            if (page.isEmpty() && head.entryCount() < sourceHead.entryCount()) {
                throw new RegistryUnavailableException("journal=" + source + " lost entries while it was being copied");
            }
            if (page.isEmpty() || !page.getFirst().previousHead().equals(head)) {
                throw new UserInputException("journal=" + source + " and journal=" + target
                        + " have different histories within the first entryCount=" + head.entryCount()
                        + "; remove the one that does not belong to this deployment");
            }
            target.appendEntries(page);
            copiedEntryCount.addAndGet(page.size());
            head = page.getLast().computeHead();
        }
        return head;
    }
}
