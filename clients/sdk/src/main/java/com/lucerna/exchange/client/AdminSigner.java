package com.lucerna.exchange.client;

import com.lucerna.exchange.protocol.AdminSignatureInput;
import java.util.function.UnaryOperator;

/** Signs administration commands. */
public final class AdminSigner {
    private final String exchangeId;
    private final UnaryOperator<byte[]> signatureFunction;

    /** Takes the function that returns the administrator's Ed25519 signature of a message. */
    public AdminSigner(String exchangeId, UnaryOperator<byte[]> signatureFunction) {
        this.exchangeId = exchangeId;
        this.signatureFunction = signatureFunction;
    }

    byte[] signCommands(long adminSequence, byte[] commands) {
        return signatureFunction.apply(AdminSignatureInput.encode(exchangeId, adminSequence, commands));
    }
}
