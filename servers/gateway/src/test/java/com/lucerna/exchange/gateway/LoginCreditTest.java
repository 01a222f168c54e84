package com.lucerna.exchange.gateway;

import static com.lucerna.exchange.gateway.TestMessages.encode;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.AccountQueryEncoder;
import java.util.Collections;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An overloaded shard whose credit for logins is exhausted, and which holds further logins. */
class LoginCreditTest {
    private static final int STORM_LOGIN_COUNT = 20;
    private static final int BATCH_SIZE = 10;
    private static final int ORACLE_KEY_ID = 2;

    private final ShardFixture fixture = ShardFixture.createStarted(GatewaySettings.DEFAULTS);
    private final TestClient trader = logInTrader();

    private TestClient logInTrader() {
        fixture.requestsPerSecond = 10_000_000;
        return fixture.logIn(1, 0);
    }

    @BeforeEach
    void exhaustLoginCredit() {
        TestClient oracle = sendLogin(ORACLE_KEY_ID);
        assertThat(takeLoginCount()).isOne();
        fixture.hasOracleScope = true;
        fixture.acceptLogin(oracle, 2, 0);

        byte[][] orders = Collections.nCopies(BATCH_SIZE, TestMessages.ORDER).toArray(byte[][]::new);
        boolean isRefused = false;
        for (int elapsedMs = 0; !isRefused; elapsedMs++) {
            trader.sendRequests(1 + (long) elapsedMs * BATCH_SIZE, orders);
            fixture.leader.executionWaitUs = 900 * elapsedMs;
            fixture.leader.sendResults(trader, 1 + elapsedMs);
            isRefused = trader.takeReceived().stream().anyMatch(frame -> frame.contains("OVERLOADED"));
            fixture.advance(1);
        }
        for (int count = 0; count < STORM_LOGIN_COUNT; count++) {
            sendLogin(ShardFixture.KEY.keyId());
        }
        assertThat(takeLoginCount()).isBetween(1, STORM_LOGIN_COUNT / 2);
    }

    @Test
    void forwardsOnlyTheLoginsOfTheAdministratorAndOfKnownOracleKeys() {
        sendLogin(ShardFixture.KEY.keyId());
        assertThat(takeLoginCount()).as("a trader's key").isZero();

        sendLogin(Limits.ADMIN_KEY_ID);
        assertThat(takeLoginCount()).as("the administrator's key").isOne();
        sendLogin(ORACLE_KEY_ID);
        assertThat(takeLoginCount()).as("an oracle key").isOne();
    }

    @Test
    void revalidatesOnlyTheSessionThatAwaitsPrivateDataAfterALeaderChange() {
        fixture.electLeader(1);
        takeLoginCount();
        fixture.advance(600);
        assertThat(takeLoginCount()).as("sessions that await nothing").isZero();

        trader.sendRead(encode(new AccountQueryEncoder(), _ -> {}));

        assertThat(takeLoginCount()).isOne();
    }

    private TestClient sendLogin(int keyId) {
        var client = new TestClient(fixture);
        client.send(client.encodeLogin(ApiKey.derive(ShardFixture.MASTER_SECRET, keyId)));
        return client;
    }

    private int takeLoginCount() {
        return Collections.frequency(fixture.leader.takeReceived(), "login");
    }
}
