# found-sdk-01: after a pause of the client, later commands still expire

State: fixed.

Found by an independent model tester, in the fix of found-clients-01.

**How it showed.** A client with a request lifetime of 500 ms was paused. After 2 s its first command was `EXPIRED`, and after 7 s all those of the next 3.5 s.

**Cause.** A late heartbeat was excused only in the first duty cycle after the pause, whose poll can select nothing. An `EXPIRED` result undid only the last heartbeat.

**Fix.** The thread remembers its longest recent stall, and excuses a heartbeat by it for up to 1 s afterwards. An `EXPIRED` result undoes every heartbeat since two
in a row agreed. The timeout of a silent gateway had the same mistake, so that a pause could drop a gateway whose reply was waiting; it now counts up to the previous duty cycle.

**Rejected.** Lowering the estimate only after a round trip: a heartbeat that the network has delayed looks the same as a backward step of the exchange's clock, after which
requests must not outlive their lifetime. So the commands of one round trip still expire after such a heartbeat.

**Cost.** A backward step that coincides with a pause is followed only up to the length of that pause, until the next heartbeat. A silent gateway is left one duty cycle later.

**Tests.** `LogTimeTest.heartbeatsThatAreReadSomeDutyCyclesAfterAPauseDoNotLowerIt` and `expiredResultCorrectsItAfterTwoDelayedHeartbeats`;
`SilentGatewayTest.keepsAGatewayWhoseReplyIsReadInTheSecondDutyCycleAfterAPause`.
