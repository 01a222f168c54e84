package com.lucerna.exchange.engine.trading.window;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;
import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.memory.Region;
import com.lucerna.exchange.engine.state.AccountDeltas;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.AccountState;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.Markets;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.PositionDirectories;
import com.lucerna.exchange.engine.state.QuoteGroupRecord;
import com.lucerna.exchange.engine.state.ResultRecord;
import com.lucerna.exchange.engine.state.RuleClocks;
import com.lucerna.exchange.engine.state.SessionRecord;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.state.WindowWorker;
import com.lucerna.exchange.engine.trading.BatchSteps;
import com.lucerna.exchange.engine.trading.InputPrefetcher;
import com.lucerna.exchange.engine.trading.wire.WireFields;
import java.util.Arrays;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;

/**
 * The second phase of one worker: executes the commands of its markets in log order, with the order logic of serial execution.
 *
 * <p>A certified account's changes go to a delta record. Any other account is <em>ordered</em> and takes the exact checks: its command
 * waits for its previous one and for all earlier takers, and a taker that reaches its order waits for those commands too.
 */
final class CommandRunner extends WindowWorker {
    /** An outcome is a {@link ResultRecord}, with these fields in the place of those that the sequencer sets. */
    static final Field.Int32 EVENT_OFFSET = new Field.Int32("eventOffset", 0);

    static final Field.Int32 EVENT_BYTES = new Field.Int32("eventBytes", 4);
    static final Field.Int32 WORK_COUNT = new Field.Int32("workCount", 8);
    static final Field.Uint8 WORKER_INDEX = new Field.Uint8("workerIndex", 12);
    static final Field.Uint8 SENDER_OWNER = new Field.Uint8("senderOwner", 13);
    /** A bit for the owner of each account that the command touched. */
    static final Field.Uint16 OWNER_BITS = new Field.Uint16("ownerBits", 14);

    private static final int OUTCOME_BYTES = ResultRecord.LAYOUT.getRecordBytes();
    private static final int ACCOUNT_BYTES = AccountRecord.LAYOUT.getRecordBytes();
    /** A worker prefetches for this many commands on average. */
    private static final int GROUP_COMMANDS_PER_WORKER = 64;
    /** The load of a command, as a number of bytes of events. */
    private static final int BASE_LOAD = 128;

    private static final int NO_ACCOUNT = -1;

    final OutputBuffer events = new OutputBuffer(64 << 10);
    /** For each owner, the outcomes that concern it. */
    final LongList[] outcomesByOwner;

    final LongList[] deltasByOwner;
    /** The length of each command's events. */
    final LongList eventLengths = new LongList();

    final DeferredUpdates updates;
    /** For each worker, the orders to add to the id index, and as complements those to remove and free. */
    final LongList[] idUpdatesByIndexer;

    /** The same for the client order id index, with the hash in the upper half. */
    final LongList[] clientIdUpdatesByIndexer;

    final long[] loadByShard = new long[Markets.SHARD_COUNT];
    int orderedCount;

    private final ExchangeState state;
    private final BatchSteps steps;
    private final Window window;
    private final CommandProgress progress;
    private final int workerIndex;
    private final CommandSorter tickets = new CommandSorter();
    private final Prefetcher prefetcher = new Prefetcher();
    private final LongList openedSlots = new LongList();
    private final int[] positionIndexes = AccountState.createPositionList();
    private final long firstOutcome;
    /** The orders that the window has placed and not freed. */
    private final int[] orderIndexBySlot = new int[Window.MAX_ID_SLOT_COUNT];

    private final KeyNumbers accountIds;
    /** By the number of an account, its delta record or its stored one. */
    private final LongList records = new LongList();

    private final Region deltas;
    private long nextDelta;

    /** For each class of {@link CommandProgress}, the index below which all workers are known to have completed it. */
    private final int[] completedEnds = new int[2];

    private int ticketCount;
    private long ticket;
    private int commandIndex;
    private int loadedBatch;
    private int ownerBits;
    private boolean isExclusive;
    private int routedAccountId;
    private long routedAccount;

    CommandRunner(BatchSteps steps, Window window, CommandProgress progress, int workerIndex) {
        state = steps.state;
        this.steps = steps;
        this.window = window;
        this.progress = progress;
        this.workerIndex = workerIndex;
        outcomesByOwner = LongList.createLists(window.workerCount);
        deltasByOwner = LongList.createLists(window.workerCount);
        updates = new DeferredUpdates(workerIndex);
        idUpdatesByIndexer = LongList.createLists(window.workerCount);
        clientIdUpdatesByIndexer = LongList.createLists(window.workerCount);
        long outcomeBytes = (long) Window.MAX_COMMAND_COUNT * OUTCOME_BYTES;
        firstOutcome = state.store.createRegion("window outcomes", outcomeBytes).appendBytes(outcomeBytes);
        accountIds = new KeyNumbers(state.store.getHashSeed());
        deltas = state.store.createRegion("delta records", (EngineLimits.MAX_ID + 1L) * ACCOUNT_BYTES / 8);
    }

    void executeCommands(CommandPlanner[] planners) {
        for (CommandPlanner planner : planners) {
            tickets.addValues(planner.ticketsByWorker[workerIndex]);
        }
        ticketCount = tickets.sortValues(window.getCommandCount());
        resetOutputs();
        int sum = 0;
        for (int rank = 0; rank < ticketCount; rank++) {
            sum += Ticket.FLAGS.get(getTicket(rank));
        }
        prefetcher.keepValue(sum);
        int takerRank = publishNext(0, CommandProgress.TAKERS);
        int orderedRank = publishNext(0, CommandProgress.ORDERED);
        for (int rank = 0; rank < ticketCount; ) {
            for (int endRank = prefetchGroup(rank); rank < endRank; rank++) {
                executeTicket(rank);
                takerRank = rank == takerRank ? publishNext(rank + 1, CommandProgress.TAKERS) : takerRank;
                orderedRank = rank == orderedRank ? publishNext(rank + 1, CommandProgress.ORDERED) : orderedRank;
            }
        }
        steps.events.flushRecords();
        for (int i = 0; i < openedSlots.getSize(); i++) {
            int slot = (int) openedSlots.getValue(i);
            if (orderIndexBySlot[slot] != NO_INDEX) {
                idUpdatesByIndexer[window.getIndexer(window.lastOrderId + slot + 1)].addValue(orderIndexBySlot[slot]);
                orderIndexBySlot[slot] = NO_INDEX;
            }
        }
        if (GlobalRecord.IS_SCAN_REQUESTED.get(state.global) != 0) {
            throw new IllegalStateException(
                    "a command of a window requested a risk scan: windowNumber=" + window.number);
        }
    }

    private void resetOutputs() {
        events.clear();
        steps.events.setOutput(events);
        LongList.clearLists(outcomesByOwner);
        LongList.clearLists(deltasByOwner);
        eventLengths.clear();
        updates.clear();
        LongList.clearLists(idUpdatesByIndexer);
        LongList.clearLists(clientIdUpdatesByIndexer);
        openedSlots.clear();
        accountIds.clear();
        records.clear();
        nextDelta = deltas.getAddress();
        Arrays.fill(completedEnds, 0);
        orderedCount = 0;
        loadedBatch = -1;
    }

    /** Publishes the first command of a class from {@code firstRank} on as the next to complete, and returns its rank. */
    private int publishNext(int firstRank, int commandClass) {
        int flags = commandClass == CommandProgress.TAKERS ? Ticket.MAY_TRADE : Ticket.IS_ORDERED | Ticket.USES_BUDGET;
        int rank = firstRank;
        while (rank < ticketCount && (Ticket.FLAGS.get(getTicket(rank)) & flags) == 0) {
            rank++;
        }
        int nextIndex = rank < ticketCount
                ? CommandSorter.getCommandIndex(tickets.getSortedValue(rank))
                : Window.MAX_COMMAND_COUNT;
        progress.publishProgress(workerIndex, commandClass, window.number, nextIndex);
        return rank;
    }

    /** Returns the end of the group. Groups end at the same commands in all workers, so that few wait while another prefetches. */
    private int prefetchGroup(int firstRank) {
        int groupSize = GROUP_COMMANDS_PER_WORKER * window.workerCount;
        int endIndex = (CommandSorter.getCommandIndex(tickets.getSortedValue(firstRank)) / groupSize + 1) * groupSize;
        int maxEndRank = Math.min(ticketCount, firstRank + InputPrefetcher.MAX_GROUP_SIZE);
        int endRank = firstRank;
        int sum = 0;
        for (;
                endRank < maxEndRank && CommandSorter.getCommandIndex(tickets.getSortedValue(endRank)) < endIndex;
                endRank++) {
            long next = getTicket(endRank);
            long message = getMessage(next);
            long account = state.accounts.getStoredAccount(Ticket.ACCOUNT_ID.get(next));
            long session = state.sessions.getSessionOrZero(Ticket.SESSION_ID.get(next));
            sum += WireFields.ITEM_LENGTH.get(message)
                    + UnsafeApi.getByte(message + BitUtil.CACHE_LINE_LENGTH / 2)
                    + SessionRecord.SCOPES.get(session)
                    + SessionRecord.SLOT.get(session)
                    + AccountRecord.OPEN_ORDER_COUNT.get(account)
                    + AccountRecord.ORDERED_WINDOW.get(account);
        }
        prefetcher.keepValue(sum);
        steps.prefetcher.beginGroup();
        for (int rank = firstRank; rank < endRank; rank++) {
            addToGroup(getTicket(rank));
            EVENT_OFFSET.set(firstOutcome + (long) rank * OUTCOME_BYTES, 0);
        }
        // About a quarter of the commands need a new delta record, which its owner has read in an earlier window.
        for (int offset = 0; offset < (endRank - firstRank) * ACCOUNT_BYTES / 4; offset += BitUtil.CACHE_LINE_LENGTH) {
            UnsafeApi.putByte(nextDelta + offset, (byte) 0);
        }
        steps.prefetcher.prefetchGroup();
        return endRank;
    }

    private void addToGroup(long next) {
        int kind = Ticket.KIND.get(next);
        if (kind == Ticket.PLACEMENT) {
            prefetcher.touchLine(PositionDirectories.getHomeSlot(
                    state.accounts.getStoredAccount(Ticket.ACCOUNT_ID.get(next)),
                    WireFields.MARKET_ID.get(getMessage(next))));
            steps.prefetcher.addPlacement(getMessage(next), state.accounts.getPositionAt(Ticket.TARGET.get(next)));
            return;
        }
        long order = findTarget(next);
        if (order != NO_RECORD && kind == Ticket.CANCEL) {
            steps.prefetcher.addCancel(order);
        } else if (order != NO_RECORD) {
            steps.prefetcher.addAmend(getMessage(next), order);
        }
    }

    private void executeTicket(int rank) {
        ticket = getTicket(rank);
        commandIndex = Ticket.COMMAND_INDEX.get(ticket);
        if (Ticket.BATCH.get(ticket) != loadedBatch) {
            loadedBatch = Ticket.BATCH.get(ticket);
            window.loadClocks(state, loadedBatch);
        }
        GlobalRecord.LAST_ORDER_ID.set(state.global, window.lastOrderId + Ticket.FIRST_SLOT.get(ticket));
        int senderOwner = window.getOwner(Ticket.ACCOUNT_ID.get(ticket));
        ownerBits = 1 << senderOwner;
        routedAccountId = NO_ACCOUNT;
        isExclusive = false;
        boolean isOrdered = (Ticket.FLAGS.get(ticket) & Ticket.IS_ORDERED) != 0;
        if ((Ticket.FLAGS.get(ticket) & Ticket.IS_ISOLATED) != 0) {
            awaitEarlierCommands();
        } else if (isOrdered) {
            awaitCommands(CommandProgress.TAKERS);
            progress.awaitProgress(
                    Ticket.PREDECESSOR_WORKER.get(ticket),
                    CommandProgress.ORDERED,
                    window.number,
                    Ticket.PREDECESSOR_END.get(ticket));
        }
        long outcome = firstOutcome + (long) rank * OUTCOME_BYTES;
        ResultRecord.clearOutcome(outcome);
        int eventOffset = steps.events.getOutputLength();
        steps.executeCommand(
                state.sessions.getSessionOrZero(Ticket.SESSION_ID.get(ticket)), getMessage(ticket), outcome);
        int eventBytes = steps.events.getOutputLength() - eventOffset;
        EVENT_OFFSET.set(outcome, eventOffset);
        EVENT_BYTES.set(outcome, eventBytes);
        WORK_COUNT.set(outcome, steps.result.getWorkCount());
        WORKER_INDEX.set(outcome, workerIndex);
        SENDER_OWNER.set(outcome, senderOwner);
        OWNER_BITS.set(outcome, ownerBits);
        for (int bits = ownerBits; bits != 0; bits &= bits - 1) {
            outcomesByOwner[Integer.numberOfTrailingZeros(bits)].addValue(
                    CommandSorter.packValue(commandIndex, outcome));
        }
        eventLengths.addValue(CommandSorter.packValue(commandIndex, eventBytes));
        loadByShard[Ticket.SHARD_INDEX.get(ticket)] += BASE_LOAD + eventBytes;
        orderedCount += isOrdered || isExclusive ? 1 : 0;
    }

    @Override
    public long routeAccount(int accountId) {
        return accountId == routedAccountId ? routedAccount : switchAccount(accountId);
    }

    private long switchAccount(int accountId) {
        int number = accountIds.findNumber(accountId);
        routedAccountId = accountId;
        routedAccount = number == KeyNumbers.NO_NUMBER ? addAccount(accountId) : records.getValue(number);
        ownerBits |= 1 << window.getOwner(accountId);
        if (accountId != Ticket.ACCOUNT_ID.get(ticket) && routedAccount == state.accounts.getStoredAccount(accountId)) {
            awaitEarlierCommands();
            // Without current sums a maker would stay ordered in later windows.
            state.marginSums.renewSums(routedAccount);
            state.marginSums.claimInitialMargin(routedAccount, positionIndexes);
        }
        return routedAccount;
    }

    /** A sender that its planner has certified passes here too, because this test is weaker. */
    private long addAccount(int accountId) {
        long record = state.accounts.getStoredAccount(accountId);
        deltas.ensureUsed(nextDelta + ACCOUNT_BYTES - deltas.getAddress());
        if (OrderedAccounts.tryCopyRecord(record, nextDelta, (int) window.number)) {
            if (AccountDeltas.isCertified(state, nextDelta, window.lossPpm, 0, 0)) {
                record = nextDelta;
                nextDelta += ACCOUNT_BYTES;
                AccountDeltas.initializeDelta(record);
                deltasByOwner[window.getOwner(accountId)].addValue(record);
            } else {
                OrderedAccounts.markAccount(record, (int) window.number);
            }
        }
        accountIds.addKey(accountId);
        records.addValue(record);
        return record;
    }

    @Override
    public boolean isExclusive() {
        return isExclusive;
    }

    private void awaitEarlierCommands() {
        isExclusive = true;
        awaitCommands(CommandProgress.TAKERS);
        awaitCommands(CommandProgress.ORDERED);
    }

    private void awaitCommands(int commandClass) {
        if (completedEnds[commandClass] < commandIndex) {
            int completedEnd = Window.MAX_COMMAND_COUNT;
            for (int peer = 0; peer < window.workerCount; peer++) {
                if (peer != workerIndex) {
                    completedEnd = Math.min(
                            completedEnd, progress.awaitProgress(peer, commandClass, window.number, commandIndex));
                }
            }
            completedEnds[commandClass] = completedEnd;
        }
    }

    @Override
    public long findSelectedOrder() {
        return findTarget(ticket);
    }

    /** No order from before the window is freed until the last phase. */
    private long findTarget(long changeTicket) {
        int target = Ticket.TARGET.get(changeTicket);
        return state.knownOrders.table.findRecord(target >= 0 ? target : orderIndexBySlot[~target]);
    }

    @Override
    public long awaitStepBudget() {
        awaitEarlierCommands();
        return window.number * Window.MAX_BATCH_COUNT + loadedBatch;
    }

    @Override
    public void deferIndexing(long order) {
        int orderIndex = state.knownOrders.table.getIndex(order);
        int slot = (int) (OrderRecord.ORDER_ID.get(order) - window.lastOrderId - 1);
        orderIndexBySlot[slot] = orderIndex;
        openedSlots.addValue(slot);
        if (OrderRecord.hasAttribute(order, OrderRecord.HAS_CLIENT_ORDER_ID)) {
            addClientIdUpdate(order, orderIndex);
        }
    }

    @Override
    public void deferForgetting(long order) {
        int orderIndex = state.knownOrders.table.getIndex(order);
        addClientIdUpdate(order, ~orderIndex);
        idUpdatesByIndexer[window.getIndexer(OrderRecord.ORDER_ID.get(order))].addValue(~orderIndex);
    }

    private void addClientIdUpdate(long order, int update) {
        int hash = state.knownOrders.computeClientIdHash(order);
        clientIdUpdatesByIndexer[window.getPartitionIndexer(hash)].addValue(
                (long) hash << Integer.SIZE | Integer.toUnsignedLong(update));
    }

    /** Does the work on the indexes that depends on no command of the window. One worker calls it after its commands, while no other uses an index. */
    void maintainIndexes() {
        for (int batch = 0; batch < window.batchCount; batch++) {
            window.loadClocks(state, batch);
            state.knownOrders.forgetClosedOrders(
                    window.getInputLength(batch), RuleClocks.getServiceMs(state.global), this);
        }
        state.knownOrders.orderById.growBuckets();
    }

    @Override
    public void deferRelease(long order, boolean isIndexed) {
        long orderId = OrderRecord.ORDER_ID.get(order);
        int orderIndex = state.knownOrders.table.getIndex(order);
        if (OrderRecord.hasAttribute(order, OrderRecord.HAS_CLIENT_ORDER_ID)) {
            if (!isIndexed) {
                deferIndexing(order);
            }
            updates.addUpdate(commandIndex, DeferredUpdates.RETAIN, orderIndex);
        } else if (orderId <= window.lastOrderId) {
            idUpdatesByIndexer[window.getIndexer(orderId)].addValue(~orderIndex);
        } else {
            // It never enters the index.
            orderIndexBySlot[(int) (orderId - window.lastOrderId - 1)] = NO_INDEX;
            state.knownOrders.releaseClosedOrder(order, /* isIndexed= */ false);
        }
    }

    @Override
    public void deferQuoteCount(long group, int count) {
        updates.addUpdate(
                commandIndex,
                count > 0 ? DeferredUpdates.ADD_QUOTE : DeferredUpdates.REMOVE_QUOTE,
                state.quoteGroups.table.getIndex(group));
    }

    @Override
    public void deferQuoteFill(long group, int side, long notional) {
        if (QuoteGroupRecord.WINDOW_MS.get(group) != 0) {
            updates.addFill(commandIndex, state.quoteGroups.table.getIndex(group), Sides.getSign(side) * notional);
        }
    }

    private long getTicket(int rank) {
        return CommandSorter.getPayload(tickets.getSortedValue(rank));
    }

    private long getMessage(long anyTicket) {
        return window.inputAddress + Ticket.MESSAGE_OFFSET.get(anyTicket);
    }
}
