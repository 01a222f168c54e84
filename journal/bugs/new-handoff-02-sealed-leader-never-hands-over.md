# new-handoff-02: a new cluster's leader that is cut off from the old one after SEAL never hands over

State: fixed.

An independent model tester cut the old cluster off from the gateway after `COMMIT`, and the new cluster's leader off from the old cluster.
Every order got `NO_MAJORITY` until the cuts ended. With the second cut alone, the old cluster aborts and trades on, and the new one stands
still with no alarm. Nothing is lost.

Only the leader imports, and `CandidateHealth.handOverIfUnfit` never handed over in the phase `SEALED`. The two indirect routes of
[kb14](kb14-cut-between-clusters-stops-trading.md) do not combine either: the old cluster's proof goes only to gateways.

**Fix.** The old cluster's position stands still after `SEAL`, so every operator seemed stalled then. In that phase any status of the old cluster now counts
as progress, and a leader that hears none hands over to an operator that does. Other defects still cause no handover after `SEAL`.

**Cost.** None in an undisturbed handoff. With both cuts, trading waits at least 1.3 s for the handover.

**Test.** `HandoffNetworkTest.sealedGreenLeaderThatIsCutOffFromBlueHandsOver`.
