package com.lucerna.exchange.operator.handoff;

/** A reason for which a green operator could not serve after a handoff. {@code PeerStatus.defectMask} has the bits. */
public enum ReadinessDefect {
    NO_STATE(1, "has no state"),
    DIVERGED(2, "has diverged"),
    LOG_SPACE(4, "is short of log space"),
    SNAPSHOT_VOLUME(8, "cannot save a snapshot"),
    IMPORT_STALLED(16, "hears of no new entry of the old cluster"),
    STATE_MEMORY(32, "would refuse orders, because its state is above 75% of max_state_bytes"),
    CLOCK(64, "has a cluster time that differs from the old cluster's by over 1 s"),
    RULES_VERSION(
            128,
            "has another rules_version than the exchange, which a handoff cannot change; retire its cluster, and upgrade with the new"
                    + " release's command");

    final int bit;
    final String description;

    ReadinessDefect(int bit, String description) {
        this.bit = bit;
        this.description = description;
    }

    /** Returns whether a sentence of {@link StandbyHealth#listBlockingDefects} names this defect and no other. */
    public boolean isOnlyDefectIn(String sentence) {
        return sentence.replaceFirst("^Operator id=[0-9]+ ", "").equals(description + ".");
    }

    int toMask(boolean isPresent) {
        return isPresent ? bit : 0;
    }
}
