package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.BalanceReason;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.IgnoreReason;
import com.lucerna.exchange.protocol.sbe.MarginReason;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.SessionEndReason;
import com.lucerna.exchange.reference.driver.TestGenesis;
import com.lucerna.exchange.reference.model.ReferenceEngine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares the engines on seeded random histories. The system properties {@code firstSeed} and {@code seedCount} select
 * other seeds. Each seed also runs with {@link RandomHistory#EXTENDED_SEED_OFFSET} added, and starts under each rules version.
 */
final class DifferentialTest {
    private static final long FIRST_SEED = Long.getLong("firstSeed", 1);
    private static final long SEED_COUNT = Long.getLong("seedCount", 40);
    private static final int BATCH_COUNT = 400;
    private static final int REPORTED_FAILURE_COUNT = 5;

    @ParameterizedTest
    @ValueSource(
            ints = {
                RulesVersion.V2,
                RulesVersion.V3,
                RulesVersion.V4,
                RulesVersion.V5,
                RulesVersion.V6,
                RulesVersion.CURRENT
            })
    void productionMatchesReferenceAndRestoredTwin(int rulesVersion) {
        List<AssertionError> failures = LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                .flatMap(seed -> LongStream.of(
                        seed,
                        seed + RandomHistory.EXTENDED_SEED_OFFSET,
                        seed + RandomHistory.MAKER_SEED_OFFSET,
                        seed + RandomHistory.OWNER_SEED_OFFSET,
                        seed + RandomHistory.MARGIN_SEED_OFFSET,
                        seed + RandomHistory.SILENCE_SEED_OFFSET,
                        seed + RandomHistory.GUARD_SEED_OFFSET))
                .filter(seed -> seed < RandomHistory.SILENCE_SEED_OFFSET
                        || (rulesVersion >= RulesVersion.V6 && seed % 2 == 0)
                        || (rulesVersion >= RulesVersion.V7 && seed >= RandomHistory.GUARD_SEED_OFFSET))
                .filter(seed -> seed < RandomHistory.OWNER_SEED_OFFSET || rulesVersion >= RulesVersion.V5)
                .filter(seed ->
                        seed < RandomHistory.MAKER_SEED_OFFSET || rulesVersion >= RulesVersion.V5 || seed % 20 == 0)
                .parallel()
                .mapToObj(seed -> findFailure(seed, rulesVersion))
                .flatMap(Optional::stream)
                .toList();
        if (!failures.isEmpty()) {
            var summary = new AssertionError("failedSeedCount=" + failures.size());
            failures.stream().limit(REPORTED_FAILURE_COUNT).forEach(summary::addSuppressed);
            throw summary;
        }
    }

    /** Guards the generator: the comparison proves nothing about outcomes that no history reaches. */
    @ParameterizedTest
    @ValueSource(ints = {RulesVersion.V3, RulesVersion.CURRENT})
    void historiesReachEveryOutcome(int rulesVersion) {
        Set<Object> coverage = ConcurrentHashMap.newKeySet();
        LongStream.concat(
                        LongStream.rangeClosed(1, 60),
                        LongStream.concat(
                                LongStream.rangeClosed(1, 5).map(seed -> seed + RandomHistory.MAKER_SEED_OFFSET),
                                LongStream.rangeClosed(1, rulesVersion < RulesVersion.V5 ? 0 : 8)
                                        .flatMap(seed -> LongStream.of(
                                                seed + RandomHistory.OWNER_SEED_OFFSET,
                                                seed + RandomHistory.MARGIN_SEED_OFFSET))))
                .parallel()
                .forEach(seed -> {
                    var reference = new ReferenceEngine(TestGenesis.GENESIS, TestGenesis.VERIFIER);
                    reference.setRulesVersion(rulesVersion);
                    new RandomHistory(seed, reference, coverage).runBatches(BATCH_COUNT, rulesVersion);
                });

        List<Object> expected = Stream.<Enum<?>[]>of(
                        ResultCode.values(),
                        OrderReason.values(),
                        FillKind.values(),
                        BalanceReason.values(),
                        MarginReason.values(),
                        SessionEndReason.values(),
                        IgnoreReason.values())
                .flatMap(Arrays::stream)
                .filter(value -> !Set.of("NULL_VAL", "SBE_UNKNOWN").contains(value.name()))
                .collect(Collectors.toCollection(ArrayList::new));
        // LimitsTest covers these, which need hundreds or thousands of commands of one kind.
        expected.removeAll(List.of(IgnoreReason.WINDOW_FULL, OrderReason.MATCH_LIMIT));
        // StopRemainderScenarioTest covers these, which need a stop that fails a particular entry check.
        expected.removeAll(List.of(OrderReason.PRICE_BAND, OrderReason.POST_ONLY_WOULD_CROSS));
        expected.removeAll(
                rulesVersion < RulesVersion.V5
                        ? List.of(
                                ResultCode.POSITION_LIMIT_EXCEEDED,
                                ResultCode.QUOTES_FROZEN,
                                ResultCode.POSITION_OPEN,
                                OrderReason.POSITION_CLOSED,
                                ResultCode.ORDERS_OPEN,
                                ResultCode.MARGIN_MODE,
                                MarginReason.SETTING,
                                MarginReason.AUTOMATIC,
                                MarginReason.REQUESTED,
                                ResultCode.SIGNATURE_REQUIRED,
                                ResultCode.STALE_NONCE,
                                ResultCode.TRADING_BLOCKED,
                                ResultCode.REDUCE_ONLY_REQUIRED,
                                ResultCode.ORDER_NOTIONAL_LIMIT,
                                ResultCode.POSITION_NOTIONAL_LIMIT,
                                OrderReason.RISK_CONTROL,
                                BalanceReason.TRANSFER,
                                OrderReason.QUOTE_PROTECTION,
                                OrderReason.LIMIT_EXCEEDED)
                        : List.of(OrderReason.TRIGGER_REJECTED));
        assertThat(coverage).containsAll(expected);
    }

    private static Optional<AssertionError> findFailure(long seed, int rulesVersion) {
        try (var executor = new ComparingExecutor(/* restoreIntervalBatches= */ 5 + (int) (seed % 40))) {
            var auditor = new StreamAuditor(executor);
            auditor.setRulesVersion(rulesVersion);
            new RandomHistory(seed, auditor, new HashSet<>()).runBatches(BATCH_COUNT, rulesVersion);
            executor.compareFrozenState();
            return Optional.empty();
        } catch (AssertionError | RuntimeException failure) {
            return Optional.of(
                    new AssertionError("seed=" + seed + " rulesVersion=" + rulesVersion + " failed", failure));
        }
    }
}
