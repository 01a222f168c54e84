# found-clients-01: after a pause of the client, later commands expire for seconds

State: fixed.

Found by an independent model tester.

**How it showed.** A client with a request lifetime of 500 ms was paused for 1.5 s, and a heartbeat arrived in the pause. Every command of the next 3.6 to 4.0 s was `EXPIRED`.

**Cause.** The SDK set its estimate of log time from each heartbeat as if it had no delay.

**Fix.** `LogTimeEstimate` keeps its offset if the time since the thread's previous duty cycle explains the difference. A delay in the network cannot be told from a backward step of
the exchange's clock, which must apply at once. There the time of the first `EXPIRED` result undoes the last heartbeat.

With that alone, one command still expired in one of three runs. A submit used the time of the last duty cycle, which can precede the pause; it now reads the clock.

**Rejected.** The maximum of the last samples: after a backward step, requests would outlive their lifetime for 5 s.

**Cost.** After a heartbeat that the network has delayed by more than the lifetime, the commands of one round trip still expire. Rules version 2 has no time in its results, so it
has only the first correction.

**Test.** `LogTimeTest`.

This fix was incomplete; [found-sdk-01](found-sdk-01-pause-still-expires-commands.md) has the rest.
