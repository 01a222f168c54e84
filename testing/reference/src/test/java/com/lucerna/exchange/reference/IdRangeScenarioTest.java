package com.lucerna.exchange.reference;

import static com.lucerna.exchange.protocol.Limits.FIRST_ENGINE_ID;
import static com.lucerna.exchange.protocol.Limits.LAST_ENGINE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.AccountReplyDecoder;
import com.lucerna.exchange.protocol.sbe.OwnerAction;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.Inputs;
import com.lucerna.exchange.reference.driver.OwnerCommands;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The id ranges of the administrator, the engine and the registry, in both engines and one that restores after each batch. */
final class IdRangeScenarioTest {
    private static final int TRADER_ID = 10;
    private static final int MANAGER_KEY_ID = 25_000_000;
    private static final int OWNER_ID = Limits.FIRST_OWNER_KEY_ID;

    private final ComparingExecutor executor = new ComparingExecutor(1);
    private final ExchangeDriver driver = new ExchangeDriver(executor);
    private long lastNonce = ExchangeDriver.START_TIME_MS;

    @BeforeEach
    void openAccounts() {
        driver.executeInputs(OwnerCommands.encodeOwnerDeposit(1, OWNER_ID, 100, OwnerCommands.OWNER_KEY));
        driver.logInKey(OWNER_ID, false);
        driver.administerExchange(Commands.encodeSetAccount(TRADER_ID, 0, 0));
    }

    @AfterEach
    void closeEngines() {
        executor.compareFrozenState();
        driver.close();
    }

    @Test
    void subAccountLeavesTheNextIdToItsWallet() {
        assertThat(createSubAccount("bot", 0)).isEqualTo(FIRST_ENGINE_ID);
        assertThat(driver.queryExchange().nextAccountId()).isEqualTo(TRADER_ID + 1);

        depositCash(2, TRADER_ID + 1, 60);

        assertThat(driver.queryAccount(TRADER_ID + 1).cash()).isEqualTo(60);
        assertThat(driver.queryAccount(FIRST_ENGINE_ID).cash()).isZero();
    }

    @Test
    void depositToASubAccountOfEarlierRulesReturnsToItsWallet() {
        executor.setRulesVersion(RulesVersion.V5);
        assertThat(createSubAccount("bot", 0)).isEqualTo(TRADER_ID + 1);
        executor.setRulesVersion(RulesVersion.V6);

        depositCash(2, TRADER_ID + 1, 60);

        AccountReplyDecoder subAccount = driver.queryAccount(TRADER_ID + 1);
        assertThat(subAccount.cash()).isZero();
        assertThat(subAccount.withdrawnTotal()).isEqualTo(60);
    }

    @Test
    void highIdsOfTheAdministratorLeaveTheIdsOfOwners() {
        depositCash(2, 25_000_000, 1);
        issueManagerKey();

        assertThat(createSubAccount("bot", 0)).isEqualTo(FIRST_ENGINE_ID);
        assertThat(createKeyAsOwner()).isEqualTo(FIRST_ENGINE_ID);
        assertThat(createKeyAsManager(0)).isEqualTo(FIRST_ENGINE_ID + 1);
        assertThat(driver.queryExchange().maxKeyId()).isEqualTo(MANAGER_KEY_ID);
        assertThat(driver.queryExchange().maxEngineKeyId()).isEqualTo(FIRST_ENGINE_ID + 1);
    }

    @Test
    void minIdOfOneSenderUsesUpNoIdsOfOthers() {
        issueManagerKey();

        assertThat(createKeyAsManager(Limits.MAX_ACCOUNT_ID)).isEqualTo(FIRST_ENGINE_ID);
        assertThat(createKeyAsManager(LAST_ENGINE_ID)).isEqualTo(LAST_ENGINE_ID);
        assertThat(driver.sendCommand(MANAGER_KEY_ID, encodeKeyCreation(LAST_ENGINE_ID))
                        .code())
                .isEqualTo(ResultCode.LIMIT_EXCEEDED);
        assertThat(createKeyAsOwner()).isEqualTo(FIRST_ENGINE_ID + 1);
    }

    @Test
    void idsThatEarlierRulesAssignedInTheRangeKeepWorking() {
        executor.setRulesVersion(RulesVersion.V5);
        driver.administerExchange(IntStream.range(FIRST_ENGINE_ID - 1, FIRST_ENGINE_ID + 130)
                .mapToObj(id -> Commands.encodeSetAccount(id, 0, 0))
                .toArray(EncodedMessage[]::new));
        executor.setRulesVersion(RulesVersion.V6);

        depositCash(2, FIRST_ENGINE_ID, 60);
        driver.administerExchange(Commands.encodeSetAccount(FIRST_ENGINE_ID, 5, 0));

        assertThat(driver.queryAccount(FIRST_ENGINE_ID).cash()).isEqualTo(60);
        assertThat(createSubAccount("bot", 0)).isEqualTo(FIRST_ENGINE_ID + 130);
        assertThat(driver.queryExchange().nextAccountId()).isEqualTo(LAST_ENGINE_ID + 1);
        assertThat(List.of(
                        Commands.encodeSetAccount(LAST_ENGINE_ID, 0, 0),
                        Commands.encodeIssueKey(FIRST_ENGINE_ID, TRADER_ID, 1)))
                .allMatch(command -> driver.tryAdminister(command).code() == ResultCode.INVALID_PARAMETER);
    }

    @Test
    void ownerKeyCreatesIdsAfterAReturnToEarlierRules() {
        createSubAccount("first", 0);
        createKeyAsOwner();
        executor.setRulesVersion(RulesVersion.V5);

        assertThat(createSubAccount("second", 0)).isEqualTo(FIRST_ENGINE_ID + 1);
        assertThat(createKeyAsOwner()).isEqualTo(FIRST_ENGINE_ID + 1);
    }

    private void depositCash(long number, int accountId, long amount) {
        driver.executeInputs(Inputs.encodeDeposit(number, accountId, amount));
    }

    private void issueManagerKey() {
        driver.administerExchange(Commands.encodeIssueKey(MANAGER_KEY_ID, TRADER_ID, OwnerCommands.OWNER_SCOPES));
        driver.logInKey(MANAGER_KEY_ID, false);
    }

    private long createSubAccount(String name, int minId) {
        return sendAccepted(OWNER_ID, OwnerCommands.encodeCreateSubAccount(name, minId));
    }

    private long createKeyAsOwner() {
        return sendAccepted(
                OWNER_ID,
                OwnerCommands.signOwnerRequest(
                        OWNER_ID,
                        ++lastNonce,
                        OwnerAction.CREATE_KEY,
                        request -> request.accountId(OWNER_ID).scopes().read(true)));
    }

    private long createKeyAsManager(int minId) {
        return sendAccepted(MANAGER_KEY_ID, encodeKeyCreation(minId));
    }

    private static EncodedMessage encodeKeyCreation(int minId) {
        return OwnerCommands.encodeCreateKey(TRADER_ID, OwnerCommands.READ_AND_TRADE_SCOPES, minId);
    }

    private long sendAccepted(int keyId, EncodedMessage command) {
        ResultDecoder result = driver.sendCommand(keyId, command);
        assertThat(result.code()).isEqualTo(ResultCode.OK);
        return result.value();
    }
}
