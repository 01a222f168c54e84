package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.ListenKeyRegister;
import com.lucerna.exchange.protocol.sbe.DisconnectScope;
import com.lucerna.exchange.protocol.sbe.LoginOutputDecoder;
import com.lucerna.exchange.protocol.sbe.LoginStatus;
import com.lucerna.exchange.protocol.sbe.RequestsIgnoredOutputDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.SessionEndedOutputDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SubAccountLoginInputEncoder;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.Inputs;
import com.lucerna.exchange.reference.driver.Output;
import com.lucerna.exchange.reference.driver.OwnerCommands;
import com.lucerna.exchange.reference.driver.QuoteMessages;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A login at a key's limit of sessions frees an idle one, and a refused login changes nothing. */
class SessionLifeCycleTest extends ScenarioSupport {
    private static final int OWNER = Limits.FIRST_OWNER_KEY_ID;
    private static final int SESSION_LIMIT = 32;
    private static final EncodedMessage ORDER = createOrder(Side.BUY, 1, 99).encodeCommand();

    private long lastConnectionNumber;

    @Override
    int getRestoreIntervalBatches() {
        return 7;
    }

    @BeforeEach
    void openAccount() {
        driver.executeInputs(
                OwnerCommands.encodeOwnerDeposit(2, OWNER, convertToCash(AMPLE_CASH), OwnerCommands.OWNER_KEY));
    }

    /** The inherited check does not reach the ids of owner keys, and only that account has cash here. */
    @Override
    @AfterEach
    void checkConservation() {
        try (ExchangeDriver closedDriver = driver) {
            assertThat(closedDriver.queryAccount(OWNER).equity())
                    .isEqualTo(closedDriver.queryExchange().depositedTotal());
        }
    }

    @Test
    void aKeyThatEarlierRulesLockedOutLogsInAfterTheUpgrade() {
        executor.setRulesVersion(RulesVersion.V5);
        useSlots(200, SESSION_LIMIT);
        assertThat(logIn(0, false).status()).isEqualTo(LoginStatus.WRONG_SLOT);

        executor.setRulesVersion(RulesVersion.V6);

        LoginOutputDecoder login = logIn(0, false);
        assertThat(sendCommand(login, login.lastSequence() + 1, ORDER)).isEqualTo(ResultCode.OK);
    }

    @Test
    void theSessionThatDisconnectedFirstIsFreed() {
        LoginOutputDecoder recent = logIn(0, false);
        sendCommand(recent, 1, ORDER);
        useSlots(1, SESSION_LIMIT - 1);
        logOut(recent);

        useSlots(100, SESSION_LIMIT - 1);

        LoginOutputDecoder login = logIn(0, false);
        assertThat(login.lastSequence()).isOne();
        assertThat(sendCommand(login, 1, ORDER)).isEqualTo(ResultCode.OK);
        assertThat(countOpenOrders()).isOne();
    }

    @Test
    void noInputOfAFreedSessionAffectsItsSuccessor() {
        LoginOutputDecoder freed = logIn(0, false);
        logOut(freed);
        useSlots(1, SESSION_LIMIT - 1);
        LoginOutputDecoder successor = logIn(100, false);
        assertThat(successor.sessionId()).isEqualTo(freed.sessionId());

        driver.executeInputs(encodeRequest(freed, successor.lastSequence() + 1, ORDER));
        logOut(freed);

        assertThat(takeMessages(RequestsIgnoredOutputDecoder.class)).hasSize(1);
        assertThat(sendCommand(successor, successor.lastSequence() + 1, ORDER)).isEqualTo(ResultCode.OK);
        assertThat(countOpenOrders()).isOne();
    }

    @Test
    void aSessionIsNotFreedBeforeItsCancelOnDisconnectHasFired() {
        LoginOutputDecoder maker = logIn(0, true);
        sendCommand(maker, 1, ORDER);
        IntStream.range(1, SESSION_LIMIT).forEach(slot -> logIn(slot, false));
        assertThat(logIn(100, false).status()).isEqualTo(LoginStatus.WRONG_SLOT);

        driver.executeInputs(Inputs.encodeDisconnect(maker.sessionId(), maker.connectionId(), false));
        assertThat(logIn(100, false).status()).isEqualTo(LoginStatus.UNAVAILABLE);

        passGracePeriod();
        assertThat(logIn(100, false).status()).isEqualTo(LoginStatus.ACCEPTED);
        assertThat(countOpenOrders()).isZero();
    }

    @Test
    void theOrdersOfAFreedSessionDoNotPassToItsSuccessor() {
        EncodedMessage scope = QuoteMessages.encodeDisconnectScope(DisconnectScope.SESSION, false);
        LoginOutputDecoder freed = logIn(0, true);
        sendCommand(freed, 1, scope);
        sendCommand(freed, 2, ORDER);
        sendCommand(freed, 3, QuoteMessages.encodeMassQuote(1, 1, new int[] {9_800, 1}, new int[0]));
        logOut(freed);
        useSlots(1, SESSION_LIMIT - 1);

        LoginOutputDecoder successor = logIn(100, true);
        sendCommand(successor, successor.lastSequence() + 1, scope);
        sendCommand(successor, successor.lastSequence() + 2, ORDER);
        assertThat(countOpenOrders()).isEqualTo(3);
        driver.executeInputs(Inputs.encodeDisconnect(successor.sessionId(), successor.connectionId(), false));
        passGracePeriod();

        assertThat(countOpenOrders()).isEqualTo(2);
    }

    @Test
    void aDeletedListenKeyOutlastsTheSessionThatStoredIt() {
        executor.setRulesVersion(RulesVersion.V5);
        logOut(sendLogin(Inputs.encodeLogin(
                OWNER, ListenKeyRegister.SLOT, false, new ListenKeyRegister(3, 0).encodeNumber(), 1)));
        executor.setRulesVersion(RulesVersion.V6);

        useSlots(0, SESSION_LIMIT);

        assertThat(logIn(Limits.FIRST_WEB_SLOT, false).listenKeyGeneration()).isEqualTo(3);
    }

    /** Each client loses the result of its last order, and resends that order when it next uses its slot. */
    @Test
    void aYearOfLoginsWithHandoffsExecutesNoRequestTwiceAndAddsNoSession() {
        var random = new SplittableRandom(1);
        Map<Integer, Long> lastSequencesBySlot = new HashMap<>();
        int initialSessionCount = driver.queryExchange().sessionCount();
        int orderCount = 0;
        int discardedCount = 0;
        for (int day = 0; day < 365; day++) {
            boolean hasEarlierRules = day % 50 >= 45;
            executor.setRulesVersion(hasEarlierRules ? RulesVersion.V5 : RulesVersion.V6);
            driver.advanceTime(day % 2 == 0 ? TimeUnit.DAYS.toMillis(2) : 0);
            reportPrice(1, 100);
            int slot = random.nextInt(2 * SESSION_LIMIT);
            LoginOutputDecoder login = logIn(slot, false);
            if (hasEarlierRules && login.status() == LoginStatus.WRONG_SLOT) {
                continue;
            }
            Long resentSequence = lastSequencesBySlot.put(slot, login.lastSequence() + 1);
            if (resentSequence != null && sendCommand(login, resentSequence, ORDER) != ResultCode.OK) {
                discardedCount++;
                // An SDK of any release then ends its session, and reports the order as unknown.
                assertThat(login.lastSequence()).isGreaterThanOrEqualTo(resentSequence + Limits.SESSION_WINDOW_SIZE);
            }
            assertThat(sendCommand(login, login.lastSequence() + 1, ORDER)).isEqualTo(ResultCode.OK);
            assertThat(countOpenOrders()).isEqualTo(++orderCount);
            logOut(login);
        }
        assertThat(discardedCount).isGreaterThan(50);
        assertThat(driver.queryExchange().sessionCount()).isEqualTo(initialSessionCount + SESSION_LIMIT);
    }

    @Test
    void aLoginWithAnUnknownSubAccountLeavesTheSessionAndItsCancelOnDisconnect() {
        LoginOutputDecoder maker = logIn(0, true);
        sendCommand(maker, 1, ORDER);

        LoginOutputDecoder refusal = sendLogin(EncodedMessage.encodeMessage(
                new SubAccountLoginInputEncoder(),
                input -> input.keyId(OWNER).connectionNumber(1_000).subAccountId(ORACLE)));

        assertThat(refusal.status()).isEqualTo(LoginStatus.UNKNOWN_SUB_ACCOUNT);
        assertThat(takeMessages(SessionEndedOutputDecoder.class)).isEmpty();
        driver.executeInputs(Inputs.encodeDisconnect(maker.sessionId(), maker.connectionId(), false));
        passGracePeriod();
        assertThat(countOpenOrders()).isZero();
    }

    private void useSlots(int firstSlot, int slotCount) {
        for (int slot = firstSlot; slot < firstSlot + slotCount; slot++) {
            LoginOutputDecoder login = logIn(slot, false);
            assertThat(login.status()).isEqualTo(LoginStatus.ACCEPTED);
            logOut(login);
            driver.advanceTime(1);
        }
    }

    private LoginOutputDecoder logIn(int slot, boolean cancelsOnDisconnect) {
        lastConnectionNumber++;
        return sendLogin(
                Inputs.encodeLogin(OWNER, slot, cancelsOnDisconnect, lastConnectionNumber, lastConnectionNumber));
    }

    private LoginOutputDecoder sendLogin(EncodedMessage input) {
        return Output.selectMessages(driver.executeInputs(input), LoginOutputDecoder.class)
                .getFirst();
    }

    private void logOut(LoginOutputDecoder login) {
        driver.executeInputs(Inputs.encodeDisconnect(login.sessionId(), login.connectionId(), true));
    }

    private ResultCode sendCommand(LoginOutputDecoder login, long sequence, EncodedMessage command) {
        return Output.selectMessages(driver.executeInputs(encodeRequest(login, sequence, command)), ResultDecoder.class)
                .getFirst()
                .code();
    }

    private static EncodedMessage encodeRequest(LoginOutputDecoder login, long sequence, EncodedMessage command) {
        return Inputs.encodeRequests(
                login.sessionId(),
                login.connectionId(),
                EncodedMessage.joinList(List.of(command)),
                input -> input.firstSequence(sequence));
    }

    private void passGracePeriod() {
        driver.advanceTime(750);
        driver.drainPendingWork();
    }

    private long countOpenOrders() {
        return driver.queryAccount(OWNER).openOrderCount();
    }
}
