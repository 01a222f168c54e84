package com.lucerna.exchange.registry;

import java.io.InputStream;
import java.net.URI;

/** The requests that a {@link RegistryServer} answers. */
interface Routes {
    /** Returns the value of the response's body, or a future of it, which does not delay the source's next request. */
    Object handleRequest(String method, URI uri, InputStream body);

    /** Handles a request of {@code source}, which is a certificate's subject or an address. */
    default Object handleRequest(Object source, String method, URI uri, InputStream body) {
        return handleRequest(method, uri, body);
    }

    /** Returns the key of the queue in which a request of {@code source} waits for the earlier ones. */
    default Object selectQueue(Object source, String method, String uri) {
        return source;
    }

    /** Returns whether {@code source}, which is a certificate's subject or an address, may send requests. */
    default boolean isAuthorized(Object source) {
        return true;
    }
}
