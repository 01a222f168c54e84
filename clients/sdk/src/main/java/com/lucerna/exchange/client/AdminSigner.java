package com.lucerna.exchange.client;

import com.lucerna.exchange.protocol.AdminSignatureInput;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.agrona.concurrent.EpochClock;

/** Numbers and signs administration commands. */
public final class AdminSigner {
    private final String exchangeId;
    private final UnaryOperator<byte[]> signatureFunction;
    private final EpochClock clock;
    private long lastSequence;

    /** Takes the function that returns the administrator's Ed25519 signature of a message. */
    public AdminSigner(String exchangeId, UnaryOperator<byte[]> signatureFunction, EpochClock clock) {
        this.exchangeId = exchangeId;
        this.signatureFunction = signatureFunction;
        this.clock = clock;
    }

    /** Uses Unix microseconds, so that the numbers also increase from one process to the next. */
    synchronized long allocateSequence() {
        lastSequence = Math.max(lastSequence + 1, TimeUnit.MILLISECONDS.toMicros(clock.time()));
        return lastSequence;
    }

    byte[] signCommands(long adminSequence, byte[] commands) {
        return signatureFunction.apply(AdminSignatureInput.encode(exchangeId, adminSequence, commands));
    }
}
