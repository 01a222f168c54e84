package com.lucerna.exchange.operator.sequencer;

import com.lucerna.exchange.checkpoint.VerifyingKey;
import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.operator.execution.Pipeline;
import com.lucerna.exchange.operator.replica.EngineStatus;
import com.lucerna.exchange.operator.replica.ExecutionProgress;
import com.lucerna.exchange.operator.replica.OutputHasher;
import com.lucerna.exchange.operator.replica.Replica;
import com.lucerna.exchange.operator.service.RegistryFeed;
import com.lucerna.exchange.operator.settings.OperatorSettings;
import com.lucerna.exchange.protocol.Frame;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.sbe.Admission;
import com.lucerna.exchange.protocol.sbe.DepositInputEncoder;
import com.lucerna.exchange.protocol.sbe.DepositRequestInputEncoder;
import com.lucerna.exchange.protocol.sbe.DisconnectReportDecoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.LinkQueryDecoder;
import com.lucerna.exchange.protocol.sbe.MemoryPressureInputEncoder;
import com.lucerna.exchange.protocol.sbe.OutageInputEncoder;
import com.lucerna.exchange.protocol.sbe.OwnerDepositInputEncoder;
import com.lucerna.exchange.protocol.sbe.ShardLostInputEncoder;
import com.lucerna.exchange.protocol.sbe.TimedShardLostInputEncoder;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.HandoffPhase;
import com.lucerna.exchange.settlement.Deposit;
import com.lucerna.exchange.transport.Link;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/** On the active leader, forms batches from whatever waits, and decides how much more it admits. */
public final class Sequencer {
    /** The largest entry that a leader appends, whatever its settings. */
    public static final int MAX_ENTRY_BYTES = InputQueue.MAX_ENTRY_BYTES;

    /** Keeps log time, and with it the lag that followers report, current in an idle exchange. */
    private static final long IDLE_BATCH_INTERVAL_MS = 500;
    /** Blue measures green's lag in log time, which must therefore advance while a handoff is announced. */
    private static final long ANNOUNCED_BATCH_INTERVAL_MS = 5;

    static final long MAX_STALL_NS = TimeUnit.MILLISECONDS.toNanos(700);

    /** With a status interval, this is well below the 300 ms after which a gateway blames its own disk. */
    private static final long MAX_VERIFICATION_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final OperatorSettings settings;
    private final RaftNode raft;
    private final Replica replica;
    private final OutputHasher hasher;
    private final ExecutionProgress progress;
    private final LogAppender appender;
    private final BatchClock clock;
    private final GatewayClocks gatewayClocks;
    private final EpochEnder epochEnder;
    private final RegistryFeed registry;
    private final ClusterLogSpace logSpace;
    private final StateMemory memory;
    private final InputQueue inputs;
    private final ReadQueue reads;
    private final DisconnectBarrier disconnectBarrier = new DisconnectBarrier();

    /** The answers to {@link #disconnectBarrier}, which precede {@link #inputs}. */
    private final InputQueue reportedDisconnects;

    private final MessageListWriter ownInputs = new MessageListWriter();
    private final DepositInputEncoder depositEncoder = new DepositInputEncoder();
    private final MessageListWriter clockInput = new MessageListWriter();
    private final OutageInputEncoder outageEncoder = new OutageInputEncoder();
    private final SilentGateways silentGateways;
    private final SliceScheduler slices = new SliceScheduler();
    private final MemoryPressureInputEncoder pressureEncoder = new MemoryPressureInputEncoder();
    private long outageMs;
    private boolean isBatchRequested;
    private boolean isAccepting;
    private long acceptingTerm;
    private long queuedDepositNumber;

    public Sequencer(
            OperatorSettings settings,
            RaftNode raft,
            Replica replica,
            LogAppender appender,
            LogClock clock,
            EpochEnder epochEnder,
            RegistryFeed registry,
            ClusterLogSpace logSpace) {
        this.settings = settings;
        this.raft = raft;
        this.replica = replica;
        this.hasher = replica.getHasher();
        this.progress = replica.getProgress();
        this.appender = appender;
        this.clock = new BatchClock(clock, hasher.getEngineStatus().getTimes(), replica::isLastBatchImported);
        this.epochEnder = epochEnder;
        gatewayClocks = clock.getGatewayClocks();
        silentGateways = new SilentGateways(hasher.getEngineStatus().getTimes());
        this.registry = registry;
        this.logSpace = logSpace;
        memory = new StateMemory(() -> hasher.getEngineStatus().getMemoryBytes(), settings.maxStateBytes());
        inputs = new InputQueue(settings.maxBatchBytes());
        reportedDisconnects = new InputQueue(settings.maxBatchBytes());
        reads = new ReadQueue(settings.pipelineSlotCount());
    }

    /**
     * Starts or stops accepting inputs, and drops those queued if it stops. The caller then reports the change to the
     * gateways, which resend. Call it once in a duty cycle, so that every stop is reported.
     */
    public void updateAcceptance() {
        if (isAccepting && (!canAppendBatches() || raft.getTerm() != acceptingTerm)) {
            isAccepting = false;
            inputs.clear();
            reportedDisconnects.clear();
            disconnectBarrier.reset();
            reads.refuseReads();
            registry.setDepositCursor(-1);
        } else if (!isAccepting
                && canAppendBatches()
                && progress.getVerifiedIndex() >= raft.getTermStartIndex()
                && !clock.awaitsTiebreak(appender.getProjectedState())) {
            isAccepting = true;
            acceptingTerm = raft.getTerm();
            queuedDepositNumber = 0;
        }
    }

    private boolean canAppendBatches() {
        return appender.isActiveLeader()
                && appender.getProjectedState().getPhase() != HandoffPhase.SEALED
                && !appender.isRaisingRules();
    }

    public StateMemory getStateMemory() {
        return memory;
    }

    public boolean isAccepting() {
        return isAccepting;
    }

    /** Queues a checked message list that a gateway addressed to the leader of {@code term}, or drops it. */
    void offerInputs(long term, DirectBuffer buffer, int offset, int length) {
        if (isAccepting && term == acceptingTerm) {
            inputs.addInputs(buffer, offset, length);
        }
    }

    /** Returns whether the shards must now be sent a new {@link #getDisconnectRequestId}. Call it in every duty cycle. */
    boolean pollDisconnectRequest(Shard[] shards, long nowNs) {
        boolean isNew = disconnectBarrier.pollRequest(shards, nowNs);
        if (isNew) {
            reportedDisconnects.clear();
        }
        return isNew;
    }

    long getDisconnectRequestId() {
        return disconnectBarrier.getRequestId();
    }

    /** Queues the checked message list of a {@code DisconnectReport}, unless it is late or repeated. */
    void offerDisconnects(int shardId, DisconnectReportDecoder report, DirectBuffer list, int length) {
        if (disconnectBarrier.recordAnswer(shardId, report.requestId(), report.isLast() == Flag.YES)) {
            reportedDisconnects.addInputs(list, 0, length);
        }
    }

    /** Returns false if the read cannot be answered here. */
    boolean offerRead(Link link, LinkQueryDecoder request, Frame frame) {
        return isAccepting && reads.addRead(link, request, frame, inputs.getAddedBytes());
    }

    /** Logs the expiry of a shard's lease. Its clients' connections are known to have ended {@code elapsedMs} ago. */
    void offerShardLoss(int shardId, long elapsedMs) {
        ownInputs.end(
                getRulesVersion() >= RulesVersion.V4
                        ? ownInputs
                                .begin(new TimedShardLostInputEncoder())
                                .shardId(shardId)
                                .elapsedMs((int) elapsedMs)
                        : ownInputs.begin(new ShardLostInputEncoder()).shardId(shardId));
        queueOwnInputs();
    }

    /** Sets for how long no client has been able to send a request, or 0 if one can. The following batches record it. */
    void setOutageMs(long durationMs) {
        outageMs = durationMs;
    }

    GatewayClocks getGatewayClocks() {
        return gatewayClocks;
    }

    SilentGateways getSilentGateways() {
        return silentGateways;
    }

    /** Makes a batch due even if no input waits. */
    void requestBatch() {
        isBatchRequested = true;
    }

    /** A log that is only slow is not stalled: orders still execute, so the leases must run. */
    boolean isLogStalled(long nowNs) {
        return appender.getStallNs(nowNs) > MAX_STALL_NS
                || logSpace.getLimitingSpace().isExhausted();
    }

    boolean isVerificationOverdue(long nowNs) {
        return isAccepting && appender.getStallNs(nowNs) > MAX_VERIFICATION_WAIT_NS;
    }

    /** Leaves out the batches that pending work keeps in flight by itself, because refusing requests would not shorten their time. */
    int getExecutionWaitUs() {
        EngineStatus engineStatus = hasher.getEngineStatus();
        long sliceNs = engineStatus.hasPendingWork() ? BatchWindow.MIN_BATCH_COUNT * engineStatus.getExecutionNs() : 0;
        return Math.clamp(TimeUnit.NANOSECONDS.toMicros(appender.getExecutionWaitNs() - sliceNs), 0, Integer.MAX_VALUE);
    }

    long getVerifiedAgeNs(long nowNs) {
        return appender.getDoneAgeNs(nowNs);
    }

    /** Returns the rules version under which accepted inputs execute, or 0 if none is accepted. */
    int getRulesVersion() {
        return isAccepting ? appender.getProjectedState().getRulesVersion() : 0;
    }

    /** Appends the entries that are due, and returns their count. */
    public int appendEntries() {
        if (!isAccepting || !canAppendBatches() || raft.getTerm() != acceptingTerm) {
            return 0;
        }
        ClusterState state = appender.getProjectedState();
        if (!clock.tryAdvanceTime(state)) {
            return 0;
        }
        long timeMs = clock.getTimeMs();
        if (state.getRulesVersion() >= RulesVersion.V4
                && !disconnectBarrier.tryPass(clock.getLogGapMs(state), timeMs)) {
            return 0;
        }
        if (isEpochEndDue(state, timeMs) && !epochEnder.postponeEpochEnd(timeMs)) {
            return epochEnder.endEpoch(timeMs) ? 1 : 0;
        }
        if (logSpace.getLimitingSpace().isExhausted()) {
            return 0;
        }
        queueDeposits();
        int entryCount = 0;
        while (isBatchDue(state, timeMs)
                && appender.hasCapacity()
                && appender.getOutstandingBytes() < settings.maxUnverifiedBytes()
                && !logSpace.getLimitingSpace().isExhausted()
                && appendBatch(state, timeMs)) {
            reads.onBatchAppended(appender.getLastAppendedIndex(), inputs.getRemovedBytes());

            entryCount++;
        }
        return entryCount;
    }

    private boolean appendBatch(ClusterState state, long timeMs) {
        clockInput.clear();
        clock.encodeInputs(clockInput);
        if (outageMs > 0 && state.getRulesVersion() >= RulesVersion.V4) {
            clockInput.end(clockInput.begin(outageEncoder).durationMs(Math.clamp(outageMs, 0, Integer.MAX_VALUE)));
        }
        if (memory.hasPressure() && state.getRulesVersion() >= RulesVersion.V4) {
            clockInput.end(clockInput.begin(pressureEncoder));
        }
        if (state.getRulesVersion() >= RulesVersion.V6) {
            silentGateways.encodeInput(clockInput);
        }
        InputQueue queue = reportedDisconnects.getQueuedBytes() > 0 ? reportedDisconnects : inputs;
        if (state.getRulesVersion() >= RulesVersion.V7) {
            EngineStatus status = hasher.getEngineStatus();
            slices.updateBudget(
                    status.hasPendingWork(),
                    status.getExecutionNs(),
                    status.getTotalExecutionNs(),
                    appender.getCycleTimeNs());
            slices.encodeInput(clockInput, queue.getNextBatchBytes(), appender.getOutstandingCount());
        }
        if (!queue.appendBatch(appender, timeMs, clockInput)) {
            return false;
        }
        clock.recordAppend();
        isBatchRequested = false;
        return true;
    }

    private boolean isEpochEndDue(ClusterState state, long timeMs) {
        return epochEnder.isEpochEndRequested()
                || (state.getTimeMs() > 0 && timeMs >= hasher.getEngineStatus().getNextEpochEndMs(state.getTimeMs()))
                || (state.getEpoch() == replica.getSubmittedState().getEpoch()
                        && logSpace.isEpochTooLarge(replica.getEpochMeter().getEntryBytes()));
    }

    private boolean isBatchDue(ClusterState state, long timeMs) {
        EngineStatus engineStatus = hasher.getEngineStatus();
        int outstandingCount = appender.getOutstandingCount();
        if (reportedDisconnects.getQueuedBytes() > 0 && outstandingCount == 0) {
            return true;
        }
        if (outstandingCount
                >= BatchWindow.getMaxPartialCount(engineStatus.hasPendingWork(), engineStatus.getExecutionNs())) {
            return inputs.hasFullBatch();
        }
        if (outstandingCount >= BatchWindow.MIN_BATCH_COUNT
                && appender.getLastAppendAgeNs() < BatchWindow.getMinIntervalNs(appender.getExecutionWaitNs())) {
            return inputs.hasFullBatch();
        }
        if (inputs.getQueuedBytes() > 0 || reads.needsEntry() || isBatchRequested) {
            return true;
        }
        long intervalMs =
                state.getPhase() == HandoffPhase.ANNOUNCED ? ANNOUNCED_BATCH_INTERVAL_MS : IDLE_BATCH_INTERVAL_MS;
        boolean isTimerDue = timeMs >= engineStatus.getNextDeadlineMs()
                && (state.getTimeMs() < engineStatus.getNextDeadlineMs() || outstandingCount == 0);
        boolean isSliceDue = engineStatus.hasPendingWork() && outstandingCount < BatchWindow.MIN_BATCH_COUNT;
        return isSliceDue || isTimerDue || clock.hasStaleOffsets() || timeMs - state.getTimeMs() >= intervalMs;
    }

    private void queueDeposits() {
        long creditedNumber = hasher.getEngineStatus().getDepositCursor();
        registry.setDepositCursor(creditedNumber);
        queuedDepositNumber = Math.max(queuedDepositNumber, creditedNumber);
        List<RegistryFeed.Deposit> deposits = registry.getDeposits();
        if (deposits.isEmpty() || deposits.getLast().number() <= queuedDepositNumber) {
            return;
        }
        Deposit.Request lastRequest = null;
        for (RegistryFeed.Deposit deposit : deposits) {
            if (deposit.number() == queuedDepositNumber + 1) {
                Deposit.Request request = deposit.request();
                if (request != null
                        && (request.isFromWallet() || !request.equals(lastRequest))
                        && getRulesVersion() >= RulesVersion.V6) {
                    ownInputs.end(ownInputs
                            .begin(new DepositRequestInputEncoder())
                            .depositNumber(deposit.number())
                            .requestId(request.requestId())
                            .isFromWallet(request.isFromWallet() ? Flag.YES : Flag.NO));
                }
                lastRequest = request;
                VerifyingKey ownerKey = deposit.ownerKey();
                ownInputs.end(
                        ownerKey == null
                                ? ownInputs
                                        .begin(depositEncoder)
                                        .depositNumber(deposit.number())
                                        .accountId(deposit.accountId())
                                        .amount(deposit.amount())
                                : ownInputs
                                        .begin(new OwnerDepositInputEncoder())
                                        .depositNumber(deposit.number())
                                        .accountId(deposit.accountId())
                                        .amount(deposit.amount())
                                        .putOwnerKey(ownerKey.toBytes(), 0, VerifyingKey.LENGTH_BYTES));
                queuedDepositNumber++;
                // The queue never splits a list, and a page of deposits exceeds an entry.
                queueOwnInputs();
            }
        }
    }

    private void queueOwnInputs() {
        inputs.addInputs(ownInputs.getBuffer(), 0, ownInputs.getLength());
        ownInputs.clear();
    }

    /** Submits the reads whose entries are committed, and returns their count. */
    public int submitReads(Pipeline pipeline) {
        return isAccepting && replica.isLoaded()
                ? reads.submitReads(pipeline, progress.getSubmittedIndex(), acceptingTerm)
                : 0;
    }

    /** Returns what gateways may admit while a resource is short. They handle an excess of requests themselves. */
    public Admission getAdmission(long nowNs) {
        if (!isAccepting) {
            return Admission.ALL;
        }
        LogSpace space = logSpace.getLimitingSpace();
        if (isInputQueueFull() || isLogStalled(nowNs) || space.isClosedToRequests()) {
            return Admission.NONE;
        }
        return space.isClosedToNewOrders() || memory.isClosedToNewOrders()
                ? Admission.RISK_REDUCING_ONLY
                : Admission.ALL;
    }

    /** Returns whether the gateways' links must not be read, because they send more than was admitted. */
    boolean isInputQueueFull() {
        return inputs.getQueuedBytes() >= settings.maxUnverifiedBytes();
    }

    /** Returns the time against which the engine would now check the expiry of a request. */
    long getLatestTimeMs() {
        ClusterState state = isAccepting ? appender.getProjectedState() : replica.getSubmittedState();
        return clock.readLatestTimeMs(state);
    }

    /** See {@link BatchClock#readDisconnectTimeMs}. */
    long getDisconnectTimeMs() {
        return isAccepting ? clock.readDisconnectTimeMs(appender.getProjectedState()) : 0;
    }

    /** See {@link BatchClock#readRequestTimeMs}. */
    long getRequestTimeMs() {
        return isAccepting ? clock.readRequestTimeMs(appender.getProjectedState()) : 0;
    }
}
