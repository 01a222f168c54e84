package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.ExchangeReplyDecoder;
import com.lucerna.exchange.protocol.sbe.LoginOutputDecoder;
import com.lucerna.exchange.protocol.sbe.OwnerAction;
import com.lucerna.exchange.protocol.sbe.OwnerRequestEncoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.reference.driver.BatchExecutor;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.Inputs;
import com.lucerna.exchange.reference.driver.OwnerCommands;
import com.lucerna.exchange.reference.driver.ProductionExecutor;
import com.lucerna.exchange.reference.driver.TestGenesis;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An owner key can replace its keys for ever, and takes ids no faster than the manual says. */
final class KeyRotationTest {
    private static final int OWNER_ID = Limits.FIRST_OWNER_KEY_ID;

    private BatchExecutor executor;
    private ExchangeDriver driver;
    private LoginOutputDecoder login;
    private int ownerId = OWNER_ID;
    private long lastNonce;

    @AfterEach
    void closeEngines() {
        driver.close();
    }

    @Test
    void aYearOfLoginsDepositsAndKeyRotationsAddsOnlyTheDocumentedRecords() {
        openAccount(new ProductionExecutor(TestGenesis.GENESIS, TestGenesis.VERIFIER));
        long initialSessionCount = driver.queryExchange().sessionCount();
        long earlyBytes = 0;
        for (int day = 1; day <= 365; day++) {
            driver.advanceTime(TimeUnit.DAYS.toMillis(1));
            driver.executeInputs(OwnerCommands.encodeOwnerDeposit(1 + day, OWNER_ID, 1, OwnerCommands.OWNER_KEY));
            for (int rotation = 0; rotation < 4; rotation++) {
                ResultDecoder creation = createKey(0);
                assertThat(creation.code()).as("day=%d", day).isEqualTo(ResultCode.OK);
                driver.logInKey((int) creation.value(), /* cancelsOnDisconnect= */ true);
                revokeKey(creation);
            }
            // Each login of the owner key has a new slot, as that of a command has.
            driver.executeInputs(Inputs.encodeDisconnect(login.sessionId(), login.connectionId(), true));
            login = driver.logInKey(OWNER_ID, day % 256, /* cancelsOnDisconnect= */ false);
            // Service time advances by at most a second in a batch, and the signed texts are kept for 600 s of it.
            for (int second = 0; second < 30; second++) {
                driver.advanceTime(1_000);
            }
            driver.takeOutputs();
            earlyBytes = day == 65 ? driver.queryExchange().stateBytes() : earlyBytes;
        }

        ExchangeReplyDecoder exchange = driver.queryExchange();
        assertThat(exchange.maxEngineKeyId()).isEqualTo(Limits.FIRST_ENGINE_ID + 4 * 365 - 1);
        assertThat(exchange.sessionCount() - initialSessionCount).isEqualTo(4 * 365 + 31);
        assertThat((exchange.stateBytes() - earlyBytes) / (4 * 300))
                .as("the bytes that a revoked key with one session keeps")
                .isLessThanOrEqualTo(320);
    }

    @Test
    void anOwnerAtItsQuotaGetsAKeyEachHour() {
        openAccount(new ComparingExecutor(/* restoreIntervalBatches= */ 500));
        assertThat(rotateUntilRefused(0)).isEqualTo(1_024);

        driver.advanceTime(TimeUnit.HOURS.toMillis(3));

        assertThat(rotateUntilRefused(0)).isEqualTo(3);
    }

    @Test
    void theLastSharedIdsAreRationed() {
        openAccount(new ComparingExecutor(/* restoreIntervalBatches= */ 5));
        assertThat(rotateUntilRefused(18_000_000)).isEqualTo(16);

        driver.advanceTime(TimeUnit.HOURS.toMillis(64));

        assertThat(rotateUntilRefused(18_000_000)).isOne();
    }

    /** Taking all 4 million shared ids is too slow for a test, so {@code minId} leaves both owners only the last 16. */
    @Test
    @ExpectedFailure(bug = "r6-keys-owners-use-up-key-ids", message = "key of another owner among the last ids")
    void revokedKeysOfOtherOwnersRefuseNoKey() {
        int minId = 19_999_985;
        openAccount(new ComparingExecutor(/* restoreIntervalBatches= */ 5));
        assertThat(rotateUntilRefused(minId)).isEqualTo(16);

        ownerId = OWNER_ID + 1;
        driver.executeInputs(OwnerCommands.encodeOwnerDeposit(2, ownerId, 1, OwnerCommands.OWNER_KEY));
        driver.logInKey(ownerId, /* cancelsOnDisconnect= */ false);
        assertThat(createKey(0).code()).as("key with a lower id").isEqualTo(ResultCode.OK);

        assertThat(createKey(minId).code())
                .as("key of another owner among the last ids")
                .isEqualTo(ResultCode.OK);
    }

    @Test
    void anOwnerThatVersion5LockedOutGetsKeysAfterTheUpgrade() {
        openAccount(new ComparingExecutor(/* restoreIntervalBatches= */ 100));
        revokeKey(createKey(0));
        executor.setRulesVersion(RulesVersion.V5);
        assertThat(rotateUntilRefused(0)).isEqualTo(255);

        executor.setRulesVersion(RulesVersion.V6);

        assertThat(createKey(0).code()).isEqualTo(ResultCode.OK);
    }

    private void openAccount(BatchExecutor newExecutor) {
        executor = newExecutor;
        driver = new ExchangeDriver(executor);
        driver.executeInputs(OwnerCommands.encodeOwnerDeposit(1, OWNER_ID, 1, OwnerCommands.OWNER_KEY));
        login = driver.logInKey(OWNER_ID, /* cancelsOnDisconnect= */ false);
    }

    private int rotateUntilRefused(int minId) {
        int keyCount = 0;
        ResultDecoder creation = createKey(minId);
        for (; creation.code() == ResultCode.OK && keyCount < 2_000; keyCount++) {
            revokeKey(creation);
            creation = createKey(minId);
        }
        assertThat(creation.code()).isEqualTo(ResultCode.LIMIT_EXCEEDED);
        return keyCount;
    }

    private ResultDecoder createKey(int minId) {
        return sendRequest(
                OwnerAction.CREATE_KEY,
                request -> request.accountId(ownerId).minId(minId).scopes().trade(true));
    }

    private void revokeKey(ResultDecoder creation) {
        assertThat(sendRequest(OwnerAction.REVOKE_KEY, request -> request.targetId((int) creation.value()))
                        .code())
                .isEqualTo(ResultCode.OK);
    }

    private ResultDecoder sendRequest(OwnerAction action, Consumer<OwnerRequestEncoder> setFields) {
        lastNonce = Math.max(lastNonce + 1, driver.getTimeMs());
        return driver.sendCommand(ownerId, OwnerCommands.signOwnerRequest(ownerId, lastNonce, action, setFields));
    }
}
