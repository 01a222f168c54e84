package com.lucerna.exchange.gateway.cluster;

/** A cluster has lost entries whose outputs this gateway released. The gateway stops. */
public final class ContradictionException extends IllegalStateException {
    private static final long serialVersionUID = 1L;

    ContradictionException(String message) {
        super(message);
    }
}
