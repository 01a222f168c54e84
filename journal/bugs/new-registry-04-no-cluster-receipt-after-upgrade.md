# new-registry-04: after an upgrade the operators hold no cluster receipt

State: fixed.

An independent model tester upgraded from 4cf8e2c, restarted the registry last, and put it back to a backup before its next entry.
`--accept-loss` restored no upgrade, and no withdrawal was paid again.

An operator marked the cluster receipt as fetched although the old registry had refused the call, and asked again only after the
journal's next entry. It now asks until it gets one, which costs a refused call every 200 ms while the registry runs an earlier release.

`DepositRecoveryTest.fetchesTheClusterReceiptOnceTheRegistryIssuesThem` shows it.
