# `admin create-account` took the id of a funded wallet

State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** One trader's wallet 5 was funded, and the next `create-account` gave account 5 to another, who got the first one's deposit.

**Cause.** The command took the engine's next id, and the engine knows no wallet.

**Fix.** It skips each id with money in its wallet or a deposit that the engine has not credited yet.

**Cost.** `create-account` fails while the registry is unavailable, and makes two reads for the id that it takes and one or two for each that it skips. A program that sends `SetAccount` itself must do the same.

**Test.** `AccountIdsTest`.
