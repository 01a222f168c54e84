# r6-review-04: a timeout ends two safety checks

State: fixed.

**Found by** a model reviewer, by reading.

**How it showed.** `restore --accept-loss` succeeded while a firewall hid running operators and gateways. `remove-archive` revoked the only complete archive if its status port did not answer.

**Cause.** `restore` took every failed connection to a status port for a stopped server. `remove-archive` took a silent archive for a lost one.

**Fix.** `PortProbe` is the one test for a stopped server, and only a refused connection passes it. `restore` also tries the port that peers or clients use, since the manual tells to firewall the status port.
It names the servers whose hosts are silent, and goes on only if `--assume-stopped` lists them all. `remove-archive` assumes that a silent archive holds the whole history, and needs `--accept-loss` unless a remaining one has that.

**The other commands that can discard data,** by reading:

| Command | On silence |
| --- | --- |
| `upgrade retire` | Refused already, unless the silent server was the second archive; see [r6-k09](r6-k09-one-archive-releases-the-log.md) |
| `reject-input` | Refuses without `--accept-loss` |
| `declare-lost` | Is the explicit statement that a server is lost, and needs `--accept-loss`. It says so if the registry did not answer |
| `remove-gateway`, `move-node` | Refuse if a server that must confirm is silent |

**Cost.** A restore after the loss of hosts takes 10 s longer and one more option. Stopping an archive no longer gives up its history.

**Tests.** `StoppedServerCheckTest` and `RemoveArchiveCommandTest.silentArchiveMayHoldTheWholeHistory`.
