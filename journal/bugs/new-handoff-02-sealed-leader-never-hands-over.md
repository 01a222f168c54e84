# new-handoff-02: a new cluster's leader that is cut off from the old one after SEAL never hands over

State: open.

An independent model tester cut the old cluster off from the gateway after `COMMIT`, and the new cluster's leader off from the old cluster.
Every order got `NO_MAJORITY` until the cuts ended. With the second cut alone, the old cluster aborts and trades on, and the new one stands
still with no alarm. Nothing is lost.

Only the leader imports, and `CandidateHealth.handOverIfUnfit` never hands over in the phase `SEALED`. The two indirect routes of
[kb14](kb14-cut-between-clusters-stops-trading.md) do not combine either: the old cluster's proof goes only to gateways. No fix has been tried yet.

`HandoffNetworkTest.sealedGreenLeaderThatIsCutOffFromBlueHandsOver` is the expected failure.
