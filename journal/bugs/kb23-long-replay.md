# kb23-long-replay: a resume of over 131,072 events gets a gap although the operator holds them

State: open.

Known from the load tests, which had marked gaps at 600,000 requests a second. They were not repeated after the fix of `kb23`, so the share
of those gaps that has this cause is not known.

**Trigger.** One stream has more than `max_replay_record_count` events while its subscriber changes its source. A shard leaves a silent relay
after 300 ms, and a lagging one after about a second. By calculation that takes 130,000 to 430,000 events a second in one stream.

**Effect.** A marked `GAP`. No event is skipped silently.

**Cause.** The feed agent collects and copies a whole replay in one duty cycle, and the engine stops if that agent falls behind. The limit bounds that time.

**Why it is open.** No fix was tried in code. A higher limit alone would let any client stall an operator, and would exceed the 16 MiB at
which a gateway closes a slow reader. A fix needs replays that are paced by the reader, through the operator, each relay and the gateway.

**Test.** `StreamHistoryTest.replaysEveryRecordThatItHolds`, an expected failure.
