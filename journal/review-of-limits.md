# Review of the limits that were called inherent

A model that had written none of these arguments checked them by reading. Each suggested fix is a design on paper. A flawed argument leaves its limit among the README's known issues.

| Limit | Verdict |
| --- | --- |
| Orders are lost with every disk that held them | Holds: no copy remains |
| A majority of the operators can claim the vault | Holds: the design assumes crash faults |
| Expiries follow a majority of wrong clocks | Holds, but not for lack of other clocks. Any set of clocks can have a wrong majority, and a lasting step reads like a hidden pause |
| A recovering majority awaits a missing operator or gateway | Flawed. With each release synced on a majority of witnesses, any such majority suffices. [That design](witness-set.md) was rejected for its latency |
| An excluded gateway cannot serve alone | Flawed. The argument assumes that only gateways store the records, and archives could too |
| Orders are refused when no archive runs | Holds only for an outage of unbounded length. Operators could compress and spill their log |
| An unanswered login can end the working connection | Flawed. The client's first frame after `ACCEPTED` could end it instead, and needs no reply |
| [One owner of both sides](bugs/kb03-both-sides-of-a-gap.md) gains from a gap | Holds, as does the case against a default limit of open interest. The proportional bound is flawed: one trade away from the mark shifts the owner's haircut to other winners, and the cap is for each market |
| [CCXT's pagination and maintenance margin](bugs/r6-k26-ccxt-differences.md) | Flawed. A setting could end every page at a whole millisecond, and brackets without deductions would make CCXT's product exact |
| [A return to earlier rules forgets transfer ids](bugs/r6-engine-lead-09-return-forgets-transfer-ids.md) | Flawed. The return could abort while permanent ids exist, unless the administrator accepts their loss |
| [One fast clock of two](bugs/r6-k14-fast-clock-fires-dead-man-switch.md) | Flawed. A gateway's clock could be the third reading |
| [One funded owner uses up the account ids](bugs/r6-k57-one-owner-exhausts-account-ids.md) | Its refutation holds |
