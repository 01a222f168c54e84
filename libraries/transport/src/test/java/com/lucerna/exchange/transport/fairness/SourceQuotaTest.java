package com.lucerna.exchange.transport.fairness;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.stream.IntStream;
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
    void replacesAnAnonymousItemAndNoAuthenticatedOne() {
        for (String item : List.of("a", "b", "c", "d")) {
            quota.addItem(item, item);
        }
        quota.moveItem("key 1", "a");

        assertThat(quota.addItem("e", "e")).isIn("b", "c", "d");
        assertThat(quota.addItem("e", "e2")).isEqualTo("e2");
        List.of("b", "c", "d", "e").forEach(item -> quota.moveItem("key " + item, item));
        assertThat(quota.addItem("f", "f")).isEqualTo("f");
    }

    @Test
    void admitsASecondItemOfASourceWhileAKeyHoldsTheMost() {
        var largeQuota = new SourceQuota<Integer>(20);
        IntStream.range(0, 19).forEach(item -> largeQuota.addItem("address " + item % 4, item));
        IntStream.range(0, 7).forEach(item -> largeQuota.moveItem("key", item));
        largeQuota.addItem("trader", 19);

        assertThat(largeQuota.addItem("trader", 20)).isLessThan(19);
    }

    /** The oldest item authenticates after each ten arrivals, if it is still there. */
    @Test
    void letsMostHandshakesFinishInAStormOfAddresses() {
        int capacity = 1_000;
        var largeQuota = new SourceQuota<Integer>(capacity);
        var waitingItems = new LinkedHashSet<Integer>();
        int finishedCount = 0;
        for (int round = 0, nextItem = 0; round < 100; round++) {
            Integer oldest = waitingItems.isEmpty() ? null : waitingItems.getFirst();
            for (int count = round == 0 ? capacity : 10; count > 0; count--, nextItem++) {
                waitingItems.add(nextItem);
                waitingItems.remove(largeQuota.addItem(nextItem, nextItem));
            }
            if (waitingItems.remove(oldest)) {
                largeQuota.removeItem(oldest);
                finishedCount++;
            }
        }

        assertThat(finishedCount).isGreaterThan(50);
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
