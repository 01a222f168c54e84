# The console understates an outage of the registry

State: open.

**Found by** a model tester, in a browser against real processes.

**How it showed.** With one of three replicas down, no alarm said that another failure stops deposits. With two down, the banner read "Trading is running, with 3 alarms". Among 13 alarms, those of the registry were cut off at 1280x800.

**Cause.** `Alarm` names the consequence only without a majority, and sorts the registry last. The banner covers only trading.

**Possible fix.** Warn at a bare majority, and show the state of settlement in the banner. There was no time to attempt it.

**Test.** `RegistryAlarmTest.warnsWhenOneMoreFailureStopsDeposits`, an expected failure. The banner and the layout have no test.
