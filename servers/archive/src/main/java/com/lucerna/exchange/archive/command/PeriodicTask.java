package com.lucerna.exchange.archive.command;

import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** An action that is repeated, and whose last failure is an alarm. */
final class PeriodicTask implements Runnable {
    interface Action {
        void runAction() throws IOException;
    }

    private final String alarmPrefix;
    private final Action action;
    private volatile @Nullable String alarm;

    PeriodicTask(String alarmPrefix, Action action) {
        this.alarmPrefix = alarmPrefix;
        this.action = action;
    }

    /** Any thread may call it. */
    Optional<String> findAlarm() {
        return Optional.ofNullable(alarm);
    }

    @Override
    public void run() {
        try {
            action.runAction();
            alarm = null;
        } catch (IOException | RuntimeException e) {
            alarm = alarmPrefix + e;
        }
    }
}
