package com.lucerna.exchange.config;

import java.util.List;
import java.util.regex.Pattern;

/** Classifies the host names of a configuration, without resolving them. */
public final class Hosts {
    private static final Pattern LOOPBACK = Pattern.compile("localhost|::1|127(\\.[0-9]{1,3}){3}");

    private Hosts() {}

    /** Returns whether every one of {@code operatorHosts} is the registry's machine. */
    public static boolean isSingleMachine(String registryHost, List<String> operatorHosts) {
        return operatorHosts.stream().allMatch(host -> host.equals(registryHost) || isLoopback(host));
    }

    public static boolean isLoopback(String host) {
        return LOOPBACK.matcher(host).matches();
    }
}
