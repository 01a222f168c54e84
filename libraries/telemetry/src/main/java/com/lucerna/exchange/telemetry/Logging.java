package com.lucerna.exchange.telemetry;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.spi.ContextAwareBase;
import org.slf4j.LoggerFactory;

/**
 * Configures SLF4J to write logfmt lines to standard error. Tools log warnings and servers log information as well;
 * the environment variable {@code LUCERNA_LOG_LEVEL} overrides both.
 */
public final class Logging extends ContextAwareBase implements Configurator {
    private static final String APPENDER_NAME = "stderr";
    private static final int QUEUE_CAPACITY = 8192;
    private static final String PATTERN = "time=%d{yyyy-MM-dd'T'HH:mm:ss.SSS'Z',UTC} level=%level thread=%thread"
            + " logger=%logger{0} message=\"%replace(%msg){'[\"\\r\\n]','`'}\"%n%ex";

    /** Raises the level to INFO and moves the writes to a background thread, so that no agent blocks on its log. */
    public static void enableServerLogs() {
        if (!(LoggerFactory.getILoggerFactory() instanceof LoggerContext context)) {
            return;
        }
        Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
        root.setLevel(getLevel(Level.INFO));
        Appender<ILoggingEvent> console = root.getAppender(APPENDER_NAME);
        if (console != null) {
            var queue = new AsyncAppender();
            queue.setContext(context);
            queue.setQueueSize(QUEUE_CAPACITY);
            queue.setNeverBlock(true);
            queue.addAppender(console);
            queue.start();
            root.detachAppender(console);
            root.addAppender(queue);
            Runtime.getRuntime().addShutdownHook(new Thread(queue::stop, "log-flush"));
        }
    }

    @Override
    public ExecutionStatus configure(LoggerContext context) {
        var encoder = new PatternLayoutEncoder();
        encoder.setContext(context);
        encoder.setPattern(PATTERN);
        encoder.start();
        var console = new ConsoleAppender<ILoggingEvent>();
        console.setContext(context);
        console.setName(APPENDER_NAME);
        console.setTarget("System.err");
        console.setEncoder(encoder);
        console.start();
        Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
        root.setLevel(getLevel(Level.WARN));
        root.addAppender(console);
        return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
    }

    private static Level getLevel(Level defaultLevel) {
        return Level.toLevel(System.getenv("LUCERNA_LOG_LEVEL"), defaultLevel);
    }
}
