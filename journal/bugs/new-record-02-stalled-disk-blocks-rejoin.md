# new-record-02: a stalled or full disk keeps a restarted operator from voting

State: fixed.

An independent model tester stalled one operator's log disk, and restarted another. Trading stopped until the faulty operator
was killed.

The stalled operator still answered heartbeats, so the others saw a leader with a majority and declined the recovery's query.
That leader could never commit the `REJOIN` entry.

The leader now leaves out of the majority that it reports any operator, itself included, whose disk has taken none of the
waiting entries for 5 election timeouts. The query then runs, and the healthy operators elect a leader.

The restart costs an outage of about 5 election timeouts in this case.
`RecoveryTest.restartedNodeFormsAMajorityWithoutAStalledDisk` shows it.
