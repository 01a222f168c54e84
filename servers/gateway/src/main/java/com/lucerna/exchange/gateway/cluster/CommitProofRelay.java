package com.lucerna.exchange.gateway.cluster;

import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.transport.PeerIdentity;
import java.util.LinkedHashMap;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Carries the signed COMMIT of a handoff from the old cluster to a new one that cannot reach it. */
final class CommitProofRelay {
    private final Map<PeerIdentity, DirectBuffer> proofsBySender = new LinkedHashMap<>();

    /** Keeps the {@code CommitProof} at {@code offset}, which only its receiver can verify. */
    void storeProof(OperatorLink sender, DirectBuffer buffer, int offset) {
        byte[] frame = new byte[Messages.HEADER_BYTES + Messages.getBlockLength(buffer, offset)];
        buffer.getBytes(offset, frame);
        proofsBySender.put(sender.getIdentity(), new UnsafeBuffer(frame));
    }

    void sendProofs(OperatorLink receiver, int sourceGeneration) {
        proofsBySender.forEach((sender, proof) -> {
            if (sender.generation() == sourceGeneration) {
                receiver.send(proof, proof.capacity());
            }
        });
        receiver.flush();
    }
}
