# A login refused with `UNKNOWN_SUB_ACCOUNT` took the session

State: fixed.

**Found by** a model tester.

**How it showed.** A second login on a maker's slot selected an account that was no sub-account. It was refused, but the maker was closed with `SUPERSEDED`,
and its cancel-on-disconnect never fired.

**Cause.** The engine accepted the login, and the gateway refused it afterwards and logged a clean logout.

**Fix.** From rules version 6 the engine refuses it before any change. The gateway refuses no other login that the engine has accepted. Its own check stays for version 5.

**Cost.** None.

**Test.** `SessionLifeCycleTest.aLoginWithAnUnknownSubAccountLeavesTheSessionAndItsCancelOnDisconnect`.
