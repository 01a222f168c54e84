# operations-10: a host that is replaced after a restore votes, but no gateway uses it

State: fixed.

An independent model tester replaced two operators' hosts with bundles from before a restore, which had no `history.toml`. They
voted and looked healthy, and trading stopped when the third operator failed.

The manual did not ask for new bundles after a restore, and operators did not compare history ids. The manual and the output of
`restore` now ask for them. An operator with an old bundle is [refused by its peers](new-ops-04-operator-from-before-a-restore.md), logs `history mismatch`
and never becomes ready, so the replacement fails at the first host, while the other two still trade.
`doctor` does not compare history ids.

The reproduction installs old bundles, so its set-up now ends at `cluster up` on the first replaced host.
`StandbyRestoreTest` shows the refusal.
