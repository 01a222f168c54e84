package com.lucerna.exchange.system.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.launcher.upgrade.Upgrade;
import com.lucerna.exchange.launcher.upgrade.UpgradeStatus.Stage;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A return to earlier rules that would drop transfer ids, on real processes. */
final class ReturnConsentTest {
    private static final String EXPECTED_REASON = "drops the ids of all withdrawals and transfers";

    @TempDir
    Path directory;

    @Test
    void returnDropsTransferIdsOnlyWithTheAdministratorsConsent() throws IOException {
        try (var trading = new TradingExchange(directory.resolve("exchange"))) {
            trading.startTrading();
            var upgrade = new Upgrade(trading.cluster);
            trading.runCommand("upgrade", "start", "--rules-version", RulesVersion.V5)
                    .expectSuccess();
            trading.runCommand("upgrade", "announce", "--force", "--epoch", 1_000_000)
                    .expectSuccess();
            trading.tradeUntil(
                    "the handoff is announced", () -> upgrade.getStatus(2).stage() == Stage.ANNOUNCED);

            assertThat(trading.buyer
                            .execute(new Commands().withdrawOnce(1, "a"))
                            .code())
                    .isEqualTo(ResultCode.OK);
            trading.tradeUntil(
                    "the handoff is aborted",
                    () -> upgrade.getStatus(2).stage() == Stage.ABORTED
                            && upgrade.findPendingAnnouncement().isEmpty());
            assertThat(upgrade.getStatus(2).detail()).contains(EXPECTED_REASON);
            assertThat(trading.runCommand("upgrade", "announce", "--force").expectFailure())
                    .contains(EXPECTED_REASON, "--accept-loss");
            trading.runCommand("upgrade", "retire", "--generation", 2).expectSuccess();
            assertThat(trading.runCommand("upgrade", "run", "--rules-version", RulesVersion.V5)
                            .expectFailure())
                    .contains(EXPECTED_REASON, "--accept-loss");
            assertThat(trading.cluster.listGenerations()).containsExactly(1);

            trading.runCommand("upgrade", "run", "--rules-version", RulesVersion.V5, "--accept-loss")
                    .expectSuccess();
            trading.tradeOneLot();
            assertThat(trading.buyer.getStatistics().rulesVersion()).isEqualTo(RulesVersion.V5);
        }
    }
}
