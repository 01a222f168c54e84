package com.lucerna.exchange.client;

import com.lucerna.exchange.protocol.sbe.ScopesDecoder;
import com.lucerna.exchange.protocol.sbe.ScopesEncoder;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What an API key may do. */
public enum Scope {
    READ,
    TRADE,
    WITHDRAW,
    ORACLE,
    ADMIN,
    /** Sets the trading states and limits of an owner's accounts and keys. */
    RISK,
    /** Creates sub-accounts and keys, revokes keys, and transfers cash within an owner. */
    MANAGE;

    // The constants have the order of their bits on the wire.

    @SuppressWarnings("EnumOrdinal")
    private int getMask() {
        return 1 << ordinal();
    }

    static void encodeScopes(Set<Scope> scopes, ScopesEncoder encoder) {
        encoder.buffer().putByte(encoder.offset(), (byte)
                scopes.stream().mapToInt(Scope::getMask).sum());
    }

    static Set<Scope> decodeScopes(ScopesDecoder decoder) {
        return Stream.of(values())
                .filter(scope -> (decoder.getRaw() & scope.getMask()) != 0)
                .collect(Collectors.toUnmodifiableSet());
    }
}
