package com.lucerna.exchange.operator.snapshot.registry;

import com.lucerna.exchange.engine.KeyListener;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.settlement.KeyChanges;
import com.lucerna.exchange.settlement.Registry;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;

/** Reports the engine's issued and revoked keys to the registry, where they outlive the entries that a restore loses. */
public final class KeyChangePublisher implements KeyListener {
    private static final long RETRY_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

    private final Registry registry;

    /** Passes ids from the engine's thread, which must not wait for the bit sets, to the publishing one. */
    private final Queue<Integer> newKeyIds = new ConcurrentLinkedQueue<>();

    private final BitSet unpublishedKeyIds = new BitSet();
    private final BitSet allRevokedKeyIds = new BitSet();
    private final AtomicBoolean isRepetitionDue = new AtomicBoolean();
    private final AtomicInteger maxIssuedKeyId = new AtomicInteger();
    private final AtomicInteger maxEngineKeyId = new AtomicInteger();
    private final Semaphore changeSignal = new Semaphore(0);
    private boolean isFailing;

    public KeyChangePublisher(Registry registry) {
        this.registry = registry;
    }

    @Override
    public void onKeyChanged(int keyId, boolean isRevoked) {
        if (isRevoked) {
            newKeyIds.add(keyId);
        } else {
            (Limits.isEngineId(keyId) ? maxEngineKeyId : maxIssuedKeyId).accumulateAndGet(keyId, Math::max);
        }
        changeSignal.release();
    }

    /** Queues every change since the start again, for a registry that has lost entries. */
    public void repeatChanges() {
        isRepetitionDue.set(true);
        changeSignal.release();
    }

    /** Publishes each change at once, and never returns, so it needs a daemon thread of its own. */
    public void publishForever() {
        while (true) {
            changeSignal.acquireUninterruptibly();
            changeSignal.drainPermits();
            while (!publishChanges()) {
                LockSupport.parkNanos(RETRY_DELAY_NS);
            }
        }
    }

    /** Returns whether the registry has taken the changes so far.  */
    public boolean publishChanges() {
        for (Integer keyId; (keyId = newKeyIds.poll()) != null; ) {
            allRevokedKeyIds.set(keyId);
            unpublishedKeyIds.set(keyId);
        }
        if (isRepetitionDue.getAndSet(false)) {
            unpublishedKeyIds.or(allRevokedKeyIds);
        }
        try {
            do {
                List<Integer> page = unpublishedKeyIds.stream()
                        .limit(Registry.MAX_PAGE_LENGTH)
                        .boxed()
                        .toList();
                registry.postKeyChanges(new KeyChanges(maxIssuedKeyId.get(), page));
                page.forEach(unpublishedKeyIds::clear);
            } while (!unpublishedKeyIds.isEmpty());
            // A request names one issued id, and the registry tells its range from its value.
            if (maxEngineKeyId.get() > 0) {
                registry.postKeyChanges(new KeyChanges(maxEngineKeyId.get(), List.of()));
            }
            isFailing = false;
        } catch (RuntimeException e) {
            if (!isFailing) {
                LoggerFactory.getLogger(KeyChangePublisher.class)
                        .warn("the registry has not recorded the latest changes of API keys yet: {}", e.toString());
            }
            isFailing = true;
        }
        return !isFailing;
    }
}
