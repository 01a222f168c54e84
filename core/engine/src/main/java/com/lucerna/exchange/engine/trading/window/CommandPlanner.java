package com.lucerna.exchange.engine.trading.window;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;
import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.SerialReason;
import com.lucerna.exchange.engine.memory.CachePadding;
import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.KeyRecord;
import com.lucerna.exchange.engine.state.MarginSettings;
import com.lucerna.exchange.engine.state.Markets;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.QuoteGroups;
import com.lucerna.exchange.engine.state.RuleClocks;
import com.lucerna.exchange.engine.state.SessionRecord;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.trading.BatchSteps;
import com.lucerna.exchange.engine.trading.RequestSequencer;
import com.lucerna.exchange.engine.trading.wire.InputBuffer;
import com.lucerna.exchange.engine.trading.wire.WireFields;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.MessageRole;
import com.lucerna.exchange.protocol.QuoteLimits;
import com.lucerna.exchange.protocol.sbe.MassQuoteDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceConditionalOrderDecoder;
import com.lucerna.exchange.protocol.sbe.SetDeadManSwitchDecoder;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * The first phase of one worker: passes the commands of its accounts to the workers of their markets, and certifies the senders. It
 * changes only derived state, so any batch can still end the window.
 */
final class CommandPlanner extends CachePadding {
    /** The commands whose cache misses overlap. */
    static final int GROUP_SIZE = 96;

    /** These bound what one planner's takers can trade, so that the fills of a window keep certified accounts far from the limits of their sums. */
    private static final long MAX_TRADE_NOTIONAL = 1L << 50;

    private static final long MAX_GROSS_NOTIONAL = 1L << 56;

    /** For each worker, its tickets. */
    final LongList[] ticketsByWorker;
    /** Pairs of a batch and the highest notional of one of its takers. */
    final LongList takers = new LongList();

    /** The first batch that cannot be in the window, if {@link #endReason} is not null. */
    int endBatch;

    @Nullable
    SerialReason endReason;
    /** The least {@link QuoteGroups#getHeadroom} of the groups that the commands quote for. */
    long minHeadroom;

    long tradeNotional;

    private final ExchangeState state;
    private final BatchSteps steps;
    private final Window window;
    private final Frames frames;
    private final MarketBounds bounds;
    private final TargetPrefetcher targets;
    private final SenderPlans senders;
    private final Prefetcher prefetcher = new Prefetcher();
    private final MassQuoteDecoder massQuote = new MassQuoteDecoder();
    private final SetDeadManSwitchDecoder deadManSwitch = new SetDeadManSwitchDecoder();
    private final long firstTicket;

    private final KeyNumbers sessions;
    /** By the number of a session, its commands in the window. */
    private final int[] commandCounts = new int[Window.MAX_COMMAND_COUNT];

    /** The key is an account id and the hash of a client order id that the window places. */
    private final KeyNumbers clientIds;

    private final long[] ticketByClientId = new long[Window.MAX_COMMAND_COUNT];

    private long endTicket;
    private long grossNotional;

    CommandPlanner(BatchSteps steps, Window window, Frames frames, MarketBounds bounds) {
        state = steps.state;
        this.steps = steps;
        this.window = window;
        this.frames = frames;
        this.bounds = bounds;
        ticketsByWorker = LongList.createLists(window.workerCount);
        targets = new TargetPrefetcher(steps, window);
        long ticketBytes = (long) Window.MAX_COMMAND_COUNT * Ticket.BYTES;
        firstTicket = state.store.createRegion("window tickets", ticketBytes).appendBytes(ticketBytes);
        senders = new SenderPlans(state, window, firstTicket);
        sessions = new KeyNumbers(state.store.getHashSeed());
        clientIds = new KeyNumbers(state.store.getHashSeed());
    }

    void planCommands(SliceScanner[] slices, int workerIndex) {
        frames.gatherFrames(window, slices, workerIndex);
        LongList.clearLists(ticketsByWorker);
        takers.clear();
        sessions.clear();
        clientIds.clear();
        senders.clear();
        endReason = null;
        minHeadroom = Long.MAX_VALUE;
        tradeNotional = 0;
        grossNotional = 0;
        endTicket = firstTicket;
        for (long frame = frames.firstFrame; frame < frames.endFrame && endReason == null; ) {
            long groupEnd = prefetchSenders(frame);
            long groupTicket = endTicket;
            for (; frame < groupEnd && endReason == null; frame += Frames.FRAME_BYTES) {
                endBatch = Frames.BATCH.get(frame);
                endReason = addTickets(frame);
            }
            targets.prefetchTargets(groupTicket, endTicket);
            routeTickets(groupTicket);
        }
        senders.certifySenders();
    }

    /** Returns the end of the group of frames that starts at {@code firstFrame}. */
    private long prefetchSenders(long firstFrame) {
        long endFrame = firstFrame;
        int sum = 0;
        for (int count = 0; endFrame < frames.endFrame && count < GROUP_SIZE; endFrame += Frames.FRAME_BYTES) {
            count += Frames.COMMAND_COUNT.get(endFrame);
            sum += WireFields.ITEM_LENGTH.get(getMessage(endFrame));
        }
        for (long frame = firstFrame; frame < endFrame; frame += Frames.FRAME_BYTES) {
            long message = getMessage(frame);
            Prefetcher.touchRecord(state.sessions.getSessionOrZero(WireFields.SESSION_ID.get(message)));
            for (long line = message + WireFields.ITEM_LENGTH.get(message);
                    line > message;
                    line -= BitUtil.CACHE_LINE_LENGTH) {
                sum += UnsafeApi.getByte(line);
            }
        }
        for (long frame = firstFrame; frame < endFrame; frame += Frames.FRAME_BYTES) {
            long session = state.sessions.getSessionOrZero(WireFields.SESSION_ID.get(getMessage(frame)));
            long account = state.accounts.getStoredAccount(SessionRecord.ACCOUNT_ID.get(session));
            sum += AccountRecord.OPEN_ORDER_COUNT.get(account) + AccountRecord.ORDERED_WINDOW.get(account);
        }
        prefetcher.keepValue(sum);
        return endFrame;
    }

    /** Admits only a frame all of whose commands the {@code RequestSequencer} will pass on. */
    private @Nullable SerialReason addTickets(long frame) {
        long frameMessage = getMessage(frame);
        long session = steps.findConnectedSession(frameMessage);
        int count = Frames.COMMAND_COUNT.get(frame);
        if (session == NO_RECORD || !tryAdvanceSession(frame, session, count)) {
            return SerialReason.SESSION;
        }
        int accountId = SessionRecord.ACCOUNT_ID.get(session);
        if ((SessionRecord.SCOPES.get(session) & KeyRecord.TRADE_SCOPE) == 0 || accountId <= Limits.FEE_ACCOUNT_ID) {
            return SerialReason.OTHER_COMMAND;
        }
        int slot = Frames.FIRST_SLOT.get(frame);
        long message = frameMessage + WireFields.FIRST_COMMAND_OFFSET;
        for (int i = 0; i < count; i++, message = WireFields.getNextMessage(message)) {
            if (steps.input.classifyMessage(MessageRole.COMMAND, message, WireFields.ITEM_LENGTH.get(message))
                    == InputBuffer.MALFORMED) {
                return SerialReason.OTHER_COMMAND;
            }
            int kind = Ticket.getKind(message);
            long ticket = endTicket;
            endTicket += Ticket.BYTES;
            Ticket.MESSAGE_OFFSET.set(ticket, (int) (message - window.inputAddress));
            Ticket.SESSION_ID.set(ticket, WireFields.SESSION_ID.get(frameMessage));
            Ticket.ACCOUNT_ID.set(ticket, accountId);
            Ticket.TARGET.set(ticket, NO_INDEX);
            Ticket.FIRST_SLOT.set(ticket, slot);
            Ticket.COMMAND_INDEX.set(ticket, Frames.FIRST_COMMAND.get(frame) + i);
            Ticket.BATCH.set(ticket, Frames.BATCH.get(frame));
            Ticket.FLAGS.set(ticket, 0);
            Ticket.KIND.set(ticket, kind);
            slot += kind == Ticket.MASS_QUOTE
                    ? steps.input.countQuoteLevels(message)
                    : ((kind ^ Ticket.PLACEMENT) - 1) >>> 31;
        }
        return null;
    }

    private boolean tryAdvanceSession(long frame, long session, int count) {
        long frameMessage = getMessage(frame);
        int number = sessions.findNumber(session);
        if (number == KeyNumbers.NO_NUMBER) {
            number = sessions.addKey(session);
            commandCounts[number] = 0;
        }
        int earlierCount = commandCounts[number];
        commandCounts[number] += count;
        long expiresAtMs = WireFields.EXPIRES_AT_MS.get(frameMessage);
        if (expiresAtMs != 0) {
            window.loadClocks(state, Frames.BATCH.get(frame));
        }
        return WireFields.FIRST_SEQUENCE.get(frameMessage)
                        == SessionRecord.LAST_SEQUENCE.get(session) + earlierCount + 1
                && WireFields.FIRST_SEQUENCE.get(frameMessage) <= RequestSequencer.MAX_FIRST_SEQUENCE
                && WireFields.SKIPPED_COUNT.get(frameMessage) == 0
                && SessionRecord.RESULT_COUNT.get(session) + earlierCount + count <= Limits.SESSION_WINDOW_SIZE
                && !RuleClocks.isRequestExpired(state, expiresAtMs);
    }

    private void routeTickets(long groupTicket) {
        for (long ticket = groupTicket; ticket < endTicket; ticket += Ticket.BYTES) {
            long message = getTicketMessage(ticket);
            senders.addTicket(ticket);
            SerialReason reason = switch (Ticket.KIND.get(ticket)) {
                case Ticket.PLACEMENT -> planPlacement(ticket, message);
                case Ticket.CANCEL, Ticket.AMEND -> planChange(ticket, message);
                case Ticket.MASS_QUOTE -> planMassQuote(ticket, message);
                default -> planDeadManSwitch(ticket, message);
            };
            if (reason != null) {
                endBatch = Ticket.BATCH.get(ticket);
                endReason = reason;
                return;
            }
        }
    }

    /** Admits only a placement that takes an order id. */
    private @Nullable SerialReason planPlacement(long ticket, long message) {
        int marketId = WireFields.MARKET_ID.get(message);
        int attributes =
                OrderRecord.packAttributes(0, WireFields.TIME_IN_FORCE.get(message), WireFields.FLAGS.get(message), 0);
        boolean isPostOnly = (attributes & OrderRecord.POST_ONLY) != 0;
        if (!bounds.isListed(marketId) || (isPostOnly && !OrderRecord.canRest(attributes))) {
            return SerialReason.OTHER_COMMAND;
        }
        boolean isConditional = WireFields.TEMPLATE_ID.get(message) == PlaceConditionalOrderDecoder.TEMPLATE_ID;
        if (isConditional
                && (attributes & OrderRecord.HAS_EXPIRY) != 0
                && WireFields.EXPIRE_TIME_MS.get(message) <= window.maxLatestMs) {
            return SerialReason.DEADLINE;
        }
        SerialReason reason = WireFields.hasText(message) ? addClientId(ticket, message) : null;
        if (reason != null) {
            return reason;
        }
        Ticket.TARGET.set(ticket, state.accounts.claimPositionIndex(claimTradingId(ticket, marketId), marketId));
        sendTicket(ticket, marketId);
        if (isConditional && WireFields.TRIGGER_KIND.get(message) != 0) {
            // It holds no margin, and cannot fire within the window.
            senders.addCost(0, 1);
            return null;
        }
        int side = WireFields.SIDE.get(message);
        long priceTicks = (attributes & OrderRecord.MARKET_ORDER) != 0
                ? bounds.getBandEdgeTicks(marketId, side)
                : WireFields.PRICE_TICKS.get(message);
        if (bounds.canReachStop(marketId, side, priceTicks)) {
            return SerialReason.LAST_PRICE_STOP;
        }
        long lots = bounds.clampLots(marketId, WireFields.QUANTITY_LOTS.get(message));
        senders.addCost(bounds.getCost(marketId, lots), 1);
        return isPostOnly ? null : addTaker(ticket, marketId, lots);
    }

    private @Nullable SerialReason addClientId(long ticket, long message) {
        int accountId = Ticket.ACCOUNT_ID.get(ticket);
        long id = steps.input.loadClientOrderId(message);
        if (id == NO_RECORD) {
            return SerialReason.OTHER_COMMAND;
        }
        if (Limits.isWebSlot(SessionRecord.SLOT.get(state.sessions.findSession(Ticket.SESSION_ID.get(ticket))))) {
            return SerialReason.WEB_ORDER;
        }
        int hash = state.knownOrders.hashClientId(accountId, id);
        long key = packClientIdKey(accountId, hash);
        if (clientIds.findNumber(key) != KeyNumbers.NO_NUMBER
                || state.knownOrders.findByClientId(accountId, id, hash) != NO_RECORD) {
            return SerialReason.DUPLICATE_ID;
        }
        ticketByClientId[clientIds.addKey(key)] = ticket;
        return null;
    }

    private @Nullable SerialReason planChange(long ticket, long message) {
        int target = findTarget(ticket, message);
        Ticket.TARGET.set(ticket, target);
        if (target == NO_INDEX) {
            // The answer depends on no market.
            sendTicket(ticket, Ticket.COMMAND_INDEX.get(ticket));
            return null;
        }
        long order = state.knownOrders.table.getRecord(Math.max(target, NO_INDEX));
        int marketId =
                target < 0 ? window.marketBySlot[~target] & ~Window.IS_POST_ONLY : OrderRecord.MARKET_ID.get(order);
        claimTradingId(ticket, marketId);
        sendTicket(ticket, marketId);
        if (Ticket.KIND.get(ticket) == Ticket.CANCEL) {
            return null;
        }
        if (!bounds.isListed(marketId)) {
            // The placement has ended the window.
            return SerialReason.OTHER_COMMAND;
        }
        // A price of 0 keeps one that cannot reach a stop, or the limits exclude all. The side of an order of the
        // window is not known.
        long priceTicks = WireFields.AMEND_PRICE_TICKS.get(message);
        for (int side = Sides.BUY; side <= Sides.SELL; side++) {
            long testedTicks = priceTicks == 0 && side == Sides.SELL ? Long.MAX_VALUE : priceTicks;
            if ((target < 0 || side == OrderRecord.getSide(order))
                    && bounds.canReachStop(marketId, side, testedTicks)) {
                return SerialReason.LAST_PRICE_STOP;
            }
        }
        // Earlier commands of the window have counted the lots that they added.
        long lots = Math.max(
                bounds.clampLots(marketId, WireFields.AMEND_QUANTITY_LOTS.get(message)),
                OrderRecord.getRemainingLots(order));
        senders.addCost(bounds.getCost(marketId, lots), 0);
        boolean isPostOnly = target < 0
                ? window.marketBySlot[~target] >= Window.IS_POST_ONLY
                : OrderRecord.hasAttribute(order, OrderRecord.POST_ONLY);
        return isPostOnly ? null : addTaker(ticket, marketId, lots);
    }

    /** Returns the {@link Ticket#TARGET} of a cancel or an amend. */
    private int findTarget(long ticket, long message) {
        int accountId = Ticket.ACCOUNT_ID.get(ticket);
        long orderId = WireFields.ORDER_ID.get(message);
        if (orderId > window.lastOrderId) {
            long slot = orderId - window.lastOrderId - 1;
            return slot < Ticket.FIRST_SLOT.get(ticket) ? ~(int) slot : NO_INDEX;
        }
        long id = orderId == 0 ? steps.input.loadClientOrderId(message) : NO_RECORD;
        long order;
        if (id == NO_RECORD) {
            order = orderId == 0 ? NO_RECORD : state.knownOrders.orderById.findRecord(orderId);
        } else {
            int hash = state.knownOrders.hashClientId(accountId, id);
            int number = clientIds.findNumber(packClientIdKey(accountId, hash));
            if (number != KeyNumbers.NO_NUMBER
                    && WireFields.haveEqualText(message, getTicketMessage(ticketByClientId[number]))) {
                return ~Ticket.FIRST_SLOT.get(ticketByClientId[number]);
            }
            order = state.knownOrders.findByClientId(accountId, id, hash);
        }
        boolean isChangeable =
                order != NO_RECORD && state.knownOrders.getHolderId(order) == accountId && OrderRecord.isOpen(order);
        return isChangeable ? state.knownOrders.table.getIndex(order) : NO_INDEX;
    }

    /** Admits only a mass quote that takes its order ids. */
    private @Nullable SerialReason planMassQuote(long ticket, long message) {
        int marketId = steps.input.wrapDecoder(massQuote, message).marketId();
        if (!bounds.isListed(marketId)
                || massQuote.groupId() >= QuoteLimits.GROUP_COUNT
                || claimTradingId(ticket, marketId) != Ticket.ACCOUNT_ID.get(ticket)) {
            return SerialReason.OTHER_COMMAND;
        }
        long group =
                state.quoteGroups.getGroup(QuoteGroups.computeKey(Ticket.ACCOUNT_ID.get(ticket), massQuote.groupId()));
        if (!QuoteGroups.isStable(group)) {
            return SerialReason.QUOTE_GROUP;
        }
        minHeadroom = Math.min(minHeadroom, QuoteGroups.getHeadroom(group));
        boolean canReachStop = false;
        for (MassQuoteDecoder.BidsDecoder bids = massQuote.bids(); bids.hasNext(); ) {
            canReachStop |= addQuote(marketId, Sides.BUY, bids.next().priceTicks(), bids.lots());
        }
        for (MassQuoteDecoder.AsksDecoder asks = massQuote.asks(); asks.hasNext(); ) {
            canReachStop |= addQuote(marketId, Sides.SELL, asks.next().priceTicks(), asks.lots());
        }
        if (canReachStop) {
            return SerialReason.LAST_PRICE_STOP;
        }
        state.accounts.claimPosition(Ticket.ACCOUNT_ID.get(ticket), marketId);
        Ticket.addFlag(ticket, Ticket.USES_BUDGET);
        sendTicket(ticket, marketId);
        return null;
    }

    /** Charges the sender for one level, and returns {@link MarketBounds#canReachStop}. */
    private boolean addQuote(int marketId, int side, int priceTicks, int lots) {
        senders.addCost(bounds.getCost(marketId, bounds.clampLots(marketId, lots)), 1);
        return bounds.canReachStop(marketId, side, priceTicks);
    }

    /** The message of a switch that spares stops has the same fields. */
    private @Nullable SerialReason planDeadManSwitch(long ticket, long message) {
        int marketId = steps.input.wrapDecoder(deadManSwitch, message).marketId();
        if (marketId != 0 && !bounds.isListed(marketId)) {
            return SerialReason.OTHER_COMMAND;
        }
        window.loadClocks(state, Ticket.BATCH.get(ticket));
        if (deadManSwitch.timeoutMs() != 0 && deadManSwitch.timeoutMs() <= window.maxSteadyMs - state.getSteadyMs()) {
            return SerialReason.DEADLINE;
        }
        state.accounts.claimPosition(Ticket.ACCOUNT_ID.get(ticket), marketId);
        sendTicket(ticket, marketId);
        return null;
    }

    private @Nullable SerialReason addTaker(long ticket, int marketId, long lots) {
        Ticket.addFlag(ticket, Ticket.MAY_TRADE);
        long notional = bounds.getTradeNotional(marketId, lots);
        takers.addValue(Ticket.BATCH.get(ticket));
        takers.addValue(notional);
        tradeNotional += notional;
        grossNotional += bounds.getMaxNotional(marketId, lots);
        return tradeNotional <= MAX_TRADE_NOTIONAL && grossNotional <= MAX_GROSS_NOTIONAL ? null : SerialReason.LIMIT;
    }

    /** Returns the account that has the sender's orders in the market, and marks the ticket if that is an isolated one. */
    private int claimTradingId(long ticket, int marketId) {
        int tradingId = state.marginSettings.getTradingId(Ticket.ACCOUNT_ID.get(ticket), marketId);
        Ticket.addFlag(ticket, MarginSettings.isIsolated(tradingId) ? Ticket.IS_ISOLATED : 0);
        return tradingId;
    }

    private void sendTicket(long ticket, int marketId) {
        int shardIndex = Markets.getShardIndex(marketId);
        Ticket.SHARD_INDEX.set(ticket, shardIndex);
        ticketsByWorker[window.workerByShard[shardIndex]].addValue(
                CommandSorter.packValue(Ticket.COMMAND_INDEX.get(ticket), ticket));
    }

    private long getMessage(long frame) {
        return window.inputAddress + Frames.MESSAGE_OFFSET.get(frame);
    }

    private long getTicketMessage(long ticket) {
        return window.inputAddress + Ticket.MESSAGE_OFFSET.get(ticket);
    }

    private static long packClientIdKey(int accountId, int hash) {
        return (long) hash << Integer.SIZE | accountId;
    }
}
