package com.lucerna.exchange.transport;

import java.util.Locale;

/**
 * The subject of a certificate.
 *
 * @param generation the cluster generation of an operator, otherwise 0
 * @param id the operator's, gateway's or archive's index in the configuration, otherwise 0
 */
public record PeerIdentity(Role role, int generation, int id) {
    /** The peer of a {@link LinkKind#CLIENT} link, as the gateway sees it. */
    public static final PeerIdentity ANONYMOUS = new PeerIdentity(Role.CLIENT, 0, 0);

    /** Returns {@code <role>-<generation>-<id>}, the common name in this identity's certificate. */
    public String formatCommonName() {
        return role.name().toLowerCase(Locale.ROOT) + "-" + generation + "-" + id;
    }

    /** What the holder of a certificate may do. */
    public enum Role {
        OPERATOR,
        GATEWAY,
        REGISTRY,
        ADMINISTRATOR,
        ARCHIVE,
        CLIENT
    }
}
