# The console understates an outage of the registry

State: fixed.

**Found by** a model tester, in a browser against real processes.

**How it showed.** With one of three replicas down, no alarm said that another failure stops deposits. With two down, the banner read "Trading is running, with 3 alarms". Among 13 alarms, those of the registry were cut off at 1280x800.

**Cause.** `Alarm` names the consequence only without a majority, and sorts the registry last. The banner covers only trading.

**Fix.** At a bare majority the alarm says that one more failed replica stops deposits. Without a majority the banner says that deposits and claims wait, so that no longer needs scrolling.

**Cost.** None.

**Test.** `RegistryAlarmTest.warnsWhenOneMoreFailureStopsDeposits`, and the banner in Chromium in `console.test.js`.
