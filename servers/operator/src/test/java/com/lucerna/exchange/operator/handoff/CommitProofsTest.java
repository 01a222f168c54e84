package com.lucerna.exchange.operator.handoff;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.operator.replica.LeaderFixture;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.protocol.sbe.CommitProofDecoder;
import com.lucerna.exchange.protocol.sbe.CommitProofEncoder;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.HandoffPlan;
import com.lucerna.exchange.replication.state.LogEntry;
import java.util.Collections;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class CommitProofsTest {
    private static final long ANNOUNCEMENT_ID = 7;

    private final SigningKey key = SigningKey.generateKey(new SplittableRandom(1));
    private final OperatorSpec spec = LeaderFixture.createSpec();
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[CommitProofEncoder.BLOCK_LENGTH]);
    private final CommitProofEncoder proof = new CommitProofEncoder().wrap(buffer, 0);

    @Test
    void acceptsOnlyAnOperatorsSignatureOnThisVeryCommit() {
        ClusterState sealed = createState(ANNOUNCEMENT_ID, EntryKind.ANNOUNCE, EntryKind.SEAL);
        ClusterState committed = createState(ANNOUNCEMENT_ID, EntryKind.ANNOUNCE, EntryKind.SEAL, EntryKind.COMMIT);
        CommitProofs.encodeProof(proof, spec, key, committed, 42);
        assertThat(verifyProof(sealed)).isTrue();
        assertThat(verifyProof(createState(ANNOUNCEMENT_ID + 1, EntryKind.ANNOUNCE, EntryKind.SEAL)))
                .isFalse();
        assertThat(verifyProof(createState(ANNOUNCEMENT_ID, EntryKind.ANNOUNCE, EntryKind.BATCH, EntryKind.SEAL)))
                .isFalse();

        proof.hashPrefix(43);
        assertThat(verifyProof(sealed)).isFalse();
        proof.hashPrefix(42).operatorId(3);
        assertThat(verifyProof(sealed)).isFalse();
        CommitProofs.encodeProof(proof, spec, SigningKey.generateKey(new SplittableRandom(2)), committed, 42);
        assertThat(verifyProof(sealed)).isFalse();
    }

    private boolean verifyProof(ClusterState sealed) {
        var operator = new ClusterConfig.OperatorConfig(
                "localhost", 1, 2, 3, 4, 5, key.getVerifyingKey().toString());
        return CommitProofs.verifyProof(
                new CommitProofDecoder().wrap(buffer, 0, buffer.capacity(), CommitProofEncoder.SCHEMA_VERSION),
                spec,
                new ClusterConfig(1, 1, 0, RulesVersion.CURRENT, 100, Collections.nCopies(3, operator)),
                sealed);
    }

    private static ClusterState createState(long announcementId, EntryKind... kinds) {
        ClusterState state = ClusterState.createGenesis(1, RulesVersion.CURRENT);
        var entry = new UnsafeBuffer(new byte[LogEntry.HEADER_BYTES + HandoffPlan.ENCODED_BYTES]);
        new HandoffPlan(announcementId, 2, 2, RulesVersion.CURRENT, HandoffPlan.NONE.membershipDigest())
                .encode(entry, LogEntry.HEADER_BYTES);
        for (EntryKind kind : kinds) {
            LogEntry.putHeader(entry, 0, kind, 1, state.getPosition() + 1, 1_000);
            assertThat(state.applyEntry(new LogEntry().wrap(entry, 0, entry.capacity())))
                    .isTrue();
        }
        return state;
    }
}
