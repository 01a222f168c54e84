package com.lucerna.exchange.gateway;

import static com.lucerna.exchange.gateway.TestMessages.encode;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.HeartbeatEncoder;
import com.lucerna.exchange.protocol.sbe.HeartbeatReplyDecoder;
import org.junit.jupiter.api.Test;

class HeartbeatTest {
    @Test
    void answersAnObserver() {
        ShardFixture fixture = ShardFixture.createStarted();
        var observer = new TestClient(fixture);
        observer.send(observer.encodeLogin(ApiKey.derive(ShardFixture.MASTER_SECRET, Limits.OBSERVER_KEY_ID)));

        observer.send(encode(new HeartbeatEncoder(), heartbeat -> heartbeat.timeMs(42)));

        assertThat(observer.takeReceived())
                .containsExactly("login ACCEPTED", "template " + HeartbeatReplyDecoder.TEMPLATE_ID);
    }

    @Test
    void answersOnlyAHeartbeatWithATimeAndNeedsNoOperatorForIt() {
        ShardFixture fixture = ShardFixture.createStarted();
        TestClient client = fixture.logIn(1, 0);
        fixture.operators.forEach(operator -> operator.isFrozen = true);
        client.takeReceived();

        client.send(encode(new HeartbeatEncoder(), heartbeat -> heartbeat.timeMs(0)));
        client.send(encode(new HeartbeatEncoder(), heartbeat -> heartbeat.timeMs(42)));

        assertThat(client.link.flushedFrames).singleElement().satisfies(frame -> {
            assertThat(Messages.getTemplateId(frame, 0)).isEqualTo(HeartbeatReplyDecoder.TEMPLATE_ID);
            assertThat(Messages.wrapDecoder(new HeartbeatReplyDecoder(), frame, 0)
                            .clientTimeMs())
                    .isEqualTo(42);
        });
    }
}
