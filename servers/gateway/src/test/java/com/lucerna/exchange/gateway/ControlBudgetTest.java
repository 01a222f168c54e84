package com.lucerna.exchange.gateway;

import static com.lucerna.exchange.gateway.TestMessages.encode;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.AccountQueryEncoder;
import com.lucerna.exchange.protocol.sbe.DeleteKeyEncoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.OwnerQueryEncoder;
import com.lucerna.exchange.protocol.sbe.RiskLevel;
import com.lucerna.exchange.protocol.sbe.SetTradingStateEncoder;
import com.lucerna.exchange.protocol.sbe.TradingState;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** Nothing that an owner's other keys do delays its kill switch or its revocations. */
class ControlBudgetTest {
    private static final byte[] REVOCATION = encode(new DeleteKeyEncoder(), command -> command.keyId(7));

    private final ShardFixture fixture = ShardFixture.createStarted();
    private final TestClient program = logIn(1, false, false);
    private final TestClient riskKey = logIn(2, true, false);
    private final TestClient managingKey = logIn(3, true, true);

    @Test
    void theReadOfATargetPassesTheReadsOfAProgram() {
        for (int count = 0; count <= 1_000; count++) {
            program.sendRead(encode(new AccountQueryEncoder(), _ -> {}));
        }
        assertThat(program.takeReceived()).singleElement().asString().contains("RATE_LIMITED");

        riskKey.sendRead(encode(new OwnerQueryEncoder(), _ -> {}));
        fixture.leader.answerQueries();

        assertThat(riskKey.takeReceived()).singleElement().asString().startsWith("read at");
    }

    @Test
    void aRiskKeyCannotStarveItsOwnRevocation() {
        riskKey.sendRequests(1, repeatCommand(256, encodeBlock(RiskLevel.KEY)));
        fixture.leader.takeReceived();

        managingKey.sendRequests(1, REVOCATION);

        assertThat(fixture.leader.takeReceived()).containsExactly("requests 1 after 0");
    }

    @Test
    void theSubscribesOfAProgramDoNotPauseANewConnectionOfTheOwner() {
        fixture.isFeedLinkServed = () -> false;
        for (int count = 0; count < 5_000; count++) {
            program.subscribe(FeedKind.MARKET, 0);
        }

        logIn(4, true, true).sendRequests(1, REVOCATION);

        assertThat(fixture.leader.takeReceived()).containsExactly("requests 1 after 0");
    }

    @Test
    void aBurstOfOwnerStateChangesReachesTheEngineOnlyInPart() {
        for (int frame = 0; frame < 2; frame++) {
            riskKey.sendRequests(1 + 256 * frame, repeatCommand(256, encodeBlock(RiskLevel.OWNER)));
        }

        assertThat(fixture.leader.takeReceived()).containsExactly("requests 1-8 after 0");
    }

    private static byte[][] repeatCommand(int count, byte[] command) {
        return Collections.nCopies(count, command).toArray(byte[][]::new);
    }

    private static byte[] encodeBlock(RiskLevel level) {
        return encode(
                new SetTradingStateEncoder(),
                command -> command.level(level).targetId(9).state(TradingState.BLOCKED));
    }

    private TestClient logIn(int sessionId, boolean hasRiskScope, boolean hasManageScope) {
        fixture.requestsPerSecond = 1_000;
        fixture.hasRiskScope = hasRiskScope;
        fixture.hasManageScope = hasManageScope;
        return fixture.logIn(sessionId, 0);
    }
}
