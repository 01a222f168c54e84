package com.lucerna.exchange.checkpoint;

/** The signature of the operator with id {@code memberId}. */
public record MemberSignature(int memberId, Ed25519Signature signature) {
    public static MemberSignature signStatement(int memberId, SigningKey key, Signable statement) {
        return new MemberSignature(memberId, key.signMessage(statement.toBytes()));
    }

    public static MemberSignature readFrom(CanonicalReader reader) {
        return new MemberSignature(
                reader.readInt(), new Ed25519Signature(reader.readFixed(Ed25519Signature.LENGTH_BYTES)));
    }

    public void writeTo(CanonicalWriter writer) {
        writer.writeInt(memberId).writeFixed(signature);
    }
}
