package com.lucerna.exchange.faults;

import com.lucerna.exchange.config.PortMapper;
import com.lucerna.exchange.config.UserInputException;
import java.util.HashMap;
import java.util.Map;

/** Sends the outgoing connections of this process through relays. */
public final class PortRedirects implements PortMapper {
    /** The system property with the redirects of a process, such as {@code 7011=40001,7016=40002}. */
    static final String PROPERTY = "lucerna.redirect.ports";

    private final Map<Integer, Integer> targetsByPort = new HashMap<>();

    public PortRedirects() {
        String text = System.getProperty(PROPERTY, "");
        for (String item : text.isEmpty() ? new String[0] : text.split(",", -1)) {
            if (!item.matches("[0-9]{1,5}=[0-9]{1,5}")) {
                throw new UserInputException(PROPERTY + " has item=" + item + "; expected PORT=PORT");
            }
            String[] ports = item.split("=", -1);
            targetsByPort.put(Integer.valueOf(ports[0]), Integer.valueOf(ports[1]));
        }
    }

    @Override
    public int mapPort(int port) {
        return targetsByPort.getOrDefault(port, port);
    }
}
