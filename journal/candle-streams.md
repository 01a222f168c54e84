# Candle streams and price candles

## Problem

Bots take their signals from `@kline` streams and backtest on mark candles. The exchange had neither. A final event must equal
the REST candle, whatever moment the subscription began at.

## Options

These were weighed by counting reads; only the chosen one was built.

| Option | Verdict |
| --- | --- |
| Poll the archive for each stream | Exact and short. But 1,000 markets and 14 intervals let one anonymous client cause 14,000 archive reads a second |
| The ticker's minute buckets | They cover 24 hours, lack taker volume, and are unusable in the minute of a restart |
| **The archive's last candle, joined to the feed of all fills by trade id** | One archive read for each stream, and four small reads a second for all of them |

A stored candle now has its first and last trade id. A period ends when the feed has passed an input position whose log time
is after it, so the gateway's clock decides nothing.

Price candles share the table of trade candles. A new `HistoryKind` was the first plan, but an archive of an earlier release
does not expect an unknown kind. The series is therefore the high byte of the interval, which those releases reject as out of range.
The index's progress row records when sampling began. An earlier release rewrites that row without the field, so a return to it
also shows as a gap, and no candle is served with samples missing.

## Independent test (model-labelled)

Over four minutes of trading, with four rounds of a killed gateway, a paused gateway, a paused archive and a killed leader, all seven final events equalled the REST candles.
A client that is disconnected at a period's end gets no final event for it. The changed conformance and CCXT scenarios are as strict as before.
