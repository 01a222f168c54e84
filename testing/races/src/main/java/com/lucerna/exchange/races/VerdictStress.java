package com.lucerna.exchange.races;

import com.lucerna.exchange.engine.memory.Region;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.trading.window.OrderedAccounts;
import java.util.concurrent.atomic.AtomicInteger;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Expect;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.ZJ_Result;

/** A worker that finds no mark on an account has copied its original record, although another worker may be marking and changing it. */
@JCStressTest
@Outcome(id = "true, 0", expect = Expect.ACCEPTABLE, desc = "The copy is the original.")
@Outcome(
        id = {"false, 0", "false, 1"},
        expect = Expect.ACCEPTABLE,
        desc = "The account is ordered.")
@Outcome(expect = Expect.FORBIDDEN)
@State
public class VerdictStress {
    private static final int RECORD_BYTES = AccountRecord.LAYOUT.getRecordBytes();
    /** More than the states that are alive at once. */
    private static final int SLOT_COUNT = 1 << 20;

    private static final long RECORDS = new Region("records", 2L * RECORD_BYTES * SLOT_COUNT).getAddress();
    private static final AtomicInteger NEXT_NUMBER = new AtomicInteger();

    private final int windowNumber = NEXT_NUMBER.incrementAndGet();
    private final long account = RECORDS + 2L * RECORD_BYTES * (windowNumber & (SLOT_COUNT - 1));

    public VerdictStress() {
        AccountRecord.CASH.set(account, 0);
    }

    @Actor
    public void changeOrderedAccount() {
        OrderedAccounts.markAccount(account, windowNumber);
        AccountRecord.CASH.set(account, 1);
    }

    @Actor
    public void copyAccount(ZJ_Result result) {
        result.r1 = OrderedAccounts.tryCopyRecord(account, account + RECORD_BYTES, windowNumber);
        result.r2 = AccountRecord.CASH.get(account + RECORD_BYTES);
    }
}
