package com.lucerna.exchange.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.ScriptedNetwork.ScriptedLink;
import com.lucerna.exchange.protocol.sbe.CloseReason;
import com.lucerna.exchange.protocol.sbe.ClosingEncoder;
import com.lucerna.exchange.protocol.sbe.HelloEncoder;
import com.lucerna.exchange.protocol.sbe.LoginReplyEncoder;
import com.lucerna.exchange.protocol.sbe.LoginStatus;
import com.lucerna.exchange.protocol.sbe.RebalanceEncoder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** With cancel-on-disconnect, {@code close()} either gets {@code LOGGED_OUT} or reports once that the orders may be cancelled. */
final class LogoutOutcomeTest {
    private final SessionFixture fixture = new SessionFixture();
    private final ScriptedLink link = fixture.orderLink;

    @Test
    void reportsACloseBetweenTwoConnections() {
        link.close();
        fixture.advanceTime(1);
        fixture.session.close();
        fixture.session.close();

        assertThat(countReports()).isOne();
    }

    @ParameterizedTest
    @CsvSource({"ACCEPTED, 0", "UNAVAILABLE, 1"})
    void logoutDuringAReconnectDependsOnTheLoginInFlight(LoginStatus status, int expectedCount) {
        link.close();
        ScriptedLink candidate = startLogin();
        fixture.session.close();
        candidate.deliver(new LoginReplyEncoder(), reply -> reply.status(status));

        assertThat(countReports()).isEqualTo(expectedCount);
    }

    /** A login that the session has abandoned takes the session, and ends without a logout. */
    @Test
    void reportsALogoutThatIsAnsweredWithSuperseded() {
        link.isLogoutAnswered = false;
        fixture.session.close();
        deliverClosing(CloseReason.SUPERSEDED);

        assertThat(countReports()).isOne();
    }

    @ParameterizedTest
    @CsvSource({
        "SUPERSEDED, ACCEPTED, 0",
        "SUPERSEDED, UNAVAILABLE, 1",
        "LOGGED_OUT, ACCEPTED, 0",
        "LOGGED_OUT, UNAVAILABLE, 0",
        "SESSION_LOST, ACCEPTED, 1",
        "SESSION_LOST, , 1",
        "LOGGED_OUT, , 1"
    })
    void logoutDuringAMoveDependsOnBothConnections(CloseReason reason, LoginStatus status, int expectedCount) {
        link.isLogoutAnswered = false;
        link.deliver(new RebalanceEncoder(), _ -> {});
        ScriptedLink candidate = startLogin();
        fixture.session.close();
        deliverClosing(reason);
        if (status != null) {
            candidate.deliver(new LoginReplyEncoder(), reply -> reply.status(status));
        }

        assertThat(countReports()).isEqualTo(expectedCount);
    }

    @Test
    void returnsToItsGatewayAfterALoginThatSupersedesItAndFails() {
        var moving = new SessionFixture("a", "b", "c");
        moving.orderLink.deliver(new RebalanceEncoder(), _ -> {});
        moving.advanceTime(1);
        ScriptedLink candidate = moving.network.links.getLast();
        candidate.deliver(new HelloEncoder(), _ -> {});

        moving.orderLink.deliver(
                new ClosingEncoder(),
                closing -> closing.reason(CloseReason.SUPERSEDED).message(""));
        candidate.deliver(
                new ClosingEncoder(),
                closing -> closing.reason(CloseReason.SESSION_LOST).message("the gateway is full"));
        moving.advanceTime(1);

        assertThat(moving.network.links).hasSize(3);
        assertThat(moving.network.links.getLast().address).isEqualTo(moving.orderLink.address);
    }

    @Test
    void reportsNothingForACloseAfterAConfirmedLogout() {
        fixture.session.getSession().logOut();
        fixture.advanceTime(1);
        fixture.session.close();

        assertThat(countReports()).isZero();
    }

    private ScriptedLink startLogin() {
        fixture.advanceTime(1);
        ScriptedLink candidate = fixture.network.links.getLast();
        candidate.deliver(new HelloEncoder(), _ -> {});
        fixture.advanceTime(1);
        return candidate;
    }

    private void deliverClosing(CloseReason reason) {
        link.deliver(new ClosingEncoder(), closing -> closing.reason(reason).message(""));
    }

    private long countReports() {
        fixture.advanceTime(3_000);
        assertThat(fixture.network.links).noneMatch(ScriptedLink::isOpen);
        return fixture.disconnectReasons.stream()
                .filter(reason -> reason.contains("cancel-on-disconnect may fire"))
                .count();
    }
}
