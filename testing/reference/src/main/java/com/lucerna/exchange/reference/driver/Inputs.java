package com.lucerna.exchange.reference.driver;

import com.lucerna.exchange.protocol.sbe.AbsenceInputEncoder;
import com.lucerna.exchange.protocol.sbe.ClockInputEncoder;
import com.lucerna.exchange.protocol.sbe.DepositInputEncoder;
import com.lucerna.exchange.protocol.sbe.DisconnectInputEncoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.LoginInputEncoder;
import com.lucerna.exchange.protocol.sbe.MemoryPressureInputEncoder;
import com.lucerna.exchange.protocol.sbe.OutageInputEncoder;
import com.lucerna.exchange.protocol.sbe.RequestsInputEncoder;
import com.lucerna.exchange.protocol.sbe.ShardLostInputEncoder;
import com.lucerna.exchange.protocol.sbe.SilentGatewaysInputEncoder;
import com.lucerna.exchange.protocol.sbe.SourceInputEncoder;
import com.lucerna.exchange.protocol.sbe.SteadyTimeInputEncoder;
import com.lucerna.exchange.protocol.sbe.TimedDisconnectInputEncoder;
import com.lucerna.exchange.protocol.sbe.TimedShardLostInputEncoder;
import com.lucerna.exchange.protocol.sbe.WorkBudgetInputEncoder;
import java.util.function.Consumer;

/** Encodes log inputs. */
public final class Inputs {
    private Inputs() {}

    public static EncodedMessage encodeSteadyTime(long steadyTimeMs) {
        return EncodedMessage.encodeMessage(new SteadyTimeInputEncoder(), input -> input.steadyTimeMs(steadyTimeMs));
    }

    public static EncodedMessage encodeClock(long earliestOffsetMs, long latestOffsetMs) {
        return EncodedMessage.encodeMessage(
                new ClockInputEncoder(),
                input -> input.earliestOffsetMs(earliestOffsetMs).latestOffsetMs(latestOffsetMs));
    }

    public static EncodedMessage encodeSource(int shardId) {
        return EncodedMessage.encodeMessage(new SourceInputEncoder(), input -> input.shardId(shardId));
    }

    public static EncodedMessage encodeLogin(
            int keyId, int slot, boolean cancelsOnDisconnect, long connectionNumber, long loginId) {
        return EncodedMessage.encodeMessage(
                new LoginInputEncoder(),
                input -> input.keyId(keyId)
                        .slot(slot)
                        .cancelOnDisconnect(convertToFlag(cancelsOnDisconnect))
                        .connectionNumber(connectionNumber)
                        .loginId(loginId));
    }

    /** Encodes the requests of a connection; {@code setHeader} sets the sequence numbers and the expiry. */
    public static EncodedMessage encodeRequests(
            int sessionId, int connectionId, byte[] commands, Consumer<RequestsInputEncoder> setHeader) {
        return EncodedMessage.encodeMessage(
                new RequestsInputEncoder(),
                input -> setHeader.accept(input.sessionId(sessionId)
                        .connectionId(connectionId)
                        .putCommands(commands, 0, commands.length)));
    }

    public static EncodedMessage encodeDisconnect(int sessionId, int connectionId, boolean isCleanLogout) {
        return EncodedMessage.encodeMessage(
                new DisconnectInputEncoder(),
                input -> input.sessionId(sessionId)
                        .connectionId(connectionId)
                        .isCleanLogout(convertToFlag(isCleanLogout)));
    }

    public static EncodedMessage encodeTimedDisconnect(int sessionId, int connectionId, long timeMs) {
        return EncodedMessage.encodeMessage(
                new TimedDisconnectInputEncoder(),
                input -> input.sessionId(sessionId).connectionId(connectionId).timeMs(timeMs));
    }

    public static EncodedMessage encodeOutage(int durationMs) {
        return EncodedMessage.encodeMessage(new OutageInputEncoder(), input -> input.durationMs(durationMs));
    }

    public static EncodedMessage encodeMemoryPressure() {
        return EncodedMessage.encodeMessage(new MemoryPressureInputEncoder(), _ -> {});
    }

    /** A budget of 0 selects its default. */
    public static EncodedMessage encodeWorkBudget(int outputBudget, int sliceBudget) {
        return EncodedMessage.encodeMessage(
                new WorkBudgetInputEncoder(),
                input -> input.outputBudget(outputBudget).sliceBudget(sliceBudget));
    }

    /** Names one silent gateway. */
    public static EncodedMessage encodeSilentGateway(int gatewayIndex, int durationMs) {
        return EncodedMessage.encodeMessage(
                new SilentGatewaysInputEncoder(),
                input -> input.gatewayMask(gatewayIndex / 8, (short) (1 << (gatewayIndex % 8)))
                        .durationMs(durationMs));
    }

    public static EncodedMessage encodeDeposit(long depositNumber, int accountId, long amount) {
        return EncodedMessage.encodeMessage(
                new DepositInputEncoder(),
                input -> input.depositNumber(depositNumber).accountId(accountId).amount(amount));
    }

    public static EncodedMessage encodeAbsence(int keyId, int slot, long connectionNumber, int durationMs) {
        return EncodedMessage.encodeMessage(
                new AbsenceInputEncoder(),
                input -> input.keyId(keyId)
                        .slot(slot)
                        .connectionNumber(connectionNumber)
                        .durationMs(durationMs));
    }

    public static EncodedMessage encodeShardLost(int shardId) {
        return EncodedMessage.encodeMessage(new ShardLostInputEncoder(), input -> input.shardId(shardId));
    }

    public static EncodedMessage encodeTimedShardLost(int shardId, int elapsedMs) {
        return EncodedMessage.encodeMessage(
                new TimedShardLostInputEncoder(),
                input -> input.shardId(shardId).elapsedMs(elapsedMs));
    }

    public static Flag convertToFlag(boolean value) {
        return value ? Flag.YES : Flag.NO;
    }
}
