package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import org.junit.jupiter.api.Test;

/** Which returns to earlier rules need the administrator's consent, and what they do with it. */
final class ReturnScenarioTest extends ScenarioSupport {
    @Test
    void temporaryTransferIdNeedsConsentOnlyForRulesVersion4WhileItLasts() {
        createAmpleTraders(A);
        assertThat(driver.sendCommand(A, TransferOutcomeTest.Kind.WITHDRAWAL.encodeCommand(1, "tmp-a"))
                        .code())
                .isEqualTo(ResultCode.OK);
        assertThat(returnWithoutConsent(RulesVersion.V4)).isEqualTo(RulesVersion.V5);

        driver.advanceTimeWithoutOutage(601_000);
        assertThat(returnWithoutConsent(RulesVersion.V4)).isEqualTo(RulesVersion.V4);
    }
}
