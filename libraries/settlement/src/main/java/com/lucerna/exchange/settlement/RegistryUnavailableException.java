package com.lucerna.exchange.settlement;

/** The registry gave no answer. The request may have taken effect, and is safe to repeat. */
public final class RegistryUnavailableException extends RegistryException {
    /** The cause that a registry gives while a receipt proves that it has lost entries. */
    public static final String LOST_ENTRIES = "the journal lacks confirmed entries";

    /** The cause that a registry gives if the latest checkpoint has returned without its leaves. */
    public static final String LOST_LEAVES = "the withdrawal leaves were lost";

    /** The cause that a replica gives if another may be the leader. */
    public static final String NOT_LEADER = "this replica is not the leader";

    private static final long serialVersionUID = 1L;

    public RegistryUnavailableException(String message) {
        super(message);
    }

    public RegistryUnavailableException(String message, Throwable cause) {
        super(message + ": " + cause);
        initCause(cause);
    }

    public boolean hasLostEntries() {
        return String.valueOf(getMessage()).contains(LOST_ENTRIES);
    }
}
