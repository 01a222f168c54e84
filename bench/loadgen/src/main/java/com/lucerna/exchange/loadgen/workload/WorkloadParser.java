package com.lucerna.exchange.loadgen.workload;

import com.lucerna.exchange.client.Decimals;
import com.lucerna.exchange.client.QuoteProtection;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.loadgen.workload.Workload.Book;
import com.lucerna.exchange.loadgen.workload.Workload.Cluster;
import com.lucerna.exchange.loadgen.workload.Workload.Concentration;
import com.lucerna.exchange.loadgen.workload.Workload.DeepQueue;
import com.lucerna.exchange.loadgen.workload.Workload.Feed;
import com.lucerna.exchange.loadgen.workload.Workload.Market;
import com.lucerna.exchange.loadgen.workload.Workload.Oracle;
import com.lucerna.exchange.loadgen.workload.Workload.Phase;
import com.lucerna.exchange.loadgen.workload.Workload.Population;
import com.lucerna.exchange.loadgen.workload.Workload.Positions;
import com.lucerna.exchange.loadgen.workload.Workload.SingleLong;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.QuoteLimits;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Converts the tables of one workload file into a {@link Workload}, and checks the keys against each other. */
final class WorkloadParser {
    private static final int SCHEMA_VERSION = 1;

    private static final List<String> FEATURES = List.of(
            "post_only",
            "ioc",
            "reduce_only",
            "oracle",
            "liquidation",
            "stop",
            "mass_cancel",
            "cancel_on_disconnect",
            "funding",
            "conflated_feed",
            "upgrade_abort");
    private static final List<String> PHASE_BOUNDS = List.of(
            "p99_ms",
            "p999_ms",
            "worst_second_p99_ms",
            "gap_ms",
            "refused",
            "risk_reducing_p99_ms",
            "risk_reducing_refused",
            "unaffected_p99_ms",
            "resume_s");
    private static final List<String> RUN_BOUNDS = List.of(
            "checkpoint_registered_s",
            "full_feed_p99_ms",
            "liquidation_s",
            "rejoin_s",
            "catch_up_s",
            "reconnect_s",
            "disconnect_cancel_ms",
            "unexpected_disconnects",
            "orders_lost_to_handoff");
    private static final List<String> COVERAGE_BOUNDS = List.of(
            "min_business_reject_share",
            "min_liquidated_accounts",
            "min_bankrupt_accounts",
            "min_breaches_in_one_update",
            "min_resent_requests",
            "min_orders_mass_cancelled",
            "min_orders_at_one_price",
            "min_withdrawals_paid");

    private final TableReader root;
    private final double scale;
    private final List<String> unsupported = new ArrayList<>();
    private int marketCount;

    WorkloadParser(TableReader root, double scale) {
        this.root = root;
        this.scale = scale;
    }

    Workload parseWorkload(boolean skipsUnsupported) {
        root.readInt("schema", SCHEMA_VERSION, SCHEMA_VERSION);
        root.readOptionalStrings("required_features").stream()
                .filter(feature -> !FEATURES.contains(feature))
                .forEach(feature -> unsupported.add("required_features=" + feature));
        Population population = parsePopulation(root.readTable("population"));
        TableReader flowTable = root.readTable("flow");
        Flow defaultFlow = Flow.parseFlow(flowTable, marketCount);
        TableReader oracle = root.findTable("oracle");
        TableReader pass = root.findTable("pass");
        Positions positions = parsePositions(root.findTable("positions"), population, defaultFlow);
        Book book = parseBook(root.findTable("book"), defaultFlow, population, positions);
        List<Phase> phases = parsePhases(flowTable, book, population);
        var workload = new Workload(
                root.readString("name"),
                root.readLong("seed", Long.MIN_VALUE, Long.MAX_VALUE),
                parseCluster(root.readTable("cluster")),
                population,
                parseMarkets(parsePaths(oracle)),
                book,
                positions,
                parseFeed(root.findTable("feed"), population),
                parseClients(root.findTable("clients")),
                parseQuoting(root.findTable("quoting")),
                oracle == null
                        ? new Oracle(1_000, 0)
                        : new Oracle(
                                oracle.readNumber("interval_ms", 1, 1e7), oracle.readOptionalNumber("noise_bps", 0)),
                defaultFlow,
                phases,
                parseEvents(phases.getLast().getEndSeconds()),
                pass == null ? Map.of() : pass.readNumbers(RUN_BOUNDS),
                parseCoverage(root.findTable("coverage")),
                listUnsupported());
        if (!skipsUnsupported && !workload.skippedKeys().isEmpty()) {
            throw new UserInputException("Unknown keys or values: " + String.join(", ", workload.skippedKeys())
                    + ". Correct them, or pass --skip-unsupported to run without them.");
        }
        return workload;
    }

    private List<String> listUnsupported() {
        unsupported.addAll(root.listUnreadKeys());
        return List.copyOf(unsupported);
    }

    private static Cluster parseCluster(TableReader table) {
        var cluster = new Cluster(
                table.readInt("operators", 1, 7),
                table.readNumber("epoch_s", 1, 1e6),
                table.readOptionalNumber("operator_rtt_ms", 0),
                table.readOptionalNumber("site_rtt_ms", 0));
        if (cluster.hasSites() && cluster.operatorRoundTripMs() > 0) {
            throw new UserInputException("cluster.site_rtt_ms and cluster.operator_rtt_ms cannot both be positive");
        }
        return cluster;
    }

    private Population parsePopulation(TableReader table) {
        marketCount = table.readInt("markets", 1, Limits.MAX_MARKET_ID);
        var population = new Population(
                table.readCount("makers"),
                table.readCount("traders"),
                table.readOptionalCount("offline_accounts"),
                table.hasKey("cancel_on_disconnect_share") ? table.readShare("cancel_on_disconnect_share") : 0);
        if (population.makerCount() == 0) {
            throw table.createError("makers", "must be at least 1");
        }
        return population;
    }

    private PricePath[] parsePaths(@Nullable TableReader oracle) {
        var paths = new PricePath[marketCount];
        Arrays.fill(paths, PricePath.FLAT);
        for (TableReader table : oracle == null ? List.<TableReader>of() : oracle.readTables("path")) {
            List<PricePath.Point> points = new ArrayList<>();
            for (double[] pair : table.readPairs("points")) {
                if (pair[1] == 0
                        || (!points.isEmpty() && pair[0] < points.getLast().seconds())) {
                    throw table.createError("points", "must have times that do not decrease and positive prices");
                }
                points.add(new PricePath.Point(pair[0], pair[1]));
            }
            Range range = table.readMarketRange("markets", marketCount);
            Arrays.fill(paths, (int) range.first() - 1, (int) range.last(), new PricePath(List.copyOf(points)));
        }
        return paths;
    }

    private List<Market> parseMarkets(PricePath[] paths) {
        var markets = new Market[marketCount];
        for (TableReader table : root.readTables("market_class")) {
            Range range = table.readMarketRange("markets", marketCount);
            for (int number = (int) range.first(); number <= range.last(); number++) {
                markets[number - 1] = new Market(
                        number,
                        table.readLong("start_price_ticks", 2, 500_000_000),
                        table.readPositiveNumber("lot_value"),
                        table.readNumber("max_leverage", 1, 1_000),
                        paths[number - 1]);
            }
        }
        int uncoveredIndex = Arrays.asList(markets).indexOf(null);
        if (uncoveredIndex >= 0) {
            throw new UserInputException("No market_class covers market=" + (uncoveredIndex + 1));
        }
        return List.of(markets);
    }

    private Book parseBook(@Nullable TableReader table, Flow flow, Population population, Positions positions) {
        if (table == null) {
            return new Book(0, 1, 0, flow.distanceBps(), null);
        }
        TableReader queueTable = table.findTable("deep_queue");
        DeepQueue deepQueue = null;
        if (queueTable != null) {
            deepQueue = new DeepQueue(
                    queueTable.readInt("market", 1, marketCount),
                    queueTable.readCount("orders_per_side"),
                    queueTable.readCount("owners"));
            int availableCount = population.makerCount() + population.traderCount() - positions.leveragedTraderCount();
            if (deepQueue.ownerCount() == 0 || deepQueue.ownerCount() > availableCount) {
                throw queueTable.createError("owners", "must be from 1 to the unleveraged sessions=" + availableCount);
            }
        }
        return new Book(
                table.readCount("resting_orders"),
                table.readShare("maker_share"),
                table.readNumber("market_zipf"),
                table.readHistogram("depth_bps"),
                deepQueue);
    }

    private Positions parsePositions(@Nullable TableReader table, Population population, Flow flow) {
        if (table == null) {
            Choice one = Choice.createConstant(1);
            return new Positions(0, 0, one, 0, 0, flow.size(), one, 0, 0, new Range(0, 0), List.of(), null);
        }
        double stopShare = table.hasKey("stop_share") ? table.readShare("stop_share") : 0;
        TableReader singleLong = table.findTable("single_long_position");
        var positions = new Positions(
                table.readCount("leveraged_traders"),
                table.readCount("leveraged_offline"),
                table.readIntChoice("per_account", 10_000),
                table.readNumber("market_zipf"),
                table.readShare("long_share"),
                table.readLognormal("notional"),
                table.readChoice("leverage"),
                table.readNumber("insurance_bps"),
                stopShare,
                stopShare > 0 || table.hasKey("stop_distance_bps")
                        ? table.readRange("stop_distance_bps")
                        : new Range(0, 0),
                table.readTables("concentrated_positions").stream()
                        .map(group -> new Concentration(
                                group.readCount("accounts"),
                                group.readSide("side"),
                                group.readInt("market", 1, marketCount)))
                        .toList(),
                singleLong == null
                        ? null
                        : new SingleLong(
                                singleLong.readInt("market", 1, marketCount),
                                singleLong.readPositiveNumber("notional") * scale,
                                singleLong.readPositiveNumber("leverage")));
        checkPositions(table, positions, population);
        return positions;
    }

    private void checkPositions(TableReader table, Positions positions, Population population) {
        if (positions.leveragedTraderCount() > population.traderCount()) {
            throw table.createError("leveraged_traders", "exceeds population.traders=" + population.traderCount());
        }
        if (positions.leveragedOfflineCount() > population.offlineCount()) {
            throw table.createError(
                    "leveraged_offline", "exceeds population.offline_accounts=" + population.offlineCount());
        }
        if (positions.concentrations().stream()
                        .mapToLong(Concentration::accountCount)
                        .sum()
                > positions.leveragedOfflineCount()) {
            throw table.createError(
                    "concentrated_positions", "exceeds leveraged_offline=" + positions.leveragedOfflineCount());
        }
        SingleLong singleLong = positions.singleLong();
        if (singleLong != null
                && positions.concentrations().stream().anyMatch(group -> group.market() == singleLong.market())) {
            throw table.createError("single_long_position", "is in a market of concentrated_positions");
        }
    }

    private Feed parseFeed(@Nullable TableReader table, Population population) {
        if (table == null) {
            return new Feed(0, 0, 0, 0, 1_000);
        }
        var feed = new Feed(
                table.readCount("full_subscribers"),
                table.readInt("full_markets_each", 0, marketCount),
                table.readCount("conflated_subscribers"),
                table.readInt("conflated_markets_each", 0, marketCount),
                table.readInt("conflated_ms", 1, 60_000));
        if (feed.fullSubscriberCount() > population.makerCount()) {
            throw table.createError("full_subscribers", "exceeds population.makers=" + population.makerCount());
        }
        if (feed.conflatedSubscriberCount() > population.traderCount()) {
            throw table.createError("conflated_subscribers", "exceeds population.traders=" + population.traderCount());
        }
        return feed;
    }

    private static Workload.Clients parseClients(@Nullable TableReader table) {
        return new Workload.Clients(
                table != null && table.readOptionalFlag("client_order_ids", false),
                table != null && table.readOptionalFlag("private_streams", false));
    }

    private Workload.Quoting parseQuoting(@Nullable TableReader table) {
        if (table == null) {
            return Workload.Quoting.NONE;
        }
        int levelCount = table.readInt("levels", 1, QuoteLimits.MAX_LEVELS);
        boolean usesMassQuotes = table.readOptionalFlag("mass_quotes", true);
        TableReader protection = table.findTable("protection");
        if (protection != null && !usesMassQuotes) {
            throw table.createError("protection", "needs mass_quotes");
        }
        return new Workload.Quoting(
                table.readCount("quoters"),
                table.readInt("markets", 1, marketCount),
                levelCount,
                table.readInt("changed_levels", 1, levelCount),
                table.readNumber("requotes_per_s", 0.01, 10_000),
                table.readNumber("distance_bps", 0, 5_000),
                table.readInt("lots", 1, 1_000_000),
                usesMassQuotes,
                protection == null
                        ? QuoteProtection.NONE
                        : new QuoteProtection(
                                protection.readInt("window_ms", 1, 86_400_000),
                                protection.readInt("freeze_ms", 1, 86_400_000),
                                Decimals.toCashUnits(
                                        BigDecimal.valueOf(protection.readInt("max_notional", 1, Integer.MAX_VALUE))),
                                0));
    }

    private List<Phase> parsePhases(TableReader flowTable, Book book, Population population) {
        List<Phase> phases = new ArrayList<>();
        Map<String, TableReader> tablesByName = new HashMap<>();
        for (TableReader table : root.readTables("phase")) {
            TableReader defaults = table.hasKey("inherit") ? tablesByName.get(table.readString("inherit")) : flowTable;
            if (defaults == null) {
                throw table.createError("inherit", "is not the name of an earlier phase");
            }
            table.inheritKeys(defaults, Flow.KEYS);
            String name = table.readString("name");
            if (tablesByName.put(name, table) != null) {
                throw table.createError("name", "is also the name of an earlier phase");
            }
            Flow flow = Flow.parseFlow(table, marketCount);
            if (flow.deepQueueShare() > 0 && book.deepQueue() == null) {
                throw table.createError("deep_queue_share", "needs book.deep_queue");
            }
            if (flow.makerShare() < 1 && population.traderCount() == 0) {
                throw table.createError("maker_share", "must be 1 when population.traders=0");
            }
            double[] rates = table.readPair("rate");
            TableReader pass = table.findTable("pass");
            phases.add(new Phase(
                    name,
                    phases.isEmpty() ? 0 : phases.getLast().getEndSeconds(),
                    table.readNumber("duration_s", 0.001, 1e6),
                    rates[0] * scale,
                    rates[1] * scale,
                    flow,
                    pass == null ? null : pass.readNumbers(PHASE_BOUNDS)));
        }
        if (phases.isEmpty()) {
            throw root.createError("phase", "is missing; a workload needs at least one [[phase]]");
        }
        return List.copyOf(phases);
    }

    private List<Event> parseEvents(double durationSeconds) {
        List<Event> events = new ArrayList<>();
        for (TableReader table : root.readTables("event")) {
            String kind = table.readString("kind");
            if (Event.KINDS.contains(kind)) {
                events.add(new Event(
                        table.readNumber("at_s", 0, durationSeconds), Event.parseAction(kind, table, marketCount)));
            } else {
                unsupported.add("event.kind=" + kind);
                table.ignoreKeys();
            }
        }
        events.sort(Comparator.comparingDouble(Event::atSeconds));
        return List.copyOf(events);
    }

    private Map<String, Double> parseCoverage(@Nullable TableReader table) {
        if (table == null) {
            return Map.of();
        }
        Map<String, Double> bounds = table.readNumbers(COVERAGE_BOUNDS);
        bounds.replaceAll((key, bound) -> key.endsWith("_share") ? bound : Math.floor(bound * scale));
        return bounds;
    }
}
