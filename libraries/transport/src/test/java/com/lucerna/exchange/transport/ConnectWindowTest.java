package com.lucerna.exchange.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectWindowTest {
    private final ConnectWindow<String> window = new ConnectWindow<>(2);
    private final List<String> startedLinks = new ArrayList<>();

    @Test
    void startsTheNewestWaitingLinkWhenAnotherFinishes() {
        addLinks(1, "a", "b", "c", "d", "e");
        window.removeLink("e");
        window.removeLink("unknown");
        assertThat(startedLinks).containsExactly("a", "b");

        window.removeLink("a");
        window.removeLink("a");
        assertThat(startedLinks).containsExactly("a", "b", "d");

        List.of("b", "d", "c").forEach(window::removeLink);
        addLinks(1, "f", "g", "h");
        assertThat(startedLinks).containsExactly("a", "b", "d", "c", "f", "g");
    }

    @Test
    void anAddressThatDoesNotAnswerDelaysNoOther() {
        addLinks(1, "a", "b", "c");
        addLinks(2, "d");

        assertThat(startedLinks).containsExactly("a", "b", "d");
    }

    private void addLinks(int port, String... links) {
        for (String link : links) {
            window.addLink(link, InetSocketAddress.createUnresolved("localhost", port), () -> startedLinks.add(link));
        }
    }
}
