package com.lucerna.exchange.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.ScriptedNetwork.ScriptedLink;
import com.lucerna.exchange.protocol.sbe.CloseReason;
import com.lucerna.exchange.protocol.sbe.ClosingEncoder;
import com.lucerna.exchange.protocol.sbe.DrainingEncoder;
import com.lucerna.exchange.protocol.sbe.HelloEncoder;
import com.lucerna.exchange.protocol.sbe.LoginStatus;
import com.lucerna.exchange.protocol.sbe.ResultEncoder;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Gateways that accept a connection and send nothing. */
final class SilentGatewayTest {
    private final SessionFixture fixture = new SessionFixture("a", "b", "c", "d");
    private final List<ScriptedLink> links = fixture.network.links;

    @Test
    void triesAFurtherGatewayEverySecondAndKeepsOnlyTheFirstThatAnswers() {
        fixture.orderLink.close();
        fixture.advanceTime(2_200);
        assertThat(links).extracting(link -> link.address).hasSize(4).doesNotHaveDuplicates();

        ScriptedLink healthy = fixture.answerLogin(LoginStatus.ACCEPTED);
        assertThat(fixture.session.getSession().getLink()).isSameAs(healthy);
        assertThat("abcd".charAt(fixture.session.getSession().getGatewayIndex()))
                .hasToString(healthy.address.getHostString());
        assertThat(links).filteredOn(ScriptedLink::isOpen).containsExactly(healthy);
    }

    @Test
    void stillLogsInAtASlowGateway() {
        fixture.orderLink.close();
        fixture.advanceTime(1_500);
        ScriptedLink slow = fixture.answerLogin(links.get(1), LoginStatus.ACCEPTED);

        assertThat(links).hasSize(3).filteredOn(ScriptedLink::isOpen).containsExactly(slow);
        assertThat(fixture.session.getSession().getLink()).isSameAs(slow);
    }

    @Test
    void gatewaysThatRefuseAtOnceDoNotStarveASlowOne() {
        fixture.orderLink.close();
        ScriptedLink slow = null;
        int slowAgeMs = 0;
        for (int elapsedMs = 0; elapsedMs < 10_000 && slowAgeMs < 2_500; elapsedMs += 10) {
            fixture.advanceTime(10);
            ScriptedLink newest = links.getLast();
            if (newest.isOpen() && !newest.address.getHostString().equals("b")) {
                fixture.answerLogin(newest, LoginStatus.UNAVAILABLE);
            } else if (newest.isOpen()) {
                slow = newest;
            }
            slowAgeMs = slow != null && slow.isOpen() ? slowAgeMs + 10 : 0;
        }

        assertThat(slowAgeMs).isEqualTo(2_500);
    }

    @Test
    void opensNoFurtherConnectionWhileItsLoginIsAnswered() {
        fixture.orderLink.close();
        fixture.advanceTime(1);
        links.getLast().deliver(new HelloEncoder(), _ -> {});
        fixture.advanceTime(3_000);

        assertThat(links).hasSize(2);
    }

    @Test
    void doesNotConnectAgainToTheGatewayThatItLeaves() {
        fixture.orderLink.deliver(new DrainingEncoder(), _ -> {});
        fixture.advanceTime(3_900);

        assertThat(links).extracting(link -> link.address).hasSize(4).doesNotHaveDuplicates();
    }

    @Test
    void keepsAGatewayWhoseReplyIsReadInTheSecondDutyCycleAfterAPause() {
        fixture.session.submit(new Commands().cancelOrder(1));
        fixture.advanceTime(1);
        fixture.pauseThread(3_000);
        fixture.advanceTime(1);
        fixture.orderLink.deliver(new ResultEncoder(), result -> result.sequence(1));
        fixture.advanceTime(100);

        assertThat(fixture.disconnectReasons).isEmpty();
    }

    @Test
    void reportsALogoutThatIsNotConfirmed() {
        fixture.orderLink.isLogoutAnswered = false;
        fixture.session.close();
        fixture.orderLink.deliver(
                new ClosingEncoder(),
                closing -> closing.reason(CloseReason.SESSION_LOST).message(""));
        fixture.advanceTime(1);

        assertThat(fixture.disconnectReasons).singleElement().asString().contains("logout");
    }

    @Test
    void reportsNoDisconnectAfterAConfirmedLogout() {
        fixture.session.close();
        fixture.advanceTime(3_000);

        assertThat(fixture.disconnectReasons).isEmpty();
    }
}
