package com.lucerna.exchange.client.stream;

/** Isolates an application's callback, so that its exception cannot cancel the notifications that follow it. */
public final class ListenerCalls {
    private static final System.Logger LOGGER = System.getLogger(ListenerCalls.class.getName());

    private ListenerCalls() {}

    /** Runs {@code call}, and logs its {@link RuntimeException}. */
    public static void callListener(Runnable call) {
        try {
            call.run();
        } catch (RuntimeException failure) {
            LOGGER.log(System.Logger.Level.ERROR, "a stream's listener failed", failure);
        }
    }
}
