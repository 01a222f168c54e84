# The wrong results, losses and hangs that the manual of 4cf8e2c admitted

| Id | Admission | Verdict |
| --- | --- | --- |
| X1 | A runbook promises no refusal after a leader's loss, but some runs had refusals | Open: [kb16](bugs/kb16-failover-with-raised-timeout.md) and [kb17](bugs/kb17-refusals-under-capacity.md) |
| X18 | Losing the new cluster after its report stops trading | Inherent: the old cluster cannot tell a dead successor from one that trades beyond a partition. The manual has no tested procedure for its permanent loss |
| X19 | One input can stop every operator | Open: [kb20](bugs/kb20-engine-exception-stops-all-operators.md) |
| X20 | A handoff needs a gateway | Inherent: without a witness, a rolled-back disk could undo its outcome. Nobody can trade without a gateway either |
| X21 | A rolled-back disk loses orders | Fixed: [kb02](bugs/kb02-old-disk-trusted-after-timeout.md) |
| X22 | `restore --accept-loss` drops orders and revocations, and refuses an old backup | Orders that no copy holds are lost. Open: [kb24](bugs/kb24-old-backup-cannot-be-restored.md) |
| X23 | Old copies of the registry repeat payments | Fixed: [kb01](bugs/kb01-claim-paid-twice.md) and [kb06](bugs/kb06-accept-loss-drops-deposit.md) |
| X24 | One owner of both sides gains the fund | Open: [kb03](bugs/kb03-both-sides-of-a-gap.md) |
| X25 | The engine misdirects a deposit beyond its limits | The registry refuses such a deposit first: it has the same [limits](../docs/settlement.md) |
| X26 | History has permanent holes | See [the archive's leads](leads-archive.md) |
| X27 | Cancelled orders affect others | Fixed, except one case of [kb08](bugs/kb08-orders-after-mass-cancel.md) |
| X28 | Web calls that do something else than they say | [Ignored parameters](bugs/kb07-web-ignored-parameters.md) are fixed. Two identical signed calls are the same bytes as a retry: [kb05](bugs/kb05-reused-and-late-ids.md) |
| X29 | Calls overtake each other | Fixed: [kb07](bugs/kb07-resubmission-overtakes-cancel.md) and [clients-09](bugs/clients-09-call-order.md) |
| X30 | `UNKNOWN` away from the administrator's host; event times stay ahead after a clock's correction | `UNKNOWN` is true: the command has no key to read the markets there. Log time divides the epochs and cannot go back, so it can lose a lead only by running slow |
| X31 | Refusals with every server up | Open: [kb17](bugs/kb17-refusals-under-capacity.md) |
| X32 | A revoked certificate works; no steps move the balances | Fixed: [kb26](bugs/kb26-revoked-certificate-accepted-until-restart.md), and [the steps](bugs/lead-no-steps-to-move-balances.md) |
| X33 | Features that no fault test covers | See [kb31](bugs/kb31-features-untested-under-faults.md) |
