package com.lucerna.exchange.transport.tls;

import static com.lucerna.exchange.transport.tls.LinkBuffers.TRANSFER_BYTES;

import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves plaintext through the TLS engine and the non-blocking socket of an established link. */
public final class TlsRecordLayer {
    private static final Logger LOGGER = LoggerFactory.getLogger(TlsRecordLayer.class);

    private final Socket socket;
    private final TlsSession session;
    private LinkBuffers buffers;
    private long remainingKeyBytes;
    /** Ciphertext that arrived with the end of the handshake. */
    private @Nullable ByteQueue unreadCiphertext;
    /** Ciphertext that the socket did not accept. */
    private @Nullable ByteQueue unsentCiphertext;

    public TlsRecordLayer(
            Socket socket, SSLEngine engine, LinkBuffers buffers, byte[] initialCiphertext, long maxKeyBytes) {
        // Links that carry the same traffic must not all end at once.
        remainingKeyBytes = ThreadLocalRandom.current().nextLong(maxKeyBytes / 2, maxKeyBytes);
        this.socket = socket;
        this.session = new TlsSession(engine);
        this.buffers = buffers;
        this.unreadCiphertext = buffers.saveBytes(initialCiphertext);
    }

    /** Reads up to {@code maxBytes} once and appends their plaintext. Returns false at the end of the stream. */
    public boolean read(ByteQueue plaintext, int maxBytes) throws IOException {
        ByteQueue ciphertext = buffers.ciphertextInput;
        try {
            if (unreadCiphertext != null) {
                ciphertext.moveFrom(unreadCiphertext);
                buffers.releaseQueue(unreadCiphertext);
                unreadCiphertext = null;
            }
            ciphertext.reserve(maxBytes);
            int offset = ciphertext.getWriteOffset();
            int readBytes = socket.recvAddress(ciphertext.getAddress(), offset, offset + maxBytes);
            ciphertext.commit(Math.max(readBytes, 0));
            return session.decryptRecords(ciphertext, plaintext) && readBytes >= 0;
        } finally {
            ciphertext.clear();
        }
    }

    /** Writes earlier ciphertext, then {@code plaintext}. Returns false if the socket filled up first. */
    public boolean write(@Nullable ByteQueue plaintext) throws IOException {
        if (unsentCiphertext != null) {
            if (!send(unsentCiphertext)) {
                return false;
            }
            buffers.releaseQueue(unsentCiphertext);
            unsentCiphertext = null;
        }
        ByteQueue ciphertext = buffers.ciphertextOutput;
        try {
            while (plaintext != null && !plaintext.isEmpty()) {
                encrypt(plaintext, ciphertext);
                if (!send(ciphertext)) {
                    unsentCiphertext = buffers.saveRemainder(ciphertext);
                    return false;
                }
            }
            return true;
        } finally {
            ciphertext.clear();
        }
    }

    /** Replaces the shared buffers with those of the thread that takes over the link. */
    public void setBuffers(LinkBuffers newBuffers) {
        buffers = newBuffers;
    }

    /** Returns whether the sending key has encrypted as much as it may. */
    public boolean isKeyExhausted() {
        return remainingKeyBytes <= 0;
    }

    /** Tells the peer that the stream ends here, unless the socket is in the middle of a record. */
    public void sendClosingAlert() {
        ByteQueue ciphertext = buffers.ciphertextOutput;
        try {
            if (unsentCiphertext == null) {
                session.encryptClosingAlert(ciphertext);
                send(ciphertext);
            }
        } catch (IOException | RuntimeException e) {
            LOGGER.trace("the peer closed before close_notify", e);
        } finally {
            ciphertext.clear();
        }
    }

    public int getUnsentBytes() {
        return unsentCiphertext == null ? 0 : unsentCiphertext.getSize();
    }

    public void release() {
        buffers.releaseQueue(unreadCiphertext);
        buffers.releaseQueue(unsentCiphertext);
        unreadCiphertext = null;
        unsentCiphertext = null;
        session.release();
    }

    private void encrypt(ByteQueue plaintext, ByteQueue ciphertext) throws SSLException {
        while (!plaintext.isEmpty() && ciphertext.getSize() < TRANSFER_BYTES) {
            session.encryptRecord(plaintext, ciphertext);
        }
        remainingKeyBytes -= ciphertext.getSize();
    }

    private boolean send(ByteQueue ciphertext) throws IOException {
        ciphertext.consume(
                socket.sendAddress(ciphertext.getAddress(), ciphertext.getReadOffset(), ciphertext.getWriteOffset()));
        return ciphertext.isEmpty();
    }
}
