package com.lucerna.exchange.checker;

import java.util.List;

/**
 * What one process contributes to the promise check. Its size does not depend on the number of messages.
 *
 * @param clientLedger by market index, from results and final reads
 * @param feedLedgers one ledger for each subscriber that received every event of every market
 * @param finalStateIds identify the state at each final read; the checks of sums need them all equal
 * @param omissions the reasons why this history is incomplete, which make the checks of sums meaningless
 */
public record Evidence(
        List<Violation> violations,
        List<BookLedger.Entry> clientLedger,
        List<List<BookLedger.Entry>> feedLedgers,
        OrderIdRange orderIds,
        long refusedCount,
        List<StreamChecker.Segment> segments,
        Balances balances,
        List<Long> finalStateIds,
        List<String> omissions) {}
