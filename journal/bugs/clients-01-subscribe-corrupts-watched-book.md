# clients-01: subscribe beside watchBook loses events

State: fixed.

Found by an independent model tester.

**How it showed.** The watched book lacked orders for good, or the listener skipped events, without a gap notice.

**Cause.** Both calls replaced the one subscription of the market, and the events between the old stream and the new one were
dropped. A second `subscribe` did the same, and a second `watchBook` silenced the first.

**Fix.** A subscribe from the next event leaves an existing subscription as it is. A book never unsubscribes: it joins a
subscription that exists, reads its pages once that runs, and checks that each event is the next one. A book can have several
callbacks.

**Cost.** A second `watchBook` of a market adds its callback, where it used to replace the first.

**Test.** `AsyncSessionTest`: `subscribeBesideAWatchedBookKeepsTheStreamPosition`,
`watchedBookJoinsASubscriptionWithoutReplacingIt`, `secondWatchOfABookServesBothCallbacks`.
