package com.lucerna.exchange.webapi.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.config.AcceptedSecrets;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.transport.fairness.SourceQuota;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Whose budgets a connection spends. All connections come from one address. */
class CallerTest {
    private static final String ADDRESS = "address";
    private static final int MAX_SIGNATURE_CHECKS = 80;
    private static final int FREE_CHECK_COUNT = 2;

    /** At the default budget, the debt of these bytes outlasts any test. */
    private static final int FLOOD_BYTES = Integer.MAX_VALUE;

    private final Caller.Policy policy = new Caller.Policy(
            new AcceptedSecrets(List.of(AuthenticatorTest.MASTER_SECRET)),
            ExchangeHistory.ORIGINAL,
            () -> 1_000,
            new SourceQuota<>(100),
            new AnonymousCallLimiter(100, () -> 1_000),
            new AnonymousCallLimiter(100, () -> 1_000),
            new AnonymousCallLimiter(MAX_SIGNATURE_CHECKS, () -> 1_000),
            new KeyOwners(),
            ByteRateLimiter.createForInput(),
            new OverheadLimiter(() -> 1_000));

    @Test
    void allKeysOfAnOwnerTakeAtMostHalfOfTheSignatureChecks() {
        Caller first = createCaller(3, 7, 9, Limits.FIRST_OWNER_KEY_ID);
        Caller second = createCaller(3, 8);
        for (int count = 0; count < FREE_CHECK_COUNT + MAX_SIGNATURE_CHECKS / 4; count++) {
            assertThat(authenticateKey(first, 7)).isEqualTo(7);
            assertThat(authenticateKey(second, 8)).isEqualTo(8);
        }

        assertThatThrownBy(() -> authenticateKey(first, 9)).hasMessageContaining("Too many");
        assertThat(authenticateKey(first, Limits.FIRST_OWNER_KEY_ID)).isEqualTo(Limits.FIRST_OWNER_KEY_ID);
        Caller stranger = createCaller(4, 10);
        for (int count = 0; count <= FREE_CHECK_COUNT; count++) {
            assertThat(authenticateKey(stranger, 10)).isEqualTo(10);
        }
    }

    @Test
    void anOwnerDoesNotSpendTheSignatureChecksOfOthersOnItsConnection() {
        Caller proxy = createCaller(3, 7);
        proxy.attachOwner(8, 4, () -> true);
        for (int count = 0; count < FREE_CHECK_COUNT + MAX_SIGNATURE_CHECKS / 2; count++) {
            authenticateKey(proxy, 7);
        }

        assertThatThrownBy(() -> authenticateKey(proxy, 7)).hasMessageContaining("Too many");
        assertThat(authenticateKey(proxy, 8)).isEqualTo(8);
        assertThat(authenticateKey(proxy, 9)).as("a key without a session").isEqualTo(9);
    }

    @Test
    void aConnectionSpendsItsOwnersBudgetsOnlyWhileItsKeyHasASession() {
        var budget = ByteRateLimiter.createForInput();
        budget.chargeBytes(FLOOD_BYTES, System.nanoTime());

        assertThat(isPausedByLargeCall(budget, /* isRevoked= */ false)).isTrue();
        assertThat(isPausedByLargeCall(budget, /* isRevoked= */ true)).isFalse();
    }

    private boolean isPausedByLargeCall(ByteRateLimiter budget, boolean isRevoked) {
        var channel = new EmbeddedChannel();
        var caller = new Caller(policy, channel, ADDRESS, _ -> {});
        channel.pipeline().addLast(caller.getInput());
        var isSessionOpen = new AtomicBoolean(true);
        caller.attachOwner(7, 3, isSessionOpen::get);
        caller.attachInputBudget(budget, isSessionOpen::get);
        isSessionOpen.set(!isRevoked);

        channel.writeInbound(Unpooled.wrappedBuffer(new byte[10_000]));

        assertThat(caller.getSource().equals(ADDRESS)).isEqualTo(isRevoked);
        return !channel.config().isAutoRead();
    }

    private Caller createCaller(int ownerId, int... keyIds) {
        var caller = new Caller(policy, new EmbeddedChannel(), ADDRESS, _ -> {});
        for (int keyId : keyIds) {
            caller.attachOwner(keyId, ownerId, () -> true);
        }
        return caller;
    }

    private static int authenticateKey(Caller caller, int keyId) {
        return caller.authenticateCall(AuthenticatorTest.signCall(keyId), /* isSigned= */ true)
                .keyId();
    }
}
