package com.lucerna.exchange.registry;

import static com.lucerna.exchange.registry.RegistryFixture.ACCOUNT_ID;
import static com.lucerna.exchange.registry.RegistryFixture.GENESIS;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.SignedAnnouncement;
import com.lucerna.exchange.checkpoint.SignedApproval;
import com.lucerna.exchange.checkpoint.WithdrawalLeaf;
import com.lucerna.exchange.fuzzing.Mutator;
import com.lucerna.exchange.settlement.CheckpointSubmission;
import com.lucerna.exchange.settlement.ClusterRecord;
import com.lucerna.exchange.settlement.RegistryJson;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A mutated proof, certificate or announcement is refused, or means the same as the original. */
class RequestFuzzTest {
    private static final int ROUND_COUNT = 1_000;
    private static final long WITHDRAWN_TOTAL = 100;

    private final SqliteRegistry registry = SqliteRegistry.createInMemory(GENESIS);
    private final RegistryRoutes routes = new RegistryRoutes(registry);
    private final Mutator mutator = new Mutator(1);

    @AfterEach
    void closeRegistry() {
        registry.close();
    }

    @Test
    void mutatedProofsPayNoMoreThanTheOriginal() throws IOException {
        RegistryFixture.fundVault(registry);
        postMutants("claims", RegistryFixture.registerWithdrawal(registry, 1, 1, WITHDRAWN_TOTAL));

        assertThat(registry.getWallet(ACCOUNT_ID).balance()).isEqualTo(WITHDRAWN_TOTAL);
        assertThat(registry.getStatus().paidTotal()).isEqualTo(WITHDRAWN_TOTAL);
    }

    @Test
    void mutatedCertificatesRegisterNoOtherCheckpoint() throws IOException {
        RegistryFixture.fundVault(registry);
        CheckpointSubmission submission = RegistryFixture.createSubmission(1, 1, new WithdrawalLeaf(ACCOUNT_ID, 5));
        postMutants("checkpoints", submission);

        assertThat(registry.getCheckpoints(-1, 10))
                .extracting(CheckpointCertificate::checkpoint)
                .containsExactly(submission.certificate().checkpoint());
    }

    @Test
    void mutatedAnnouncementsAndAbortsNameNoOtherCluster() throws IOException {
        SignedAnnouncement signed = RegistryFixture.createAnnouncement(1, 2, 5);
        for (SignedApproval approval : RegistryFixture.createApprovals(signed, 1, 0, 1)) {
            postMutants("approvals", approval);
        }
        postMutants("announcements", signed);
        postMutants("aborts", RegistryFixture.createAbort(1, 1, 0, 1));

        assertThat(registry.getClusters().records()).hasSize(2).last().satisfies(record -> {
            assertThat(record.announcement()).isEqualTo(signed.announcement());
            assertThat(record.state()).isEqualTo(ClusterRecord.State.ABORTED);
        });
    }

    /** Posts mutants of {@code request}, and then the request itself. */
    private void postMutants(String route, Object request) throws IOException {
        byte[] json = RegistryJson.MAPPER.writeValueAsBytes(request);
        int refusedCount = 0;
        for (int round = 0; round < ROUND_COUNT; round++) {
            try {
                postBody(route, mutator.mutateBytes(json));
            } catch (RegistryRefusalException _) {
                refusedCount++;
            }
        }
        assertThat(refusedCount).isGreaterThan(ROUND_COUNT / 2);
        postBody(route, json);
    }

    private void postBody(String route, byte[] json) {
        routes.handleRequest("POST", URI.create("/v1/" + route), new ByteArrayInputStream(json));
    }
}
