package com.lucerna.exchange.transport.tls;

import static com.lucerna.exchange.transport.tls.LinkBuffers.MAX_RECORD_BYTES;

import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.internal.tcnative.SSL;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/**
 * Encrypts and decrypts the records of an established connection. It calls BoringSSL's record layer directly, because
 * {@link SSLEngine} costs several times as much as the cipher for a short record (journal/tls-links.md).
 */
final class TlsSession {
    private static final int MAX_PLAINTEXT_BYTES = 16 << 10;
    /** Holds what BoringSSL writes during a read, which is at most an alert. */
    private static final int ALERT_BUFFER_BYTES = 256;

    /** Owns the native session, and frees it when it is released or unreachable. */
    private final ReferenceCountedOpenSslEngine engine;

    private final long ssl;
    /** The session's view of the ciphertext. Each operation first points it at its own buffer. */
    private final long bio;

    /** Takes over {@code finishedEngine}, whose handshake is complete and whose output has been sent. */
    TlsSession(SSLEngine finishedEngine) {
        engine = (ReferenceCountedOpenSslEngine) finishedEngine;
        ssl = engine.sslPointer();
        bio = SSL.bioNewByteBuffer(ssl, ALERT_BUFFER_BYTES);
    }

    /** Consumes all of {@code ciphertext}, keeping an incomplete record. Returns false after the peer's close_notify. */
    boolean decryptRecords(ByteQueue ciphertext, ByteQueue plaintext) throws SSLException {
        SSL.bioSetByteBuffer(bio, ciphertext.getAddress() + ciphertext.getReadOffset(), ciphertext.getSize(), false);
        ciphertext.clear();
        do {
            plaintext.reserve(MAX_RECORD_BYTES);
            int length = SSL.readFromSSL(ssl, plaintext.getAddress() + plaintext.getWriteOffset(), MAX_RECORD_BYTES);
            if (length <= 0) {
                int error = SSL.getError(ssl, length);
                if (error != SSL.SSL_ERROR_WANT_READ && error != SSL.SSL_ERROR_ZERO_RETURN) {
                    throw createError("decrypt");
                }
                return error == SSL.SSL_ERROR_WANT_READ;
            }
            plaintext.commit(length);
        } while (SSL.bioLengthByteBuffer(bio) > 0);
        return true;
    }

    /** Moves the start of {@code plaintext}, which is not empty, into one record. */
    void encryptRecord(ByteQueue plaintext, ByteQueue ciphertext) throws SSLException {
        int freeBytes = attachSink(ciphertext);
        int length = SSL.writeToSSL(
                ssl,
                plaintext.getAddress() + plaintext.getReadOffset(),
                Math.min(plaintext.getSize(), MAX_PLAINTEXT_BYTES));
        if (length <= 0) {
            throw createError("encrypt");
        }
        plaintext.consume(length);
        ciphertext.commit(freeBytes - SSL.bioLengthByteBuffer(bio));
    }

    /** Appends close_notify, or the fatal alert of an earlier failure. */
    void encryptClosingAlert(ByteQueue ciphertext) {
        int freeBytes = attachSink(ciphertext);
        SSL.bioFlushByteBuffer(bio);
        if (SSL.shutdownSSL(ssl) < 0) {
            SSL.clearError();
        }
        ciphertext.commit(freeBytes - SSL.bioLengthByteBuffer(bio));
    }

    void release() {
        engine.release();
    }

    /** Returns the space given to the session, which also fits session tickets or a key update before a record. */
    private int attachSink(ByteQueue ciphertext) {
        int freeBytes = 2 * MAX_RECORD_BYTES;
        ciphertext.reserve(freeBytes);
        SSL.bioSetByteBuffer(bio, ciphertext.getAddress() + ciphertext.getWriteOffset(), freeBytes, true);
        return freeBytes;
    }

    /** Empties the thread's error queue, which would otherwise fail the next session's call. */
    private static SSLException createError(String operation) {
        String reason = SSL.getLastError();
        SSL.clearError();
        return new SSLException("cannot " + operation + " a record: " + reason);
    }
}
