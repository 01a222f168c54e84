# new-core-05: the archive stores nothing after declare-lost with a rolled-back log

State: open.

An independent model tester put back an old copy of one operator's log volume, kept its snapshots, and ran `declare-lost` for the missing
operator. Trading and checkpoints resumed from the registered snapshot. The archive stayed at its old end for the 33 s of both runs, the
operators raised their alarm for it, and `restore` refused it as a source.

The cause is not traced. The guess is that the archive holds entries of the lost history, and needs an earlier entry for the comparison
than the operators have. It has no test.
