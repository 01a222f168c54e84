package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.AccountChangedOutputDecoder;
import com.lucerna.exchange.protocol.sbe.AccountsReplyDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.SetAccountLimitsEncoder;
import com.lucerna.exchange.protocol.sbe.SetMarketDecoder;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.Output;
import com.lucerna.exchange.reference.driver.Queries;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class AdministrationScenarioTest extends ScenarioSupport {
    @Test
    void listsSparseAccountsInPages() {
        // The first page crosses both reserved ranges.
        List<Integer> accountIds = IntStream.of(0, Limits.LAST_ENGINE_ID, Limits.LAST_OWNER_KEY_ID)
                .flatMap(baseId -> IntStream.rangeClosed(1, 334).map(index -> baseId + index * 15_000))
                .boxed()
                .toList();
        driver.createTraders(accountIds, 7);

        AccountsReplyDecoder first = executor.answerQuery(0, Queries.encodeAccountsQuery(1_000, accountIds.get(1_000)))
                .decodeAs(AccountsReplyDecoder.class);
        AccountsReplyDecoder last = executor.answerQuery(
                        0, Queries.encodeAccountsQuery(first.nextAccountId(), accountIds.get(1_000)))
                .decodeAs(AccountsReplyDecoder.class);

        assertThat(first.accounts().count()).isEqualTo(1_000);
        assertThat(last.nextAccountId()).isEqualTo(-1);
        AccountsReplyDecoder.AccountsDecoder row = last.accounts().next();
        assertThat(row.count()).isEqualTo(1);
        assertThat(row.accountId()).isEqualTo(accountIds.get(1_000));
        assertThat(row.equity()).isEqualTo(7);
    }

    @Test
    void outageGivesSolventAccountsThirtySecondsToAddMargin() {
        createTrader(A, 1_100);
        createTrader(B, 1_600);
        createTrader(C, 1_600);
        createAmpleTraders(D);
        List.of(A, B, C).forEach(accountId -> executeTrade(accountId, D, 100, 100));
        driver.advanceTime(5_000);
        reportPrice(1, 86);
        driver.drainPendingWork();
        assertThat(getPositionLots(A)).as("the bankrupt account").isZero();

        for (int second = 1; second < 30; second++) {
            driver.advanceTime(1_000);
        }
        driver.advanceTime(999);
        assertThat(getPositionLots(B)).isEqualTo(100);
        driver.depositCash(C, convertToCash(1_000));
        driver.drainPendingWork();
        driver.advanceTime(1);
        driver.drainPendingWork();
        assertThat(getPositionLots(B)).isLessThan(100);
        assertThat(getPositionLots(C)).isEqualTo(100);
    }

    @Test
    void shorterPauseGivesNoGrace() {
        createTrader(B, 1_600);
        createAmpleTraders(D);
        executeTrade(B, D, 100, 100);
        driver.advanceTime(4_999);
        reportPrice(1, 86);
        driver.drainPendingWork();
        assertThat(getPositionLots(B)).isLessThan(100);
    }

    @Test
    void rulesVersion2KnowsNoLaterCommandAndNamesNoField() {
        EncodedMessage setLimits =
                EncodedMessage.encodeMessage(new SetAccountLimitsEncoder(), command -> command.accountId(ORACLE));
        parameters.takerFeePpm = 10_001;
        assertThat(administerNext(setLimits).code()).isEqualTo(ResultCode.OK);
        assertThat(administerNext(parameters.encodeCommand()).orderId()).isEqualTo(SetMarketDecoder.takerFeePpmId());

        executor.setRulesVersion(RulesVersion.V3 - 1);
        assertThat(administerNext(setLimits).code()).isEqualTo(ResultCode.MALFORMED);
        assertThat(administerNext(parameters.encodeCommand()).orderId()).isZero();
    }

    @Test
    void noCommandUsesUpTheSequenceNumbers() {
        assertThat(administer(Long.MAX_VALUE).code()).isEqualTo(ResultCode.LIMIT_EXCEEDED);
        assertThat(administer((1L << 62) + 1).code()).isEqualTo(ResultCode.OK);
        assertThat(administerNext(parameters.encodeCommand()).code()).isEqualTo(ResultCode.OK);
    }

    @Test
    void reportsOnlyAChangedRateLimitToAllShards() {
        driver.administerExchange(
                Commands.encodeSetAccount(A, 0, 5),
                Commands.encodeSetAccount(A, 9, 5),
                Commands.encodeSetAccount(A, 9, 2));

        List<Output> broadcasts = driver.takeOutputs().stream()
                .filter(output -> output.key() == OutputRecord.ALL_SHARDS)
                .toList();

        assertThat(Output.selectMessages(broadcasts, AccountChangedOutputDecoder.class))
                .extracting(AccountChangedOutputDecoder::requestsPerSecond)
                .containsExactly(2);
    }

    @Test
    void numbersTheListingsInAnyOrderOfIds() {
        driver.administerExchange(new MarketParameters(2_048).encodeCommand());
        driver.administerExchange(new MarketParameters(4).encodeCommand());
        driver.administerExchange(parameters.encodeCommand());

        assertThat(List.of(parameters.marketId, 2_048, 4))
                .extracting(marketId -> driver.queryMarket(marketId).listingNumber())
                .containsExactly(1, 2, 3);
    }

    private ResultDecoder administerNext(EncodedMessage command) {
        return administer(driver.queryExchange().adminSequence() + 1, command);
    }

    private ResultDecoder administer(long adminSequence, EncodedMessage... commands) {
        return driver.sendCommand(
                Limits.ADMIN_KEY_ID,
                Commands.encodeAdminister(adminSequence, EncodedMessage.joinList(List.of(commands))));
    }
}
