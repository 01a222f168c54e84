package com.lucerna.exchange.config;

import java.net.InetSocketAddress;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;

/** Replaces the destination ports of outgoing connections, for tunnels and relays. Peers are verified as usual. */
public record PortRedirects(Map<Integer, Integer> targetsByPort) {
    /** The system property with the redirects of a process, such as {@code 7011=40001,7016=40002}. */
    public static final String PROPERTY = "lucerna.redirect.ports";

    public static PortRedirects loadForThisProcess() {
        String text = System.getProperty(PROPERTY, "");
        Map<Integer, Integer> targetsByPort = new HashMap<>();
        for (String item : text.isEmpty() ? new String[0] : text.split(",", -1)) {
            if (!item.matches("[0-9]{1,5}=[0-9]{1,5}")) {
                throw new UserInputException(PROPERTY + " has item=" + item + "; expected PORT=PORT");
            }
            String[] ports = item.split("=", -1);
            targetsByPort.put(Integer.valueOf(ports[0]), Integer.valueOf(ports[1]));
        }
        return new PortRedirects(Map.copyOf(targetsByPort));
    }

    public URI redirect(URI uri) {
        Integer target = targetsByPort.get(uri.getPort());
        return target == null
                ? uri
                : URI.create(uri.getScheme() + "://" + uri.getHost() + ":" + target + uri.getRawPath());
    }

    public InetSocketAddress redirect(InetSocketAddress address) {
        Integer target = targetsByPort.get(address.getPort());
        return target == null || address.isUnresolved() ? address : new InetSocketAddress(address.getAddress(), target);
    }
}
