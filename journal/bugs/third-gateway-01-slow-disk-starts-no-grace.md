# third-gateway-01: a gateway whose syncs take about 1 s answers nobody, looks healthy, and starts no grace period

State: fixed.

An independent model tester found it on real processes. The final fix of [kb02](kb02-old-disk-trusted-after-timeout.md) caused it.

**How it showed.** With syncs of 900 to 1,200 ms no request or login was answered, `/health` was mostly 200, and a solvent account was liquidated as soon as the disk recovered.

**Cause.** Each completed sync reopened the gate. The shard reconnected, and closed its links again 800 ms later, which dropped the frames that the next sync would have released. The leader heard the gateway for most of each cycle.

**Fix.** `SyncMonitor` keeps the gate closed until three syncs in a row take under half the hold timeout, and requests syncs of its own to find that out.

**Cost.** After a stall, three more syncs before the gateway serves. A disk that stays slower than 400 ms after one sync of 800 ms keeps its gateway out of service; a larger `hold_timeout_ms` allows for such a disk.

**Test.** `ReleaseGateTest.staysCutOffWhileEachSyncOutlastsTheHoldTimeout`.
