package com.lucerna.exchange.checkpoint;

/** A statement whose canonical encoding starts with a tag that names its type and version. */
public interface Signable {
    void writeTo(CanonicalWriter writer);

    /** Returns the canonical encoding, which is the message that is signed. */
    default byte[] toBytes() {
        var writer = new CanonicalWriter();
        writeTo(writer);
        return writer.toBytes();
    }
}
