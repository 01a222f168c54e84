# Leads of the operator's tools

Leads that were bugs have their own files: [a restored administrator's directory](bugs/lead-restored-administrator-directory.md), [retired markers](bugs/lead-retired-marker-on-a-host.md),
[a repeated approval](bugs/lead-approval-keeps-old-addresses.md), [a restart after a replaced certificate](bugs/lead-restart-after-replaced-certificate.md) and
[a slow archive](bugs/lead-upgrade-run-archive-timeout.md).

**The retry of a late announcement is refused with `NOT_APPROVED`.** No bug. The old cluster aborts a late announcement, the retry has a new id, and an approval covers one id, as the manual says.
If it outlived an abort, the administrator could announce a cancelled cluster again at any time without the operators. The old cluster trades on, and the refusal names the command to repeat.
On separate hosts, an announcement after `upgrade abort` was refused in this way, and succeeded after new approvals. A model tester later saw a late one with epochs of 3 s on an overloaded machine; the manual now names that case and `--epoch`.

**A funding of 200,000 grants takes 7 to 9 s of a 10 s timeout.** No bug. The 10 s cover only the wait for the receipts, and their end loses nothing: the answer is 503 with an unknown outcome, and a repetition only waits again.
Whole requests took 4.8 to 5.0 s in three runs on one machine, and 6.9 s in one with a mirror process. With two of three operators paused, the request got 503 after 13.4 s, its repetition succeeded in 0.1 s, and the grants
were applied once. A longer wait would not fit the clients' 30 s, of which a start of the registry may take 15 s.
