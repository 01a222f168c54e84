package com.lucerna.exchange.operator.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.operator.replica.LeaderFixture;
import com.lucerna.exchange.protocol.sbe.Admission;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SequencerTest {
    private static final int STEADY_TIME_INPUT_BYTES = 14;

    @AutoClose
    private final LeaderFixture leader = new LeaderFixture();

    @Test
    void joinsWaitingInputsAndDropsThoseOfAnotherTerm() {
        offerInputs(leader.term, 100);
        offerInputs(leader.term - 1, 20);
        offerInputs(leader.term, 3);
        leader.runDutyCycle();

        assertThat(leader.getLastEntry().getPayloadLength()).isEqualTo(STEADY_TIME_INPUT_BYTES + 103);
    }

    @Test
    void holdsAPartialBatchWhileTheWindowIsFull() {
        for (int count = 0; count < 100; count++) {
            offerInputs(leader.term, 1);
            leader.runDutyCycle();
        }
        assertThat(leader.getLastIndex()).isEqualTo(1 + 64);

        leader.verifyLog();
        leader.runDutyCycle();
        assertThat(leader.getLastEntry().getPayloadLength()).isEqualTo(STEADY_TIME_INPUT_BYTES + 100 - 64);
    }

    @Test
    void restrictsAdmissionWhenTheLogIsNearlyFullOrVerificationStalls() {
        leader.advanceTimeMs(500);
        assertThat(leader.sequencer.getAdmission(leader.nowNs)).isEqualTo(Admission.ALL);

        leader.logFreeBytes /= 16;
        assertThat(leader.sequencer.getAdmission(leader.nowNs)).isEqualTo(Admission.RISK_REDUCING_ONLY);

        leader.advanceTimeMs(701);
        assertThat(leader.sequencer.getAdmission(leader.nowNs)).isEqualTo(Admission.NONE);
    }

    private void offerInputs(long term, int length) {
        leader.sequencer.offerInputs(term, new UnsafeBuffer(new byte[length]), 0, length);
    }
}
