package com.lucerna.exchange.settlement;

import com.lucerna.exchange.checkpoint.VerifyingKey;
import com.lucerna.exchange.config.Deployment;
import java.io.PrintWriter;
import java.util.List;
import java.util.function.Consumer;

/** Finds the deposits that the registry has lost in the exchange's logs. The replay module provides it as a service. */
public interface DepositLogs {
    /** Where the registry's journal ends. */
    record JournalEnd(long lastDepositNumber, long latestEpoch) {}

    /** An account that the deposit of an owner key has opened. */
    record Owner(int accountId, VerifyingKey ownerKey) {}

    /** Owners of one source. With its earlier pages, it has all whose first deposit has a number up to {@code depositCursor}. */
    record OwnerPage(long depositCursor, List<Owner> owners) {}

    /**
     * Passes on the deposits after {@code end} from every operator and archive on this host, and from {@code sourceNames}. A deposit can
     * occur several times. A warning on {@code out} names each source on this host that cannot be read.
     */
    void readDeposits(
            Deployment deployment,
            List<String> sourceNames,
            JournalEnd end,
            PrintWriter out,
            Consumer<Deposit> consumer);

    /** Passes on at least one page for each readable source of {@link #readDeposits}, with the owners in its state and its later entries. */
    void readOwners(Deployment deployment, List<String> sourceNames, PrintWriter out, Consumer<OwnerPage> consumer);
}
