# clients-10: an orderly close fires cancel-on-disconnect

State: fixed.

Found by an independent model tester.

**How it showed.** `close()` right after a burst of orders cancelled all orders of the account, in 14 of 16 rounds.

**Cause.** The gateway had paused its reads to pace the burst. The SDK closed its socket right after `Logout`, the next result
drew a TCP reset, and the unread `Logout` was lost. During a move, the SDK also dropped the connection of a login in flight, which
then took the session and ended without a logout.

**Fix.** With `cancelOnDisconnect`, `PendingLogouts` keeps each such link open until `Closing`, or until it has had no answer for
`responseTimeoutMs`. A login in flight is awaited and logged out too. `SessionThread.close` waits for that.

**Rejected.** Letting the gateway read the paused input of a reset connection: any client could then bypass the pacing.

**Cost.** Such a `close()` takes one more round trip, and 2 s at a silent gateway.

**Test.** `AsyncSessionTest`: `keepsTheConnectionOpenUntilTheGatewayHasReadTheLogout`, `logsOutOfALoginThatIsInFlightAtTheClose`;
`ExchangeClientTest.closeReturnsOnlyAfterTheGatewayHasAnsweredTheLogout`.
