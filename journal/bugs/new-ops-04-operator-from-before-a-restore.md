# new-ops-04: an operator from before a restore overwrites the restored log

State: fixed.

An independent model tester restored two operators from an archive while the third one's host was down. That host came back
with its old disk and its old `history.toml`, won the first election, and replaced the restored log: 219 of 273 acknowledged
orders were lost, with no alarm.

Only gateways compared the history id. A log that is built from an archive has term 1, so every old log is more up to date.

Operators and archives now state their history id in the TLS handshake of every internal link (`HistoryBinding`), so one check covers the
peer, control, snapshot, handoff and archive links before any frame is read. It uses ALPN, which an earlier release ignores.
A field in each link's first message would have needed a check in every protocol, and the snapshot link has no schema.
Raising the restored term would not do: the old operator would still vote, and supply certificates.

The same operator could post a queued certificate of the lost history. An operator now posts certificates only while it is
connected to a majority of its cluster. A check in the registry was rejected, because it would hold only once
`history.toml` had reached the registry's host.

Costs:

- A lone operator no longer registers its queued checkpoints. Claims against them wait until a majority runs.
- An earlier release states no id. After a restore, an operator therefore refuses such operators of its own cluster. It
  accepts those of other clusters, and archives, because a live upgrade needs them.
- An operator that missed the restore and still ran an earlier release could post a certificate that it had queued, which was [new-ops-12](new-ops-12-earlier-release-posts-lost-certificate.md).

`EpollNetworkTest` (three tests of history ids), `CertificationTest.postsNoCertificateWithoutAMajorityOfItsHistory` and
`StandbyRestoreTest` show it.
