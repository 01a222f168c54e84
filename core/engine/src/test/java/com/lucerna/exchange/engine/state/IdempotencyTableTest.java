package com.lucerna.exchange.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.WithdrawOnceEncoder;
import java.lang.reflect.Field;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class IdempotencyTableTest {
    private static final int ACCOUNT_ID = 2;

    private final ExchangeState state = new ExchangeState(RulesVersion.V6);

    @AfterEach
    void releaseMemory() {
        state.store.releaseReference();
    }

    /** The entries of 168 accounts with 100,000 ids each would take 2 GiB, so the test only adds them to the table's count. */
    @Test
    @ExpectedFailure(bug = "r6-k11-late-retry-moves-cash-again", message = "room for the account's 257th id")
    void transferIdsOfOtherAccountsLowerNoAccountsLimit() throws ReflectiveOperationException {
        IdempotencyTable table = state.idempotency;
        for (int idHash = 1; idHash <= 256; idHash++) {
            var key = new IdempotencyTable.TransferKey(ACCOUNT_ID, WithdrawOnceEncoder.TEMPLATE_ID, idHash);
            table.addTransfer(key, /* requestHash= */ 1, ResultCode.OK, /* value= */ idHash, /* isPermanent= */ true);
        }
        assertThat(hasRoomForPermanentId()).isTrue();

        Field totalCount = IdempotencyTable.class.getDeclaredField("totalPermanentCount");
        totalCount.setAccessible(true);
        totalCount.setInt(table, totalCount.getInt(table) + 168 * 100_000);

        assertThat(hasRoomForPermanentId())
                .as("room for the account's 257th id")
                .isTrue();
    }

    private boolean hasRoomForPermanentId() {
        return state.idempotency.hasRoomForTransfer(
                ACCOUNT_ID, /* isPermanent= */ true, /* hasMemoryPressure= */ false);
    }
}
