package com.lucerna.exchange.webapi.market;

import com.lucerna.exchange.webapi.call.ApiException;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A kind of public stream. */
enum Topic {
    DEPTH("depth(@(0|100|250|500)ms)?", Source.DEPTH),
    DEPTH_5("depth5(@(100|250|500)ms)?", Source.DEPTH),
    DEPTH_10("depth10(@(100|250|500)ms)?", Source.DEPTH),
    DEPTH_20("depth20(@(100|250|500)ms)?", Source.DEPTH),
    BOOK_TICKER("bookTicker", Source.DEPTH),
    TRADE("trade", Source.TRADES),
    AGGREGATE_TRADE("aggTrade", Source.TRADES),
    MARK_PRICE("markPrice(@[13]s)?", Source.TIMER),
    TICKER("ticker", Source.TIMER),
    MINI_TICKER("miniTicker", Source.TIMER);

    /** What causes a topic's events. */
    enum Source {
        DEPTH,
        TRADES,
        TIMER
    }

    final Source source;
    private final Pattern namePattern;

    Topic(String namePattern, Source source) {
        this.namePattern = Pattern.compile("[^@!]+@" + namePattern);
        this.source = source;
    }

    /** Returns the topic of a stream named like {@code btcusdt@depth@100ms}. */
    static Topic parse(String streamName) {
        return Stream.of(values())
                .filter(topic -> topic.namePattern.matcher(streamName).matches())
                .findFirst()
                .orElseThrow(() -> new ApiException(
                        ApiException.BAD_PARAMETER, "The stream " + streamName + " is not supported."));
    }
}
