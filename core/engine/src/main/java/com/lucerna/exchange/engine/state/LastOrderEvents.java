package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.protocol.sbe.OrderReason;

/**
 * When each known order last changed, and why a closed one closed. Nothing is stored before rules version 3.
 *
 * <p>The order record has room only for {@code updateAge}: 1 plus the milliseconds since the creation, or 0 if the order
 * has not changed. A later time goes into the order's extension record.
 */
public final class LastOrderEvents {
    private static final int AGE_OVERFLOW = 0xFFFF;

    // The parts of closeCause.
    private static final int REASON_MASK = 0x7F;
    private static final int HAS_TRIGGERED = 0x80;

    private final long global;
    private final KnownOrders orders;

    LastOrderEvents(long global, KnownOrders orders) {
        this.global = global;
        this.orders = orders;
    }

    /** Must start each batch under rules version 3. */
    public void startTracking() {
        if (!isTracking()) {
            GlobalRecord.FIRST_TRACKED_ORDER_ID.set(global, GlobalRecord.LAST_ORDER_ID.get(global) + 1);
        }
    }

    /** Records that an order changes now, unless it is about to close and be forgotten. */
    public void recordUpdate(long order, int newStatus) {
        if (!isTracking()
                || (newStatus != OrderRecord.STATUS_OPEN
                        && newStatus != OrderRecord.STATUS_UNTRIGGERED
                        && !OrderRecord.hasAttribute(order, OrderRecord.HAS_CLIENT_ORDER_ID))) {
            return;
        }
        long nowMs = GlobalRecord.TIME_MS.get(global);
        int age = (int) Math.min(nowMs - OrderRecord.CREATE_TIME_MS.get(order) + 1, AGE_OVERFLOW);
        orders.table.prepareWrite(order);
        OrderRecord.UPDATE_AGE.set(order, age);
        if (age == AGE_OVERFLOW) {
            long extension = orders.claimExtension(order);
            orders.extensions.prepareWrite(extension);
            OrderExtensionRecord.UPDATE_TIME_MS.set(extension, nowMs);
        }
    }

    /** Returns the {@code closeCause} of an order that is about to close. */
    int packCloseCause(long order, OrderReason reason) {
        return isTracking() ? (hasTriggered(order) ? HAS_TRIGGERED : 0) | reason.value() : 0;
    }

    /** Returns 0 if the order may have had its last event before rules version 3. */
    public long getTimeMs(long order) {
        int age = OrderRecord.UPDATE_AGE.get(order);
        if (age == 0) {
            boolean isTracked =
                    isTracking() && OrderRecord.ORDER_ID.get(order) >= GlobalRecord.FIRST_TRACKED_ORDER_ID.get(global);
            return isTracked ? OrderRecord.CREATE_TIME_MS.get(order) : 0;
        }
        return age == AGE_OVERFLOW
                ? OrderExtensionRecord.UPDATE_TIME_MS.get(orders.getExtension(order))
                : OrderRecord.CREATE_TIME_MS.get(order) + age - 1;
    }

    /** Returns {@code PLACED} if the order is open, or closed before rules version 3. */
    public OrderReason getCloseReason(long order) {
        return OrderRecord.isOpen(order)
                ? OrderReason.PLACED
                : OrderReason.get((short) (OrderRecord.CLOSE_CAUSE.get(order) & REASON_MASK));
    }

    public boolean hasTriggered(long order) {
        return switch (OrderRecord.getStatus(order)) {
            case OrderRecord.STATUS_NONE, OrderRecord.STATUS_UNTRIGGERED -> false;
            case OrderRecord.STATUS_OPEN -> OrderExtensionRecord.TRIGGER_KIND.get(orders.getExtension(order)) != 0;
            default -> (OrderRecord.CLOSE_CAUSE.get(order) & HAS_TRIGGERED) != 0;
        };
    }

    private boolean isTracking() {
        return GlobalRecord.FIRST_TRACKED_ORDER_ID.get(global) != 0;
    }
}
