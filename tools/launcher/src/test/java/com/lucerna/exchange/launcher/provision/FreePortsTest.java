package com.lucerna.exchange.launcher.provision;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FreePortsTest {
    @Test
    void oneProcessGetsMoreRangesThanExistAndItsLatestAreDistinct() {
        List<Integer> firstPorts =
                Stream.generate(FreePorts::findRange).limit(200).toList();

        assertThat(firstPorts.subList(184, 200)).doesNotHaveDuplicates();
    }
}
