# A return to earlier rules forgets transfer ids

State: fixed.

A model tester read it from the code. A return to rules version 4 drops all transfer ids, and version 5 keeps each for 10 more minutes. A retry after that executed again, and nobody was told.

**Fix.** `ReturnLoss` names the state that protects money and that earlier rules lack. The old cluster's leader aborts a return while any exists, with the list as the reason, unless it has the administrator's `ReturnConsent` for that announcement.
`upgrade run` and `upgrade announce` check the same list first, and send the consent with `--accept-loss`. So no trader can block a return, and an emergency return is one command.

**Rejected.** Keeping the ids: released builds must run the state. Version 4 has no table. Version 5 frees entries only from the oldest on, so one permanent entry would stop all freeing until the table refused every web order.
Consent in the announcement or in `cluster-G.toml`: earlier releases read both, and refuse what they do not know.

**Cost.** With the consent the ids still end, and the administrator must tell the traders. An operator forgets the consent at a restart, and then aborts the handoff if it leads.
Operators of an earlier release check nothing, so the commands assume that such a cluster has every kind of state.

**Tests.** `TransferOutcomeTest.anIdOutlastsAReturnToEarlierRules`, which was the expected failure and now makes the return that a handoff allows; `ReturnScenarioTest`; `ReturnConsentTest` on real processes.

**What remained.** A return with the consent still ends the ids. `TransferOutcomeTest.withdrawalIdOutlastsAReturnWithConsent` and `transferIdOutlastsAReturnWithConsent` were expected failures.
No small fix exists: the released builds of version 5 can keep no id for good, and refusing the return instead would let one withdrawal block every return.

**Ended.** [The rules no longer go back](../upgrade-in-two-steps.md), so the consent and the tests of such returns are deleted. A stored return replays with the loss that it had.
