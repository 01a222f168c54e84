# record-03: a refused login executes later

State: fixed.

Found by an independent model tester.

**How it showed.** A client tried to move to a gateway that had just been cut off, and got `UNAVAILABLE`. When the partition
ended, that login took the session, and cancel-on-disconnect removed the orders.

**Cause.** The gateway refused a login that it had already sent to the leader, kept it in its queue, and resent it to every later
leader. It did the same when the client had left.

**Fix.** Only a login that never left the shard is refused. One that did gets `Closing(SESSION_LOST)`, because its outcome is
unknown. The shard resets a silent leader link, so that TCP does not deliver the login after the partition. In the queue it turns
the login into a probe with connection number 0, which the engine always answers with `STALE_CONNECTION` and the present number.
Only if that is the number of the abandoned login does the shard repeat it, for the ids that the disconnect needs. After
`SUPERSEDED` the SDK logs in again at the same gateway first.

**Rejected.** Dropping the login: if it had executed, nobody would log its disconnect, and cancel-on-disconnect would never fire.
An expiry in the engine: it needs a new rules version and schema, so it would not hold during an upgrade.

**Cost.** No format changes. A login that reached the leader just before a partition still takes effect; no gateway can know that,
so the protocol page tells the client what to do.

**Test.** `SessionTest`: `neitherRefusesNorRepeatsALoginWhoseOutcomeIsUnknown`,
`disconnectsTheSessionOfAnAbandonedLoginThatHadExecuted`, `doesNotRepeatTheLoginOfAClientThatLeft`. `OutcomeTest` expected
`UNAVAILABLE` for a login that had been sent, and now expects the close.
