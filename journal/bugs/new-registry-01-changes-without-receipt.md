# new-registry-01: A rollback of both copies goes undetected if no receipt covers the lost changes

State: open.

**Found** while fixing [kb01](kb01-claim-paid-twice.md), of which it is the remainder.

**Symptom.** Both copies return to a state that still contains every operator's receipt. The changes after it, which were made in the last
200 ms or while no operator ran, are lost with no alarm. A lost claim can be paid again, into a wallet that has lost the first payment. A
lost deposit that was not credited is back in its wallet. A credited one is always detected. An independent model tester showed that
changes made while only a minority of the operators ran are affected too, if the other operators confirm the journal.

**Why it stays.** Claims are promised to work while every operator is down. Such a claim is recorded on the two copies and nowhere else, so after
both lose it, every disk is as if it had never been made, and no check can tell the two histories apart. The only fix is to confirm no
transfer before a majority of operators has synced its receipt. That ends claims during an outage of the cluster, which is when they
matter most. Waiting only while operators answer would again let a timeout end a safety check.

That fix was designed a second time, and again not built. An operator fetches a receipt at one poll and shows that it has saved it at the next, so each
claim would wait 200 to 400 ms, and every claim during a loss of the majority would end with an unknown outcome. That ordinary fault would break a promise, to
cover a rollback of two disks in which the first payment leaves the wallet too, so that no money is created. A mark of the last claim beside the registry's keys
would detect old data directories, but not the old disk images or the lost hosts that are the usual reason for two old copies.

**Test.** `JournalConfirmationTest.paysNoClaimAgainThatNoReceiptCovers`, an expected failure.
