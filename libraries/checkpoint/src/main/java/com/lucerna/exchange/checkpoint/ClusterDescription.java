package com.lucerna.exchange.checkpoint;

import java.util.List;

/** The members of one cluster generation. Ids and keys are distinct, so no signer counts twice. */
public record ClusterDescription(int generation, List<ClusterMember> members) {
    public static final int MAX_MEMBER_COUNT = 15;

    public ClusterDescription {
        members = List.copyOf(members);
        int memberCount = members.size();
        if (memberCount < 1 || memberCount > MAX_MEMBER_COUNT) {
            throw new IllegalArgumentException(
                    "memberCount=" + memberCount + " is outside [1, " + MAX_MEMBER_COUNT + "]");
        }
        if (members.stream().map(ClusterMember::id).distinct().count() != memberCount
                || members.stream().map(ClusterMember::publicKey).distinct().count() != memberCount) {
            throw new IllegalArgumentException(
                    "two members of generation=" + generation + " share an id or a public key");
        }
    }

    public static ClusterDescription readFrom(CanonicalReader reader) {
        return new ClusterDescription(reader.readInt(), reader.readList(ClusterMember::readFrom));
    }

    public void writeTo(CanonicalWriter writer) {
        writer.writeInt(generation).writeList(members, ClusterMember::writeTo);
    }

    public int getMajorityCount() {
        return members.size() / 2 + 1;
    }

    public boolean verifySignature(Signable statement, MemberSignature signature) {
        return members.stream()
                .anyMatch(member -> member.id() == signature.memberId()
                        && member.publicKey().verifySignature(statement.toBytes(), signature.signature()));
    }

    /** Returns whether {@code signatures} has at most one entry for each member and a majority of them is valid. */
    public boolean hasMajority(Signable statement, List<MemberSignature> signatures) {
        return signatures.size() <= members.size()
                && signatures.stream()
                                .filter(signature -> verifySignature(statement, signature))
                                .map(MemberSignature::memberId)
                                .distinct()
                                .count()
                        >= getMajorityCount();
    }
}
