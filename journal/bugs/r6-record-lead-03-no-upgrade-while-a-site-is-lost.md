# While one site is lost, a new cluster never recovers

State: fixed. It remained with gateways before 2dc7f208, which operators now refuse; see [links to old releases](../old-release-links.md).

A model tester showed it on real processes. The new cluster's two operators stayed `RECOVERING`, although the lost site's gateway was excluded. `declare-lost` for that gateway made them ready.

**Cause.** A gateway returns its exclusion record only to operators of the generation that wrote it.

**Fix.** A recovering operator names its source cluster, and a gateway reports that cluster's record as one from before the first entry. Green inherits the exclusion at the handoff,
and readmits a gateway only once half of all gateways have replaced their records, so the record stays true. Each answering operator's state and log must exclude the gateway
throughout. A cluster of rules version 4 forgets exclusions, and names no source.

**Cost.** `WitnessRequest` has one more field. Gateways of earlier releases ignore it, so green still waits during the upgrade from one. It also waits if its majority restarts
from a checkpoint that precedes the exclusion.

**Test.** `DistantSitesTest.greenRecoversWhileASiteIsLost`, `upgradeCommitsAndGreenRestartsWhileASiteIsLost` and `greenWithoutAWitnessSetAwaitsAnExcludedGateway`.
`greenRecoversWhileASiteIsLostWithGatewaysOfAnEarlierRelease` was an expected failure. It clears the new field in transit, which has the effect of a gateway that ignores it.
