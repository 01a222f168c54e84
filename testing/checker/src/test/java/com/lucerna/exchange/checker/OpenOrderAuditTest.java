package com.lucerna.exchange.checker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class OpenOrderAuditTest {
    /** The order with sequence number n has id 10 n and position 100 n. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0    | 30    | it is none of the session's acceptedCount=0 orders
            16   | 160   | it was acknowledged at sequence=16 position=1600
            16   | 35    | it is none of the session's acceptedCount=16 orders
            17   | 20    | it executed after sequence=1 position=100 and before sequence=3 position=300
            17   | 175   | it is none of the session's acceptedCount=17 orders
            1000 | 5     | it is none of the session's acceptedCount=1000 orders
            1000 | 10    | it was acknowledged at sequence=1 position=100
            1000 | 700   | it executed after sequence=65 position=6500 and before sequence=129 position=12900
            1000 | 10000 | it executed after sequence=961 position=96100
            """)
    void locatesUnexpectedOpenOrderInSessionHistory(int orderCount, long openOrderId, String expectedEvidence) {
        var violations = new ViolationLog();
        HistoryChecker.SessionChecker checker = new HistoryChecker(1, violations).createSessionChecker(7);
        for (long sequence = 1; sequence <= orderCount; sequence++) {
            checker.checkResult(sequence, 100 * sequence, 0);
            checker.checkAcceptedOrder(sequence, 10 * sequence);
        }
        OpenOrderAudit audit = checker.createOrderAudit();
        audit.recordReadOrder(openOrderId, OrderTerms.pack(false, 8_000, 1));
        audit.finishAudit();

        assertThat(violations.getViolations()).extracting(Violation::promise).containsExactly(Promise.P2);
        assertThat(violations.getViolations().getFirst().examples())
                .singleElement()
                .asString()
                .startsWith("accountId=7: orderId=" + openOrderId + " is open as sell")
                .contains("; " + expectedEvidence + "; the last result had sequence=" + orderCount);
    }
}
