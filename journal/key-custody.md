# Who holds which key

## Problem

`init` and `upgrade start` left every operator's signing key with the administrator, whose signature alone could also
announce any cluster. With two of those files, a checkpoint 1,000 epochs ahead emptied the vault, and nothing alerted.

## The certificate authority

Moving the signing keys is not enough. The authority could issue `operator-1-0` and `operator-1-1` to itself, lead the
Raft group, and have the honest operators sign whatever its log gives. It could issue `registry-0-0` and append to the
mirror.

| Option | Verdict |
| --- | --- |
| Each signing key endorses its TLS key, in a certificate extension | Needs no further files. But a peer must know whether a cluster has endorsements, the released programs refuse a new key in `cluster-G.toml`, and the registry has no signing key. Not built |
| Pin TLS keys in files | Chosen. One mechanism for operators, the registry and the mirror, and a released deployment simply has no pins |

Two gaps appeared while designing it. `CN=operator-01-0` parses to the same identity and names another pin file, so only
the canonical form is accepted. And the administrator writes green's bundles, so it could point an honest green at a false
blue. The fingerprint therefore covers the source cluster too, and an approver computes it from its own files.

## What an approval covers

With the handoff epoch in it, a majority would have to act within one epoch. With only the cluster, it could be reused
after an abort. It names the announcement's id, the cluster and the rules version.

Approvals have their own route, because released clients refuse unknown fields in `GET clusters`. Operators do not verify
them again: the registry holds the vault, so it is trusted anyway.

## The alarm

A false checkpoint can hide at an old epoch that was never registered, such as 0, which no operator's history reaches.
The registry now refuses a late checkpoint that pays any account more than the latest does.

An operator judges only epoch ends that a majority has verified, because its log may still replace the others. For an
epoch ahead of it, it waits 10 s, and only for its own generation: a new cluster is legitimately minutes behind.

## Not closed

Inputs carry no trader's signature. A gateway, the administrator or a leading operator can still act for an account, and
the resulting state is one that the others compute and sign.
