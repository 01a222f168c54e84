package com.lucerna.exchange.simulator.command;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import java.io.PrintWriter;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Prints the servers' logs without the real time. A traced process names its thread after the simulated time and host. */
final class TraceAppender extends AppenderBase<ILoggingEvent> {
    private final PrintWriter out;

    private TraceAppender(PrintWriter out) {
        this.out = out;
    }

    /** Sends all logs to {@code out}, or discards them if it is null. */
    static void redirectLogs(@Nullable PrintWriter out) {
        if (LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME) instanceof Logger root) {
            root.setLevel(out == null ? Level.OFF : Level.INFO);
            if (out != null) {
                var appender = new TraceAppender(out);
                appender.setContext(root.getLoggerContext());
                appender.start();
                root.detachAndStopAllAppenders();
                root.addAppender(appender);
            }
        }
    }

    @Override
    protected void append(ILoggingEvent event) {
        out.println(event.getThreadName() + " " + event.getLevel() + " " + event.getFormattedMessage());
    }
}
