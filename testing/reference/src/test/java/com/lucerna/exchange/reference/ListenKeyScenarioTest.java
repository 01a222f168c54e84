package com.lucerna.exchange.reference;

import static com.lucerna.exchange.protocol.sbe.ListenKeyAction.CREATE;
import static com.lucerna.exchange.protocol.sbe.ListenKeyAction.DELETE;
import static com.lucerna.exchange.protocol.sbe.ListenKeyAction.READ;
import static com.lucerna.exchange.protocol.sbe.ListenKeyAction.RENEW;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.ListenKeyRegister;
import com.lucerna.exchange.protocol.sbe.KeyChangedOutputDecoder;
import com.lucerna.exchange.protocol.sbe.ListenKeyAction;
import com.lucerna.exchange.protocol.sbe.LoginOutputDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.UpdateListenKeyEncoder;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.Inputs;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class ListenKeyScenarioTest extends ScenarioSupport {
    private static final long HOUR_MS = 3_600_000;

    private record State(long generation, long remainingMs) {}

    @BeforeEach
    void logIn() {
        createTrader(A, 0);
        driver.logInKey(A, Limits.FIRST_WEB_SLOT, false);
    }

    @Test
    void expiresAnHourAfterItsLastRenewal() {
        assertThat(executeAction(CREATE)).isEqualTo(new State(0, HOUR_MS));
        driver.advanceTime(HOUR_MS - 1);
        assertThat(executeAction(READ)).isEqualTo(new State(0, 1));
        assertThat(executeAction(RENEW)).isEqualTo(new State(0, HOUR_MS));
        driver.advanceTime(HOUR_MS);

        assertThat(executeAction(RENEW)).isEqualTo(new State(1, 0));
        assertThat(executeAction(CREATE)).isEqualTo(new State(1, HOUR_MS));
    }

    @Test
    void reportsADeletionToEachWebSessionAndEachLaterLogin() {
        driver.logInKey(A, Limits.FIRST_WEB_SLOT + 1, false);

        assertThat(executeAction(DELETE)).isEqualTo(new State(1, 0));
        assertThat(executeAction(DELETE)).isEqualTo(new State(1, 0));

        assertThat(takeMessages(KeyChangedOutputDecoder.class))
                .extracting(KeyChangedOutputDecoder::listenKeyGeneration)
                .containsExactly(1, 1);
        assertThat(driver.logInKey(A, Limits.FIRST_WEB_SLOT + 2, false).listenKeyGeneration())
                .isOne();
    }

    /** The output budget defers no notice, so the bound for each input byte must cover them. */
    @Test
    void noticesOfRepeatedDeletionsStayWithinTheOutputBoundOfTheirInput() {
        for (int index = 1; index < 255; index++) {
            driver.logInKey(A, Limits.FIRST_WEB_SLOT + index, false);
        }
        EncodedMessage requests = driver.encodeNextRequests(
                A,
                IntStream.range(0, 16)
                        .mapToObj(index -> encodeAction(index % 2 == 0 ? CREATE : DELETE))
                        .toList());

        assertThat(driver.executeInputs(requests)).hasSizeBetween(8 * 255, 32 * requests.getLength());
    }

    @Test
    void keepsItsStateAcrossChangesOfTheRulesVersion() {
        executor.setRulesVersion(RulesVersion.V4);
        raiseRegister(new ListenKeyRegister(7, driver.getTimeMs() + 5_000));
        assertThat(sendAction(READ).code()).isEqualTo(ResultCode.MALFORMED);

        executor.setRulesVersion(RulesVersion.V5);
        assertThat(executeAction(READ)).isEqualTo(new State(7, 5_000));
        executeAction(DELETE);
        executeAction(CREATE);

        executor.setRulesVersion(RulesVersion.V4);
        assertThat(raiseRegister(ListenKeyRegister.UNUSED))
                .isEqualTo(new ListenKeyRegister(8, driver.getTimeMs() + HOUR_MS));
    }

    @Test
    void showsEachChangeToAGatewayThatUsesTheRegister() {
        raiseRegister(new ListenKeyRegister(0, driver.getTimeMs() + 5_000));

        executeAction(RENEW);
        assertThat(raiseRegister(ListenKeyRegister.UNUSED))
                .isEqualTo(new ListenKeyRegister(0, driver.getTimeMs() + HOUR_MS));

        executeAction(DELETE);
        driver.advanceTime(1_000);
        assertThat(raiseRegister(new ListenKeyRegister(0, driver.getTimeMs() + HOUR_MS)))
                .isEqualTo(new ListenKeyRegister(1, 0));
    }

    @Test
    void showsAnEarlierDeletionAtTheFirstUseOfTheRegister() {
        executeAction(DELETE);

        raiseRegister(ListenKeyRegister.UNUSED);

        assertThat(raiseRegister(new ListenKeyRegister(0, driver.getTimeMs() + HOUR_MS)))
                .isEqualTo(new ListenKeyRegister(1, 0));
    }

    @Test
    void expiresAnHourAfterARenewalByAGatewayWhoseClockIsAhead() {
        raiseRegister(new ListenKeyRegister(0, driver.getTimeMs() + 24 * HOUR_MS));
        driver.advanceTime(HOUR_MS);

        assertThat(executeAction(READ)).isEqualTo(new State(1, 0));
    }

    /** The histories include the register writes of an earlier release's gateway, and returns to rules version 4. */
    @Test
    void neverRevivesAnEndedGeneration() {
        var draws = new Draws(1);
        State previous = executeAction(DELETE);
        for (int step = 0; step < 200; step++) {
            if (step == 0 || draws.drawChance(0.1)) {
                executor.setRulesVersion(RulesVersion.V4);
                executor.setRulesVersion(RulesVersion.V5);
            } else if (draws.drawChance(0.3)) {
                raiseRegister(new ListenKeyRegister(
                        (int) previous.generation() + draws.drawInt(-1, 1),
                        draws.pickOne(0L, driver.getTimeMs() + HOUR_MS)));
            }
            driver.advanceTime(draws.pickOne(0L, 1_500L, HOUR_MS / 2));

            State next = executeAction(draws.pickOne(READ, CREATE, RENEW, DELETE));

            assertThat(next.generation()).isGreaterThanOrEqualTo(previous.generation());
            assertThat(next.remainingMs()).isBetween(0L, HOUR_MS);
            previous = next;
        }
    }

    private ListenKeyRegister raiseRegister(ListenKeyRegister register) {
        driver.executeInputs(Inputs.encodeLogin(A, ListenKeyRegister.SLOT, false, register.encodeNumber(), 1));
        return ListenKeyRegister.decodeNumber(
                takeMessages(LoginOutputDecoder.class).getLast().connectionNumber());
    }

    private State executeAction(ListenKeyAction action) {
        ResultDecoder result = sendAction(action);
        assertThat(result.code()).isEqualTo(ResultCode.OK);
        return new State(result.orderId(), result.value());
    }

    private ResultDecoder sendAction(ListenKeyAction action) {
        return driver.sendCommand(A, encodeAction(action));
    }

    private static EncodedMessage encodeAction(ListenKeyAction action) {
        return EncodedMessage.encodeMessage(new UpdateListenKeyEncoder(), command -> command.action(action));
    }
}
