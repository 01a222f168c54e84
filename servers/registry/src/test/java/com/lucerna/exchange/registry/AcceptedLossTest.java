package com.lucerna.exchange.registry;

import static com.lucerna.exchange.registry.RegistryFixture.EXCHANGE_ID;
import static com.lucerna.exchange.registry.RegistryFixture.GENESIS;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.registry.journal.JournaledTables;
import com.lucerna.exchange.registry.journal.MemoryJournal;
import com.lucerna.exchange.registry.journal.MirroredJournal;
import com.lucerna.exchange.settlement.DepositReceipt;
import com.lucerna.exchange.settlement.FundingRequest;
import com.lucerna.exchange.settlement.Grant;
import com.lucerna.exchange.settlement.RegistryJson;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AcceptedLossTest {
    private final MemoryJournal local = new MemoryJournal(EXCHANGE_ID);
    private final MemoryJournal mirror = new MemoryJournal(EXCHANGE_ID);
    private final SqliteRegistry registry = new SqliteRegistry(new MirroredJournal(local, mirror), GENESIS);

    @BeforeEach
    void startRegistry() {
        registry.catchUp();
    }

    @AfterEach
    void closeRegistry() {
        registry.close();
    }

    @Test
    void repeatsNoDepositOfAFundingWhoseOrderWasLost() {
        var withDeposit = FundingRequest.createFaucetRequest(900, List.of(new Grant(7, 0, 500)));
        var walletOnly = FundingRequest.createFaucetRequest(5, List.of(new Grant(8, 40, 0)));
        registry.fundAccounts(withDeposit);
        registry.fundAccounts(walletOnly);
        sortFundingsByRequestId();

        try (SqliteRegistry restored = SqliteRegistry.createInMemory(GENESIS)) {
            registry.getDepositReceipts(0).receipts().forEach(restored::postDepositReceipt);
            restored.acceptLoss(1, 500);

            assertThat(restored.fundAccounts(withDeposit).lastDepositNumber()).isEqualTo(1);
            restored.fundAccounts(walletOnly);
            restored.fundAccounts(walletOnly);
            assertThat(restored.getWallet(8).balance()).isEqualTo(40);
        }
    }

    @Test
    @ExpectedFailure(bug = "fifth-servers-01", message = "bytes of the entry")
    void acceptanceOfAMillionDepositsFitsARequestToTheMirror() {
        registry.acceptLoss(1_000_000, 1_000_000);

        assertThat(RegistryJson.MAPPER.writeValueAsBytes(mirror.readEntries(registry.getEntryCount() - 1)).length)
                .as("bytes of the entry")
                .isLessThanOrEqualTo(RequestHandler.MAX_BODY_BYTES);
    }

    /** Rewrites the fundings in the order that a database of version 1 has. */
    private void sortFundingsByRequestId() {
        try (var tables =
                new JournaledTables(new MirroredJournal(local, mirror), EXCHANGE_ID, SqliteRegistry.readSchema())) {
            tables.catchUp();
            var fundings = new FundingTable(tables);
            tables.computeInTransaction(() -> {
                fundings.listFundings(0, 1, 1).stream()
                        .sorted(Comparator.comparingLong(DepositReceipt.Funding::requestId))
                        .forEach(fundings::putFunding);
                return true;
            });
        }
        registry.catchUp();
    }
}
