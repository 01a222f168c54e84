package com.lucerna.exchange.engine.trading.window;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;
import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.state.AccountState;
import com.lucerna.exchange.engine.state.KnownOrders;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.PositionDirectories;
import com.lucerna.exchange.engine.trading.BatchSteps;
import com.lucerna.exchange.engine.trading.wire.InputBuffer;
import com.lucerna.exchange.engine.trading.wire.WireFields;
import com.lucerna.exchange.protocol.Limits;
import org.agrona.UnsafeApi;

/** Loads what the planner reads for a group of tickets, one link of every chain at a time. Workers share these lines, so it stores to none. */
final class TargetPrefetcher {
    private static final int GROUP_SIZE = CommandPlanner.GROUP_SIZE + Limits.MAX_COMMANDS_PER_FRAME;

    private final Window window;
    private final InputBuffer input;
    private final AccountState accounts;
    private final KnownOrders knownOrders;
    private final Prefetcher prefetcher = new Prefetcher();

    // For each lookup, the address of an int32 order index, and the order id that it is for or 0.
    private final long[] links = new long[GROUP_SIZE];
    private final long[] orderIds = new long[GROUP_SIZE];
    private final long[] directorySlots = new long[GROUP_SIZE];
    private final long[] newIdSlots = new long[GROUP_SIZE];

    TargetPrefetcher(BatchSteps steps, Window window) {
        this.window = window;
        input = steps.input;
        accounts = steps.state.accounts;
        knownOrders = steps.state.knownOrders;
    }

    /** The tickets have well-formed messages. */
    void prefetchTargets(long firstTicket, long endTicket) {
        int linkCount = 0;
        int placementCount = 0;
        int newIdCount = 0;
        for (long ticket = firstTicket; ticket < endTicket; ticket += Ticket.BYTES) {
            long message = window.inputAddress + Ticket.MESSAGE_OFFSET.get(ticket);
            int kind = Ticket.KIND.get(ticket);
            if (kind == Ticket.PLACEMENT) {
                long account = accounts.getStoredAccount(Ticket.ACCOUNT_ID.get(ticket));
                directorySlots[placementCount++] =
                        PositionDirectories.getHomeSlot(account, WireFields.MARKET_ID.get(message));
                if (WireFields.hasText(message)) {
                    newIdSlots[newIdCount++] = getClientIdSlot(ticket, message);
                }
            } else if (kind == Ticket.CANCEL || kind == Ticket.AMEND) {
                long orderId = WireFields.ORDER_ID.get(message);
                links[linkCount] =
                        orderId == 0 ? getClientIdSlot(ticket, message) : knownOrders.orderById.getBucket(orderId);
                orderIds[linkCount] = orderId;
                linkCount += orderId <= window.lastOrderId ? 1 : 0;
            }
        }
        loadLines(links, linkCount);
        loadLines(directorySlots, placementCount);
        loadLines(newIdSlots, newIdCount);
        while (linkCount > 0) {
            linkCount = followLinks(linkCount);
        }
    }

    /** Loads the order of each link, and keeps the links to the next order of the chains that have not reached their id. */
    private int followLinks(int linkCount) {
        for (int i = 0; i < linkCount; i++) {
            // A bucket and a hash slot both start with the order's index.
            links[i] = knownOrders.table.getRecord(UnsafeApi.getInt(links[i]));
        }
        loadLines(links, linkCount);
        int keptCount = 0;
        for (int i = 0; i < linkCount; i++) {
            long order = links[i];
            long orderId = orderIds[i];
            long foundId = OrderRecord.ORDER_ID.get(order);
            links[keptCount] = order + OrderRecord.ID_CHAIN_NEXT.offset();
            orderIds[keptCount] = orderId;
            keptCount += orderId > 0 && foundId != orderId && foundId != 0 ? 1 : 0;
        }
        return keptCount;
    }

    private void loadLines(long[] addresses, int count) {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += UnsafeApi.getByte(addresses[i]);
        }
        prefetcher.keepValue(sum);
    }

    /** Returns where the search for the message's client order id starts, or a zero record if it has no valid one. */
    private long getClientIdSlot(long ticket, long message) {
        long id = input.loadClientOrderId(message);
        return id == NO_RECORD
                ? knownOrders.table.getRecord(NO_INDEX)
                : knownOrders.getClientIdSlot(Ticket.ACCOUNT_ID.get(ticket), id);
    }
}
