package com.lucerna.exchange.reference;

import static com.lucerna.exchange.reference.driver.OwnerCommands.OWNER_SCOPES;
import static com.lucerna.exchange.reference.driver.OwnerCommands.encodeCreateSubAccount;
import static com.lucerna.exchange.reference.driver.OwnerCommands.encodeTransfer;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.MarginMode;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.WithdrawOnceEncoder;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A client id of a command that moves cash has one outcome, in whichever order and however late its attempts execute. */
final class TransferOutcomeTest extends ScenarioSupport {
    private static final int MANAGER_KEY = 10;
    private static final int SUB_ACCOUNT_ID = Limits.FIRST_ENGINE_ID;
    private static final long RETENTION_MS = 600_000;

    enum Kind {
        WITHDRAWAL,
        TRANSFER,
        MARGIN_ADJUSTMENT;

        EncodedMessage encodeCommand(long amount, String clientId) {
            return switch (this) {
                case WITHDRAWAL ->
                    EncodedMessage.encodeMessage(
                            new WithdrawOnceEncoder(),
                            command -> command.amount(amount).clientTransferId(clientId));
                case TRANSFER -> encodeTransfer(A, SUB_ACCOUNT_ID, amount, clientId);
                case MARGIN_ADJUSTMENT -> Commands.encodeAdjustMargin(1, amount, clientId);
            };
        }
    }

    @BeforeEach
    void createOwner() {
        createTrader(A, 10_000);
        createAmpleTraders(B);
        driver.administerExchange(Commands.encodeIssueKey(MANAGER_KEY, A, OWNER_SCOPES));
        driver.logInKey(MANAGER_KEY, false);
        sendCommand(encodeCreateSubAccount("first", SUB_ACCOUNT_ID));
        sendCommand(Commands.encodeMarginMode(1, MarginMode.ISOLATED));
        executeTrade(A, B, 10, 100);
    }

    @ParameterizedTest
    @EnumSource
    void aDelayedAttemptGetsTheRejectionOfItsRetry(Kind kind) {
        EncodedMessage command = kind.encodeCommand(convertToCash(20_000), "a");
        assertThat(sendCommand(command).code()).isEqualTo(ResultCode.INSUFFICIENT_FUNDS);
        driver.depositCash(A, convertToCash(20_000));

        ResultDecoder delayed = sendCommand(command);
        assertThat(List.of(delayed.code(), delayed.isRetry()))
                .isEqualTo(List.of(ResultCode.INSUFFICIENT_FUNDS, Flag.YES));
        assertThat(sendCommand(kind.encodeCommand(1, "a")).code()).isEqualTo(ResultCode.ALREADY_EXISTS);
        assertThat(sendCommand(kind.encodeCommand(convertToCash(20_000), "b")).code())
                .isEqualTo(ResultCode.OK);
    }

    @Test
    void aTransferToAnUnknownAccountStaysRejectedOnceThatExists() {
        EncodedMessage command = encodeTransfer(A, SUB_ACCOUNT_ID + 1, 1, "a");
        assertThat(sendCommand(command).code()).isEqualTo(ResultCode.UNKNOWN_ACCOUNT);
        assertThat(sendCommand(encodeCreateSubAccount("second", 0)).value()).isEqualTo(SUB_ACCOUNT_ID + 1);
        assertThat(sendCommand(command).code()).isEqualTo(ResultCode.UNKNOWN_ACCOUNT);
    }

    @Test
    void onlyATemporaryIdExpires() {
        List<EncodedMessage> commands = Stream.of(Kind.values())
                .flatMap(kind -> Stream.of("tmp-a", "tmp").map(clientId -> kind.encodeCommand(1, clientId)))
                .toList();
        assertThat(sendAll(commands)).containsOnly(Flag.NO);
        assertThat(sendAll(commands)).containsOnly(Flag.YES);
        driver.advanceTimeWithoutOutage(RETENTION_MS);
        assertThat(sendAll(commands)).containsExactly(Flag.NO, Flag.YES, Flag.NO, Flag.YES, Flag.NO, Flag.YES);
    }

    @ParameterizedTest
    @EnumSource
    void bothFormsOfADerivedIdHaveOneOutcomeAcrossHandoffs(Kind kind) {
        EncodedMessage plain = kind.encodeCommand(1, "a".repeat(32));
        EncodedMessage marked = kind.encodeCommand(1, "tmp " + "a".repeat(32));
        assertThat(sendAll(List.of(marked, plain, marked))).containsExactly(Flag.NO, Flag.YES, Flag.YES);

        executor.setRulesVersion(RulesVersion.V5);
        assertThat(sendCommand(marked).code()).isEqualTo(ResultCode.INVALID_PARAMETER);
        assertThat(sendAll(List.of(plain, kind.encodeCommand(1, "b".repeat(32)))))
                .containsExactly(Flag.YES, Flag.NO);

        executor.setRulesVersion(RulesVersion.V6);
        assertThat(sendAll(List.of(marked, kind.encodeCommand(1, "tmp " + "b".repeat(32)))))
                .containsOnly(Flag.YES);
    }

    @Test
    void aMarkedDerivedIdExpiresAndNoOtherIdHasASpace() {
        List<EncodedMessage> commands = List.of(Kind.WITHDRAWAL.encodeCommand(1, "tmp " + "0".repeat(32)));
        assertThat(sendAll(commands)).containsExactly(Flag.NO);
        driver.advanceTimeWithoutOutage(RETENTION_MS);
        assertThat(sendAll(commands)).containsExactly(Flag.NO);
        for (String clientId : List.of("tmp a", "tmp " + "g".repeat(32), "abc " + "0".repeat(32))) {
            assertThat(sendCommand(Kind.WITHDRAWAL.encodeCommand(1, clientId)).code())
                    .isEqualTo(ResultCode.INVALID_PARAMETER);
        }
    }

    @Test
    void eachKindOfCommandHasItsOwnIds() {
        for (Kind kind : Kind.values()) {
            ResultDecoder result = sendCommand(kind.encodeCommand(1, "1"));
            assertThat(List.of(result.code(), result.isRetry())).isEqualTo(List.of(ResultCode.OK, Flag.NO));
        }
    }

    @Test
    void nothingExecutesAgainAcrossHandoffsWithRulesVersion5() {
        EncodedMessage rejected = Kind.WITHDRAWAL.encodeCommand(convertToCash(20_000), "rejected");
        List<EncodedMessage> commands = List.of(
                Kind.WITHDRAWAL.encodeCommand(1, "single"),
                Kind.WITHDRAWAL.encodeCommand(1, "shared"),
                Kind.TRANSFER.encodeCommand(1, "shared"),
                rejected);
        commands.forEach(this::sendCommand);
        driver.depositCash(A, convertToCash(20_000));

        for (int rulesVersion : List.of(RulesVersion.V5, RulesVersion.V6)) {
            executor.setRulesVersion(rulesVersion);
            assertThat(commands.stream().map(command -> sendCommand(command).code()))
                    .containsExactly(
                            ResultCode.OK,
                            ResultCode.ALREADY_EXISTS,
                            ResultCode.ALREADY_EXISTS,
                            ResultCode.ALREADY_EXISTS);
        }
        assertThat(driver.queryAccount(A).withdrawnTotal()).isEqualTo(2);
    }

    /** The executor compares each result with the reference engine's, and the state with that of a restored engine. */
    @Test
    void randomRetriesExpiriesAndHandoffsAgreeWithTheReference() {
        var random = new SplittableRandom(1);
        for (int step = 0; step < 300; step++) {
            Kind kind = Kind.values()[random.nextInt(Kind.values().length)];
            String clientId = (random.nextBoolean() ? "tmp-" : "") + random.nextInt(20);
            assertThat(sendCommand(kind.encodeCommand(random.nextInt(3), clientId))
                            .code())
                    .isNotIn(ResultCode.MALFORMED, ResultCode.NOT_PERMITTED);
            if (step % 80 == 40) {
                driver.advanceTimeWithoutOutage(RETENTION_MS / 2);
            }
            if (step % 50 == 49) {
                executor.setRulesVersion(step == 199 ? RulesVersion.V5 : RulesVersion.V6);
            }
        }
    }

    private List<Flag> sendAll(List<EncodedMessage> commands) {
        return commands.stream()
                .map(command -> {
                    ResultDecoder result = sendCommand(command);
                    assertThat(result.code()).isEqualTo(ResultCode.OK);
                    return result.isRetry();
                })
                .toList();
    }

    private ResultDecoder sendCommand(EncodedMessage command) {
        return driver.sendCommand(MANAGER_KEY, command);
    }
}
