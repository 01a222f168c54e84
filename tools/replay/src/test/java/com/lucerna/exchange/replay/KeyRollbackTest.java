package com.lucerna.exchange.replay;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.settlement.KeyChanges;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The operator's state has only the administrator's key. */
class KeyRollbackTest {
    @Test
    void listsTheChangesThatNeitherTheLogNorAnEarlierRestoreHas(@TempDir Path directory) throws IOException {
        var exchange = new RecordedExchange(directory);
        Deployment deployment = exchange.deployment;
        String name = exchange.writeOperator(1, 5, 3).name();
        var registered = new KeyChanges(5, List.of(Limits.ADMIN_KEY_ID), Limits.FIRST_ENGINE_ID);

        assertThat(KeyRollback.listLostChanges(deployment, name, new KeyChanges(Limits.ADMIN_KEY_ID, List.of())))
                .isEmpty();
        assertThat(KeyRollback.listLostChanges(deployment, name, registered))
                .containsExactly("the issue of key=5", "the issue of key=16000000", "the revocation of key=1");

        new ExchangeHistory(1, 0, 0, 0, 6, "1", 0, Limits.FIRST_ENGINE_ID + 1, List.of()).saveHistory(deployment);
        assertThat(KeyRollback.listLostChanges(deployment, name, registered)).isEmpty();
    }
}
