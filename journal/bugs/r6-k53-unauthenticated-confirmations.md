# `move-node` and `declare-lost` trust the status port

State: fixed.

**Found by** an earlier model review.

**How it showed.** By reading, a forged report lets a move end before the other servers have applied it, which can allow two majorities.

**Cause.** The status port has no authentication.

**Fix.** The status port of every server also serves HTTPS with the server's certificate. `declare-lost`, `move-node`, `add-gateway`, `remove-gateway` and `remove-archive` read their confirmations that way,
and count a server as silent unless it presents its own unrevoked certificate.

**Cost.** Servers of earlier releases present none, so those commands need that release or an upgrade. The checks that only protect availability still use plain HTTP.

**Test.** `LayoutCheckTest.moveNeedsAuthenticatedConfirmations` and `declarationNeedsAuthenticatedReports`.
`archiveRemovalNeedsAnAuthenticatedReport` covers `remove-archive`.
