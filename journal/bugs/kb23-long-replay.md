# kb23-long-replay: a resume of over 131,072 events gets a gap although the operator holds them

State: open.

It is fixed for `MARKET` and `FILLS`, and remains for `ACCOUNT`. [Pages](../feed-cursors.md) have since replaced the fix below, and cover `FILLS`.

Known from the load tests, which had marked gaps at 600,000 requests a second.

**Trigger.** One stream has more than `max_replay_record_count` events while its subscriber is away or changes its source.

**Effect.** A marked `GAP`. No event is skipped silently.

**Cause.** The feed agent collected and copied a whole replay in one duty cycle, and the engine stops if that agent falls behind. The limit bounded that time.

**Fix.** A stream keeps the address of every 4,096th record. A long replay sends one such chunk in a duty cycle in which the pipeline is empty and the link has under 256 KiB queued,
and then joins the live subscribers. Meanwhile the link claims no position. If the ring overwrites the next chunk, the link closes, and the repeated subscription gets the gap.
A gateway or relay pauses a replay whose reader has 8 MiB unread, and requests the rest later. No message changes.

On real processes, eight fast and slow readers at the first and the last of four gateways each replayed all 716,802 events of a market or an account, with no gap and no reconnect.

**Why `ACCOUNT` stays open.** The fix covered it at first, and was undone for it. That feed shares the trading connection. An independent model tester replayed 400,000 events to a slow listener:
results and heartbeats waited behind them, a cancel expired, and the session dropped its gateway. After a gap, `watchAccount` reads the archive in pages, which delays nothing.
`FeedAgentTest.answersALongReplayOfAnAccountWithAGap` holds that. The SDK now [reads ahead of a slow listener](found-final-02-account-replay-drops-gateway.md), but only by 64 MiB of the
256 MiB that an operator holds. Released SDKs do not, and a gateway cannot tell them apart, so a longer replay needs a request of its own in the protocol.

A second attempt removed the limit once the SDK paused the feed at 32 MiB. It was [undone too](r6-cluster4-01-account-replay-drops-gateway.md).

**Why `FILLS` stayed open.** A shard resumes the fills by input position, which only the claim of a whole link advances, and it moves a subscriber to the live link at the first claim. A paused
replay of fills would restart from its beginning each time. That needs a position for each stream in the link's protocol. The archive has all fills.

**An attempt for `FILLS`, undone.** Operators sent the fills in chunks too, and a shard paused a slow reader, requested the replay again and skipped as many fills as it had sent. On real processes one
reader got all 400,000 fills with no gap or reconnect. Another, which took 1 ms for each, kept its connection for the 15 s that it ran, and its reads took at most 154 ms. Three defects remain, which were read in the
code and not run. Readers of one shard share a replay that starts at their lowest position, so the count can skip fills silently. A released gateway does not pause, and a released SDK does not read
ahead. With either, a slow reader loses its connection and resumes from the same position again and again, where it now gets a gap and continues.

**Cost.** 8 bytes for each stream, and a counter for each record. A live subscriber is not paused: if a change of source replays more than 16 MiB faster than it reads, it is closed as a slow reader, and resumes
without a gap. A gateway of an earlier release does the same to any long replay.

**Tests.** `StreamHistoryTest`, `FeedAgentTest.replaysEveryRecordThatItHoldsInPages` and `FeedTest.pausesTheReplayOfASlowReaderWithoutDelayingAnother`.
