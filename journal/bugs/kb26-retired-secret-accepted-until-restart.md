# kb26-retired-secret: a running gateway accepts a retired master secret

State: open.

This is a documented limit.

**How it shows.** After `lucerna admin master-secret retire`, API secrets of the old master secret log in at every gateway that has not
restarted.

**Cause.** A gateway reads the master secrets once at its start.

**Fix.** No fix has been tried yet.

**Test.** `StatementSecretBackupTest.runningGatewayRefusesARetiredMasterSecret` is an expected failure.
