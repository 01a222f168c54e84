# After a return to rules version 5, the repeat of an executed owner transfer is rejected

State: fixed.

A model tester showed it on real processes. The repeat got -1104, and a client that then signed again without its id moved the cash twice. Release 9953d830 had accepted such calls.

**Cause.** Rules version 5 answers an `OwnerRequest` with a client id as `MALFORMED` before it looks for a repeat, and the web API made that a final rejection.

**Fix.** The web API then sends the same signed request without the id, so a repeat of the last one gets its first result.
The CLI signs each attempt anew, so it still refuses `--client-id` under version 5, as 9953d830 did. Its message now says that an earlier attempt may have executed.

**Cost.** That ignored the id, so [a later fix](r6-restore-01-rules-5-ignore-an-owners-client-id.md) replaced the second attempt with an unknown outcome.

**Test.** `TransferReplayTest.refusesAnOwnersClientIdAndExecutesTheNextCallOfItsConnection`.
