# new-ops-01: `restore` copies a certificate of the lost history

State: fixed.

An independent model tester restored a source that held the certificate of an epoch whose end its log lacked. The new history ended
that epoch with another digest, so every operator rejected its own state, and trading stopped.

`restore` copied every certificate. It now copies only those up to its snapshot, or up to the last registered checkpoint that
it reproduced. The operators sign later epochs again, which is the only cost. Filtering by position would not do, because the end of the source's
log may be a branch that was never committed.

`RestoreTest.dropsTheCertificateOfAnEpochThatTheSourceDoesNotEnd` shows it.
