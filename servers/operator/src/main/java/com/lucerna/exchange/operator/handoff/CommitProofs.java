package com.lucerna.exchange.operator.handoff;

import com.lucerna.exchange.checkpoint.CanonicalWriter;
import com.lucerna.exchange.checkpoint.Ed25519Signature;
import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.checkpoint.VerifyingKey;
import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.protocol.sbe.CommitProofDecoder;
import com.lucerna.exchange.protocol.sbe.CommitProofEncoder;
import com.lucerna.exchange.replication.state.ClusterState;

/** A blue operator's signature on the COMMIT that it would export, so that a gateway can carry it but not forge it. */
final class CommitProofs {
    private static final String TAG = "lucerna-handoff-commit-v1";
    private static final int HALF_SIGNATURE_BYTES = 32;

    private CommitProofs() {}

    /** Signs the COMMIT that led to {@code committed}. {@code hashPrefix} is that of the output hash after it. */
    static void encodeProof(
            CommitProofEncoder proof, OperatorSpec spec, SigningKey key, ClusterState committed, long hashPrefix) {
        byte[] signature = key.signMessage(
                        encodeStatement(spec, spec.getGeneration(), committed, committed.getPosition(), hashPrefix))
                .toBytes();
        proof.generation(spec.getGeneration())
                .operatorId(spec.operatorId())
                .hashPrefix(hashPrefix)
                .putSignatureR(signature, 0, HALF_SIGNATURE_BYTES)
                .putSignatureS(signature, HALF_SIGNATURE_BYTES, HALF_SIGNATURE_BYTES);
    }

    /** Returns whether an operator of {@code source} has signed the COMMIT that directly follows {@code sealed}. */
    static boolean verifyProof(CommitProofDecoder proof, OperatorSpec spec, ClusterConfig source, ClusterState sealed) {
        if (proof.operatorId() < 0 || proof.operatorId() >= source.operators().size()) {
            return false;
        }
        byte[] signature = new byte[2 * HALF_SIGNATURE_BYTES];
        proof.getSignatureR(signature, 0, HALF_SIGNATURE_BYTES);
        proof.getSignatureS(signature, HALF_SIGNATURE_BYTES, HALF_SIGNATURE_BYTES);
        return VerifyingKey.fromString(source.getOperator(proof.operatorId()).publicKey())
                .verifySignature(
                        encodeStatement(
                                spec, source.generation(), sealed, sealed.getPosition() + 1, proof.hashPrefix()),
                        new Ed25519Signature(signature));
    }

    /** COMMIT keeps the log time and the plan, so {@code state} may be the one before it or after it. */
    private static byte[] encodeStatement(
            OperatorSpec spec, int sourceGeneration, ClusterState state, long position, long hashPrefix) {
        return new CanonicalWriter()
                .writeString(TAG)
                .writeString(spec.exchange().exchangeId())
                .writeLong(spec.historyId())
                .writeInt(sourceGeneration)
                .writeLong(state.getPlan().announcementId())
                .writeString(state.getPlan().membershipDigest())
                .writeLong(position)
                .writeLong(state.getTimeMs())
                .writeLong(hashPrefix)
                .toBytes();
    }
}
