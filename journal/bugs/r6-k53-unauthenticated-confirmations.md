# `move-node` and `declare-lost` trust the status port

State: open.

**Found by** an earlier model review.

**How it showed.** By reading, a forged report lets a move end before the other servers have applied it, which can allow two majorities.

**Cause.** The status port has no authentication.

**Possible fix.** Sign the reports, or read them over mutual TLS. There was no time to attempt it.

**Test.** `LayoutCheckTest.moveNeedsAuthenticatedConfirmations`, an expected failure, in which servers without a key confirm a move.
