package com.lucerna.exchange.transport.fairness;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import org.junit.jupiter.api.Test;

final class SourceQuotaTest {
    private final SourceQuota<String> quota = new SourceQuota<>(4);

    @Test
    void letsOneSourceTakeEverythingAndReturnHalfToAnother() {
        for (int index = 0; index < 4; index++) {
            assertThat(quota.addItem("a", "a" + index)).isNull();
        }

        assertThat(quota.addItem("a", "a4")).isEqualTo("a4");
        assertThat(quota.addItem("b", "b0")).isEqualTo("a0");
        assertThat(quota.addItem("b", "b1")).isEqualTo("a1");
        assertThat(quota.addItem("b", "b2")).isEqualTo("b2");
        assertThat(quota.removeItem("a0")).isFalse();
        assertThat(quota.removeItem("a2")).isTrue();
        assertThat(quota.addItem("b", "b3")).isNull();
    }

    @Test
    void chargesAMovedConnectionToItsNewSource() {
        for (int index = 0; index < 4; index++) {
            quota.addItem("proxy", "p" + index);
        }
        quota.moveItem("key 1", "p0");

        assertThat(quota.addItem("b", "b0")).isEqualTo("p1");
    }

    @Test
    void treatsAnIpv6NetworkAsOneSource() {
        assertThat(getSource("2001:db8::1"))
                .isEqualTo(getSource("2001:db8::ffff:2"))
                .isNotEqualTo(getSource("2001:db8:0:1::1"));
        assertThat(getSource("127.0.0.1")).isNotEqualTo(getSource("127.0.0.2"));
    }

    private static Object getSource(String literal) {
        return SourceQuota.getSource(InetAddress.ofLiteral(literal));
    }
}
