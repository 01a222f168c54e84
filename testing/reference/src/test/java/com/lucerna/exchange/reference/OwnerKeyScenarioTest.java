package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AccountReplyDecoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.LoginStatus;
import com.lucerna.exchange.protocol.sbe.OwnerAction;
import com.lucerna.exchange.protocol.sbe.OwnerRequestEncoder;
import com.lucerna.exchange.protocol.sbe.PublicKeyQueryEncoder;
import com.lucerna.exchange.protocol.sbe.PublicKeyReplyDecoder;
import com.lucerna.exchange.protocol.sbe.QueryErrorDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.WithdrawOnceEncoder;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.OwnerCommands;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Accounts with an owner key, in the reference engine, the production engine and one that keeps restoring. */
class OwnerKeyScenarioTest {
    private static final int OWNER_ID = Limits.FIRST_OWNER_KEY_ID;
    private static final int TRADER_ID = 2;
    private static final long CASH = 1_000_000;
    private static final byte[] OWNER_KEY = OwnerCommands.OWNER_KEY;
    private static final byte[] TRADING_KEY = HexFormat.of().parseHex("22".repeat(32));

    private final ComparingExecutor executor = new ComparingExecutor(3);
    private final ExchangeDriver driver = new ExchangeDriver(executor);
    private long lastNonce = ExchangeDriver.START_TIME_MS;

    @BeforeEach
    void openAccounts() {
        driver.createTrader(TRADER_ID, CASH);
        depositForOwner(2, OWNER_ID, OWNER_KEY);
        driver.logInKey(OWNER_ID, false);
    }

    @AfterEach
    void closeEngines() {
        executor.compareFrozenState();
        driver.close();
    }

    @Test
    void onlyTheFirstDepositSetsTheKeyAndOtherIdsGoOn() {
        depositForOwner(3, OWNER_ID, TRADING_KEY);

        assertThat(driver.queryAccount(OWNER_ID).cash()).isEqualTo(2 * CASH);
        assertThat(queryPublicKey(OWNER_ID)
                        .decodeAs(PublicKeyReplyDecoder.class)
                        .publicKey(0))
                .isEqualTo((short) 0x11);
        assertThat(driver.queryExchange().nextAccountId()).isEqualTo(TRADER_ID + 1);
        assertThat(driver.queryExchange().maxKeyId()).isEqualTo(TRADER_ID);
        assertThat(executor.getMinRulesVersion()).isEqualTo(RulesVersion.V5);
    }

    @Test
    void nothingLeavesOrChangesWithoutTheSignature() {
        int subAccountId =
                (int) sendAsOwner(OwnerCommands.encodeCreateSubAccount("a", 0)).value();
        int keyId = (int) sendAsOwner(signKeyCreation(subAccountId, 0)).value();

        assertThat(List.of(
                        Commands.encodeWithdraw(1),
                        encodeWithdrawOnce(1, "w"),
                        OwnerCommands.encodeTransfer(OWNER_ID, subAccountId, 1, ""),
                        OwnerCommands.encodeCreateKey(OWNER_ID, 1, 0),
                        OwnerCommands.encodeDeleteKey(keyId)))
                .allMatch(command -> sendAsOwner(command).code() == ResultCode.SIGNATURE_REQUIRED);
        assertThat(List.of(
                        Commands.encodeIssueKey(100, OWNER_ID, 0b111),
                        Commands.encodeIssueKey(100, subAccountId, 0b111),
                        Commands.encodeRevokeKey(OWNER_ID),
                        Commands.encodeRevokeKey(keyId)))
                .allMatch(command -> driver.tryAdminister(command).code() == ResultCode.SIGNATURE_REQUIRED);
        assertThat(List.of(
                        Commands.encodeSetAccount(OWNER_ID + 1, 0, 0),
                        Commands.encodeIssueKey(OWNER_ID + 1, TRADER_ID, 1)))
                .allMatch(command -> driver.tryAdminister(command).code() == ResultCode.INVALID_PARAMETER);
        assertThat(driver.sendCommand(TRADER_ID, signWithdrawal(1)).code()).isEqualTo(ResultCode.NOT_PERMITTED);
    }

    @Test
    void aChangeOfAnySignedByteIsRejected() {
        int subAccountId =
                (int) sendAsOwner(OwnerCommands.encodeCreateSubAccount("a", 0)).value();
        EncodedMessage transfer = signRequest(
                OwnerAction.TRANSFER,
                request -> request.accountId(OWNER_ID).targetId(subAccountId).amount(5));
        EncodedMessage creation = signKeyCreation(OWNER_ID, 0);

        int scopesOffset = OwnerRequestEncoder.scopesEncodingOffset();
        for (int offset = OwnerRequestEncoder.ownerIdEncodingOffset();
                offset < OwnerRequestEncoder.BLOCK_LENGTH;
                offset++) {
            byte[] bytes =
                    (offset < scopesOffset ? transfer : creation).toByteArray().clone();
            bytes[Messages.HEADER_BYTES + offset] ^= 1;
            assertThat(sendAsOwner(new EncodedMessage(bytes)).code())
                    .as("offset=%d", offset)
                    .isIn(ResultCode.BAD_SIGNATURE, ResultCode.NOT_PERMITTED);
        }
        assertThat(sendAsOwner(transfer).code()).isEqualTo(ResultCode.OK);
        assertThat(driver.queryAccount(subAccountId).cash()).isEqualTo(5);
        assertThat(sendAsOwner(creation).code()).isEqualTo(ResultCode.OK);
    }

    @Test
    void aReplayHasNoEffectEvenIfTheRequestWasRejected() {
        EncodedMessage first = signWithdrawal(10);
        EncodedMessage excessive = signWithdrawal(CASH);
        assertThat(sendAsOwner(first).value()).isEqualTo(10);
        ResultDecoder repeat = sendAsOwner(first);
        assertThat(List.of(repeat.code(), repeat.value(), repeat.isRetry()))
                .isEqualTo(List.of(ResultCode.OK, 10L, Flag.YES));
        assertThat(sendAsOwner(excessive).code()).isEqualTo(ResultCode.INSUFFICIENT_FUNDS);

        depositForOwner(3, OWNER_ID, OWNER_KEY);
        assertThat(sendAsOwner(excessive).code()).isEqualTo(ResultCode.INSUFFICIENT_FUNDS);
        assertThat(sendAsOwner(first).isRetry()).isEqualTo(Flag.YES);
        EncodedMessage delayed = signWithdrawal(1);
        driver.advanceTime(61_000);
        assertThat(sendAsOwner(delayed).code()).isEqualTo(ResultCode.STALE_NONCE);
        lastNonce = driver.getTimeMs() + 61_000;
        assertThat(sendAsOwner(signWithdrawal(1)).code()).isEqualTo(ResultCode.STALE_NONCE);
        driver.advanceTimeWithoutOutage(600_000);
        assertThat(sendAsOwner(first).code()).isEqualTo(ResultCode.STALE_NONCE);
        assertThat(driver.queryAccount(OWNER_ID).withdrawnTotal()).isEqualTo(10);
    }

    @Test
    void aStaleNonceStaysStaleWhenTheClockReachesIt() {
        EncodedMessage past = signWithdrawal(1);
        driver.setClockOffsets(0, 3_600_000);
        assertThat(sendAsOwner(past).code()).isEqualTo(ResultCode.STALE_NONCE);
        driver.setClockOffsets(0, 0);
        assertThat(sendAsOwner(past).code()).isEqualTo(ResultCode.STALE_NONCE);

        lastNonce = driver.getTimeMs() + 700_000;
        EncodedMessage future = signWithdrawal(2);
        assertThat(sendAsOwner(future).code()).isEqualTo(ResultCode.STALE_NONCE);
        driver.advanceTimeWithoutOutage(700_000);
        assertThat(sendAsOwner(future).code()).isEqualTo(ResultCode.STALE_NONCE);
        assertThat(sendAsOwner(signWithdrawal(4)).value()).isEqualTo(4);
    }

    @Test
    void aTransferThatIsSignedAgainMovesCashOnceForItsClientId() {
        int subAccountId =
                (int) sendAsOwner(OwnerCommands.encodeCreateSubAccount("a", 0)).value();
        BiFunction<Long, String, EncodedMessage> signTransfer = (amount, clientId) -> OwnerCommands.signOwnerRequest(
                OWNER_ID,
                ++lastNonce,
                OwnerAction.TRANSFER,
                clientId,
                request -> request.accountId(OWNER_ID).targetId(subAccountId).amount(amount));
        EncodedMessage delayed = signTransfer.apply(5L, "t");
        assertThat(sendAsOwner(signTransfer.apply(5L, "t")).value()).isEqualTo(1);
        assertThat(sendAsOwner(delayed).code()).isEqualTo(ResultCode.STALE_NONCE);
        ResultDecoder retry = sendAsOwner(signTransfer.apply(5L, "t"));
        assertThat(List.of(retry.code(), retry.value(), retry.isRetry()))
                .isEqualTo(List.of(ResultCode.OK, 1L, Flag.YES));
        assertThat(sendAsOwner(signTransfer.apply(6L, "t")).code()).isEqualTo(ResultCode.ALREADY_EXISTS);
        assertThat(sendAsOwner(signTransfer.apply(6L, "a b")).code()).isEqualTo(ResultCode.INVALID_PARAMETER);

        assertThat(sendAsOwner(signTransfer.apply(CASH, "u")).code()).isEqualTo(ResultCode.INSUFFICIENT_FUNDS);
        depositForOwner(3, OWNER_ID, OWNER_KEY);
        assertThat(sendAsOwner(signTransfer.apply(CASH, "u")).code()).isEqualTo(ResultCode.INSUFFICIENT_FUNDS);
        executor.setRulesVersion(RulesVersion.V5);
        assertThat(sendAsOwner(signTransfer.apply(5L, "v")).code()).isEqualTo(ResultCode.MALFORMED);
        assertThat(driver.queryAccount(subAccountId).cash()).isEqualTo(5);
    }

    @Test
    void aRevokedKeyHasNoPublicKeyAndTheOwnerKeyCannotBeRevoked() {
        int keyId = (int) sendAsOwner(signKeyCreation(OWNER_ID, 0)).value();
        assertThat(queryPublicKey(keyId).decodeAs(PublicKeyReplyDecoder.class).publicKey(31))
                .isEqualTo((short) 0x22);

        assertThat(sendAsOwner(signRequest(OwnerAction.REVOKE_KEY, request -> request.targetId(keyId)))
                        .code())
                .isEqualTo(ResultCode.OK);
        assertThat(queryPublicKey(keyId).decodeAs(QueryErrorDecoder.class).code())
                .isEqualTo(ResultCode.UNKNOWN_KEY);
        assertThat(sendAsOwner(signRequest(OwnerAction.REVOKE_KEY, request -> request.targetId(OWNER_ID)))
                        .code())
                .isEqualTo(ResultCode.INVALID_PARAMETER);
    }

    @Test
    void quotasBoundKeysSubAccountsAndSessions() {
        assertThat(sendAsOwner(signKeyCreation(OWNER_ID, 20_000_001)).code()).isEqualTo(ResultCode.LIMIT_EXCEEDED);
        assertThat(sendAsOwner(OwnerCommands.encodeCreateSubAccount("a", 20_000_001))
                        .code())
                .isEqualTo(ResultCode.LIMIT_EXCEEDED);
        int keyId = (int) sendAsOwner(signKeyCreation(OWNER_ID, 0)).value();
        assertThat(IntStream.range(0, 40)
                        .filter(slot -> driver.logInKey(keyId, slot, false).status() == LoginStatus.ACCEPTED))
                .hasSize(32);
        sendAsOwner(signRequest(OwnerAction.REVOKE_KEY, request -> request.targetId(keyId)));
        assertThat(IntStream.range(0, 260)
                        .filter(_ -> sendAsOwner(signKeyCreation(OWNER_ID, 0)).code() == ResultCode.OK))
                .hasSize(256);
        assertThat(IntStream.range(0, 20)
                        .filter(index -> sendAsOwner(OwnerCommands.encodeCreateSubAccount("a" + index, 0))
                                        .code()
                                == ResultCode.OK))
                .hasSize(16);
    }

    @Test
    void anOwnerCanKeepReplacingItsOnlyKey() {
        for (int count = 0; count < 300; count++) {
            ResultDecoder creation = sendAsOwner(signKeyCreation(OWNER_ID, 0));
            assertThat(creation.code()).as("the creation of a key").isEqualTo(ResultCode.OK);
            int keyId = (int) creation.value();
            assertThat(sendAsOwner(signRequest(OwnerAction.REVOKE_KEY, request -> request.targetId(keyId)))
                            .code())
                    .isEqualTo(ResultCode.OK);
        }
    }

    @Test
    void aWithdrawalWithAClientIdExecutesOnce() {
        assertThat(driver.sendCommand(TRADER_ID, encodeWithdrawOnce(7, "w")).value())
                .isEqualTo(7);
        assertThat(driver.sendCommand(TRADER_ID, encodeWithdrawOnce(7, "w")).isRetry())
                .isEqualTo(Flag.YES);
        assertThat(driver.sendCommand(TRADER_ID, encodeWithdrawOnce(8, "w")).code())
                .isEqualTo(ResultCode.ALREADY_EXISTS);
        assertThat(driver.sendCommand(TRADER_ID, encodeWithdrawOnce(8, "")).code())
                .isEqualTo(ResultCode.INVALID_PARAMETER);
        assertThat(driver.queryAccount(TRADER_ID).withdrawnTotal()).isEqualTo(7);
    }

    @Test
    void randomRequestsConserveCash() {
        var random = new SplittableRandom(1);
        int subAccountId =
                (int) sendAsOwner(OwnerCommands.encodeCreateSubAccount("a", 0)).value();
        IntSupplier drawId =
                () -> List.of(OWNER_ID, OWNER_ID, subAccountId, subAccountId, TRADER_ID, -1, random.nextInt(40))
                        .get(random.nextInt(7));
        List<EncodedMessage> requests = new ArrayList<>();
        Set<ResultCode> codes = new TreeSet<>();
        for (int step = 0; step < 1_000; step++) {
            lastNonce += random.nextInt(-3, 10);
            requests.add(signRequest(OwnerAction.get((short) random.nextInt(4)), request -> {
                request.accountId(drawId.getAsInt())
                        .targetId(drawId.getAsInt())
                        .amount(random.nextLong(-500, CASH / 100));
                request.publicKey(0, (short) random.nextInt(2))
                        .scopes()
                        .read(random.nextBoolean())
                        .risk(random.nextBoolean())
                        .withdraw(random.nextInt(9) == 0);
            }));
            codes.add(sendAsOwner(requests.get(Math.max(0, step - random.nextInt(10) / 8)))
                    .code());
            queryPublicKey(drawId.getAsInt());
            executor.answerQuery(drawId.getAsInt(), OwnerCommands.OWNER_QUERY);
        }
        assertThat(codes)
                .contains(
                        ResultCode.OK,
                        ResultCode.STALE_NONCE,
                        ResultCode.UNKNOWN_ACCOUNT,
                        ResultCode.INVALID_PARAMETER,
                        ResultCode.INSUFFICIENT_FUNDS,
                        ResultCode.UNKNOWN_KEY);
        AccountReplyDecoder owner = driver.queryAccount(OWNER_ID);
        assertThat(owner.cash()
                        + owner.withdrawnTotal()
                        + driver.queryAccount(subAccountId).cash())
                .isEqualTo(CASH);
    }

    private void depositForOwner(long number, int accountId, byte[] ownerKey) {
        driver.executeInputs(OwnerCommands.encodeOwnerDeposit(number, accountId, CASH, ownerKey));
    }

    private ResultDecoder sendAsOwner(EncodedMessage command) {
        return driver.sendCommand(OWNER_ID, command);
    }

    private EncodedMessage queryPublicKey(int keyId) {
        return executor.answerQuery(
                0, EncodedMessage.encodeMessage(new PublicKeyQueryEncoder(), query -> query.keyId(keyId)));
    }

    private static EncodedMessage encodeWithdrawOnce(long amount, String clientId) {
        return EncodedMessage.encodeMessage(
                new WithdrawOnceEncoder(), command -> command.amount(amount).clientTransferId(clientId));
    }

    private EncodedMessage signWithdrawal(long amount) {
        return signRequest(OwnerAction.WITHDRAW, request -> request.amount(amount));
    }

    private EncodedMessage signKeyCreation(int accountId, int minId) {
        return signRequest(
                OwnerAction.CREATE_KEY,
                request -> request.accountId(accountId)
                        .minId(minId)
                        .putPublicKey(TRADING_KEY, 0, TRADING_KEY.length)
                        .scopes()
                        .read(true)
                        .trade(true));
    }

    private EncodedMessage signRequest(OwnerAction action, Consumer<OwnerRequestEncoder> setFields) {
        return OwnerCommands.signOwnerRequest(OWNER_ID, ++lastNonce, action, setFields);
    }
}
