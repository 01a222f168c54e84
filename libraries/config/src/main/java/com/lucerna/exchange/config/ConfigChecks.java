package com.lucerna.exchange.config;

/** Checks for the constructors of configuration records. */
public final class ConfigChecks {
    public static final String HOST_PATTERN = "[A-Za-z0-9_.:-]{1,253}";

    private static final int MAX_PORT = 65_535;

    private ConfigChecks() {}

    public static void checkRange(String key, long value, long min, long max) {
        if (value < min || value > max) {
            throw new IllegalArgumentException(key + "=" + value + " is outside [" + min + ", " + max + "]");
        }
    }

    public static void checkPort(String key, int port) {
        checkRange(key, port, 1, MAX_PORT);
    }

    public static void checkPattern(String key, String value, String pattern) {
        if (!value.matches(pattern)) {
            throw new IllegalArgumentException(key + "=\"" + value + "\" does not match " + pattern);
        }
    }

    static void checkHost(String host) {
        checkPattern("host", host, HOST_PATTERN);
    }

    static void checkPublicKey(String key, String value) {
        checkPattern(key, value, "[0-9a-f]{64}");
    }

    static void checkFormatVersion(int formatVersion) {
        if (formatVersion != Deployment.FORMAT_VERSION) {
            throw new IllegalArgumentException("format_version=" + formatVersion
                    + " is not supported; this release reads " + Deployment.FORMAT_VERSION);
        }
    }
}
