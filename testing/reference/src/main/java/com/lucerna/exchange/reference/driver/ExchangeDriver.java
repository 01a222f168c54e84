package com.lucerna.exchange.reference.driver;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AccountReplyDecoder;
import com.lucerna.exchange.protocol.sbe.DepthReplyDecoder;
import com.lucerna.exchange.protocol.sbe.ExchangeReplyDecoder;
import com.lucerna.exchange.protocol.sbe.LoginOutputDecoder;
import com.lucerna.exchange.protocol.sbe.MarketsReplyDecoder;
import com.lucerna.exchange.protocol.sbe.ReportPricesDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Drives an executor that was created from {@link TestGenesis}, one batch a call, and keeps its outputs. */
public final class ExchangeDriver implements AutoCloseable {
    /** The read, trade, withdraw and oracle scopes. */
    public static final int TRADER_SCOPES = 0b1111;

    public static final long START_TIME_MS = 1_800_000_000_000L;

    /** The threshold of the index guard at which all prices agree. */
    public static final int UNLIMITED_INDEX_MOVE_PPM = 1_000_000;

    private static final int MAX_DRAIN_BATCHES = 10_000;

    private final BatchExecutor executor;
    private final List<Output> outputs = new ArrayList<>();
    private final Map<Integer, LoginOutputDecoder> logins = new TreeMap<>();
    private final Map<Integer, Long> lastSequences = new TreeMap<>();
    private List<EncodedMessage> clockInputs = List.of();
    private OptionalLong steadyOffsetMs = OptionalLong.empty();
    private long position;
    private long timeMs = START_TIME_MS;
    private long adminSequence;
    private long depositNumber;
    private boolean keepsIndexGuard;

    public ExchangeDriver(BatchExecutor executor) {
        this.executor = executor;
        logInKey(Limits.ADMIN_KEY_ID, false);
    }

    /** Executes one batch and returns its outputs. */
    public List<Output> executeInputs(EncodedMessage... inputs) {
        List<EncodedMessage> steadyInputs = steadyOffsetMs.stream()
                .mapToObj(offsetMs -> Inputs.encodeSteadyTime(timeMs + offsetMs))
                .toList();
        List<EncodedMessage> messages = Stream.of(steadyInputs, clockInputs, List.of(inputs))
                .flatMap(List::stream)
                .toList();
        List<Output> batchOutputs =
                Output.splitRecords(executor.executeBatch(++position, timeMs, EncodedMessage.joinList(messages)));
        outputs.addAll(batchOutputs);
        return batchOutputs;
    }

    /** Executes empty batches until no work is pending, and returns their number. */
    public int drainPendingWork() {
        int batchCount = 0;
        for (; executor.hasPendingWork(); batchCount++) {
            if (batchCount == MAX_DRAIN_BATCHES) {
                throw new IllegalStateException("work is still pending after batchCount=" + batchCount);
            }
            executeInputs();
        }
        return batchCount;
    }

    /** Advances the log time, and executes one empty batch. */
    public void advanceTime(long durationMs) {
        timeMs += durationMs;
        executeInputs();
    }

    /** Advances the log time as an idle cluster does, with an empty batch every 500 ms. */
    public void advanceTimeWithoutOutage(long durationMs) {
        for (long remainingMs = durationMs; remainingMs >= 0; remainingMs -= 500) {
            advanceTime(Math.min(remainingMs, 500));
        }
    }

    public long getTimeMs() {
        return timeMs;
    }

    public long getSteadyTimeMs() {
        return timeMs + steadyOffsetMs.orElse(0);
    }

    /** Sets the log time of the following batches. */
    public void setTimeMs(long timeMs) {
        this.timeMs = timeMs;
    }

    /** Sets the bounds of the true time in the following batches, relative to their log time. */
    public void setClockOffsets(long earliestOffsetMs, long latestOffsetMs) {
        clockInputs = List.of(Inputs.encodeClock(earliestOffsetMs, latestOffsetMs));
    }

    /** Moves the steady time of the following batches by {@code shiftMs}, relative to their log time. */
    public void shiftSteadyTime(long shiftMs) {
        steadyOffsetMs = OptionalLong.of(steadyOffsetMs.orElse(0) + shiftMs);
    }

    /** Returns the outputs since the previous call. */
    public List<Output> takeOutputs() {
        List<Output> takenOutputs = List.copyOf(outputs);
        outputs.clear();
        return takenOutputs;
    }

    /** Starts a new connection on slot 0 of the key. */
    public LoginOutputDecoder logInKey(int keyId, boolean cancelsOnDisconnect) {
        return logInKey(keyId, 0, cancelsOnDisconnect);
    }

    /** Starts a new connection, which carries the key's following commands. */
    public LoginOutputDecoder logInKey(int keyId, int slot, boolean cancelsOnDisconnect) {
        List<Output> batchOutputs =
                executeInputs(Inputs.encodeLogin(keyId, slot, cancelsOnDisconnect, position + 1, position + 1));
        LoginOutputDecoder login =
                Output.selectMessages(batchOutputs, LoginOutputDecoder.class).getFirst();
        LoginOutputDecoder previous = logins.put(keyId, login);
        if (previous != null && previous.sessionId() != login.sessionId()) {
            lastSequences.put(keyId, login.lastSequence());
        }
        return login;
    }

    public void createTrader(int accountId, long cash) {
        createTraders(List.of(accountId), cash);
    }

    /** Funds at most 1,500 accounts, and logs in for each a key with the same id and {@link #TRADER_SCOPES}. */
    public void createTraders(List<Integer> accountIds, long cash) {
        administerExchange(accountIds.stream()
                .flatMap(id ->
                        Stream.of(Commands.encodeSetAccount(id, 0, 0), Commands.encodeIssueKey(id, id, TRADER_SCOPES)))
                .toArray(EncodedMessage[]::new));
        List<Output> batchOutputs = executeInputs(accountIds.stream()
                .flatMap(id -> Stream.of(
                        Inputs.encodeDeposit(++depositNumber, id, cash), Inputs.encodeLogin(id, 0, false, 1, id)))
                .toArray(EncodedMessage[]::new));
        Output.selectMessages(batchOutputs, LoginOutputDecoder.class)
                .forEach(login -> logins.put(login.accountId(), login));
    }

    /**
     * Creates empty accounts that make each of the first 1,024 risk scans take more batches. They come from rules version 4,
     * because an account of later rules is scanned only after an order.
     */
    public void createScannedAccounts(int firstAccountId, int accountCount) {
        int rulesVersion = queryExchange().rulesVersion();
        executor.setRulesVersion(Math.min(rulesVersion, RulesVersion.V4));
        createIdleAccounts(firstAccountId, accountCount);
        executor.setRulesVersion(rulesVersion);
    }

    /** Creates empty accounts with ids from {@code firstAccountId}. */
    public void createIdleAccounts(int firstAccountId, int accountCount) {
        IntStream.range(firstAccountId, firstAccountId + accountCount)
                .mapToObj(id -> Commands.encodeSetAccount(id, 0, 0))
                .gather(Gatherers.windowFixed(2500))
                .forEach(commands -> administerExchange(commands.toArray(EncodedMessage[]::new)));
    }

    /** Runs {@code creation} under rules version 5, whose sub-accounts and created keys continue the administrator's ids. */
    public void createWithSequentialIds(Runnable creation) {
        int rulesVersion = queryExchange().rulesVersion();
        executor.setRulesVersion(RulesVersion.V5);
        creation.run();
        executor.setRulesVersion(rulesVersion);
    }

    public void depositCash(int accountId, long amount) {
        executeInputs(Inputs.encodeDeposit(++depositNumber, accountId, amount));
    }

    /** Runs administration commands, and throws {@link IllegalStateException} if one fails. */
    public void administerExchange(EncodedMessage... commands) {
        ResultDecoder result = tryAdminister(commands);
        if (result.code() != ResultCode.OK) {
            throw new IllegalStateException("administration failed: result=" + result);
        }
    }

    public ResultDecoder tryAdminister(EncodedMessage... commands) {
        return sendCommand(
                Limits.ADMIN_KEY_ID,
                Commands.encodeAdminister(++adminSequence, EncodedMessage.joinList(List.of(commands))));
    }

    /** Returns the administrator's next frame, for a batch with other inputs. */
    public EncodedMessage encodeAdministration(EncodedMessage... commands) {
        return encodeNextRequests(
                Limits.ADMIN_KEY_ID,
                List.of(Commands.encodeAdminister(++adminSequence, EncodedMessage.joinList(List.of(commands)))));
    }

    public ResultDecoder sendCommand(int keyId, EncodedMessage command) {
        return Output.selectMessages(executeInputs(encodeNextRequests(keyId, List.of(command))), ResultDecoder.class)
                .getFirst();
    }

    /** Leaves the markets' {@code maxIndexMovePpm} to the caller. Otherwise the driver lifts it before a report, so that one key applies a price gap. */
    public void keepIndexGuard() {
        keepsIndexGuard = true;
    }

    /** Encodes commands under the key's next sequence numbers, and confirms all earlier results. */
    public EncodedMessage encodeNextRequests(int keyId, List<EncodedMessage> commands) {
        if (!keepsIndexGuard && commands.stream().anyMatch(this::reportsGuardedMarket)) {
            administerExchange(Commands.encodeMaxIndexMove(0, UNLIMITED_INDEX_MOVE_PPM));
        }
        long lastSequence = lastSequences.merge(keyId, (long) commands.size(), Long::sum);
        return encodeRequests(keyId, lastSequence - commands.size() + 1, commands);
    }

    private boolean reportsGuardedMarket(EncodedMessage command) {
        if (command.getLength() >= Messages.HEADER_BYTES
                && command.createDecoder() instanceof ReportPricesDecoder report
                && queryExchange().rulesVersion() >= RulesVersion.V7) {
            for (ReportPricesDecoder.PricesDecoder entry : report.prices()) {
                if (entry.marketId() != 0
                        && executor.answerQuery(0, Queries.encodeMarkets(entry.marketId()))
                                        .createDecoder()
                                instanceof MarketsReplyDecoder reply
                        && reply.markets().next().maxIndexMovePpm() != UNLIMITED_INDEX_MOVE_PPM) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Encodes commands from {@code firstSequence} on the key's present connection. */
    public EncodedMessage encodeRequests(int keyId, long firstSequence, List<EncodedMessage> commands) {
        LoginOutputDecoder login =
                Objects.requireNonNull(logins.get(keyId), () -> "keyId=" + keyId + " is not logged in");
        return Inputs.encodeRequests(
                login.sessionId(),
                login.connectionId(),
                EncodedMessage.joinList(commands),
                input -> input.firstSequence(firstSequence));
    }

    public AccountReplyDecoder queryAccount(int accountId) {
        return executor.answerQuery(accountId, Queries.ACCOUNT).decodeAs(AccountReplyDecoder.class);
    }

    public ExchangeReplyDecoder queryExchange() {
        return executor.answerQuery(0, Queries.EXCHANGE).decodeAs(ExchangeReplyDecoder.class);
    }

    public MarketsReplyDecoder.MarketsDecoder queryMarket(int marketId) {
        return executor.answerQuery(0, Queries.encodeMarkets(marketId))
                .decodeAs(MarketsReplyDecoder.class)
                .markets()
                .next();
    }

    public DepthReplyDecoder queryDepth(int marketId) {
        return executor.answerQuery(0, Queries.encodeDepth(marketId, 0)).decodeAs(DepthReplyDecoder.class);
    }

    @Override
    public void close() {
        executor.close();
    }
}
