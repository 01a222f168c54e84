package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.ProductionExecutor;
import com.lucerna.exchange.reference.driver.TestGenesis;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the engine reports for the registry, whose record a restore applies. */
final class KeyListenerTest {
    private int remainingVerificationCount = Integer.MAX_VALUE;

    @Test
    void batchThatThrowsReportsNoRevocation() {
        var executor = new ProductionExecutor(TestGenesis.GENESIS, (_, _, _) -> {
            if (remainingVerificationCount-- == 0) {
                throw new IllegalStateException("a fatal input");
            }
            return true;
        });
        try (var driver = new ExchangeDriver(executor)) {
            driver.createTraders(List.of(2, 3), 0);
            List<String> changes = new ArrayList<>();
            executor.getEngine().setKeyListener((keyId, isRevoked) -> changes.add(keyId + " " + isRevoked));
            driver.administerExchange(Commands.encodeRevokeKey(2));
            long sequence = driver.queryExchange().adminSequence();
            List<EncodedMessage> commands = List.of(encodeRevocation(sequence + 1), encodeRevocation(sequence + 2));
            remainingVerificationCount = 1;

            assertThatThrownBy(() -> driver.executeInputs(driver.encodeNextRequests(Limits.ADMIN_KEY_ID, commands)))
                    .hasMessage("a fatal input");

            assertThat(executor.getEngine().isKeyRevoked(3)).isTrue();
            assertThat(changes).containsExactly("2 true");
        }
    }

    private static EncodedMessage encodeRevocation(long adminSequence) {
        return Commands.encodeAdminister(adminSequence, EncodedMessage.joinList(List.of(Commands.encodeRevokeKey(3))));
    }
}
