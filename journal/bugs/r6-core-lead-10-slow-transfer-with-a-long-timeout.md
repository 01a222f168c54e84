# With a long election timeout, a transfer for reach outlasts a gateway's lease

State: not a bug, by reading. Nothing was run.

**Found by** a model tester, by reading.

**Lead.** With an election timeout of seconds, a leader that misses one gateway ends its sessions and excludes it after 5 s, before it hands over.

**Why it breaks no promise.** That gateway has then had no leader for 5 s, and has refused requests explicitly since 800 ms. The end of its sessions is what `shard_timeout_ms` specifies, and can be postponed with it.
An excluded gateway still counts toward reach beside a witness, so the transfer follows, and the next leader readmits it.
