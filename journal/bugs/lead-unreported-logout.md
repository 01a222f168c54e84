# lead-unreported-logout: `close()` can lose the account's orders without a notice

State: fixed.

An independent model tester read it in the code. Unit tests reproduced it.

**How it showed.** With `cancelOnDisconnect`, `close()` returned without `onDisconnect`, which the manual promises for every logout that is not confirmed: between two connections,
when the login in flight was refused, and when the `Logout` was answered with `SUPERSEDED`. An abandoned login of the same session causes the last, and ends uncleanly.

**Cause.** Each link was judged alone, and only its loss counted as a failure.

**Fix.** The links of one logout are judged together. It is confirmed only if one got `LOGGED_OUT` and none was lost. Otherwise the listener is told once.

**Rejected.** Logging in again only to log out. The connection was lost without a logout, so cancelling is what the option asks for, and a closed client must not take the slot from its successor.

**Cost.** A client whose slot another client takes during its `close()` gets the notice too.

**Test.** `LogoutOutcomeTest`.
