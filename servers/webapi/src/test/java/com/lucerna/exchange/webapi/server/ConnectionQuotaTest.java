package com.lucerna.exchange.webapi.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.transport.fairness.SourceQuota;
import org.junit.jupiter.api.Test;

/** The quota that the web port applies to connections before they have authenticated. */
class ConnectionQuotaTest {
    @Test
    void admitsANewAddressWhileOtherAddressesHoldEveryConnection() {
        int maxConnections = 100;
        var quota = new SourceQuota<String>(maxConnections);
        for (int index = 0; index < maxConnections; index++) {
            assertThat(quota.addItem("address-" + index, "idle-" + index)).isNull();
        }

        assertThat(quota.addItem("trader-address", "trader"))
                .as("the connection to close")
                .isNotEqualTo("trader");
    }
}
